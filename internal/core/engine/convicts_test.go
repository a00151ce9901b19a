package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// crowded is a committee whose validators all attest in one slot of each epoch. Members 1 and 2 never collect there.
type crowded struct {
	*network
	epoch duty.Epoch
}

// run runs the next epoch's slot. The partials of member 1 come first, and then those of member 2.
// It returns the pairings of each collector, and wants every signature.
func (c *crowded) run(liars ...cluster.OperatorID) (pairings int) {
	c.t.Helper()
	c.epoch++
	s := chain.FirstSlot(c.epoch) + 1
	for slices.ContainsFunc(c.collectors(s), func(id cluster.OperatorID) bool { return id <= 2 }) || chain.FirstSlot(c.epoch) == s {
		s++
	}
	update := engine.Duties{Kind: duty.KindAttestation, Epoch: c.epoch}
	for v := range duty.ValidatorIndex(slotsPerEpoch) {
		update.Duties = append(update.Duties, duty.Duty{Kind: update.Kind, Slot: s, Validator: v})
	}
	for id := range c.members {
		c.post(id, update)
	}
	c.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		p, arePartials := f.(*wire.Partials)
		if !arePartials || p.Instance.Slot != s {
			return f
		}
		for k := 0; k < len(p.Signatures) && slices.Contains(liars, from); k++ {
			p.Signatures[k].Point = c.keys.Secrets[from].Shares[c.keys.Cluster.Validator(0).GenerationID()].SignPartial(tbls.Hash(nil))
		}
		at, sent := c.now.Add(step*time.Duration(min(from, 3))), engine.Received{From: from, Frame: wire.Encode(c.now, f)}
		c.delayed[at] = append(c.delayed[at], func() { c.post(to, sent) })
		return nil
	}
	c.runTo(s, -step)
	c.pairings = 0
	c.runTo(s+1, -step)
	if got, want := len(c.submitters[s]), slotsPerEpoch*len(c.collectors(s)); got != want {
		c.t.Errorf("beside the liars %v, %d of %d signatures were submitted", liars, got, want)
	}
	return c.pairings / len(c.collectors(s))
}

func newCrowded(t *testing.T, size int) *crowded {
	return &crowded{newChainNetwork(t, size), chain.EpochOf(firstSlot)}
}

func TestOnePairingASlotServesAllDutiesBesideAMemberThatKeepsLying(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 7} {
		c := newCrowded(t, size)
		c.run(1)
		if pairings := c.run(1); pairings != 1 {
			t.Errorf("of %d members, each collector made %d pairings", size, pairings)
		}
	}
}

// The network fails the test at any bad signature.
func TestAMemberThatLiedInAnEarlierSlotClearsNoOther(t *testing.T) {
	t.Parallel()
	c := newCrowded(t, 4)
	c.run(1)
	c.run(1)
	c.run(2)
}

func TestOneConvictOfSevenClearsNoSecondLiar(t *testing.T) {
	t.Parallel()
	c := newCrowded(t, 7)
	c.run(1)
	c.run(1, 2)
	if pairings := c.run(1, 2); pairings != 2 {
		t.Errorf("each collector made %d pairings", pairings)
	}
}
