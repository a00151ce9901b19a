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
