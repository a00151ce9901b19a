package heze

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"

	dynssz "github.com/pk910/dynamic-ssz"
	"github.com/pk910/dynamic-ssz/sszutils"

	"github.com/splitkey/splitkey/internal/base/hextext"
)

var ssz = dynssz.NewDynSsz(nil)

// Container gives one of this package's containers the methods that go-eth2-client's have.
// They cannot be the container's own, since the SSZ library would call them back.
type Container[T any] struct{ Fields *T }

// Wrap returns a container with its methods.
func Wrap[T any](fields *T) Container[T] { return Container[T]{fields} }

// MarshalSSZ writes the container.
func (c Container[T]) MarshalSSZ() ([]byte, error) { return ssz.MarshalSSZ(c.Fields) }

// UnmarshalSSZ reads the container from untrusted bytes.
func (c Container[T]) UnmarshalSSZ(encoded []byte) error { return ssz.UnmarshalSSZ(c.Fields, encoded) }

// HashTreeRoot returns the container's root.
func (c Container[T]) HashTreeRoot() ([32]byte, error) { return ssz.HashTreeRoot(c.Fields) }

// HashTreeRootWith takes a walker through the container's Merkle tree.
func (c Container[T]) HashTreeRootWith(walker sszutils.HashWalker) error {
	return ssz.HashTreeRootWith(c.Fields, walker)
}

// MarshalJSON writes the Beacon API's form.
func (c Container[T]) MarshalJSON() ([]byte, error) { return json.Marshal(c.Fields) }

// UnmarshalJSON reads the Beacon API's form. It refuses a missing field, which would be hashed as an empty one.
func (c Container[T]) UnmarshalJSON(text []byte) error {
	if err := checkWhole(reflect.TypeFor[T](), text, "the container"); err != nil {
		return err
	}
	return json.Unmarshal(text, c.Fields)
}

// checkWhole names the first field or item that is missing or null. It leaves the inside of other packages' types to them.
func checkWhole(t reflect.Type, text json.RawMessage, name string) error {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch {
	case len(text) == 0 || string(text) == "null":
		return fmt.Errorf("%s is missing", name)
	case t.Kind() == reflect.Slice:
		var items []json.RawMessage
		err := json.Unmarshal(text, &items)
		for i := 0; i < len(items) && err == nil; i++ {
			err = checkWhole(t.Elem(), items[i], "an item of "+name)
		}
		return err
	case t.Kind() == reflect.Struct && t.PkgPath() == reflect.TypeFor[BeaconBlock]().PkgPath():
		var fields map[string]json.RawMessage
		err := json.Unmarshal(text, &fields)
		for i := 0; i < t.NumField() && err == nil; i++ {
			key, _, _ := strings.Cut(t.Field(i).Tag.Get("json"), ",")
			err = checkWhole(t.Field(i).Type, fields[key], key)
		}
		return err
	}
	return nil
}

// MarshalText writes 0x hex.
func (b Bytes80) MarshalText() ([]byte, error) { return hextext.Encode(b[:]), nil }

// UnmarshalText reads 0x hex.
func (b *Bytes80) UnmarshalText(text []byte) error { return hextext.Decode(b[:], text) }

// MarshalText writes 0x hex.
func (b Bytes40) MarshalText() ([]byte, error) { return hextext.Encode(b[:]), nil }

// UnmarshalText reads 0x hex.
func (b *Bytes40) UnmarshalText(text []byte) error { return hextext.Decode(b[:], text) }
