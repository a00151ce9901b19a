package reference

import (
	"go/ast"
	"go/parser"
	"go/token"
	"iter"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const module = "github.com/splitkey/splitkey/"

// Source is the syntax of one package, less its tests.
type Source struct {
	dir       string
	positions *token.FileSet
	files     []*ast.File
}

// ReadSource parses the package in dir, a path from the top of the repository.
func ReadSource(t testing.TB, dir string) Source {
	names, _ := filepath.Glob(filepath.Join(root(t), dir, "*.go"))
	s := Source{dir: dir, positions: token.NewFileSet()}
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(s.positions, name, nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		s.files = append(s.files, file)
	}
	if len(s.files) == 0 {
		t.Fatalf("%s has no Go files", dir)
	}
	return s
}

// nodesIn returns every node of one kind under some others, in the source's order.
func nodesIn[N, Top ast.Node](tops ...Top) (found []N) {
	for _, top := range tops {
		for node := range ast.Preorder(top) {
			if wanted, ok := node.(N); ok {
				found = append(found, wanted)
			}
		}
	}
	return found
}

// ElementComments returns, for each element of the list in a variable, the comment that ends on the line above it.
func (s Source) ElementComments(variable string) (comments []string) {
	line := func(at token.Pos) int { return s.positions.Position(at).Line }
	for _, file := range s.files {
		above := map[int]*ast.CommentGroup{}
		for _, group := range file.Comments {
			above[line(group.End())+1] = group
		}
		for _, spec := range nodesIn[*ast.ValueSpec](file) {
			if spec.Names[0].Name == variable {
				for _, element := range nodesIn[*ast.CompositeLit](spec)[0].Elts {
					comments = append(comments, prose(above[line(element.Pos())]))
				}
			}
		}
	}
	return comments
}

// typeComments returns the comment of a type, and those of its fields by their names.
func (s Source) typeComments(name string) (comment string, fields map[string]string) {
	fields = map[string]string{}
	name, _, _ = strings.Cut(name, "[")
	for _, declaration := range nodesIn[*ast.GenDecl](s.files...) {
		for _, spec := range nodesIn[*ast.TypeSpec](declaration) {
			if spec.Name.Name != name {
				continue
			}
			comment = prose(declaration.Doc, spec.Doc)
			for _, field := range nodesIn[*ast.Field](spec) {
				if parts := nodesIn[*ast.Ident](field.Type); len(field.Names) == 0 && len(parts) > 0 { // embedded
					fields[parts[len(parts)-1].Name] = prose(field.Doc, field.Comment)
				}
				for _, fieldName := range field.Names {
					fields[fieldName.Name] = prose(field.Doc, field.Comment)
				}
			}
		}
	}
	return comment, fields
}

// values yields each constant or variable that is declared with one value, and its comment less its name.
func (s Source) values() iter.Seq2[*ast.ValueSpec, string] {
	return func(yield func(*ast.ValueSpec, string) bool) {
		for _, declaration := range nodesIn[*ast.GenDecl](s.files...) {
			for _, spec := range nodesIn[*ast.ValueSpec](declaration) {
				above := spec.Doc
				if !declaration.Lparen.IsValid() {
					above = declaration.Doc
				}
				if len(spec.Values) == 1 && !yield(spec, strings.TrimPrefix(prose(above, spec.Comment), spec.Names[0].Name+" ")) {
					return
				}
			}
		}
	}
}

// Constants returns the value and the comment of each constant of a string type.
func (s Source) Constants(typeName string) (rows [][]string) {
	for _, spec := range nodesIn[*ast.ValueSpec](s.files...) {
		if name, ok := spec.Type.(*ast.Ident); ok && name.Name == typeName && len(spec.Values) == 1 {
			if value, ok := literal(spec.Values[0]); ok && value != "" {
				rows = append(rows, []string{Code(value), prose(spec.Doc, spec.Comment)})
			}
		}
	}
	return rows
}

// Named returns the value and the comment of each string constant whose name begins in a certain way.
func (s Source) Named(prefix string) (rows [][]string) {
	for spec, comment := range s.values() {
		if value, ok := literal(spec.Values[0]); ok && strings.HasPrefix(spec.Names[0].Name, prefix) {
			rows = append(rows, []string{Code(value), comment})
		}
	}
	return rows
}

// Literals returns each string literal that begins in a certain way.
func (s Source) Literals(prefix string) (found []string) {
	for _, node := range nodesIn[*ast.BasicLit](s.files...) {
		if text, isString := literal(node); isString && strings.HasPrefix(text, prefix) {
			found = append(found, text)
		}
	}
	return found
}

// prose joins comments into one line. Any of them may be nil.
func prose(groups ...*ast.CommentGroup) string {
	var words []string
	for _, group := range groups {
		words = append(words, strings.Fields(group.Text())...)
	}
	return strings.Join(words, " ")
}

// literal returns the value of a string literal, or of a sum of them.
func literal(e ast.Expr) (string, bool) {
	switch e := e.(type) {
	case *ast.BasicLit:
		text, err := strconv.Unquote(e.Value)
		return text, err == nil
	case *ast.BinaryExpr:
		left, leftIs := literal(e.X)
		right, rightIs := literal(e.Y)
		return left + right, leftIs && rightIs
	}
	return "", false
}
