package sim

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// hearingTime is how long the witnesses take to answer.
const hearingTime = 50 * time.Millisecond

// askWitnesses plays witnesses that show the least that they may: each watermark that a member has promised by now.
func (p *process) askWitnesses(start uint64) {
	p.After(hearingTime, func() {
		if p.under(scenario.Isolate) {
			p.askWitnesses(start)
			return
		}
		shown := recovery.Watermarks{}
		for _, c := range p.successions {
			shown[c.generations[0].GenerationID()] = slices.Clone(c.logged)
		}
		p.driver.HearWitnesses(recovery.Testimony{Start: start, Pool: dealer.Pool, Shown: shown})
	})
}

// notePromise logs a member's limit, and notes whether a key manager could have promised it now.
func (c *succession) notePromise(id cluster.OperatorID, limit duty.Watermark, present duty.Epoch) {
	c.logged = append(c.logged, limit.Target)
	c.farAhead[id] = c.farAhead[id] || limit.Target > present+1
}

// isStretched reports whether the simulated pool has made more of a member's promise than a real pool can.
// A key manager promises a watermark only in the epoch before, and a certificate takes promises of that very epoch.
// The clearing rests on both.
func (c *succession) isStretched(id cluster.OperatorID) bool {
	return c.farAhead[id] || c.releases[id].Target < c.watermark.Target
}
