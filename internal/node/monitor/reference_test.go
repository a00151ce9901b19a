package monitor

import (
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/reference"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

func TestReferenceOfConcerns(t *testing.T) {
	rows := map[severity][][]string{}
	for i, meaning := range reference.ReadSource(t, "internal/node/monitor").ElementComments("catalogue") {
		c := catalogue[i]
		if meaning == "" {
			t.Errorf("say what %s means, in a comment above its line of the catalogue", c.name)
		}
		rows[c.severity] = append(rows[c.severity], []string{reference.Code(c.name), meaning})
	}
	p := reference.NewPage(t, "An operator's problems and warnings")
	p.Text("`splitkey status`, the status page, `/readyz`, the metrics and `splitkey doctor` all show this one list of *concerns*. "+
		"The status prints each with its fix.",
		"With a problem, `/readyz` answers 503 and `doctor` exits 1, except in the slot of a start. See also [troubleshooting](../troubleshooting.md).")
	for s, heading := range []string{halt: "Problems that stop all signing", problem: "Other problems", warning: "Warnings"} {
		p.Heading(2, heading)
		p.Table(rows[severity(s)], "Name", "Meaning")
	}
	p.Check("concerns.md")
}

func TestReferenceOfTheStatus(t *testing.T) {
	p := reference.NewPage(t, "An operator's status")
	p.Text("An operator serves this JSON on [`status_listen`](settings.md). " +
		"It remembers the duties of its last 64 busy slots, 4,096 at most, and its last 256 misses. None of that survives a restart.")
	p.Table([][]string{
		{reference.Code(statusPath), reference.LinkTo[Status]()},
		{reference.Code(overviewPath), reference.LinkTo[Overview]()},
		{reference.Code(dutiesPath + "?slot=N&validator=V"), "up to 200 of " + reference.LinkTo[tracker.Duty]() + ", misses first. Either key may be left out"},
		{"`/v1/reasons`", "[the reasons for a miss](outcomes.md#reasons)"},
	}, "Path", "Answer")
	p.Fields(reflect.TypeFor[Status](), reflect.TypeFor[Overview](), reflect.TypeFor[tracker.Duty]())
	p.Check("status.md")
}
