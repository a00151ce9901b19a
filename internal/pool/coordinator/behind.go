package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// ErrMayBeBehind says that a command could not learn the pool's state, and went by an older one.
var ErrMayBeBehind = errors.New("this folder's log may be behind")

// CheckCurrent fails if a command has read the log while over f witnesses were silent or had other entries, and has
// got no entry decided since. Such a command does what it can. But "nothing to do" and "all done" may then be false.
func (p *Pool) CheckCurrent() error { return p.behind }

// checkWitnessesHeard fails unless 2f+1 witnesses have answered, with our entries, when they were last asked.
func (p *Pool) checkWitnessesHeard() error {
	witnesses := p.State().Witnesses
	var unheard []string
	for _, id := range witnesses.IDs() {
		if p.report.Silent[id] != nil {
			unheard = append(unheard, p.record(id).Name+" does not answer")
		} else if slices.Contains(p.report.Forked, id) {
			unheard = append(unheard, p.record(id).Name+" has other entries")
		}
	}
	if len(unheard) <= witnesses.F() {
		return nil
	}
	return fmt.Errorf("%w: it takes %d of the %d witnesses to tell, and %s", ErrMayBeBehind,
		witnesses.Threshold(), len(witnesses), strings.Join(unheard, ", "))
}

// beginWithHelpOf is begin, but asks these operators for the log too if the witnesses that we know do not answer.
func (p *Pool) beginWithHelpOf(ctx context.Context, records []manifest.OperatorRecord) error {
	failure := p.begin(ctx)
	if p.checkWitnessesHeard() == nil {
		return failure
	}
	before := p.State()
	strangers := filter(records, func(r manifest.OperatorRecord) bool { return !before.Serving(r.ID) })
	if err := p.writer.FetchFrom(ctx, strangers); err != nil {
		return err
	}
	if p.State() == before {
		return failure
	}
	if err := p.UpdateRecords(records...); err != nil {
		return err
	}
	p.behind = nil
	return p.begin(ctx)
}
