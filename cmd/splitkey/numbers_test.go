package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path"
	"reflect"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// A constant that is inserted into a list of iota renumbers all after it, and other builds then misread them.
func TestNoStoredOrSentNumberComesFromIota(t *testing.T) {
	held := map[reflect.Type]bool{}
	for _, s := range codec.Schemas() {
		addTypes(held, s.Type)
	}
	for _, s := range keyapi.Steps() {
		addTypes(held, s.Question)
		addTypes(held, s.Answer)
	}
	for _, frame := range []wire.Frame{&wire.Consensus{}, &wire.Partials{}, &wire.Reports{}, &wire.Confirmations{}} {
		addTypes(held, reflect.TypeOf(frame))
	}
	counted := typesCountedByIota(t)
	if !counted["internal/eth/duty.phase"] {
		t.Fatal("the search for iota misses duty.phase, and so may miss others")
	}
	for inFormat := range held {
		name := strings.TrimPrefix(inFormat.PkgPath(), "github.com/splitkey/splitkey/") + "." + inFormat.Name()
		if counted[name] {
			t.Errorf("%s is stored or sent, so write out the number of each of its constants", name)
		}
	}
}

// addTypes adds a type, and every type inside it.
func addTypes(types map[reflect.Type]bool, t reflect.Type) {
	if types[t] {
		return
	}
	types[t] = true
	switch t.Kind() {
	case reflect.Map:
		addTypes(types, t.Key())
		addTypes(types, t.Elem())
	case reflect.Pointer, reflect.Slice, reflect.Array:
		addTypes(types, t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			addTypes(types, field.Type)
		}
	}
}

// typesCountedByIota returns, as folder.Name, each type that has a constant made from iota.
func typesCountedByIota(t *testing.T) map[string]bool {
	counted := map[string]bool{}
	err := fs.WalkDir(repository, "internal", func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), "../../"+file, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(parsed) {
			constant, isValue := node.(*ast.ValueSpec)
			if !isValue || !usesIota(constant) {
				continue
			}
			if typeName, named := constant.Type.(*ast.Ident); named {
				counted[path.Dir(file)+"."+typeName.Name] = true
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return counted
}

func usesIota(constant *ast.ValueSpec) bool {
	for node := range ast.Preorder(constant) {
		if name, isName := node.(*ast.Ident); isName && name.Name == "iota" {
			return true
		}
	}
	return false
}
