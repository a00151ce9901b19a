package codec

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"

	"github.com/splitkey/splitkey/internal/base/hextext"
)

// The text form is a record as JSON, for the files that people read. It holds exactly what the CBOR holds, so a signature is
// checked against what a person sees. A required field stands under its name. An optional field stands under its number,
// as CBOR in hex, because a reader that does not know the field needs both to check a signature.
const kindKey, versionKey = "splitkey_format", "version"

// EncodeText returns a record's text form. T is a struct that holds no secret.
func (f Format[T]) EncodeText(value *T) []byte {
	w := textWriter{}
	w.record(f.asWritten(reflect.ValueOf(value).Elem()))
	return append(w.text, '\n')
}

// TextAt returns a value as the text form has it inside so many lists and objects.
func TextAt[T any](depth int, value T) []byte {
	w := textWriter{text: make([]byte, 0, 4<<10), depth: depth}
	w.value(reflect.ValueOf(&value).Elem())
	return w.text
}

// textWriter writes indented JSON.
type textWriter struct {
	text  []byte
	depth int
	empty bool // the innermost list or object has no item yet
}

func (w *textWriter) open(bracket byte) {
	w.text, w.depth, w.empty = append(w.text, bracket), w.depth+1, true
}

func (w *textWriter) close(bracket byte) {
	w.depth--
	if !w.empty {
		w.newLine()
	}
	w.text, w.empty = append(w.text, bracket), false
}

func (w *textWriter) newLine() {
	w.text = append(w.text, '\n')
	for range w.depth {
		w.text = append(w.text, '\t')
	}
}

func (w *textWriter) item() {
	if !w.empty {
		w.text = append(w.text, ',')
	}
	w.empty = false
	w.newLine()
}

func (w *textWriter) key(name string) {
	w.item()
	w.scalar(name)
	w.text = append(w.text, ": "...)
}

func (w *textWriter) scalar(value any) {
	text, _ := json.Marshal(value) // a string, number, bool or nil cannot fail
	w.text = append(w.text, text...)
}

func (w *textWriter) hex(b []byte) {
	w.text = append(hex.AppendEncode(append(w.text, `"0x`...), b), '"')
}

func (w *textWriter) value(v reflect.Value) {
	switch {
	case v.CanUint():
		w.scalar(v.Uint())
	case v.Kind() == reflect.Pointer && !v.IsNil():
		w.value(v.Elem())
	case isBytes(v.Type()):
		w.hex(v.Bytes())
	case v.Kind() == reflect.Slice:
		w.open('[')
		for i := range v.Len() {
			w.item()
			w.value(v.Index(i))
		}
		w.close(']')
	case v.Kind() == reflect.Map:
		w.open('{')
		for _, key := range sortedKeys(v) {
			w.key(fmt.Sprint(key))
			w.value(addressable(v.MapIndex(key)))
		}
		w.close('}')
	case v.Kind() == reflect.Struct && LayoutOf(v.Type()).Lasting():
		h, written := LayoutOf(v.Type()).Record.asWritten(v)
		if h.Version == firstVersion {
			w.object(written)
		} else {
			w.record(h, written)
		}
	case v.Kind() == reflect.Struct:
		w.object(v)
	default:
		w.scalar(v.Interface())
	}
}

func (w *textWriter) record(h header, v reflect.Value) {
	w.open('{')
	w.key(kindKey)
	w.scalar(h.Kind)
	w.key(versionKey)
	w.scalar(h.Version)
	w.fields(v)
	w.close('}')
}

func (w *textWriter) object(v reflect.Value) {
	w.open('{')
	w.fields(v)
	w.close('}')
}

func (w *textWriter) fields(v reflect.Value) {
	l := LayoutOf(v.Type())
	if l.binary {
		panic(fmt.Sprintf("codec: %v has no text form", v.Type()))
	}
	for _, f := range l.Fields[:l.required] {
		w.key(f.Name)
		w.value(v.Field(f.Index))
	}
	optional := l.optionalFields(v)
	for _, number := range slices.Sorted(maps.Keys(optional)) {
		w.key(strconv.FormatUint(number, 10))
		w.hex(optional[number])
	}
}

// DecodeText reads a record's text form from untrusted bytes. White space and the order of keys are free.
func (f Format[T]) DecodeText(text []byte) (*T, error) {
	// The header comes first: another kind or version has other keys. This also checks the syntax of the whole text.
	var h header
	var syntax *json.SyntaxError
	if err := json.Unmarshal(text, &h); errors.As(err, &syntax) {
		return nil, f.damaged(err)
	} else if err != nil || h.Kind == "" {
		return nil, f.headerless()
	}
	value := new(T)
	if err := f.readText(h, text, reflect.ValueOf(value).Elem(), kindKey, versionKey); err != nil {
		return nil, f.damaged(err)
	}
	return value, nil
}

// readText reads a valid JSON object that holds a record with this header. It passes over the header's keys.
func (s Schema) readText(h header, object []byte, v reflect.Value, headerKeys ...string) error {
	r := textReader{new(tokens(object))}
	r.next() // the opening brace
	return s.read(h, v, func(v reflect.Value) error { return r.fields(v, headerKeys...) })
}

// textReader reads token by token, because encoding/json by itself accepts a key that is missing, doubled or in another case.
type textReader struct{ *tokens }

func (r textReader) value(v reflect.Value) error {
	if record := lastingRecord(v.Type()); record != nil {
		return r.nested(record, v)
	}
	token := r.next()
	if token == nil && v.Kind() == reflect.Pointer {
		return nil
	}
	if v.Kind() == reflect.Pointer {
		v.Set(reflect.New(v.Type().Elem()))
		v = v.Elem()
	}
	switch {
	case token == json.Delim('{') && v.Kind() == reflect.Struct:
		return r.fields(v)
	case token == json.Delim('{') && v.Kind() == reflect.Map:
		return r.entries(v)
	case token == json.Delim('[') && v.Kind() == reflect.Slice && !isBytes(v.Type()):
		for r.more() {
			if err := r.value(grow(v)); err != nil {
				return err
			}
		}
		r.next()
		return nil
	}
	return setScalar(v, token)
}

// lastingRecord returns the format of the lasting record that a type is, or points to. For other types it returns nil.
func lastingRecord(t reflect.Type) *Schema {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil
	}
	return LayoutOf(t).Record
}

// nested reads a lasting record inside another record. The header's keys may stand anywhere, so it looks ahead.
func (r textReader) nested(s *Schema, v reflect.Value) error {
	object := r.whole()
	if v.Kind() == reflect.Pointer {
		if string(object) == "null" {
			return nil
		}
		v.Set(reflect.New(v.Type().Elem()))
		v = v.Elem()
	}
	if object[0] != '{' {
		return fmt.Errorf("it cannot be %.40q", object)
	}
	var h header
	if bytes.Contains(object, []byte(kindKey)) { // most objects have no header, and are parsed only once
		if err := json.Unmarshal(object, &h); err != nil {
			return err
		}
	}
	if h.Kind == "" {
		return s.readText(header{s.Kind, firstVersion}, object, v)
	}
	return s.readText(h, object, v, kindKey, versionKey)
}

func setScalar(v reflect.Value, token json.Token) error {
	switch token := token.(type) {
	case bool:
		if v.Kind() == reflect.Bool {
			v.SetBool(token)
			return nil
		}
	case json.Number:
		if n, err := strconv.ParseUint(string(token), 10, 64); err == nil && v.CanUint() && !v.OverflowUint(n) {
			v.SetUint(n)
			return nil
		}
		if n, err := token.Int64(); err == nil && v.CanInt() && !v.OverflowInt(n) {
			v.SetInt(n)
			return nil
		}
	case string:
		if v.Kind() == reflect.String {
			v.SetString(token)
			return nil
		}
		if isBytes(v.Type()) {
			if v.Kind() == reflect.Slice && len(token) > len("0x") {
				v.SetBytes(make([]byte, len(token)/2-1))
			}
			return hextext.Decode(v.Bytes(), []byte(token))
		}
	}
	return fmt.Errorf("it cannot be %.40q", fmt.Sprint(token))
}

// object calls read for each key of an object whose opening brace has been read, and returns the keys.
func (r textReader) object(read func(key string) error) (map[string]bool, error) {
	keys := map[string]bool{}
	for r.more() {
		key, _ := r.next().(string)
		if keys[key] {
			return nil, fmt.Errorf("it has the key %.40q twice", key)
		}
		keys[key] = true
		if err := read(key); err != nil {
			return nil, err
		}
	}
	r.next()
	return keys, nil
}

// keyNumber reads a key that is a number. Each number has one spelling, so that no two keys mean the same.
func keyNumber(key string) (uint64, bool) {
	number, _ := strconv.ParseUint(key, 10, 64)
	return number, strconv.FormatUint(number, 10) == key
}

func (r textReader) entries(m reflect.Value) error {
	_, err := r.object(func(text string) error {
		key, token := reflect.New(m.Type().Key()).Elem(), json.Token(text)
		if _, isNumber := keyNumber(text); isNumber && key.CanUint() {
			token = json.Number(text)
		}
		if err := setScalar(key, token); err != nil {
			return err
		}
		return put(m, key, r.value)
	})
	return err
}

func (r textReader) fields(v reflect.Value, headerKeys ...string) error {
	l, optional := LayoutOf(v.Type()), map[uint64]view{}
	keys, err := r.object(func(key string) error {
		if slices.Contains(headerKeys, key) {
			r.whole()
			return nil
		}
		if number, isNumber := keyNumber(key); isNumber && number >= FirstOptional {
			var encoded view
			if err := r.value(reflect.ValueOf(&encoded).Elem()); err != nil {
				return err
			}
			if err := reader.Wellformed(encoded); err != nil {
				return fmt.Errorf("field %d: %w", number, err)
			}
			optional[number] = encoded
			return nil
		}
		i := slices.IndexFunc(l.Fields, func(f Field) bool { return f.Name == key && !f.Optional() })
		if i < 0 {
			return fmt.Errorf("it has the unknown key %.40q", key)
		}
		if err := r.value(v.Field(l.Fields[i].Index)); err != nil {
			return l.Fields[i].blame(err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return l.readFields(optional, v, func(f Field) bool { return keys[f.Name] })
}
