package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstGreySeed on break machines by half: routes are cut or flap, and nodes are slow, freeze or lag by slots.
const firstGreySeed = 14_000_000_000

// onlyGrey reports whether a seed of that range leaves out the faults of the other ranges, so that more duties must land.
func onlyGrey(seed uint64) bool {
	return inRange(seed, firstGreySeed) && seed/uint64(len(borrowedFaults))%2 == 0
}

// addGrey draws the fork, and gives most slots a block of ours. It has a stream of its own.
func addGrey(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "grey"))
	addEthereum(s)
	if random.IntN(4) > 0 {
		addGloas(s)
		if random.IntN(4) == 0 {
			addIzar(s)
		}
	}
	s.OwnBlocks = random.IntN(4) > 0
	s.ProposalShare = pick(random, 0.25, 0.5, 0.75)
}

var greyTroubles = []scenario.Action{
	scenario.Cut, scenario.Flap, scenario.SlowNode, scenario.FrozenNode, scenario.LateBlock, scenario.Slow, scenario.Kill,
}

// scatterGrey strikes one member of a committee or several, for a few slots or for epochs.
func (a *scriptWriter) scatterGrey() {
	kinds := shuffled(a.Rand, greyTroubles)[:1+a.IntN(4)]
	for range 1 + a.IntN(5) {
		members := shuffled(a.Rand, pick(a.Rand, a.sets...))
		struck := pick(a.Rand, 1, 1, 1, 2, 2, len(members)-1, len(members))
		f := a.during(pick(a.Rand, kinds...), a.moment(), pick(a.Rand, a.length(), 2*a.epochMS(), a.plan.EndMS()))
		a.detailGrey(&f)
		for _, f.Operator = range members[:struck] {
			if f.Do.CutsRoute() {
				others := slices.DeleteFunc(shuffled(a.Rand, members), func(id uint32) bool { return id == f.Operator })
				f.Peers = others[:pick(a.Rand, 1, 1, 1+a.IntN(len(others)))]
			}
			f.ToMS = max(min(f.ToMS, a.plan.EndMS()), f.FromMS+1)
			for spell := range a.plan.Outages(f.Fault) {
				a.faults = append(a.faults, fault{Fault: spell})
			}
		}
	}
}

func (a *scriptWriter) detailGrey(f *fault) {
	slot := a.plan.SlotMS
	switch f.Do {
	case scenario.Cut, scenario.Flap:
		f.Direction = pick(a.Rand, scenario.DirectionBoth, scenario.DirectionIn, scenario.DirectionOut)
		if f.Do == scenario.Flap {
			f.DownMS, f.UpMS = 200+a.Int64N(pick(a.Rand, 1000, slot)), 500+a.Int64N(pick(a.Rand, 2000, slot))
		}
	case scenario.SlowNode, scenario.Slow:
		f.DelayMS = 1 + a.Int64N(pick[int64](a.Rand, 700, 700, 2500))
	case scenario.FrozenNode:
		f.FreezeMS = 1 + a.Int64N(pick(a.Rand, 1000, slot/3, slot))
	case scenario.LateBlock:
		f.LagMS = 1 + a.Int64N(pick(a.Rand, slot, 3*slot, 3*a.epochMS()))
	case scenario.Kill:
		f.Disk = scenario.DiskIntact
		f.ToMS = f.FromMS + a.length()
	}
}

// routeDownFor returns for how long the direct route to another machine will lose what is sent on it, or 0 if it works.
// The simulation has no forwarders, so no frame finds a way round.
func (m *machine) routeDownFor(to *machine) (left time.Duration) {
	consider := func(end, other *machine, direction string) {
		for _, f := range end.active {
			if f.LosesPackets(uint32(other.id), direction) {
				left = max(left, milliseconds(f.ToMS)-m.now, 1)
			}
		}
	}
	consider(m, to, scenario.DirectionOut)
	consider(to, m, scenario.DirectionIn)
	return left
}

// liarsCanLockOldParent reports whether a block's committee has a liar that makes a quorum with the members whose nodes
// lack the parent. That quorum can have the block orphaned, which LackedParent excuses. It can as well prepare such a block and
// never sign it, since the members that know better bar it (journal/bugs/M2340.md).
func (s *simulation) liarsCanLockOldParent(d duty.Duty) bool {
	if d.Kind != duty.KindProposal || !s.plan.OwnBlocks {
		return false
	}
	members, start := s.membersFor(d), s.world.Start(d.Slot)
	liars, laggards := 0, 0
	for _, id := range members {
		if len(s.happened.Of(id).Doing(scenario.Lie).At(start.Milliseconds())) > 0 {
			liars++
		} else if s.world.View(id, start).Head().Block != s.world.Head(d.Slot-1) {
			laggards++
		}
	}
	return liars > 0 && 3*(liars+laggards) > 2*len(members)
}
