package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strings"
)

// Compiling a mutant takes far longer than catching it. So all mutants that change only the bodies of functions share one build.
// There, such a function begins with one test of plantedVariable for each of its mutants, and runs that mutant's body in place of its own.
const (
	plantedVariable = "PLANTED_MUTANT"              // devnet hides the variables that begin with SPLITKEY_ from its operators
	plantedFile     = "internal/planted/planted.go" // exists only in the overlay
	plantedSource   = "package planted\n\nimport \"os\"\n\nvar Name = os.Getenv(\"" + plantedVariable + "\")\n"
	plantedImport   = `; import _planted "github.com/splitkey/splitkey/internal/planted"`
)

// source is a parsed Go file.
type source struct {
	text      string
	positions *token.File
	file      *ast.File
	functions []*ast.FuncDecl // those with a body
}

func parse(name, text string) (*source, error) {
	set := token.NewFileSet()
	file, err := parser.ParseFile(set, name, text, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	s := &source{text: text, positions: set.File(file.Pos()), file: file}
	for _, declaration := range file.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok && function.Body != nil {
			s.functions = append(s.functions, function)
		}
	}
	return s, nil
}

func (s *source) of(node ast.Node) string {
	return s.text[s.positions.Offset(node.Pos()):s.positions.Offset(node.End())]
}

// skeleton returns the text without the bodies of its functions.
func (s *source) skeleton() string {
	text := s.text
	for _, function := range slices.Backward(s.functions) {
		text = text[:s.positions.Offset(function.Body.Pos())] + text[s.positions.Offset(function.Body.End()):]
	}
	return text
}

// changesOf returns the indices of the functions that mutated changes, and whether a detour can stand for every change.
func (s *source) changesOf(mutated *source) (changed []int, ok bool) {
	if mutated.skeleton() != s.skeleton() {
		return nil, false
	}
	for i, function := range mutated.functions {
		body := mutated.of(function.Body)
		if body == s.of(s.functions[i].Body) {
			continue
		}
		// recover works only in the deferred function itself, and a detour is one call deeper.
		if strings.Contains(body, "recover()") || hidesItsTypes(function) {
			return nil, false
		}
		changed = append(changed, i)
	}
	return changed, true
}

// hidesItsTypes reports whether a parameter has the name of a type in the signature, which the body then cannot repeat.
func hidesItsTypes(function *ast.FuncDecl) bool {
	var names, types []string
	for _, list := range []*ast.FieldList{function.Recv, function.Type.Params, function.Type.Results} {
		if list == nil {
			continue
		}
		for _, field := range list.List {
			for _, name := range field.Names {
				names = append(names, name.Name)
			}
			for node := range ast.Preorder(field.Type) {
				if name, ok := node.(*ast.Ident); ok && list != function.Recv {
					types = append(types, name.Name)
				}
			}
		}
	}
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(types, name) })
}

// weave returns the text of the file at path with its mutants woven in, and those mutants that need a build of their own.
func weave(path string, mutants []*mutant) (text string, apart []*mutant, err error) {
	original, err := parse(path, mutants[0].original)
	if err != nil {
		return "", nil, err
	}
	detours := make([]string, len(original.functions))
	for _, m := range mutants {
		mutated, err := parse("mutants/"+m.name+".mutant", m.mutated)
		if err != nil {
			return "", nil, err
		}
		changed, ok := original.changesOf(mutated)
		if !ok {
			apart = append(apart, m)
			continue
		}
		for _, i := range changed {
			detours[i] += mutated.detour(m.name, mutated.functions[i])
		}
	}
	text = original.text
	if len(apart) == len(mutants) {
		return text, apart, nil
	}
	insert := func(at token.Pos, addition string) {
		offset := original.positions.Offset(at)
		text = text[:offset] + addition + text[offset:]
	}
	for i, function := range slices.Backward(original.functions) {
		if detours[i] != "" {
			insert(function.Body.Lbrace+1, fmt.Sprintf("%s/*line %s:%d*/", detours[i], path, original.positions.Line(function.Body.Lbrace)))
		}
	}
	insert(original.file.Name.End(), plantedImport)
	return text, apart, nil
}

// detour returns a statement that runs the function's body and returns, if the named mutant is the planted one.
//
// The body becomes a function literal with the same parameters and results, so its scopes, labels and deferred calls mean what they did.
// A line directive makes the compiler's errors name the mutant.
func (s *source) detour(name string, function *ast.FuncDecl) string {
	var parameters, arguments []string
	for _, field := range function.Type.Params.List {
		for _, parameter := range field.Names {
			if parameter.Name == "_" {
				continue
			}
			parameters = append(parameters, parameter.Name+" "+s.of(field.Type))
			if _, variadic := field.Type.(*ast.Ellipsis); variadic {
				arguments = append(arguments, parameter.Name+"...")
			} else {
				arguments = append(arguments, parameter.Name)
			}
		}
	}
	results, format := "", "%s; return"
	if function.Type.Results != nil {
		results, format = s.of(function.Type.Results), "return %s"
	}
	call := fmt.Sprintf("func(%s) %s /*line %s.mutant:%d*/%s(%s)", strings.Join(parameters, ", "), results,
		name, s.positions.Line(function.Body.Lbrace), s.of(function.Body), strings.Join(arguments, ", "))
	return fmt.Sprintf("if _planted.Name == %q { %s };", name, fmt.Sprintf(format, call))
}
