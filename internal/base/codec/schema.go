package codec

import (
	"encoding"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"sync"
)

// Field is one numbered field of a struct.
type Field struct {
	Number   uint64
	Name     string
	Index    int  // in the Go struct
	Unsigned bool // the field is zero in what is signed; a signature is such a field
	shape    *shape
}

// Optional reports whether a record may lack the field.
func (f Field) Optional() bool { return f.Number >= FirstOptional }

// blame says in which field an error lies.
func (f Field) blame(err error) error { return fmt.Errorf("field %d (%s): %w", f.Number, f.Name, err) }

// Layout is the schema of one struct.
type Layout struct {
	Fields   []Field // by number
	Record   *Schema // the format of a lasting record
	original int     // the index of the Original field, or -1
	required int     // how many of the fields, which come first
	unknown  int     // the index of the Unknown field, or -1
	binary   bool    // the struct encodes itself, as a byte string
}

// Open reports whether the struct can gain optional fields.
func (l *Layout) Open() bool { return l.unknown >= 0 }

// Lasting reports whether the struct is a record whose signatures outlive its version: see Original.
func (l *Layout) Lasting() bool { return l.original >= 0 }

// binaryValue is a struct with hidden contents, such as a secret key.
type binaryValue interface {
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
}

var (
	layouts      sync.Map // reflect.Type to *Layout
	tagPattern   = regexp.MustCompile(`^([1-9][0-9]{0,3}),([a-z][a-z0-9_]*)(,unsigned)?(,critical)?$`)
	unknownType  = reflect.TypeFor[Unknown]()
	originalType = reflect.TypeFor[Original]()
	rawType      = reflect.TypeFor[Raw]()
)

// LayoutOf returns a struct's schema. It panics unless every field has a number of its own or, if unexported, the tag "-".
func LayoutOf(t reflect.Type) *Layout {
	if known, ok := layouts.Load(t); ok {
		return known.(*Layout)
	}
	l := &Layout{unknown: -1, original: -1, binary: reflect.PointerTo(t).Implements(reflect.TypeFor[binaryValue]())}
	ignorable := false // by an earlier build
	for i := 0; i < t.NumField() && !l.binary; i++ {
		field := t.Field(i)
		tag := field.Tag.Get("codec")
		switch parts := tagPattern.FindStringSubmatch(tag); {
		case field.Type == unknownType:
			l.unknown = i
		case field.Type == originalType:
			l.original = i
		case tag == "-" && !field.IsExported():
		case parts == nil || !field.IsExported():
			panic(fmt.Sprintf(`codec: %v.%s must be exported, with a tag such as codec:"1,name"`, t, field.Name))
		default:
			number, _ := strconv.ParseUint(parts[1], 10, 64) // the pattern has checked it
			if slices.ContainsFunc(l.Fields, func(f Field) bool { return f.Number == number || f.Name == parts[2] }) {
				panic(fmt.Sprintf("codec: %v.%s has the number or the name of another field", t, field.Name))
			}
			checkType(field.Type)
			l.Fields = append(l.Fields, Field{Number: number, Name: parts[2], Index: i, Unsigned: parts[3] != "", shape: shapeOf(field.Type)})
			if number < FirstOptional {
				l.required++
			} else if parts[4] == "" {
				ignorable = true
			}
		}
	}
	// A closed struct may have a critical field. That is left out when zero, and an earlier build refuses it.
	if ignorable && !l.Open() {
		panic(fmt.Sprintf("codec: %v has an optional field, and so needs a field of type Unknown", t))
	}
	slices.SortFunc(l.Fields, func(a, b Field) int { return int(a.Number) - int(b.Number) })
	layouts.Store(t, l)
	return l
}

// checkType panics if a type, or any type inside it, has no encoding.
func checkType(t reflect.Type) {
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.Struct:
		LayoutOf(t)
	case isBytes(t), t.Kind() == reflect.Bool, t.Kind() == reflect.String, zero.CanInt(), zero.CanUint():
	case t.Kind() == reflect.Pointer, t.Kind() == reflect.Slice,
		t.Kind() == reflect.Map && (t.Key().Kind() == reflect.String || reflect.Zero(t.Key()).CanUint()):
		checkType(t.Elem())
	default:
		panic(fmt.Sprintf("codec: %v has no encoding", t))
	}
}

func isBytes(t reflect.Type) bool {
	return (t.Kind() == reflect.Array || t.Kind() == reflect.Slice) && t.Elem().Kind() == reflect.Uint8
}

// addressable returns a copy of a value whose byte arrays can be sliced.
func addressable(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}
