package codec

import (
	"bytes"
	"math"
	"reflect"
)

// The reader of read.go goes over each byte once for each struct around it, and then encodes the value again to see that
// it was canonical. A large operator's start would take it 20 s. This one takes one pass, and checks as it goes.
// It only ever says yes: whatever it does not take goes to the other reader, which so has every error and every rare case.

// shape is what the one-pass reader and the writer need of a type, worked out once.
type shape struct {
	kind   shapeKind
	item   *shape  // of a list or a pointer
	layout *Layout // of a struct
}

type shapeKind uint8

const (
	otherShape shapeKind = iota
	unsignedShape
	signedShape
	boolShape
	textShape
	arrayShape
	listShape
	pointerShape
	structShape
	rawShape
)

// shapeOf takes a type that has passed checkType.
func shapeOf(t reflect.Type) *shape {
	switch {
	case t == rawType:
		return &shape{kind: rawShape}
	case reflect.Zero(t).CanUint():
		return &shape{kind: unsignedShape}
	case reflect.Zero(t).CanInt():
		return &shape{kind: signedShape}
	case t.Kind() == reflect.Bool:
		return &shape{kind: boolShape}
	case t.Kind() == reflect.String:
		return &shape{kind: textShape}
	case t.Kind() == reflect.Array:
		return &shape{kind: arrayShape}
	case t.Kind() == reflect.Slice && !isBytes(t):
		return &shape{kind: listShape, item: shapeOf(t.Elem())}
	case t.Kind() == reflect.Pointer:
		return &shape{kind: pointerShape, item: shapeOf(t.Elem())}
	case t.Kind() == reflect.Struct && !LayoutOf(t).binary:
		return &shape{kind: structShape, layout: LayoutOf(t)}
	}
	return &shape{kind: otherShape}
}

// pass is input that nobody has checked. Each of its methods reads one thing in its canonical encoding, or returns false.
type pass []byte

func (p *pass) skip(b byte) bool {
	if len(*p) == 0 || (*p)[0] != b {
		return false
	}
	*p = (*p)[1:]
	return true
}

func (p *pass) head(major byte) (n uint64, ok bool) {
	if len(*p) == 0 || (*p)[0]&0xe0 != major {
		return 0, false
	}
	short := (*p)[0] & 0x1f
	if short < 24 {
		*p = (*p)[1:]
		return uint64(short), true
	}
	if short > 27 || len(*p) <= 1<<(short-24) {
		return 0, false
	}
	_, n, *p = readHead(*p)
	return n, n > [...]uint64{23, math.MaxUint8, math.MaxUint16, math.MaxUint32}[short-24]
}

func (p *pass) contents(major byte) (contents []byte, ok bool) {
	n, ok := p.head(major)
	if !ok || n > uint64(len(*p)) {
		return nil, false
	}
	contents, *p = (*p)[:n], (*p)[n:]
	return contents, true
}

// record reads a record of this build's version.
func (p *pass) record(s *Schema, l *Layout, v reflect.Value) bool {
	if !p.skip(headerStart) {
		return false
	}
	kind, isText := p.contents(majorText)
	version, isNumber := p.head(majorUnsigned)
	if !isText || !isNumber || string(kind) != s.Kind || version != s.Version || !p.fields(l, v) {
		return false
	}
	written, _ := s.asNew(v)
	return written.Version == version
}

func (p *pass) fields(l *Layout, v reflect.Value) bool {
	count, ok := p.head(majorMap)
	if !ok || count < uint64(l.required) {
		return false
	}
	next := 0
	for range count {
		number, ok := p.head(majorUnsigned)
		for ok && next >= l.required && next < len(l.Fields) && l.Fields[next].Number < number {
			next++
		}
		if !ok || next == len(l.Fields) {
			return false
		}
		f := &l.Fields[next]
		if next++; f.Number != number || !p.value(f.shape, v.Field(f.Index)) || f.Optional() && !f.written(v) {
			return false
		}
	}
	return true
}

// value decodes into a zero value.
func (p *pass) value(s *shape, v reflect.Value) bool {
	switch s.kind {
	case unsignedShape:
		n, ok := p.head(majorUnsigned)
		v.SetUint(n)
		return ok && v.Uint() == n
	case signedShape:
		if len(*p) == 0 || (*p)[0]&0xe0 != majorUnsigned {
			break
		}
		n, ok := p.head(majorUnsigned)
		v.SetInt(int64(n))
		return ok && n <= math.MaxInt64 && v.Int() == int64(n)
	case boolShape:
		v.SetBool(p.skip(cborTrue))
		return v.Bool() || p.skip(cborFalse)
	case arrayShape:
		contents, ok := p.contents(majorBytes)
		copy(v.Bytes(), contents)
		return ok && len(contents) == v.Len()
	case listShape:
		return p.list(s.item, v)
	case pointerShape:
		if p.skip(null) {
			return true
		}
		v.Set(reflect.New(v.Type().Elem()))
		return p.value(s.item, v.Elem())
	case structShape:
		return p.nested(s.layout, v)
	case textShape:
		return p.skip(majorText) || p.slowly(v)
	case rawShape:
		return false // only the other reader knows how deep it lies
	case otherShape:
	}
	return p.slowly(v)
}

func (p *pass) list(item *shape, v reflect.Value) bool {
	const reservedBytes = 4096
	count, ok := p.head(majorArray)
	if !ok || count == 0 {
		return ok
	}
	v.Grow(int(min(count, uint64(reservedBytes/max(1, v.Type().Elem().Size())))))
	for range count {
		if !p.value(item, grow(v)) {
			return false
		}
	}
	return true
}

func (p *pass) nested(l *Layout, v reflect.Value) bool {
	if !l.Lasting() {
		return p.fields(l, v)
	}
	start := *p
	if l.Record.Version != firstVersion && p.record(l.Record, l, v) {
		return true
	}
	*p = start
	v.SetZero()
	return p.slowly(v)
}

// slowly has the other reader take one value.
func (p *pass) slowly(v reflect.Value) bool {
	var data view
	rest, err := reader.UnmarshalFirst(*p, &data)
	if *p = rest; err != nil || readValue(data, v) != nil {
		return false
	}
	again := appendValue(make([]byte, 0, len(data)), v)
	defer clear(again) // it may hold a share
	return bytes.Equal(data, again)
}
