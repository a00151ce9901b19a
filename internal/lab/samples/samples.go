// Package samples holds each format to a sample that is stored in its package's testdata folder.
//
// A sample is written once, by `SPLITKEY_NEW_SAMPLES=1 go test`, and never changes. If a test here fails,
// the code has changed a format: undo that, or raise the format's version and add a sample of the new one.
package samples

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

// LaterField is a field that a later build might add: number 150, with the text "later".
const LaterField codec.Unknown = "\x18\x96\x65later"

// Name returns the file name of a format's sample, less its extension. A lasting record inside the format can rise
// by itself, so the name also gives each such version after the first: certificate.v1+sharing.v2.
func Name(s codec.Schema) string {
	inside := map[string]bool{}
	for _, field := range codec.LayoutOf(s.Type).Fields {
		addRaisedRecords(inside, s.Type.Field(field.Index).Type)
	}
	names := append([]string{versionName(s)}, slices.Sorted(maps.Keys(inside))...)
	return strings.Join(names, "+")
}

func addRaisedRecords(names map[string]bool, t reflect.Type) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map:
		addRaisedRecords(names, t.Elem())
	case reflect.Struct:
		layout := codec.LayoutOf(t)
		if layout.Lasting() && layout.Record.Version > 1 {
			names[versionName(*layout.Record)] = true
		}
		for _, field := range layout.Fields {
			addRaisedRecords(names, t.Field(field.Index).Type)
		}
	}
}

func versionName(s codec.Schema) string { return fmt.Sprintf("%s.v%d", kindName(s), s.Version) }

// Every returns the samples of a format's kind in all its versions, by file name.
func Every(t *testing.T, s codec.Schema) map[string][]byte {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join("testdata", kindName(s)+".v*.cbor"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("testdata has no sample of a %s (error: %v)", s.Kind, err)
	}
	every := map[string][]byte{}
	for _, path := range paths {
		name := filepath.Base(path)
		every[name] = Stored(t, name, nil)
	}
	return every
}

func kindName(s codec.Schema) string { return strings.ToLower(strings.ReplaceAll(s.Kind, " ", "-")) }

// Stored returns a sample. Only if there is none, and new samples are asked for, it first stores fresh.
func Stored(t *testing.T, name string, fresh []byte) []byte {
	t.Helper()
	path := filepath.Join("testdata", name)
	stored, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) && os.Getenv("SPLITKEY_NEW_SAMPLES") != "" {
		stored, err = fresh, errors.Join(os.MkdirAll("testdata", 0o755), os.WriteFile(path, fresh, 0o644))
	}
	if err != nil {
		t.Fatalf("%v; for a new format or version, run this test once with SPLITKEY_NEW_SAMPLES=1", err)
	}
	return stored
}

// Same returns a sample, and fails unless the code has just written the same bytes.
func Same(t *testing.T, name string, written []byte) []byte {
	t.Helper()
	stored := Stored(t, name, written)
	if !bytes.Equal(stored, written) {
		t.Errorf("%s: the code writes other bytes than the sample has, so the format has changed: see CONTRIBUTING.md", name)
	}
	return stored
}

// CheckFilled is Check for the value that Fill makes.
func CheckFilled[T any](t *testing.T, format codec.Format[T]) {
	t.Helper()
	Check(t, format, Fill[T]())
}

// Check holds a format to its sample, and returns what the sample decodes to. The sample must be canonical CBOR, and must be refused
// without any one of its required fields, or with an unknown required field. An unknown optional field is never dropped.
// No list in the format may let a short input take much memory.
func Check[T any](t *testing.T, format codec.Format[T], want T) *T {
	t.Helper()
	name := Name(format.Schema) + ".cbor"
	stored := Same(t, name, format.Encode(&want))
	got := expect(t, name, stored, format.Decode, &want)

	// The library alone reads and writes the variants, so that they do not depend on the codec.
	var tree []any
	canonical, _ := cbor.CoreDetEncOptions().EncMode() // these options are valid
	encode := func() []byte {
		variant, _ := canonical.Marshal(tree) // it holds only what CBOR gave
		return variant
	}
	if err := cbor.Unmarshal(stored, &tree); err != nil || !bytes.Equal(encode(), stored) {
		t.Fatalf("%s is not canonical CBOR (error: %v)", name, err)
	}
	eachStruct(tree[2], format.Type, name, func(path string, fields map[any]any, of reflect.Type) {
		layout := codec.LayoutOf(of)
		for _, f := range layout.Fields {
			value, present := fields[f.Number]
			if !present && !f.Optional() {
				continue // the struct lies in a record of an earlier version that is still written
			}
			delete(fields, f.Number)
			if _, err := format.Decode(encode()); !f.Optional() && (err == nil || !strings.Contains(err.Error(), "("+f.Name+"): it is missing")) {
				t.Errorf("%s without %s: got the error %v", path, f.Name, err)
			}
			if present {
				fields[f.Number] = value
			}
		}
		for number, tolerated := range map[uint64]bool{codec.FirstOptional - 1: false, 150: layout.Open()} {
			fields[number] = "later"
			if read, err := format.Decode(encode()); (err == nil) != tolerated || tolerated && !bytes.Equal(format.Encode(read), encode()) {
				t.Errorf("%s with the unknown field %d: the field was dropped, or the error is wrong: %v", path, number, err)
			}
			delete(fields, number)
		}
	})
	checkDense(t, format, tree, encode)
	return got
}

// eachStruct visits every struct inside a decoded CBOR value.
func eachStruct(node any, t reflect.Type, path string, visit func(string, map[any]any, reflect.Type)) {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	switch node := node.(type) {
	case []any:
		if t.Kind() == reflect.Struct { // a lasting record, with its header
			eachStruct(node[2], t, path, visit)
			return
		}
		for _, item := range node {
			eachStruct(item, t.Elem(), path, visit)
		}
	case map[any]any:
		switch t.Kind() {
		case reflect.Map:
			eachStruct(slices.Collect(maps.Values(node)), t, path, visit)
		case reflect.Struct:
			visit(path, node, t)
			for _, f := range codec.LayoutOf(t).Fields {
				eachStruct(node[f.Number], t.Field(f.Index).Type, path+"/"+f.Name, visit)
			}
		}
	}
}

// CheckText is Check for a format that also has a text form, which has a sample of its own. It returns what the text decodes to.
func CheckText[T any](t *testing.T, format codec.Format[T], want T) *T {
	t.Helper()
	Check(t, format, want)
	name := Name(format.Schema) + ".json"
	stored := Same(t, name, format.EncodeText(&want))
	var keys map[string]json.RawMessage
	if err := json.Unmarshal(stored, &keys); err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	for key := range keys {
		rest := maps.Clone(keys)
		delete(rest, key)
		text, _ := json.Marshal(rest) // it was JSON a moment ago
		if _, err := format.DecodeText(text); err == nil && !strings.ContainsAny(key[:1], "123456789") {
			t.Errorf("%s was read without %s", name, key)
		}
	}
	var compact bytes.Buffer
	_ = json.Compact(&compact, stored) // it was JSON a moment ago
	for _, dense := range allocation.DenseJSON(compact.Bytes(), denseItems) {
		allocation.Check(t, dense, func() { _, _ = format.DecodeText(dense) })
	}
	return expect(t, name, stored, format.DecodeText, &want)
}

func expect[T any](t *testing.T, name string, stored []byte, decode func([]byte) (*T, error), want *T) *T {
	t.Helper()
	got, err := decode(stored)
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s:\n got %+v\nwant %+v", name, got, want)
	}
	return got
}
