package catalog

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// ModulePath begins the import path of each of our packages.
const ModulePath = "github.com/splitkey/splitkey/"

// module holds the code that serves the tests: their files, and the lab.
type module struct {
	fset     *token.FileSet
	packages map[string]*pkg // by folder

	// Many tests reach the same helper, so each is read once.
	uses  map[ast.Node][2][]declaration
	deeds map[ast.Node]Deeds
}

type pkg struct {
	dir     string
	files   []*file
	names   map[string][]declaration // functions, variables and types
	methods map[string][]declaration
}

type file struct {
	*ast.File
	pkg     *pkg
	isTest  bool
	imports map[string]string // by name; one of our own packages is given by its folder
}

// declaration is a function, a method, a variable or a type.
type declaration struct {
	node ast.Node
	file *file
}

func parseModule(root string) (*module, error) {
	m := &module{token.NewFileSet(), map[string]*pkg{}, map[ast.Node][2][]declaration{}, map[ast.Node]Deeds{}}
	return m, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && outsideTheModule(root, name):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"), strings.HasSuffix(name, ".go") && strings.HasPrefix(name, "internal/lab/"):
			return m.parse(root, name)
		}
		return nil
	})
}

// outsideTheModule reports the folders that `./...` leaves out, and runs/, which may hold a clone.
func outsideTheModule(root, dir string) bool {
	_, err := os.Stat(filepath.Join(root, dir, "go.mod"))
	base := path.Base(dir)
	return err == nil || dir == "runs" || base == "testdata" || base[0] == '.' || base[0] == '_'
}

func (m *module) parse(root, name string) error {
	dir := path.Dir(name)
	if builds, err := build.Default.MatchFile(filepath.Join(root, dir), path.Base(name)); !builds {
		return err
	}
	parsed, err := parser.ParseFile(m.fset, filepath.Join(root, name), nil, parser.ParseComments)
	if err != nil {
		return err
	}
	if m.packages[dir] == nil {
		m.packages[dir] = &pkg{dir: dir, names: map[string][]declaration{}, methods: map[string][]declaration{}}
	}
	f := &file{parsed, m.packages[dir], strings.HasSuffix(name, "_test.go"), map[string]string{}}
	for _, spec := range parsed.Imports {
		imported, _ := stringOf(spec.Path)
		as := path.Base(imported)
		if spec.Name != nil {
			as = spec.Name.Name
		}
		f.imports[as] = strings.TrimPrefix(imported, ModulePath)
	}
	f.pkg.add(f)
	return nil
}

func (p *pkg) add(f *file) {
	p.files = append(p.files, f)
	for _, d := range f.Decls {
		switch d := d.(type) {
		case *ast.FuncDecl:
			table := p.names
			if d.Recv != nil {
				table = p.methods
			}
			table[d.Name.Name] = append(table[d.Name.Name], declaration{d, f})
		case *ast.GenDecl:
			for _, spec := range d.Specs {
				var names []*ast.Ident
				switch spec := spec.(type) {
				case *ast.ValueSpec:
					names = spec.Names
				case *ast.TypeSpec:
					names = []*ast.Ident{spec.Name}
				}
				for _, name := range names {
					p.names[name.Name] = append(p.names[name.Name], declaration{spec, f})
				}
			}
		}
	}
}

// imported splits an expression such as time.Now into its package and its name. For any other node it returns nothing.
func (f *file) imported(n ast.Node) (from, name string) {
	if selector, is := n.(*ast.SelectorExpr); is {
		if x, is := selector.X.(*ast.Ident); is && x.Obj == nil && f.imports[x.Name] != "" {
			return f.imports[x.Name], selector.Sel.Name
		}
	}
	return "", ""
}
