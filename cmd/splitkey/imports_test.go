package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const architecture = "docs/architecture.md"

var repository = os.DirFS("../..")

func TestImportsPointDownTheArchitecturesList(t *testing.T) {
	listed, imports := listedPackages(t), importsByPackage(t)
	for _, name := range listed {
		if _, found := imports[name]; !found {
			t.Errorf("%s lists %s, and there is no such package", architecture, name)
		}
	}
	for name, imported := range imports {
		if !slices.Contains(listed, name) {
			t.Errorf("%s does not list %s", architecture, name)
		}
		for _, other := range imported {
			if inLab(name) == inLab(other) && slices.Index(listed, other) < slices.Index(listed, name) {
				t.Errorf("%s imports %s, which does not come after it in %s", name, other, architecture)
			}
		}
	}
}

// mayImport says what each folder may import besides itself. Neither node nor pool knows the other.
// cmd/splitkey links none of the lab, and none of the pool: so an operator's memory does not pay for SQLite.
var mayImport = map[string][]string{
	"cmd/devnet":           {"cmd/internal/cli", "lab", "node", "pool", "keys", "core", "eth", "base"},
	"cmd/splitkey":         {"cmd/internal/cli", "node", "keys", "core", "eth", "base"},
	"cmd/splitkey-pool":    {"cmd/internal/poolcli", "cmd/internal/cli"},
	"cmd/internal/poolcli": {"cmd/internal/cli", "pool", "keys", "core", "eth", "base"},
	"cmd/internal/cli":     {"keys", "core", "eth", "base"},
	"lab":                  {"node", "pool", "keys", "core", "eth", "base"},
	"node":                 {"keys", "core", "eth", "base"},
	"pool":                 {"keys", "core", "eth", "base"},
	"keys":                 {"core", "eth", "base"},
	"core":                 {"eth", "base"},
	"eth":                  {"base"},
	"base":                 {},
}

func TestImportsKeepToTheFolders(t *testing.T) {
	for name, imported := range importsByPackage(t) {
		allowed, known := mayImport[folderOf(name)]
		if !known {
			t.Errorf("%s lies outside the folders of %s", name, architecture)
		}
		for _, other := range imported {
			if folderOf(other) != folderOf(name) && !slices.Contains(allowed, folderOf(other)) {
				t.Errorf("%s imports %s, but may import only from its own folder and %v", name, other, allowed)
			}
		}
	}
}

func folderOf(name string) string {
	if folder, _, _ := strings.Cut(name, "/"); folder != "cmd" {
		return folder
	}
	return name
}

func inLab(name string) bool { return name == "cmd/devnet" || folderOf(name) == "lab" }

// listedPackages returns the names in the first column of the document's tables of packages, in order.
func listedPackages(t *testing.T) (names []string) {
	text, err := fs.ReadFile(repository, architecture)
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(text), "\n## The packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, cell := range regexp.MustCompile("(?m)^\\| `[^|]*").FindAllString(section, -1) {
		names = append(names, strings.FieldsFunc(cell, func(r rune) bool { return strings.ContainsRune("|`, ", r) })...)
	}
	return names
}

// importsByPackage returns what each of our packages imports of the others, on any system, tests left out.
func importsByPackage(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	visit := func(file string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), "../../"+file, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		name := strings.TrimPrefix(path.Dir(file), "internal/")
		ours := imports[name]
		for _, spec := range parsed.Imports {
			if other, ok := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/splitkey/splitkey/"); ok {
				ours = append(ours, strings.TrimPrefix(other, "internal/"))
			}
		}
		imports[name] = ours
		return nil
	}
	for _, dir := range []string{"cmd", "internal"} {
		if err := fs.WalkDir(repository, dir, visit); err != nil {
			t.Fatal(err)
		}
	}
	return imports
}
