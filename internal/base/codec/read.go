package codec

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

var (
	// reader parses all CBOR. It checks a claimed length against the input before it allocates.
	reader = newReader(math.MaxInt32)
	// wary refuses a long list or map. An element can take one byte of input, and many times that in memory.
	wary = newReader(1 << 16)
)

func newReader(maxItems int) cbor.DecMode {
	mode, err := cbor.DecOptions{
		DupMapKey: cbor.DupMapKeyEnforcedAPF, IndefLength: cbor.IndefLengthForbidden, TagsMd: cbor.TagsForbidden,
		MaxArrayElements: maxItems, MaxMapPairs: maxItems,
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

var errMissing = errors.New("it is missing")

// readValue decodes into a zero value. An empty list, map or byte string stays nil.
func readValue(data view, v reflect.Value) error {
	switch t := v.Type(); {
	case len(data) == 1 && data[0] == null:
		if v.Kind() != reflect.Pointer && t != rawType {
			return errors.New("it cannot be null")
		}
		return nil
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
		return readValue(data, v.Elem())
	case t == rawType:
		v.SetBytes(slices.Clone(data))
		return nil
	case v.Kind() == reflect.Struct && LayoutOf(t).Lasting():
		return LayoutOf(t).Record.readNested(data, v)
	case v.Kind() == reflect.Struct:
		return readStruct(data, v)
	case v.Kind() == reflect.Map:
		return readMap(data, v)
	case v.Kind() == reflect.Slice && !isBytes(t):
		return readList(data, v)
	case v.Kind() == reflect.Slice && len(data) == 1 && data[0] == majorBytes:
		return nil
	}
	return reader.Unmarshal(data, v.Addr().Interface())
}

// splitRecord returns the parts of the first record in data, and the bytes that follow the record.
func splitRecord(data []byte) (_ header, value view, rest []byte, _ error) {
	var record struct {
		_       struct{} `cbor:",toarray"`
		Kind    string
		Version uint64
		Value   view
	}
	rest, err := reader.UnmarshalFirst(data, &record)
	return header{record.Kind, record.Version}, record.Value, rest, err
}

// readNested reads a lasting record inside another record. Without a header, it is of the first version.
func (s Schema) readNested(data view, v reflect.Value) (err error) {
	h := header{s.Kind, firstVersion}
	if len(data) > 0 && data[0] == headerStart {
		h, data, _, err = splitRecord(data)
		if err != nil {
			return err
		}
	}
	return s.read(h, v, func(v reflect.Value) error { return readStruct(data, v) })
}

func readList(data view, v reflect.Value) error {
	var items []view
	if err := reader.Unmarshal(data, &items); err != nil {
		return err
	}
	v.Grow(min(len(items), 16)) // items of one byte each must not reserve many large structs
	for _, item := range items {
		if err := readValue(item, grow(v)); err != nil {
			return err
		}
	}
	return nil
}

// grow adds a zero item to a list, and returns the item.
func grow(list reflect.Value) reflect.Value {
	list.Grow(1)
	list.SetLen(list.Len() + 1)
	return list.Index(list.Len() - 1)
}

func readMap(data view, v reflect.Value) error {
	entries := reflect.New(reflect.MapOf(v.Type().Key(), reflect.TypeFor[view]()))
	if err := reader.Unmarshal(data, entries.Interface()); err != nil {
		return err
	}
	for key, entry := range entries.Elem().Seq2() {
		if err := put(v, key, func(value reflect.Value) error { return readValue(entry.Bytes(), value) }); err != nil {
			return err
		}
	}
	return nil
}

// put adds an entry to a map, which may be nil, with the value that read fills in.
func put(m, key reflect.Value, read func(reflect.Value) error) error {
	if m.IsNil() {
		m.Set(reflect.MakeMap(m.Type()))
	}
	value := reflect.New(m.Type().Elem()).Elem()
	err := read(value)
	m.SetMapIndex(key, value)
	return err
}

func readStruct(data view, v reflect.Value) error {
	l := LayoutOf(v.Type())
	if l.binary {
		var contents []byte
		if err := reader.Unmarshal(data, &contents); err != nil {
			return err
		}
		defer clear(contents)
		return v.Addr().Interface().(binaryValue).UnmarshalBinary(contents)
	}
	fields := make(map[uint64]view, len(l.Fields))
	if err := reader.Unmarshal(data, &fields); err != nil {
		return err
	}
	return l.readFields(fields, v, func(Field) bool { return false })
}

// readFields fills a struct from encoded fields, except for the fields that are filled already. It keeps the unknown ones.
func (l *Layout) readFields(fields map[uint64]view, v reflect.Value, filled func(Field) bool) error {
	for _, f := range l.Fields {
		switch data, present := fields[f.Number]; {
		case f.Optional():
			// An older build may have stored any bytes under this number, from a Byzantine signer. They stay unknown, or
			// the vault would not open after the upgrade.
			field := v.Field(f.Index)
			if !present || readValue(data, field) != nil || !f.written(v) || !bytes.Equal(appendValue(nil, field), data) {
				field.SetZero()
				continue
			}
		case present:
			if err := readValue(data, v.Field(f.Index)); err != nil {
				return f.blame(err)
			}
		case !filled(f):
			return f.blame(errMissing)
		}
		delete(fields, f.Number)
	}
	if len(fields) == 0 {
		return nil
	}
	var unknown []byte
	for _, number := range slices.Sorted(maps.Keys(fields)) {
		if number < FirstOptional || !l.Open() {
			return fmt.Errorf("this build does not know field %d and may not ignore it; if a later build wrote it, upgrade Splitkey", number)
		}
		if unknown = append(appendHead(unknown, majorUnsigned, number), fields[number]...); len(unknown) > MaxUnknown {
			return fmt.Errorf("it has over %d bytes of fields that this build does not know", MaxUnknown)
		}
		if err := reader.Wellformed(fields[number]); err != nil {
			return fmt.Errorf("field %d: %w", number, err)
		}
	}
	v.Field(l.unknown).SetString(string(unknown))
	return nil
}

// optionalFields returns the encodings of a struct's optional fields, known and unknown.
func (l *Layout) optionalFields(v reflect.Value) map[uint64]view {
	if !l.Open() || v.Field(l.unknown).Len() == 0 && l.required == len(l.Fields) {
		return nil
	}
	fields := map[uint64]view{}
	for rest := []byte(v.Field(l.unknown).String()); len(rest) > 0; {
		var number uint64
		var value view
		var err error
		if rest, err = reader.UnmarshalFirst(rest, &number); err == nil {
			rest, err = reader.UnmarshalFirst(rest, &value)
		}
		if err != nil {
			panic(err) // readFields wrote it
		}
		fields[number] = value
	}
	for _, f := range l.Fields[l.required:] {
		if f.written(v) {
			fields[f.Number] = appendValue(nil, v.Field(f.Index))
		}
	}
	return fields
}
