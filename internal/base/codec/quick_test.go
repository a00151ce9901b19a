package codec

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

type nest struct {
	Items   []newer    `codec:"1,items"`
	All     everything `codec:"2,all"`
	Note    *note      `codec:"3,note"`
	On      bool       `codec:"4,on"`
	Count   uint16     `codec:"100,count"`
	Limits  []limit    `codec:"300,limits"`
	Unknown Unknown
}

var nestFormat = Define[nest]("nest", 2)

func sampleNest() []byte {
	return nestFormat.Encode(&nest{
		Items: []newer{{Limit: &limit{24}, Key: [2]byte{1, 2}, Note: "a"}, {}}, All: full, Note: &note{Text: "b", Limit: 1},
		On: true, Count: 256, Limits: []limit{{1}},
	})
}

// checkReadersAgree reports whether the one-pass reader has taken the data.
func checkReadersAgree(t *testing.T, data []byte) bool {
	quick, rest, ok := nestFormat.inOnePass(data)
	if !ok {
		return false
	}
	if slow, slowRest, err := nestFormat.decodeFirst(data); err != nil || !reflect.DeepEqual(quick, slow) || !bytes.Equal(rest, slowRest) {
		t.Fatalf("%x is read in one pass as %+v, and otherwise as %+v: %v", data, quick, slow, err)
	}
	return true
}

func TestOnePassTakesOnlyWhatTheOtherReaderDoes(t *testing.T) {
	sample := sampleNest()
	if !checkReadersAgree(t, sample) {
		t.Fatal("the sample is not read in one pass")
	}
	for at := range sample {
		checkReadersAgree(t, sample[:at])
		checkReadersAgree(t, slices.Concat(sample[:at], sample[at+1:]))
		checkReadersAgree(t, slices.Concat(sample[:at], []byte{sample[at]&0xe0 | 24, sample[at] & 0x1f}, sample[at+1:])) // a longer number
		for b := range 256 {
			checkReadersAgree(t, slices.Concat(sample[:at], []byte{byte(b)}, sample[at+1:]))
		}
	}
}

func FuzzOnePass(f *testing.F) {
	f.Add(sampleNest())
	f.Fuzz(func(t *testing.T, data []byte) { checkReadersAgree(t, data) })
}
