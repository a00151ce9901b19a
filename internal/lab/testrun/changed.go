package main

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/lab/catalog"
)

// affected returns the tests that the edits since base can have changed, whether committed or not.
func affected(ctx context.Context, tests []catalog.Test, base string) ([]catalog.Test, error) {
	tracked, err := output(ctx, "git", "diff", "--name-only", "--no-renames", "-z", "--merge-base", base)
	if err != nil {
		return nil, fmt.Errorf("%w: say what to compare with, as in `make check BASE=main`", err)
	}
	untracked, err := output(ctx, "git", "ls-files", "--others", "--exclude-standard", "-z")
	if err != nil {
		return nil, err
	}
	const format = `{{.ImportPath}} {{join .Imports " "}};{{join .TestImports " "}} {{join .XTestImports " "}}`
	listing, err := output(ctx, "go", "list", "-e", "-f", format, "./...")
	if err != nil {
		return nil, err
	}
	files := strings.FieldsFunc(tracked+untracked, func(r rune) bool { return r == 0 })
	fmt.Printf("%d files differ from %s.\n", len(files), base)
	return parseGraph(listing).affected(tests, files), nil
}

// graph holds what each package imports, and what its tests import besides. Our packages go by their folders.
type graph map[string]struct{ imports, testImports []string }

func parseGraph(listing string) graph {
	g := graph{}
	for line := range strings.Lines(strings.ReplaceAll(listing, catalog.ModulePath, "")) {
		own, ofTests, _ := strings.Cut(line, ";")
		names := strings.Fields(own)
		entry := g[names[0]]
		entry.imports, entry.testImports = names[1:], strings.Fields(ofTests)
		g[names[0]] = entry
	}
	return g
}

// affected takes the quick tests that can see one of the files, and the slow ones that stand in one.
func (g graph) affected(tests []catalog.Test, files []string) (chosen []catalog.Test) {
	changed, testsChanged := map[string]bool{}, map[string]bool{}
	for _, file := range files {
		dir := path.Dir(file)
		for _, isPackage := g[dir]; !isPackage && dir != "."; _, isPackage = g[dir] {
			dir = path.Dir(dir)
		}
		testsChanged[dir] = true
		changed[dir] = changed[dir] || !strings.HasSuffix(file, "_test.go")
	}
	isChanged := func(dir string) bool { return changed[dir] }
	for grown := true; grown; {
		grown = false
		for dir, entry := range g {
			if !changed[dir] && (slices.Contains(files, "go.mod") || slices.ContainsFunc(entry.imports, isChanged)) {
				changed[dir], grown = true, true
			}
		}
	}
	for dir := range g {
		if changed[dir] && strings.HasPrefix(dir, "cmd/") {
			changed[endToEnd] = true // it builds the programs, and imports none
		}
	}
	for _, t := range tests {
		sees := changed[t.Dir] || testsChanged[t.Dir] || slices.ContainsFunc(g[t.Dir].testImports, isChanged) || t.Abroad && len(files) > 0
		if slices.Contains(files, t.Position.Filename) {
			t.QuickSubtests = nil
			chosen = append(chosen, t)
		} else if sees && (!t.Slow || t.QuickSubtests != nil) {
			chosen = append(chosen, t)
		}
	}
	return chosen
}
