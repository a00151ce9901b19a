package typed

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/allocation"
)

func TestTextDropsEachByteOrderMark(t *testing.T) {
	for _, saved := range []string{"é\n", "\ufeffé\n", "\xff\xfe\xe9\x00\n\x00", "\xfe\xff\x00\xe9\x00\n"} {
		if got := string(Text([]byte(saved))); got != "é\n" {
			t.Errorf("%q became %q", saved, got)
		}
	}
	if got := string(Text([]byte("\xe9\x00"))); got != "\xe9\x00" {
		t.Errorf("bytes with no mark became %q", got)
	}
}

func TestANumberIsDecimal(t *testing.T) {
	for text, want := range map[string]uint64{"0": 0, "010": 10, "09": 9, " +7\n": 7, "1_000": 1000} {
		if got, err := Number(text, 1000); got != want || err != nil {
			t.Errorf("%q gave %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "0x10", "0b1", "0o7", "1,000", "1.000", "1e3", "6M", "-1", "1001", "18446744073709551616"} {
		if got, err := Number(text, 1000); err == nil {
			t.Errorf("%q gave %d", text, got)
		}
	}
}

func TestListsAsPeopleTypeThem(t *testing.T) {
	const a, b = "http://a:1/?k=x,y", "https://b#headers=/my files/h"
	for _, text := range []string{
		a + "," + b, a + ", " + b + ",", " " + a + " " + b + "\r\n", a + ";" + b, `"` + a + "," + b + `"`, `["` + a + `", "` + b + `"]`,
	} {
		if got := SplitURLs(text); !slices.Equal(got, []string{a, b}) {
			t.Errorf("%q gave %q", text, got)
		}
	}
	if got := List(" a, b,,", "c\r\nd;"); !slices.Equal(got, []string{"a", "b", "c", "d"}) {
		t.Errorf("got %q", got)
	}
}

func TestJSONErrorsNameTheCause(t *testing.T) {
	type item struct{ Name string }
	for text, want := range map[string]string{
		" ": "empty", `[{"name":`: "cut short", "[\n\nx]": "line 3 is not", "{}\n{}": "follows its JSON in line 2",
		`{"name":1}`: "Name cannot be a JSON number", "7": "the whole of it",
		`{"name":"b","data":[]}`: "further fields", `{"data":[],"Data":[]}`: "further fields", `{"data":[],"data":[]}`: "further fields",
	} {
		if _, err := JSONList[item]([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
	for _, text := range []string{`{"name":"a"}`, ` [{"name":"a"}]`, `{"data":{"name":"a"}}`, `{"data":[{"name":"a"}]}`} {
		if got, err := JSONList[item]([]byte(text)); err != nil || !slices.Equal(got, []item{{"a"}}) {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

func TestURLsInSettings(t *testing.T) {
	const a, b = "http://[::1]:1", "https://b/?key=s3cret"
	type settings struct{ Beacon URLs }
	for _, text := range []string{"[" + a + ", " + b + "]", a + ", " + b, `"` + a + "," + b + `"`, "\n- " + a + "\n- " + b} {
		var s settings
		if err := YAML([]byte("beacon: "+text), &s); err != nil || !slices.Equal(s.Beacon, URLs{a, b}) {
			t.Errorf("%q gave %q, %v", text, s.Beacon, err)
		}
	}
	err := YAML([]byte(b+": 1"), new(settings))
	if err == nil || strings.Contains(err.Error(), "s3cret") || strings.Contains(err.Error(), "typed.") {
		t.Error(err)
	}
}

func FuzzTyped(f *testing.F) {
	f.Add([]byte("\ufeff[http://a, https://b]"))
	f.Add([]byte(`{"data":[{"name":"a"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.CheckWith(t, 256<<10, data, func() {
			text := Text(data)
			_, _ = Number(string(text), 1000)
			_, _ = JSONList[struct{ Name string }](text)
			if slices.Contains(append(SplitURLs(string(text)), List(string(text))...), "") {
				t.Error("an item is empty")
			}
		})
	})
}
