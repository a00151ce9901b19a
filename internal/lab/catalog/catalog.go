// Package catalog lists the repository's tests with their tiers, from the source alone.
package catalog

import (
	"errors"
	"fmt"
	"go/ast"
	"go/doc"
	"go/token"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Lane says what a test may share its cores with.
type Lane string

const (
	Busy     Lane = "busy" // anything
	RealTime Lane = "real-time"
	Bursts   Lane = "bursts"
	Alone    Lane = "alone"
)

// Lanes are in the order of their demands. A test with the marks of two goes in the later one.
var Lanes = []Lane{Busy, RealTime, Bursts, Alone}

// Test is a function that `go test` runs: a test, a fuzz target's stored inputs, or an example.
type Test struct {
	Dir, Name string
	Position  token.Position

	Slow          bool
	QuickSubtests []string // of a slow test: the patterns of the subtests that `make test` runs
	Lane          Lane
	Toolchain     bool
	Race          bool
	Also          []Variant

	Deeds
}

// Deeds is what a test's code was seen to do.
type Deeds struct {
	Bubble        bool   // it enters virtual time
	Abroad        bool   // it names a path outside its package, as to read a document, a scenario or the source
	Clock, GoTool string // a place where it depends on the clock, and one where it runs the Go tool
}

// Variant is a further run of a test, for a target of the Makefile.
type Variant struct {
	Target string
	Flags  []string
}

// Read lists the tests of the module at root that build on this system.
func Read(root string) ([]Test, error) {
	m, err := parseModule(root)
	if err != nil {
		return nil, err
	}
	var tests []Test
	var problems []error
	for _, dir := range slices.Sorted(maps.Keys(m.packages)) {
		p := m.packages[dir]
		for _, f := range p.testFunctions() {
			t, err := m.describe(p, f)
			tests, problems = append(tests, t), append(problems, err)
		}
		problems = append(problems, m.strayMarks(p)...)
	}
	return tests, errors.Join(problems...)
}

func (p *pkg) testFunctions() (functions []declaration) {
	for _, f := range p.files {
		if !f.isTest {
			continue
		}
		examples := doc.Examples(f.File)
		for _, d := range f.Decls {
			function, is := d.(*ast.FuncDecl)
			if !is || function.Recv != nil {
				continue
			}
			name := function.Name.Name
			checksOutput := func(e *doc.Example) bool { return "Example"+e.Name == name && (e.Output != "" || e.EmptyOutput) }
			if named(name, "Test") && name != "TestMain" || named(name, "Fuzz") || slices.ContainsFunc(examples, checksOutput) {
				functions = append(functions, declaration{function, f})
			}
		}
	}
	return functions
}

// named follows the Go tool's rule: TestX and Test_x are tests, and Testimony is none.
func named(name, prefix string) bool {
	rest, has := strings.CutPrefix(name, prefix)
	next, _ := utf8.DecodeRuneInString(rest)
	return has && !unicode.IsLower(next)
}

func (m *module) describe(p *pkg, f declaration) (Test, error) {
	t := Test{Dir: p.dir, Name: f.node.(*ast.FuncDecl).Name.Name, Position: m.fset.Position(f.node.Pos()), Lane: Busy}
	m.reach(f, true, func(d declaration) { m.observe(&t, d) })

	var marks []mark
	m.reach(f, false, func(d declaration) { marks = append(marks, d.marks()...) })
	slow := slices.ContainsFunc(marks, func(k mark) bool { return k.name == "Slow" })
	for _, k := range p.defaults() {
		if k.name != "Race" || !slow {
			marks = append(marks, k)
		}
	}
	// The test's own Quick outweighs any Slow.
	slices.SortStableFunc(marks, func(a, b mark) int { return a.weight() - b.weight() })
	for _, mark := range marks {
		if err := mark.apply(&t); err != nil {
			return t, fmt.Errorf("%s: %s: %w", t.Position, t.Name, err)
		}
	}
	return t, nil
}

const tierPackage = "internal/lab/tier"

// mark is a call of a function of lab/tier.
type mark struct {
	name      string
	arguments []ast.Expr // after the first
}

func (k mark) weight() int {
	if k.name == "Quick" {
		return 1
	}
	return 0
}

func (k mark) apply(t *Test) error {
	var words []string
	for _, argument := range k.arguments {
		word, is := stringOf(argument)
		if !is {
			return fmt.Errorf("the arguments of tier.%s must be literal strings", k.name)
		}
		words = append(words, word)
	}
	enter := func(lane Lane) { t.Lane = Lanes[max(slices.Index(Lanes, t.Lane), slices.Index(Lanes, lane))] }
	switch k.name {
	case "Slow":
		t.Slow = true
	case "Quick":
		t.Slow, t.QuickSubtests = len(words) > 0, words
	case "RealTime":
		enter(RealTime)
	case "Bursts":
		enter(Bursts)
	case "Alone":
		enter(Alone)
	case "Toolchain":
		t.Toolchain = true
	case "Race":
		t.Race = true
	case "Also":
		t.Also = append(t.Also, Variant{words[0], words[1:]})
	default:
		return fmt.Errorf("tier.%s is no mark of a test", k.name)
	}
	return nil
}

func stringOf(e ast.Expr) (string, bool) {
	literal, is := e.(*ast.BasicLit)
	if !is || literal.Kind != token.STRING {
		return "", false
	}
	text, err := strconv.Unquote(literal.Value)
	return text, err == nil
}

// marks returns the marks among a function's own statements. One in a subtest or a branch does not count.
func (d declaration) marks() (marks []mark) {
	function, is := d.node.(*ast.FuncDecl)
	if !is || function.Body == nil {
		return nil
	}
	for _, statement := range function.Body.List {
		if e, is := statement.(*ast.ExprStmt); is {
			if call, is := e.X.(*ast.CallExpr); is {
				if from, name := d.file.imported(call.Fun); from == tierPackage {
					marks = append(marks, mark{name, call.Args[1:]})
				}
			}
		}
	}
	return marks
}

// strayMarks finds the marks that would count for nothing.
func (m *module) strayMarks(p *pkg) (problems []error) {
	for _, f := range p.files {
		for _, d := range f.Decls {
			function, is := d.(*ast.FuncDecl)
			if !is {
				continue
			}
			written := 0
			for n := range ast.Preorder(function) {
				if from, _ := f.imported(n); from == tierPackage {
					written++
				}
			}
			if written > len(declaration{function, f}.marks()) || written > 0 && function.Recv != nil {
				problems = append(problems, fmt.Errorf("%s: a mark of lab/tier counts only among the first lines of a test or of a plain function, "+
					"and not in a subtest, a branch or a method", m.fset.Position(function.Pos())))
			}
		}
	}
	return problems
}

// defaults returns the marks that tier.Default gives to the whole package.
func (p *pkg) defaults() (marks []mark) {
	for _, d := range p.names["_"] {
		ast.Inspect(d.node, func(n ast.Node) bool {
			if from, name := d.file.imported(n); from == tierPackage && name != "Default" {
				marks = append(marks, mark{name: name})
			}
			return true
		})
	}
	return marks
}
