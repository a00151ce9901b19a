package hextext

import (
	"bytes"
	"testing"
)

func FuzzDecode(f *testing.F) {
	for _, seed := range []string{"0x01aB", "01ab", "0x01a", "0x01", "0x01abcd", "0x01ag", "0x01abzz", ""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var into [2]byte
		valid := len(text) == 6 && string(text[:2]) == "0x" && len(bytes.Trim(text[2:], "0123456789abcdefABCDEF")) == 0
		err := Decode(into[:], text)
		if valid != (err == nil) || valid && !bytes.EqualFold(Encode(into[:]), text) {
			t.Errorf("%q gave %x, %v", text, into, err)
		}
	})
}
