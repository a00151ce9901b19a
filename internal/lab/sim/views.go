package sim

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// viewingTime is how long the views take to come.
const viewingTime = 50 * time.Millisecond

func (p *process) noteStart(start recovery.Start) {
	old := slashing.OldReaders{ReadNothing: true}
	if p.plan.Seed%5 == 1 { // v0.3.1 can still read the pool's log
		old = slashing.OldReaders{ReadOn: true, SeeEnd: map[cluster.GenerationID]bool{}}
		for _, v := range p.keys.Cluster.Validators() {
			old.SeeEnd[v.GenerationID()] = true
		}
	}
	p.After(0, func() { p.driver.HearOldReaders(dealer.Pool, old) })
	if p.checkStart(start); start.Number > 1 {
		p.greet()
	}
}

// checkStart plays a log that shows the least that it may: each switch for which a member has promised a limit up to
// the epoch after the start. All peers have the same view.
func (p *process) checkStart(start recovery.Start) {
	p.After(viewingTime, func() {
		if p.under(scenario.Isolate) {
			p.checkStart(start)
			return
		}
		view := dealer.View(p.keys.Cluster, p.id, start)
		for _, c := range p.successions {
			view.Ended[c.generations[0].GenerationID()] = slices.ContainsFunc(c.logged, func(e duty.Epoch) bool { return e <= start.Epoch+1 })
		}
		p.driver.HearView(view)
	})
}

// notePromise logs a member's limit, and notes whether a key manager could have promised it now.
func (c *succession) notePromise(id cluster.OperatorID, limit duty.Watermark, present duty.Epoch) {
	c.logged = append(c.logged, limit.Target)
	c.farAhead[id] = c.farAhead[id] || limit.Target > present+1
}

// isStretched reports whether the simulated pool has made more of a member's promise than a real pool can.
// A key manager promises a watermark only in the epoch before, and a certificate takes promises of that very epoch.
// The start check rests on both.
func (c *succession) isStretched(id cluster.OperatorID) bool {
	return c.farAhead[id] || c.releases[id].Target < c.watermark.Target
}
