package codec

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
)

// The writer appends to the caller's buffer, so a share is copied nowhere else.
// The tests hold its output to the CBOR library's core deterministic encoding (RFC 8949, section 4.2.1).
const (
	majorUnsigned = 0 << 5
	majorNegative = 1 << 5
	majorBytes    = 2 << 5
	majorText     = 3 << 5
	majorArray    = 4 << 5
	majorMap      = 5 << 5

	cborFalse, cborTrue, null = 0xf4, 0xf5, 0xf6
)

// appendHead writes a major type and its number or length, in the fewest bytes.
func appendHead(b []byte, major byte, n uint64) []byte {
	switch {
	case n < 24:
		return append(b, major|byte(n))
	case n <= math.MaxUint8:
		return append(b, major|24, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(b, major|25), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(b, major|26), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(b, major|27), n)
}

func appendBytes(b, value []byte) []byte {
	return append(appendHead(b, majorBytes, uint64(len(value))), value...)
}

func appendText(b []byte, text string) []byte {
	text = strings.ToValidUTF8(text, "\uFFFD") // a reader would refuse the whole record
	return append(appendHead(b, majorText, uint64(len(text))), text...)
}

// appendValue encodes an addressable value.
func appendValue(b []byte, v reflect.Value) []byte {
	switch t := v.Type(); {
	case v.CanUint():
		return appendHead(b, majorUnsigned, v.Uint())
	case v.CanInt() && v.Int() < 0:
		return appendHead(b, majorNegative, uint64(^v.Int()))
	case v.CanInt():
		return appendHead(b, majorUnsigned, uint64(v.Int()))
	case v.Kind() == reflect.Bool && v.Bool():
		return append(b, cborTrue)
	case v.Kind() == reflect.Bool:
		return append(b, cborFalse)
	case v.Kind() == reflect.String:
		return appendText(b, v.String())
	case v.Kind() == reflect.Pointer && v.IsNil(), t == rawType && v.Len() == 0:
		return append(b, null)
	case v.Kind() == reflect.Pointer:
		return appendValue(b, v.Elem())
	case t == rawType:
		return append(b, v.Bytes()...)
	case isBytes(t):
		return appendBytes(b, v.Bytes())
	case v.Kind() == reflect.Slice:
		return shapeOf(t).append(b, v)
	case v.Kind() == reflect.Map:
		b = appendHead(b, majorMap, uint64(v.Len()))
		for _, key := range sortedKeys(v) {
			b = appendValue(appendValue(b, key), addressable(v.MapIndex(key)))
		}
		return b
	}
	l := LayoutOf(v.Type())
	if l.Lasting() {
		h, written := l.Record.asWritten(v)
		if h.Version == firstVersion {
			return appendStruct(b, written)
		}
		return appendRecord(b, h, written)
	}
	return l.append(b, v)
}

func appendRecord(b []byte, h header, v reflect.Value) []byte {
	b = append(b, headerStart)
	b = appendText(b, h.Kind)
	b = appendHead(b, majorUnsigned, h.Version)
	return appendStruct(b, v)
}

// sortedKeys returns a map's keys in the order of their encodings.
func sortedKeys(m reflect.Value) []reflect.Value {
	keys := m.MapKeys()
	slices.SortFunc(keys, func(a, b reflect.Value) int {
		if a.CanUint() {
			return cmp.Compare(a.Uint(), b.Uint())
		}
		return cmp.Or(a.Len()-b.Len(), strings.Compare(a.String(), b.String()))
	})
	return keys
}

func appendStruct(b []byte, v reflect.Value) []byte { return LayoutOf(v.Type()).append(b, v) }

func (l *Layout) append(b []byte, v reflect.Value) []byte {
	if l.binary {
		contents, err := v.Addr().Interface().(binaryValue).AppendBinary(nil)
		if err != nil {
			panic(err) // no value of ours fails
		}
		defer clear(contents)
		return appendBytes(b, contents)
	}
	if l.Open() && v.Field(l.unknown).Len() > 0 {
		return l.appendWithUnknown(b, v)
	}
	count := l.required
	for i := l.required; i < len(l.Fields); i++ {
		if l.Fields[i].written(v) {
			count++
		}
	}
	b = appendHead(b, majorMap, uint64(count))
	for i := range l.Fields {
		if f := &l.Fields[i]; i < l.required || count > l.required && f.written(v) {
			b = f.append(b, v)
		}
	}
	return b
}

func (l *Layout) appendWithUnknown(b []byte, v reflect.Value) []byte {
	optional := l.optionalFields(v)
	b = appendHead(b, majorMap, uint64(l.required+len(optional)))
	for i := range l.required {
		b = l.Fields[i].append(b, v)
	}
	for _, number := range slices.Sorted(maps.Keys(optional)) {
		b = append(appendHead(b, majorUnsigned, number), optional[number]...)
	}
	return b
}

func (f *Field) append(b []byte, in reflect.Value) []byte {
	return f.shape.append(appendHead(b, majorUnsigned, f.Number), in.Field(f.Index))
}

// append is appendValue, with a short cut for the commonest shapes.
func (s *shape) append(b []byte, v reflect.Value) []byte {
	switch {
	case s.kind == unsignedShape:
		return appendHead(b, majorUnsigned, v.Uint())
	case s.kind == arrayShape:
		return appendBytes(b, v.Bytes())
	case s.kind == structShape && !s.layout.Lasting():
		return s.layout.append(b, v)
	case s.kind == listShape:
		b = appendHead(b, majorArray, uint64(v.Len()))
		for i := range v.Len() {
			b = s.item.append(b, v.Index(i))
		}
		return b
	}
	return appendValue(b, v)
}

// written reports whether a struct's encoding has an optional field, which is left out when zero or empty.
func (f Field) written(in reflect.Value) bool {
	v := in.Field(f.Index)
	if v.Kind() == reflect.Slice || v.Kind() == reflect.Map {
		return v.Len() > 0
	}
	return !v.IsZero()
}
