package duty

import (
	"strings"
	"testing"
)

func TestAPolicyMayGiveABuildersAuthData(t *testing.T) {
	for text, want := range map[string]ListedBuilder{
		"https://one.example":              {URL: "https://one.example"},
		"https://one.example/a#auth=pool7": {URL: "https://one.example/a", AuthData: "pool7"},
		"https://one.example#0x00ff":       {URL: "https://one.example", AuthData: "\x00\xff"},
		"https://one.example#auth=0x00ff":  {URL: "https://one.example", AuthData: "\x00\xff"},
	} {
		list := BuilderList(text)
		noError(t, list.CheckNew())
		if want.AuthData == "" && list.Builders()[0].Auth(9).Data != "one.example" ||
			want.AuthData != "" && list.Builders()[0].Auth(9) != (BuilderAuth{want.AuthData, 9}) || list.Builders()[0] != want {
			t.Errorf("%s gives %+v", text, list.Builders())
		}
	}
}

// A signed policy with such a builder must still be read.
func TestABuilderThatWouldTakeNoAuthIsRefusedWhenItIsTyped(t *testing.T) {
	for list, cause := range map[BuilderList]string{
		"https://bücher.example":         "punycode",
		"https://one.example#auth=0xabc": "hex digits",
		"https://one.example#0xabc":      "hex digits",
		"https://one.example#0x":         "hex digits",
		"https://one.example#auth=0XAB":  "lower case",
		"https://one.example#pool7":      "#auth=",
		"https://one.example#00ff":       "#auth=",
		"https://one.example#Auth=a":     "#auth=",
		"https://one.example#a#auth=b":   "#auth=",
		"https://one.example#auth=":      "hex digits",
	} {
		if err := list.CheckNew(); err == nil || !strings.Contains(err.Error(), cause) || list.Check() != nil {
			t.Errorf("%s: %v when typed, and %v when signed", list, err, list.Check())
		}
	}
}

func TestTypedAuthDataIsWrittenAsEveryReleaseReadsIt(t *testing.T) {
	list, err := NewBuilderList([]string{"http://localhost:18550#0x6162", "https://two.example#auth=a#0x", "https://three.example"})
	if err != nil || list != "http://localhost:18550#auth=0x6162 https://two.example#auth=a#0x https://three.example" {
		t.Errorf("%q, %v", list, err)
	}
}
