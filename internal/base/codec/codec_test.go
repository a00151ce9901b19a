package codec

import (
	"bytes"
	"encoding/hex"
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/splitkey/splitkey/internal/lab/allocation"
)

type limit struct {
	Epoch uint8 `codec:"1,epoch"`
}

type older struct {
	Limit   *limit  `codec:"1,limit"`
	Key     [2]byte `codec:"2,key"`
	Unknown Unknown
}

// newer is older after a later build has added a field.
type newer struct {
	Limit   *limit  `codec:"1,limit"`
	Key     [2]byte `codec:"2,key"`
	Note    string  `codec:"101,note"`
	Unknown Unknown
}

type everything struct {
	Numbers []int64           `codec:"1,numbers" cbor:"1,keyasint"`
	Labels  map[string]bool   `codec:"2,labels"  cbor:"2,keyasint"`
	ByID    map[uint32][]byte `codec:"30,by_id"  cbor:"30,keyasint"`
	Large   uint64            `codec:"3,large"   cbor:"3,keyasint"`
	Unknown Unknown           `cbor:"-"`
}

var (
	olderFormat      = Define[older]("x", 2)
	newerFormat      = Format[newer](olderFormat)
	everythingFormat = Define[everything]("everything", 1)

	full = everything{
		Numbers: []int64{0, 23, 24, 255, 256, 65535, 65536, 1<<32 - 1, 1 << 32, -1, -24, -25, math.MinInt64},
		Labels:  map[string]bool{"b": true, "aa": false, "\"é\n": true},
		ByID:    map[uint32][]byte{300: {1}, 2: {2, 3}},
		Large:   math.MaxUint64,
	}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// record returns the header of olderFormat, and then a value that is given in hex.
func record(value string) []byte {
	return must(hex.DecodeString(strings.ReplaceAll("83 6178 02"+value, " ", "")))
}

func checkRefused(t *testing.T, input any, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%q: got %v, want %q", input, err, want)
	}
}

func TestTheEncodingIsTheLibrarysCanonicalOne(t *testing.T) {
	got, want := everythingFormat.Encode(&full), must(must(cbor.CoreDetEncOptions().EncMode()).Marshal([]any{"everything", 1, full}))
	if !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
	for _, read := range []*everything{must(everythingFormat.Decode(got)), must(everythingFormat.DecodeText(everythingFormat.EncodeText(&full)))} {
		if !reflect.DeepEqual(*read, full) {
			t.Errorf("got %+v", read)
		}
	}
}

func TestOnlyTheOneEncodingIsRead(t *testing.T) {
	if got := olderFormat.Encode(must(olderFormat.Decode(record("a2 01f6 02420102")))); !bytes.Equal(got, record("a2 01f6 02420102")) {
		t.Errorf("a nil pointer was written as %x", got)
	}
	for value, want := range map[string]string{
		"a1 02420102":                "field 1 (limit): it is missing",
		"a2 01a0 02420102":           "field 1 (epoch): it is missing",
		"a2 01a101f6 02420102":       "cannot be null",
		"a2 01f7 02420102":           "(limit)",
		"a2 01a101f7 02420102":       "canonical",
		"a2 01a101190100 02420102":   "overflows",
		"a3 01f6 01f6 02420102":      "duplicate",
		"a2 02420102 01f6":           "canonical",
		"a2 01a1011801 02420102":     "canonical",
		"a2 01f6 024101":             "canonical",
		"a2 01f6 0243010203":         "canonical",
		"bf 01f6 02420102 ff":        "indefinite",
		"a2 01f6 02420102 00":        "more bytes",
		"a2 01f6 024201":             "damaged",
		"a3 01f6 02420102 0300":      "does not know field 3",
		"a2 01a20101186400 02420102": "does not know field 100",
		"a3 01f6 02420102 1864590200" + strings.Repeat("00", MaxUnknown): "over 512 bytes",
	} {
		_, err := olderFormat.Decode(record(value))
		checkRefused(t, value, err, want)
	}
	for data, want := range map[string]string{
		"\x83\x61y\x02\xa0": `its kind is "y"`,
		"\x83\x61x\x03\xa0": "upgrade Splitkey",
		"\x83\x61x\x01\xa0": "run the build that wrote it",
		"\x03\x04\x00\x02":  "written by an older build",
	} {
		_, err := olderFormat.Decode([]byte(data))
		checkRefused(t, data, err, want)
	}
}

func TestTheTextFormIsAsStrict(t *testing.T) {
	for fields, want := range map[string]string{
		`"key": "0x0102"`:                                         "(limit): it is missing",
		`"key": "0x0102", "limit": {}`:                            "(epoch): it is missing",
		`"key": "0x0102", "limit": {"epoch": null}`:               "cannot be",
		`"key": "0x0102", "limit": {"epoch": 256}`:                "cannot be",
		`"key": "0x0102", "limit": {"epoch": "1"}`:                "cannot be",
		`"key": "0x01", "limit": null`:                            "4 hex digits",
		`"key": "0x0102", "limit": null, "key": "0x0103"`:         "twice",
		`"key": "0x0102", "limit": null, "Key": "0x0103"`:         "unknown key",
		`"key": "0x0102", "limit": null, "1": "0xf6"`:             "unknown key",
		`"key": "0x0102", "limit": null, "100": "0x0000"`:         "field 100",
		`"key": "0x0102", "limit": null, "100": "0x"`:             "field 100",
		`"key": "0x0102", "limit": {"epoch": 1, "100": "0x00"}`:   "does not know field 100",
		`"key": "0x0102", "limit": null} {"splitkey_format": "x"`: "damaged",
	} {
		_, err := olderFormat.DecodeText([]byte(`{"splitkey_format": "x", "version": 2, ` + fields + `}`))
		checkRefused(t, fields, err, want)
	}
}

func TestARecordGainsAFieldAndPassesThroughAnOlderBuild(t *testing.T) {
	want := newer{Limit: &limit{7}, Key: [2]byte{1, 2}, Note: "new", Unknown: "\x18\x64\x00\x18\x66\x01"} // fields 100 and 102
	stored := olderFormat.EncodeText(must(olderFormat.Decode(newerFormat.Encode(&want))))
	if !bytes.Equal(stored, newerFormat.EncodeText(&want)) {
		t.Errorf("the older build writes %s", stored)
	}
	if got := must(newerFormat.Decode(olderFormat.Encode(must(olderFormat.DecodeText(stored))))); !reflect.DeepEqual(*got, want) {
		t.Errorf("got %+v", got)
	}
	if !bytes.Equal(newerFormat.Encode(&newer{}), olderFormat.Encode(&older{})) {
		t.Error("the new field changes the bytes of an old record, and so breaks its signature")
	}
}

func TestRubbishThatAnOlderBuildKeptDoesNotStopANewerOne(t *testing.T) {
	for _, rubbish := range []string{"00", "60", "780161", "f6"} {
		stored := olderFormat.Encode(must(olderFormat.Decode(record("a3 01f6 02420102 1865" + rubbish))))
		if read, err := newerFormat.Decode(stored); err != nil || read.Note != "" || !bytes.Equal(newerFormat.Encode(read), stored) {
			t.Errorf("%s: got %+v, and the error %v", rubbish, read, err)
		}
	}
}

func TestAStructWithNoFullSchemaIsRefused(t *testing.T) {
	for _, value := range []any{
		struct{ Untagged int }{},
		struct{ hidden int }{},
		struct {
			A int `codec:"-"`
		}{},
		struct {
			A int `codec:"1,a"`
			B int `codec:"1,b"`
		}{},
		struct {
			A []struct{ Untagged int } `codec:"1,a"`
		}{},
		struct {
			A float64 `codec:"1,a"`
		}{},
		struct {
			OptionalInAClosedStruct int `codec:"100,a"`
		}{},
	} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("%T was taken", value)
				}
			}()
			LayoutOf(reflect.TypeOf(value))
		}()
	}
}

// Whatever is read has one encoding, and means the same in both forms.
func FuzzDecode(f *testing.F) {
	later := newer{Limit: &limit{7}, Note: "new", Unknown: "\x18\x64\x00"}
	for _, seed := range [][]byte{everythingFormat.Encode(&full), everythingFormat.EncodeText(&full), newerFormat.Encode(&later), newerFormat.EncodeText(&later)} {
		f.Add(seed)
	}
	for _, nested := range []string{redValue, redNoteV2} {
		f.Add([]byte(folderHeader + nested))
		f.Add(folderFormat.EncodeText(must(folderFormat.Decode([]byte(folderHeader + nested)))))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		checkBothForms(t, everythingFormat, data)
		checkBothForms(t, newerFormat, data)
		checkBothForms(t, noteFormat, data)
		checkBothForms(t, Format[folder]{Schema{Kind: "folder", Version: 2}}, data) // version 1 would be converted
	})
}

func checkBothForms[T any](t *testing.T, format Format[T], data []byte) {
	allocation.Check(t, data, func() { _, _ = format.Decode(data) })
	allocation.Check(t, data, func() { _, _ = format.DecodeText(data) })
	read, err := format.Decode(data)
	if err == nil && !bytes.Equal(format.Encode(read), data) {
		t.Fatalf("a second encoding of %+v was read", read)
	}
	if err != nil {
		if read, err = format.DecodeText(data); err != nil {
			return
		}
	}
	binary, text := must(format.Decode(format.Encode(read))), must(format.DecodeText(format.EncodeText(read)))
	if !reflect.DeepEqual(binary, read) || !reflect.DeepEqual(text, read) {
		t.Fatalf("%+v came back as %+v and as %+v", read, binary, text)
	}
}
