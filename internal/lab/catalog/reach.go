package catalog

import (
	"cmp"
	"fmt"
	"go/ast"
	"slices"
	"strings"
)

// reach visits a declaration and all that it names, in its package's tests and in the lab.
//
// It infers no types. So if it is to follow methods, it takes each method of that name whose type it has come across
// in the same package's tests.
func (m *module) reach(start declaration, methods bool, visit func(declaration)) {
	seen := map[ast.Node]bool{}
	var called []declaration
	for queue := []declaration{start}; len(queue) > 0; {
		d := queue[0]
		queue = queue[1:]
		if !seen[d.node] {
			seen[d.node] = true
			visit(d)
			named, mayCall := m.named(d)
			queue, called = append(queue, named...), append(called, mayCall...)
		}
		if len(queue) == 0 && methods {
			for _, method := range called {
				types := method.file.pkg.names[receiver(method.node.(*ast.FuncDecl))]
				if !seen[method.node] && (len(types) == 0 || seen[types[0].node]) {
					queue = append(queue, method)
				}
			}
		}
	}
}

// receiver returns the name of a method's type.
func receiver(method *ast.FuncDecl) string {
	for n := range ast.Preorder(method.Recv.List[0].Type) {
		if name, is := n.(*ast.Ident); is {
			return name.Name
		}
	}
	return ""
}

// named returns the functions, variables and types that a declaration names, and the methods that it may call.
func (m *module) named(d declaration) (functions, methods []declaration) {
	if known, has := m.uses[d.node]; has {
		return known[0], known[1]
	}
	var inspect func(ast.Node) bool
	inspect = func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.SelectorExpr:
			if from, name := d.file.imported(n); m.packages[from] != nil {
				functions = append(functions, m.packages[from].names[name]...)
			} else if from == "" {
				ast.Inspect(n.X, inspect)
			}
			return false
		case *ast.CallExpr:
			if selector, is := n.Fun.(*ast.SelectorExpr); is && d.file.isTest {
				if from, _ := d.file.imported(selector); from == "" {
					methods = append(methods, d.file.pkg.methods[selector.Sel.Name]...)
				}
			}
		case *ast.KeyValueExpr:
			ast.Inspect(n.Value, inspect) // the key is as a rule a field's name
			return false
		case *ast.Ident:
			for _, other := range d.file.pkg.names[n.Name] {
				// The parser has resolved what this file declares, so a local name hides the package's.
				if n.Name != "_" && (n.Obj == nil || n.Obj.Decl == other.node) {
					functions = append(functions, other)
				}
			}
		}
		return true
	}
	ast.Inspect(d.node, inspect)
	methods = slices.DeleteFunc(methods, func(method declaration) bool { return !method.file.isTest })
	m.uses[d.node] = [2][]declaration{functions, methods}
	return functions, methods
}

// clockUsers are the functions that read the clock, or that use a real socket or signal, which others await with timeouts.
var clockUsers = map[string][]string{
	"time":              {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"},
	"context":           {"WithTimeout", "WithTimeoutCause", "WithDeadline", "WithDeadlineCause"},
	"syscall":           {"Kill"},
	"net":               {"Listen", "ListenTCP", "ListenUDP", "ListenPacket", "Dial", "DialTimeout"},
	"net/http/httptest": {"NewServer", "NewTLSServer", "NewUnstartedServer"},
}

// observe notes in t what a declaration does.
func (m *module) observe(t *Test, d declaration) {
	seen, has := m.deeds[d.node]
	if !has {
		ast.Inspect(d.node, func(n ast.Node) bool {
			from, name := d.file.imported(n)
			switch {
			case from == "testing/synctest" && name == "Test":
				seen.Bubble = true
			case slices.Contains(clockUsers[from], name) && d.file.isTest && seen.Clock == "":
				seen.Clock = fmt.Sprintf("%s.%s at %s", from, name, m.fset.Position(n.Pos()))
			case leadsUp(n), from == "internal/lab/reference":
				seen.Abroad = true
			case runsGo(n):
				seen.GoTool = m.fset.Position(n.Pos()).String()
			}
			return true
		})
		m.deeds[d.node] = seen
	}
	t.Deeds = Deeds{t.Bubble || seen.Bubble, t.Abroad || seen.Abroad, cmp.Or(t.Clock, seen.Clock), cmp.Or(t.GoTool, seen.GoTool)}
}

func leadsUp(n ast.Node) bool {
	e, _ := n.(ast.Expr)
	text, _ := stringOf(e)
	return text == ".." || strings.HasPrefix(text, "../")
}

// runsGo reports a call with the word "go" and more arguments after it.
func runsGo(n ast.Node) bool {
	call, is := n.(*ast.CallExpr)
	for i := 0; is && i < len(call.Args)-1; i++ {
		if word, _ := stringOf(call.Args[i]); word == "go" {
			return true
		}
	}
	return false
}

// Complaint says what is wrong with a test's tier, if anything. A test that enters virtual time is taken to stay there.
func (t Test) Complaint() string {
	switch {
	case t.Clock != "" && !t.Bubble && t.Lane == Busy:
		return "uses " + t.Clock + ". Run it in virtual time (synctest.Test), or begin it with tier.RealTime(t)"
	case t.GoTool != "" && !t.Toolchain:
		return "runs the Go tool at " + t.GoTool + ". Begin it with tier.Toolchain(t)"
	}
	return ""
}
