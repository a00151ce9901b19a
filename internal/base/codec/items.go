package codec

import (
	"errors"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// The library checks that all input is well formed, before anything else looks at it. It also reads the scalars.
// But its lists and maps take tens of bytes for each item, so this file steps through them with no allocation.
var (
	reader = newReader(math.MaxInt32)
	// wary refuses a list or a map that no honest peer would send.
	wary = newReader(1 << 16)
)

// maxDepth has room for the deepest unknown field inside the deepest record. With less, a field that was accepted
// in a shallow record could be saved in a deep one, which would then not open.
const maxDepth = MaxUnknown + 64

func newReader(maxItems int) cbor.DecMode {
	mode, err := cbor.DecOptions{
		IndefLength:      cbor.IndefLengthForbidden,
		TagsMd:           cbor.TagsForbidden,
		MaxArrayElements: maxItems,
		MaxMapPairs:      maxItems,
		MaxNestedLevels:  maxDepth,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// view is one well-formed value inside the input. It is not a copy.
type view []byte

// UnmarshalCBOR implements cbor.Unmarshaler.
func (v *view) UnmarshalCBOR(data []byte) error {
	*v = data
	return nil
}

// readHead returns a well-formed value's major type, its number or length, and the bytes that follow those.
func readHead(data []byte) (major byte, n uint64, rest []byte) {
	major = data[0] & 0xe0
	short := data[0] & 0x1f
	if short < 24 {
		return major, uint64(short), data[1:]
	}
	end := 1 + 1<<(short-24)
	for _, b := range data[1:end] {
		n = n<<8 | uint64(b)
	}
	return major, n, data[end:]
}

// sequence is well-formed values, one after another.
type sequence []byte

// itemsOf returns the items of a list, or the keys and values of a map in turn.
func itemsOf(data view, wantMajor byte) (sequence, error) {
	major, _, items := readHead(data)
	if major != wantMajor {
		return nil, errors.New("it has the wrong type")
	}
	return items, nil
}

// next takes the first value off a sequence.
func (s *sequence) next() view {
	rest := []byte(*s)
	for unread := uint64(1); unread > 0; unread-- {
		major, n, afterHead := readHead(rest)
		rest = afterHead
		switch major {
		case majorBytes, majorText:
			rest = rest[n:]
		case majorArray:
			unread += n
		case majorMap:
			unread += 2 * n
		}
	}
	value := view((*s)[:len(*s)-len(rest)])
	*s = rest
	return value
}
