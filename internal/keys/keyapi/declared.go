package keyapi

import (
	"reflect"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
)

// Declared describes a step to code that treats all steps alike, as codec.Schema does a format.
type Declared struct {
	Name     string
	Question reflect.Type
	Answer   reflect.Type
	// Read returns a pointer to a decoded question.
	Read func(codec.Raw) (any, error)
}

var declared []Declared

// declare makes a step, in a package's variable.
func declare[Q, A any](name string, most int) Step[Q, A] {
	read := func(encoded codec.Raw) (any, error) {
		question, err := decode[Q](encoded, most)
		return &question, err
	}
	declared = append(declared, Declared{name, reflect.TypeFor[Q](), reflect.TypeFor[A](), read})
	return Step[Q, A]{name, most}
}

// Steps returns every step.
func Steps() []Declared { return slices.Clone(declared) }
