// Package codec encodes all that Splitkey stores or signs, as canonical CBOR maps with numbered fields.
// docs/formats.md has the rules, and docs/reference/formats.md every schema.
//
// A struct's tags are its schema, so that Go's names are no part of any format:
//
//	Limit *Watermark `codec:"3,signing_limit"`
//
// A field numbered under FirstOptional is required. The field is always written, a nil pointer as null. A reader
// refuses a record that lacks the field, and also a record with a required field that the reader does not know.
// A field numbered from FirstOptional is left out when zero. A reader that does not know it keeps it: see Unknown.
//
// Any other change raises the format's version. Earlier keeps an old version readable, and Original keeps the
// signatures on it valid.
package codec

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// FirstOptional is the lowest number of an optional field.
const FirstOptional = 100

// MaxUnknown is the most bytes of unknown fields in one struct. Without a limit, a Byzantine
// member could pad a statement until the certificate that holds the statement fits in no request.
const MaxUnknown = 512

// Unknown holds the optional fields that a later build added to a struct, as their encoded numbers and values. They are
// written again unchanged, so a signature over them survives an older build. A struct with no field of this type is
// closed: it can never gain a field, and a reader refuses any that it does not know.
type Unknown string

// Raw is an encoded value that is read later, by Unmarshal. An empty one is written as null.
type Raw []byte

// Schema describes a format.
type Schema struct {
	Kind    string
	Version uint64
	Type    reflect.Type
	earlier []earlierVersion
}

// Format is a kind of record that holds a T. Each record starts with the kind and the version, which so are its signing domain.
type Format[T any] struct{ Schema }

var schemas []Schema

// Define declares a format, in a package's variable. This build writes the given version, and also reads the earlier
// ones. Define panics if the kind is taken, or if the struct T has a field with no number.
func Define[T any](kind string, version uint64, earlier ...EarlierVersion[T]) Format[T] {
	if slices.ContainsFunc(schemas, func(s Schema) bool { return s.Kind == kind }) {
		panic(fmt.Sprintf("codec: two formats are called %q", kind))
	}
	s := Schema{Kind: kind, Version: version, Type: reflect.TypeFor[T]()}
	for _, e := range earlier {
		if _, twice := s.earlierVersion(e.number); twice || e.number >= version {
			panic(fmt.Sprintf("codec: %q has version %d twice, or not before version %d", kind, e.number, version))
		}
		s.earlier = append(s.earlier, e.earlierVersion)
	}
	if l := LayoutOf(s.Type); l.Lasting() {
		if l.Record != nil {
			panic(fmt.Sprintf("codec: %v is a lasting record, and so can have only one kind", s.Type))
		}
		l.Record = &s
	}
	schemas = append(schemas, s)
	return Format[T]{s}
}

// Schemas returns every format that the program defines, by kind.
func Schemas() []Schema {
	return slices.SortedFunc(slices.Values(schemas), func(a, b Schema) int { return strings.Compare(a.Kind, b.Kind) })
}

// headerStart opens every record: a CBOR array of the kind, the version and the value.
const headerStart = majorArray | 3

// Encode returns a record.
func (f Format[T]) Encode(value *T) []byte { return f.Append(make([]byte, 0, 512), value) }

// Append adds a record to b.
func (f Format[T]) Append(b []byte, value *T) []byte {
	h, v := f.asWritten(reflect.ValueOf(value).Elem())
	return appendRecord(b, h, v)
}

// Decode reads exactly one record from untrusted bytes. The value shares no memory with them.
func (f Format[T]) Decode(data []byte) (*T, error) {
	if _, err := wary.UnmarshalFirst(data, new(view)); err != nil && len(data) > 0 && data[0] == headerStart {
		return nil, f.damaged(err)
	}
	value, rest, err := f.decodeFirst(data)
	if err == nil && len(rest) > 0 {
		return nil, f.damaged(errors.New("more bytes follow its end"))
	}
	return value, err
}

// DecodeFirst reads the first of a sequence of records, and returns the bytes that follow.
// It is for our own files, and so takes lists of any length: whatever was saved must open again.
func (f Format[T]) DecodeFirst(data []byte) (_ *T, rest []byte, _ error) {
	if value, rest, ok := f.inOnePass(data); ok {
		return value, rest, nil
	}
	return f.decodeFirst(data)
}

func (f Format[T]) inOnePass(data []byte) (_ *T, rest []byte, ok bool) {
	value, input := new(T), pass(data)
	v := reflect.ValueOf(value).Elem()
	l := LayoutOf(v.Type())
	ok = !l.binary && input.record(&f.Schema, l, v)
	return value, input, ok
}

func (f Format[T]) decodeFirst(data []byte) (_ *T, rest []byte, _ error) {
	if len(data) == 0 {
		return nil, nil, f.damaged(errMissing)
	}
	if data[0] != headerStart {
		return nil, nil, f.headerless()
	}
	h, encoded, rest, err := splitRecord(data)
	if err != nil {
		return nil, nil, f.damaged(err)
	}
	record := data[:len(data)-len(rest)]
	value := new(T)
	err = f.read(h, reflect.ValueOf(value).Elem(), func(v reflect.Value) error {
		if err := readStruct(encoded, v); err != nil {
			return err
		}
		return checkCanonical(record, appendRecord(make([]byte, 0, len(record)), h, v))
	})
	if err != nil {
		return nil, nil, f.damaged(err)
	}
	return value, rest, nil
}

// Marshal encodes a value with no header, for a record that holds it as Raw.
func Marshal[T any](value T) Raw {
	return appendAny(make([]byte, 0, 64), reflect.ValueOf(&value).Elem())
}

// AppendValue is Marshal into the caller's buffer.
func AppendValue[T any](b []byte, value *T) []byte {
	return appendAny(b, reflect.ValueOf(value).Elem())
}

func appendAny(b []byte, v reflect.Value) []byte {
	if v.Kind() == reflect.Interface {
		v = addressable(v.Elem())
	}
	return appendValue(b, v)
}

// Unmarshal reads what Marshal wrote, as strictly as Decode. The caller limits the length of untrusted data.
func Unmarshal[T any](data Raw) (value T, err error) {
	if len(data) == 0 {
		data = Raw{null}
	}
	if err := reader.Wellformed(data); err != nil {
		return value, err
	}
	if err := readValue(view(data), reflect.ValueOf(&value).Elem()); err != nil {
		return value, err
	}
	return value, checkCanonical(data, appendAny(make([]byte, 0, len(data)), reflect.ValueOf(&value).Elem()))
}

// checkCanonical compares what was read with its value's one encoding. The comparison refuses all that a lenient
// reader would fix: keys out of order, a number in too many bytes, a map with a key twice.
func checkCanonical(read, encodedAgain []byte) error {
	defer clear(encodedAgain) // it may hold a share
	if !bytes.Equal(read, encodedAgain) {
		return errNotCanonical
	}
	return nil
}

const olderAdvice = "run the build that wrote it, or make a new one with this build"

func (s Schema) headerless() error {
	return fmt.Errorf("this is no %s, or it was written by an older build, whose format this build cannot read: %s",
		s.Kind, olderAdvice)
}

// damaged explains an error in reading a record. A record of another kind or version is not called damaged.
func (s Schema) damaged(why error) error {
	if errors.As(why, new(headerError)) {
		return why
	}
	return fmt.Errorf("this %s is damaged, so get a new copy: %w", s.Kind, why)
}
