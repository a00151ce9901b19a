package virtual_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/startcheck"
)

// startFrames counts the clocks and the views that are sent.
type startFrames struct {
	p2p.Links
	count *atomic.Int64
}

func (l startFrames) Send(to p2p.ID, frame []byte) {
	const clockTag = 0x85
	if frame[0] == clockTag || frame[0] == startcheck.Tag {
		l.count.Add(1)
	}
	l.Links.Send(to, frame)
}

// A stall counts as a start. Under an overload all have one, and each frame for each peer then feeds the overload.
func TestAStallCostsEachPeerOneQuestionOneClockAndOneAnswer(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	var sent atomic.Int64
	count := func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Seams = func(s *operator.Seams) {
				open := s.Links
				s.Links = func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
					links, err := open(cfg, handler)
					return startFrames{links, &sent}, err
				}
			}
		}
	}
	virtual.Run(t, virtual.Options{Scenario: "slots: 8", Before: count}, func(n *virtual.Network) {
		n.RunTo(2.95)
		sent.Store(0)
		n.Operator(1).Pause()
		n.RunFor(3 * time.Second)
		n.Operator(1).Resume()
		n.RunTo(6)
		if got, want := sent.Load(), 3*int64(len(n.Operators())-1); got != want {
			n.T.Errorf("%d frames, want %d", got, want)
		}
		n.ExpectAllLanded(0, 8)
	})
}

// A snapshot whose clocks have run on looks like this pause. Its original may have signed the slot's votes meanwhile.
func TestAPauseOfOverASecondIsNoticedWhileADutyIsOpen(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 8, slots: 8, slots_per_epoch: 4, proposal_share: 0, events: [
		{at: 5, for: 1, who: all, do: late_block, lag_ms: 3500}, {at: 5.1, for: 0.11, who: {ids: [1]}, do: pause}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		if n.RunTo(6.5); n.Operator(1).Status().StartSlot != n.Slot(5) {
			n.T.Error("a pause of 1.3 s has made no start")
		}
	})
}
