package engine_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// crowded is a committee whose validators all attest in one slot of each epoch. Members 1 and 2 never collect there.
type crowded struct {
	*network
	epoch duty.Epoch
	lead  duty.Slot // how long before that slot the liars lie, and the pairings are counted
}

// run runs the next epoch's slot. The partials of member 1 come first, and then those of member 2.
// It returns the pairings of all members, and wants every signature.
func (c *crowded) run(liars ...cluster.OperatorID) (pairings int) {
	c.t.Helper()
	c.epoch++
	s := chain.FirstSlot(c.epoch) + 1
	for slices.ContainsFunc(c.collectors(s), func(id cluster.OperatorID) bool { return id <= 2 }) || chain.FirstSlot(c.epoch) == s {
		s++
	}
	update := engine.Duties{Kind: duty.KindAttestation, Epoch: c.epoch}
	for v := range duty.ValidatorIndex(slotsPerEpoch) {
		update.Duties = append(update.Duties, duty.Duty{Kind: update.Kind, Slot: s, Validator: v, CommitteeLength: 1 << 40})
	}
	for id := range c.members {
		c.post(id, update)
	}
	c.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		p, arePartials := f.(*wire.Partials)
		if !arePartials || p.Instance.Slot != s-c.lead {
			return f
		}
		for k := 0; k < len(p.Signatures) && slices.Contains(liars, from); k++ {
			p.Signatures[k].Point = c.keys.Secrets[from].Shares[c.keys.Cluster.Validator(0).GenerationID()].SignPartial(tbls.Hash(nil))
		}
		at, sent := c.now.Add(step*time.Duration(min(from, 3))), engine.Received{From: from, Frame: wire.Encode(c.now, f)}
		c.delayed[at] = append(c.delayed[at], func() { c.post(to, sent) })
		return nil
	}
	c.runTo(s-c.lead, -step)
	c.pairings = 0
	c.runTo(s-c.lead+1, -step)
	pairings = c.pairings
	c.runTo(s+1, -step)
	if got, want := len(c.submitters[s]), slotsPerEpoch*len(c.collectors(s)); got != want {
		c.t.Errorf("beside the liars %v, %d of %d signatures were submitted", liars, got, want)
	}
	return pairings
}

func newCrowded(t *testing.T, size int) *crowded {
	return &crowded{network: newChainNetwork(t, size), epoch: chain.EpochOf(firstSlot)}
}

func TestOnePairingASlotServesAllDutiesBesideAMemberThatKeepsLying(t *testing.T) {
	t.Parallel()
	for _, size := range []int{4, 7} {
		c := newCrowded(t, size)
		c.run(1)
		if pairings := c.run(1); pairings != c.committee().F()+1 {
			t.Errorf("of %d members, the collectors made %d pairings", size, pairings)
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
	if pairings := c.run(1, 2); pairings != 2*3 {
		t.Errorf("three collectors made %d pairings", pairings)
	}
}

func TestOnePairingServesAllOfASlotsEarlySelections(t *testing.T) {
	t.Parallel()
	c := newCrowded(t, 7)
	c.lead, c.now = duty.SelectionLead, chain.Start(firstSlot-3)
	c.chain = &duty.Chain{
		Genesis: chain.Genesis, SlotLength: chain.SlotLength, SlotsPerEpoch: slotsPerEpoch, Deadline: chain.Deadline,
		GenesisValidatorsRoot: chain.GenesisValidatorsRoot, AggregatorsPerCommittee: 1,
	}
	for _, id := range c.committee().Members {
		c.start(id, memdisk.New())
	}
	c.withChain()
	c.run(1)
	if pairings := c.run(1); pairings > 7 {
		t.Errorf("seven members made %d pairings", pairings)
	}
}

func TestASuspectTakesOneOfItsCommitteesSlack(t *testing.T) {
	t.Parallel()
	c := newCrowded(t, 7)
	last := map[cluster.OperatorID]int{}
	c.intercept = func(m *member, action engine.Action) bool {
		if sign, signs := action.(engine.Sign); signs && sign.Requests[0].Duty.Kind == duty.KindAttestation {
			last[m.Self] = sign.Slack
		}
		return false
	}
	most := func() int { return slices.Max(slices.Collect(maps.Values(last))) }
	c.run(1)
	sound := most()
	c.run(1)
	collectors := c.collectors(slices.Max(slices.Collect(maps.Keys(c.submitters))))
	if suspecting := last[collectors[0]]; suspecting >= sound {
		t.Errorf("a collector's slack is %d beside a suspect, and was %d", suspecting, sound)
	}
}
