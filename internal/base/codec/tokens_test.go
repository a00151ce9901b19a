package codec

import (
	"bytes"
	"encoding/json"
	"testing"
)

func checkTokens(t *testing.T, text []byte) {
	if !json.Valid(text) {
		return
	}
	if got := new(tokens(text)).whole(); !bytes.Equal(got, bytes.Trim(text, " \t\r\n")) {
		t.Fatalf("the whole of %q is %q", text, got)
	}
	ours, theirs := tokens(text), json.NewDecoder(bytes.NewReader(text))
	theirs.UseNumber()
	for {
		if ours.more() != theirs.More() {
			t.Fatalf("in %q, only one finds more before %q", text, ours)
		}
		want, err := theirs.Token()
		if err != nil {
			return
		}
		if got := ours.next(); got != want {
			t.Fatalf("in %q, got %#v for %#v", text, got, want)
		}
	}
}

const tokensSample = ` {"a\"}": [1, -2.5e3,true,false ,null,[],{}],"\\":{"b":"\u00e9\ud800,é]"},"":0}` + "\n"

func TestTokensAreThoseOfTheLibrary(t *testing.T) {
	if !json.Valid([]byte(tokensSample)) {
		t.Fatal("the sample is no JSON")
	}
	for at := range len(tokensSample) {
		for b := range 256 {
			text := []byte(tokensSample)
			text[at] = byte(b)
			checkTokens(t, text)
		}
	}
}

func FuzzTokens(f *testing.F) {
	f.Add([]byte(tokensSample))
	f.Add([]byte("1"))
	f.Fuzz(checkTokens)
}
