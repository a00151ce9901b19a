package tracker

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/reference"
)

func TestReferenceOfOutcomes(t *testing.T) {
	source := reference.ReadSource(t, "internal/node/tracker")
	p := reference.NewPage(t, "Outcomes of a duty")
	p.Text("At its deadline each duty gets one outcome, which says what this operator saw. " +
		"A duty that the operator never learnt of has none. See also [troubleshooting](../troubleshooting.md#a-duty-was-missed).")
	p.Table(source.Constants("Outcome"), "Outcome", "Meaning")

	p.Heading(2, "Reasons")
	p.Text("A miss has one reason. The operator looks for its own faults first, since those also spoil its view of the others.")
	reasons := map[bool][][]string{}
	for _, a := range Catalogue {
		reasons[a.Ours] = append(reasons[a.Ours], []string{reference.Code(a.Reason), a.Meaning, a.Fix})
	}
	p.Table(reasons[true], "At this operator", "Meaning", "What to do")
	p.Table(reasons[false], "In the committee", "Meaning", "What to do")

	p.Heading(2, "Conduct of a member")
	p.Text("A lie is certain to this operator, since links are authenticated, but it cannot prove one to others. " +
		"Not every lie is seen: a partial signature is checked only if it is needed.")
	p.Table(source.Constants("Conduct"), "Conduct", "Meaning")

	p.Heading(2, "Phases")
	var phases [][]string
	for i, end := range source.ElementComments("Phases") {
		phases = append(phases, []string{reference.Code(Phases[i]), end})
	}
	p.Table(phases, "Phase", "Ends when")
	p.Check("outcomes.md")
}
