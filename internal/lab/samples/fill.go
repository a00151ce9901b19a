package samples

import (
	"bytes"
	"encoding"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
)

// Fill returns a value in which no required field is zero. Values count up in the order of the Go source,
// and not of the fields' numbers, so a sample notices if two fields swap their numbers.
func Fill[T any]() (value T) {
	new(filler).fill(reflect.ValueOf(&value).Elem())
	return value
}

type filler struct{ count byte }

// next stays low enough for 32 such bytes to be a BLS secret key.
func (f *filler) next() byte {
	f.count = f.count%100 + 1
	return f.count
}

func (f *filler) fill(v reflect.Value) {
	if secret, ok := v.Addr().Interface().(encoding.BinaryUnmarshaler); ok {
		if err := secret.UnmarshalBinary(bytes.Repeat([]byte{f.next()}, max(32, binary.Size(secret)))); err != nil {
			panic(err)
		}
		return
	}
	switch t := v.Type(); {
	case v.CanUint():
		v.SetUint(uint64(f.next()))
	case v.CanInt():
		v.SetInt(int64(f.next()))
	case t.Kind() == reflect.Bool:
		v.SetBool(true)
	case t.Kind() == reflect.String:
		v.SetString(fmt.Sprint("text-", f.next()))
	case t == reflect.TypeFor[codec.Raw]():
		v.SetBytes(codec.Marshal(f.next()))
	case t.Kind() == reflect.Array:
		copy(v.Bytes(), bytes.Repeat([]byte{f.next()}, v.Len()))
	case t.Kind() == reflect.Pointer:
		v.Set(f.fresh(t.Elem()).Addr())
	case t.Kind() == reflect.Slice:
		v.Set(reflect.Append(v, f.fresh(t.Elem()), f.fresh(t.Elem())))
	case t.Kind() == reflect.Map:
		v.Set(reflect.MakeMap(t))
		v.SetMapIndex(f.fresh(t.Key()), f.fresh(t.Elem()))
	default:
		for _, field := range slices.SortedFunc(slices.Values(codec.LayoutOf(t).Fields), func(a, b codec.Field) int { return a.Index - b.Index }) {
			if !field.Optional() {
				f.fill(v.Field(field.Index))
			}
		}
	}
}

func (f *filler) fresh(t reflect.Type) reflect.Value {
	v := reflect.New(t).Elem()
	f.fill(v)
	return v
}
