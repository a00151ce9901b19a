package codec

import (
	"reflect"
	"strings"
	"testing"
)

// A memo is a lasting record. Version 3 has gained the field Limit, and is written only if that is set.
type (
	memoV2 struct {
		Signature [1]byte `codec:"1,signature,unsigned"`
	}
	memo struct {
		Signature [1]byte `codec:"1,signature,unsigned"`
		Limit     uint8   `codec:"2,limit"`
		Original  Original
	}
)

var memoFormat = Define("memo", 3, StillWritten(2,
	func(old memoV2) memo { return memo{Signature: old.Signature} },
	func(m memo) (memoV2, bool) { return memoV2{m.Signature}, m.Limit == 0 },
))

func TestARecordThatFitsAVersionThatIsStillWrittenHasNoOther(t *testing.T) {
	for want, value := range map[string]memo{
		"\x83\x64memo\x02\xa1\x01\x41\x00":         {},
		"\x83\x64memo\x03\xa2\x01\x41\x00\x02\x09": {Limit: 9},
	} {
		signed := must(memoFormat.Decode([]byte(want)))
		signed.Signature[0] = 7
		signed = must(memoFormat.DecodeText(memoFormat.EncodeText(signed)))
		unsigned := memoFormat.Unsigned(*signed)
		if got := memoFormat.Encode(&unsigned); string(got) != want || !reflect.DeepEqual(unsigned, value) {
			t.Errorf("%q is signed as %q, and read as %+v", want, got, unsigned)
		}
	}
	_, err := memoFormat.Decode([]byte("\x83\x64memo\x03\xa2\x01\x41\x00\x02\x00"))
	checkRefused(t, "version 3 with no limit", err, "canonical")
	text := strings.Replace(string(memoFormat.EncodeText(&memo{Limit: 9})), "9", "0", 1)
	_, err = memoFormat.DecodeText([]byte(text))
	checkRefused(t, text, err, "canonical")
}
