package codec

import (
	"bytes"
	"fmt"
	"reflect"
)

// Original holds the bytes of a record that was read in an earlier version than this build writes, with their kind and
// version. It is empty in any other record, and in a version that is StillWritten. Their fields encode to the very
// bytes that were read.
//
// A struct with a field of this type is a lasting record: its signatures must hold in every later build.
//   - It is hashed, stored and passed on as its Original, for as long as its fields say what the Original says.
//   - Once a field has changed it is a new statement, in this build's version. So no old signature covers the change.
//   - Inside another record it keeps its own version, so the outer record's version need not rise with it.
type Original string

// firstVersion is the version in which a lasting record has no header when it lies inside another record.
const firstVersion = 1

// EarlierVersion is a version of a format that this build still reads.
type EarlierVersion[T any] struct{ earlierVersion }

type earlierVersion struct {
	layout  reflect.Type
	number  uint64
	convert func(old reflect.Value) reflect.Value
	back    func(v reflect.Value) (old reflect.Value, fits bool) // nil unless the version is still written
}

// Earlier lets Define read an earlier version. Old is the struct as that version had it, and never changes again.
// The function convert must give the same result at each call.
func Earlier[Old, T any](version uint64, convert func(Old) T) EarlierVersion[T] {
	layout := reflect.TypeFor[Old]()
	checkType(layout)
	convertValue := func(old reflect.Value) reflect.Value {
		converted := convert(old.Interface().(Old))
		return reflect.ValueOf(&converted).Elem()
	}
	return EarlierVersion[T]{earlierVersion{layout, version, convertValue, nil}}
}

// StillWritten is Earlier for a version in which this build writes each lasting record that fits it, so that earlier
// builds can read those. The function back must undo convert.
func StillWritten[Old, T any](version uint64, convert func(Old) T, back func(T) (_ Old, fits bool)) EarlierVersion[T] {
	earlier := Earlier(version, convert)
	earlier.back = func(v reflect.Value) (reflect.Value, bool) {
		if old, fits := back(*v.Addr().Interface().(*T)); fits {
			return reflect.ValueOf(new(old)).Elem(), true
		}
		return reflect.Value{}, false
	}
	return earlier
}

// asNew returns the header and the value with which this build writes a record that it has made.
func (s Schema) asNew(v reflect.Value) (header, reflect.Value) {
	for _, version := range s.earlier {
		if version.back == nil {
			continue
		}
		if old, fits := version.back(v); fits {
			return header{s.Kind, version.number}, old
		}
	}
	return header{s.Kind, s.Version}, v
}

// EarlierVersions returns the versions that this build reads besides its latest.
func (s Schema) EarlierVersions() (numbers []uint64) {
	for _, version := range s.earlier {
		numbers = append(numbers, version.number)
	}
	return numbers
}

// StillWrites reports whether this build writes some records in an earlier version.
func (s Schema) StillWrites(number uint64) bool {
	version, _ := s.earlierVersion(number)
	return version.back != nil
}

// header is what opens a record.
type header struct {
	Kind    string `json:"splitkey_format"`
	Version uint64 `json:"version"`
}

// headerError says that a record is of another kind, or of a version that this build does not read.
type headerError struct {
	want, found header
}

func (e headerError) Error() string {
	switch {
	case e.found.Kind != e.want.Kind:
		return fmt.Sprintf("its kind is %.40q, and %q is needed here", e.found.Kind, e.want.Kind)
	case e.found.Version > e.want.Version:
		return fmt.Sprintf("this %s has version %d, and this build reads none after version %d: upgrade Splitkey",
			e.want.Kind, e.found.Version, e.want.Version)
	}
	return fmt.Sprintf("this %s has version %d, which this build no longer reads: %s",
		e.want.Kind, e.found.Version, olderAdvice)
}

// read fills v from a record with this header. The function fill reads the record's value, into the struct that the
// header's version has.
func (s Schema) read(h header, v reflect.Value, fill func(reflect.Value) error) error {
	current := header{s.Kind, s.Version}
	if h == current {
		if err := fill(v); err != nil {
			return err
		}
		if written, _ := s.asNew(v); written != h {
			return errNotCanonical
		}
		return nil
	}
	version, known := s.earlierVersion(h.Version)
	if !known || h.Kind != s.Kind {
		return headerError{want: current, found: h}
	}
	old := reflect.New(version.layout).Elem()
	if err := fill(old); err != nil {
		return err
	}
	v.Set(s.upgrade(version, old))
	return nil
}

func (s Schema) earlierVersion(number uint64) (_ earlierVersion, known bool) {
	for _, version := range s.earlier {
		if version.number == number {
			return version, true
		}
	}
	return earlierVersion{}, false
}

// upgrade converts a value of an earlier version. A lasting record keeps the value's bytes.
func (s Schema) upgrade(version earlierVersion, old reflect.Value) reflect.Value {
	v := version.convert(old)
	if l := LayoutOf(v.Type()); l.Lasting() && version.back == nil {
		v.Field(l.original).SetString(string(appendRecord(nil, header{s.Kind, version.number}, old)))
	}
	return v
}

// asWritten returns the header and the value that stand for v in a record.
// Those are the Original's, if v has one and has not changed since it was read.
func (s Schema) asWritten(v reflect.Value) (header, reflect.Value) {
	l := LayoutOf(v.Type())
	if !l.Lasting() || v.Field(l.original).Len() == 0 {
		return s.asNew(v)
	}
	h, data, _, err := splitRecord([]byte(v.Field(l.original).String()))
	version, known := s.earlierVersion(h.Version)
	if err != nil || !known {
		panic(fmt.Sprintf("codec: the Original of a %s was not set by the codec", s.Kind))
	}
	old := reflect.New(version.layout).Elem()
	if err := readStruct(data, old); err != nil {
		panic(err) // upgrade wrote it
	}
	if !bytes.Equal(appendStruct(nil, version.convert(old)), appendStruct(nil, v)) {
		return s.asNew(v)
	}
	return h, old
}

// Unsigned returns a statement as it is signed: with zero in each field that has the tag "unsigned".
// A record with an Original stays in the Original's version.
func (f Format[T]) Unsigned(statement T) T {
	h, v := f.asWritten(reflect.ValueOf(&statement).Elem())
	for _, field := range LayoutOf(v.Type()).Fields {
		if field.Unsigned {
			v.Field(field.Index).SetZero()
		}
	}
	if version, isEarlier := f.earlierVersion(h.Version); isEarlier {
		return f.upgrade(version, v).Interface().(T)
	}
	// Without the Original, a change that only touched an unsigned field cannot look undone.
	if l := LayoutOf(v.Type()); l.Lasting() {
		v.Field(l.original).SetZero()
	}
	return statement
}
