package reference

import (
	"go/ast"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/web"
)

// Metrics adds a table of the metrics that a package writes through web.Metrics. It reads the source and no running
// service, since a service leaves out each metric whose value it does not know.
func (p *Page) Metrics(s Source) {
	var rows [][]string
	for _, function := range nodesIn[*ast.FuncDecl](s.files...) {
		for _, call := range nodesIn[*ast.CallExpr](function) {
			described := callsMethod(call, "Describe", 3)
			if !described && !callsMethod(call, "Family", 2) {
				continue
			}
			name, hasName := literal(call.Args[0])
			help, hasHelp := literal(call.Args[len(call.Args)-1])
			if !hasName || !hasHelp {
				p.t.Fatalf("%s: spell the metric's name and help out, so that the reference can list it", s.positions.Position(call.Pos()))
			}
			kind := web.MetricType(name)
			if described {
				kind, _ = literal(call.Args[1])
			}
			rows = append(rows, []string{Code(name), kind, strings.Join(labelsOf(call, function), ", "), help})
		}
	}
	slices.SortFunc(rows, slices.Compare)
	p.Table(rows, "Metric", "Type", "Labels", "Meaning")
}

func callsMethod(call *ast.CallExpr, name string, arguments int) bool {
	method, ok := call.Fun.(*ast.SelectorExpr)
	return ok && method.Sel.Name == name && len(call.Args) == arguments
}

// labelsOf returns the labels with which a function writes the samples of a metric.
func labelsOf(metric *ast.CallExpr, function *ast.FuncDecl) (labels []string) {
	variable := ""
	for _, assignment := range nodesIn[*ast.AssignStmt](function) {
		if name, ok := assignment.Lhs[0].(*ast.Ident); ok && assignment.Rhs[0] == metric {
			variable = name.Name
		}
	}
	for _, parameter := range nodesIn[*ast.Field](function) { // the metric may be handed to a closure
		if kind, ok := parameter.Type.(*ast.SelectorExpr); ok && kind.Sel.Name == "Sample" && variable == "" && len(parameter.Names) > 0 {
			variable = parameter.Names[0].Name
		}
	}
	writesSample := func(call *ast.CallExpr) bool {
		switch writer := call.Fun.(type) {
		case *ast.Ident:
			return writer.Name == variable
		case *ast.CallExpr:
			return writer == metric || callsMethod(metric, "Describe", 3) && callsMethod(writer, "Series", 1)
		}
		return false
	}
	for _, call := range nodesIn[*ast.CallExpr](function) {
		for i := 1; writesSample(call) && i < len(call.Args); i += 2 {
			if label, ok := literal(call.Args[i]); ok && !slices.Contains(labels, Code(label)) {
				labels = append(labels, Code(label))
			}
		}
	}
	return labels
}
