package tbls

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"
)

// A reader of a pool's log must give the same verdict on any processor. The walk goes by names, and so errs on the safe side.
func TestNoCheckOfALogOrACertificateReachesTheLanes(t *testing.T) {
	bodies := map[string][]*ast.FuncDecl{}
	files, _ := filepath.Glob("*.go") // the pattern is well-formed
	for _, name := range files {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, declared := range file.Decls {
			if function, is := declared.(*ast.FuncDecl); is && !strings.HasSuffix(name, "_test.go") {
				bodies[function.Name.Name] = append(bodies[function.Name.Name], function)
			}
		}
	}
	var walk func(name, path string)
	walk = func(name, path string) {
		if name == "ifma" || name == "hasLanes" {
			t.Error(path)
		}
		functions := bodies[name]
		delete(bodies, name)
		for _, function := range functions {
			ast.Inspect(function.Body, func(node ast.Node) bool {
				if used, is := node.(*ast.Ident); is {
					walk(used.Name, path+" > "+used.Name)
				}
				return true
			})
		}
	}
	checks := []string{"VerifyAggregate", "VerifyAll", "VerifyBatch", "Verify"}
	for _, check := range checks {
		if len(bodies[check]) == 0 {
			t.Errorf("there is no %s", check)
		}
	}
	for _, check := range checks {
		walk(check, check)
	}
}
