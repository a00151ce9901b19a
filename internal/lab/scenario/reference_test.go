package scenario_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/reference"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestReferenceOfScenarios(t *testing.T) {
	lab := func(name string) reference.Source { return reference.ReadSource(t, "internal/lab/"+name) }
	p, source := reference.NewPage(t, "Scenarios"), lab("scenario")
	p.Text("[Testing](../testing.md#run-a-scenario) says how to run one. A key with no default is zero, off or absent.")
	keys := func(title string, defaults any) {
		p.Heading(2, title)
		p.Keys(source, defaults)
	}
	keys("Keys", *scenario.Default())
	keys("Keys of extra duties", scenario.Extras{})
	keys("Keys of forks", scenario.Gloas{})
	keys("The network", scenario.Default().Network)
	keys("An event", scenario.Event{})
	keys("Who", scenario.Who{})
	keys("Details of an event", scenario.Details{})

	p.Heading(2, "Values")
	actions := source.Constants("Action")
	for i, row := range actions {
		class := scenario.Action(strings.Trim(row[0], "`")).CountsAs()
		actions[i] = append(row, []string{scenario.Healthy: "healthy", scenario.Faulty: "faulty", scenario.Byzantine: "Byzantine"}[class])
	}
	p.Table(actions, "`do`", "Meaning", "Counts as")
	for _, values := range [][2]string{{"how", "Lie"}, {"disk", "Disk"}, {"direction", "Direction"}, {"with", "Bait"}, {"dialects", "Dialect"}} {
		rows := slices.DeleteFunc(source.Named(values[1]), func(row []string) bool { return scenario.Action(strings.Trim(row[0], "`")).Known() })
		p.Table(rows, reference.Code(values[0]), "Meaning")
	}

	for _, part := range [][2]string{
		{"A run", "devnet"}, {"Real packets", "packets"}, {"The liar", "adversary"},
		{"The beacon chain", "chain"}, {"The execution chain", "ledger"}, {"The audit", "audit"}, {"The record", "record"},
	} {
		p.Heading(2, part[0])
		p.PackageComment(lab(part[1]))
	}
	files := slices.DeleteFunc(lab("record").Named(""), func(row []string) bool { return !strings.Contains(row[0], ".") })
	p.Table(append(files,
		[]string{reference.Code(record.PartialsDir + "/ID*.jsonl"), "each " + reference.LinkTo[record.Partial]() + " that one process received"},
		[]string{reference.Code(record.UsesDir + "/ID*.jsonl"), "each " + reference.LinkTo[record.Use]() + " of a leaf by one process"},
		[]string{reference.Code(record.WordsDir + "/ID*.jsonl"), "each " + reference.LinkTo[record.Word]() + " of one process"},
	), "File", "Content")
	p.Fields(
		reflect.TypeFor[record.Report](), reflect.TypeFor[record.Run](), reflect.TypeFor[record.Cluster](), reflect.TypeFor[record.Slot](),
		reflect.TypeFor[record.Import](), reflect.TypeFor[record.Duty](), reflect.TypeFor[record.Submission](), reflect.TypeFor[record.Partial](),
		reflect.TypeFor[scenario.Fault](), reflect.TypeFor[record.Store](), reflect.TypeFor[record.Successor](), reflect.TypeFor[record.Policy](),
		reflect.TypeFor[record.Committee](), reflect.TypeFor[record.Selection](), reflect.TypeFor[record.Extra](), reflect.TypeFor[record.Block](),
		reflect.TypeFor[record.Payload](), reflect.TypeFor[record.Envelope](), reflect.TypeFor[record.Offer](),
		reflect.TypeFor[record.XMSSKey](), reflect.TypeFor[record.Crossing](), reflect.TypeFor[record.Use](), reflect.TypeFor[record.Word](),
	)
	p.Check("scenarios.md")
}
