package codec

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

var (
	errMissing        = errors.New("it is missing")
	errNotCanonical   = errors.New("it is not in the canonical encoding")
	errTooManyUnknown = fmt.Errorf("it has over %d bytes of fields that this build does not know", MaxUnknown)
)

// readValue decodes into a zero value. An empty list, map or byte string stays nil.
func readValue(data view, v reflect.Value) error {
	switch t := v.Type(); {
	case len(data) == 1 && data[0] == null:
		if v.Kind() != reflect.Pointer && t != rawType {
			return errors.New("it cannot be null")
		}
		return nil
	case readPlain(data, v):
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
	case v.Kind() == reflect.Array:
		// The library would fill up a short string with zeros. So one byte of input could stand for a whole signature.
		major, length, contents := readHead(data)
		if major != majorBytes || length != uint64(v.Len()) {
			return fmt.Errorf("%w, which is a string of %d bytes", errNotCanonical, v.Len())
		}
		copy(v.Bytes(), contents)
		return nil
	case v.Kind() == reflect.Slice && len(data) == 1 && data[0] == majorBytes:
		return nil
	}
	return reader.Unmarshal(data, v.Addr().Interface())
}

// readPlain reads the commonest scalars with none of the library's overhead. It leaves the rest, and all errors, to that.
func readPlain(data view, v reflect.Value) (done bool) {
	if len(data) == 0 {
		return false
	}
	switch major, n, contents := readHead(data); {
	case major == majorUnsigned && v.CanUint() && !v.OverflowUint(n):
		v.SetUint(n)
	case v.Kind() == reflect.Bool && (data[0] == cborTrue || data[0] == cborFalse):
		v.SetBool(data[0] == cborTrue)
	case major == majorText && n == 0 && v.Kind() == reflect.String:
		v.SetString("")
	case major == majorBytes && n > 0 && v.Type() == reflect.TypeFor[[]byte]():
		v.SetBytes(slices.Clone(contents))
	default:
		return false
	}
	return true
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

// reservePerByte is the most memory that one byte of a list's item reserves before the item is read.
const reservePerByte = 24

func readList(data view, v reflect.Value) error {
	items, err := itemsOf(data, majorArray)
	if err != nil {
		return err
	}
	reserved := 0
	for rest := items; len(rest) > 0; reserved++ {
		if reservePerByte*len(rest.next()) < int(v.Type().Elem().Size()) {
			break
		}
	}
	v.Grow(reserved)
	for len(items) > 0 {
		if err := readValue(items.next(), grow(v)); err != nil {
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
	items, err := itemsOf(data, majorMap)
	if err != nil {
		return err
	}
	key := reflect.New(v.Type().Key()).Elem()
	for len(items) > 0 {
		if err := readValue(items.next(), key); err != nil {
			return err
		}
		if err := put(v, key, func(value reflect.Value) error { return readValue(items.next(), value) }); err != nil {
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
	items, err := itemsOf(data, majorMap)
	if err != nil {
		return err
	}
	if values, isUsual := l.justRequired(items, make([]view, 0, 16)); isUsual {
		for i, data := range values {
			if err := readValue(data, v.Field(l.Fields[i].Index)); err != nil {
				return l.Fields[i].blame(err)
			}
		}
		return nil
	}
	fields := map[uint64]view{}
	for len(items) > 0 {
		major, number, _ := readHead(items.next())
		_, duplicate := fields[number]
		switch {
		case major != majorUnsigned:
			return errors.New("a field has no number")
		case duplicate:
			return fmt.Errorf("field %d has a duplicate", number)
		case len(fields) > len(l.Fields)+MaxUnknown:
			return errTooManyUnknown
		}
		fields[number] = items.next()
	}
	return l.readFields(fields, v, func(Field) bool { return false })
}

// justRequired adds a map's values to a list, if it has the required fields in their order, and no other.
func (l *Layout) justRequired(items sequence, values []view) (_ []view, isSo bool) {
	for _, f := range l.Fields[:l.required] {
		if len(items) == 0 {
			return nil, false
		}
		if major, number, _ := readHead(items.next()); major != majorUnsigned || number != f.Number {
			return nil, false
		}
		values = append(values, items.next())
	}
	return values, len(items) == 0
}

// readFields fills a struct from encoded fields, except for the fields that are filled already. It keeps the unknown ones.
func (l *Layout) readFields(fields map[uint64]view, v reflect.Value, filled func(Field) bool) error {
	for _, f := range l.Fields {
		switch data, present := fields[f.Number]; {
		case f.Optional():
			// An older build may have stored any bytes under this number, from a Byzantine signer. They stay unknown, or
			// the vault would not open after the upgrade.
			field := v.Field(f.Index)
			if !present || readValue(data, field) != nil || !f.written(v) ||
				!bytes.Equal(appendValue(nil, field), data) {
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
			return fmt.Errorf("this build does not know field %d and may not ignore it; if a later build wrote it, "+
				"upgrade Splitkey", number)
		}
		unknown = appendHead(unknown, majorUnsigned, number)
		unknown = append(unknown, fields[number]...)
		if len(unknown) > MaxUnknown {
			return errTooManyUnknown
		}
	}
	v.Field(l.unknown).SetString(string(unknown))
	return nil
}

// optionalFields returns the encodings of a struct's optional fields, known and unknown.
func (l *Layout) optionalFields(v reflect.Value) map[uint64]view {
	var unknown string
	if l.Open() {
		unknown = v.Field(l.unknown).String()
	}
	if unknown == "" && l.required == len(l.Fields) {
		return nil
	}
	fields := map[uint64]view{}
	for items := sequence(unknown); len(items) > 0; {
		_, number, _ := readHead(items.next())
		fields[number] = items.next()
	}
	for _, f := range l.Fields[l.required:] {
		if f.written(v) {
			fields[f.Number] = appendValue(nil, v.Field(f.Index))
		}
	}
	return fields
}
