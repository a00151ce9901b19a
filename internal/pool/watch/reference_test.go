package watch

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/reference"
)

func TestReferenceOfFindings(t *testing.T) {
	p := reference.NewPage(t, "A pool's findings")
	p.Text("`pool status` and `pool serve` report these causes: see [Watch the pool](../pool.md#watch-the-pool). " +
		"Any finding is `critical` while it helps to stop a validator.")
	var rows [][]string
	for _, k := range catalogue {
		rows = append(rows, []string{reference.Code(k.cause), fmt.Sprint(k.severity), k.title, k.text, k.fix})
	}
	p.Table(rows, "Cause", "Severity", "Title", "Each case", "What to do")
	p.Check("findings.md")
}

func TestReferenceOfAPoolsStatus(t *testing.T) {
	p := reference.NewPage(t, "A pool's status")
	p.Text("[`pool serve`](../pool.md#watch-the-pool) serves this JSON. What is not known is left out, and is never zero. " +
		"Until its first look at the pool has finished, it answers 503.")
	p.Table([][]string{
		{"`/v1/pool`", reference.LinkTo[Overview]() + ", with the 50 worst cases of each finding"},
		{"`/v1/validators`", "each " + reference.LinkTo[Validator]() + ", worst first. " +
			"Filters: `signing`, `status`, `cause`, `operator` (an id), and `id` (an index, or the start of a key). Pages: `offset`, and `limit` up to 1,000"},
		{"`/v1/operators`", "each " + reference.LinkTo[Operator]() + ", worst first"},
		{"`/v1/history?epochs=225`", fmt.Sprintf("each epoch's attestations, blocks, balance and worst moment. "+
			"The file of `--history` keeps %d epochs. An epoch in which the service did not run is a gap", KeptEpochs)},
	}, "Path", "Answer")
	p.Fields(reflect.TypeFor[Overview](), reflect.TypeFor[Validator](), reflect.TypeFor[Operator]())
	p.Check("pool-status.md")
}
