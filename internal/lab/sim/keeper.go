package sim

import (
	"context"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstKeeperSeed on give each operator a keeper, which outlives most kills, whatever becomes of the disk.
// Their faults are those of the range from firstRestoreSeed, and waves of restarts with the disk intact.
//
// The keeper is played at the seam where its proof enters the core. It has no TPM, and no copy runs beside it.
const firstKeeperSeed = 13_000_000_000

// writeKeepers adds restarts that a keeper can prove, and lets the keepers outlive most of the kills.
func (a *scriptWriter) writeKeepers(set []uint32) {
	if !a.oneIn(3) {
		a.writeRestores(set)
	}
	for range 1 + a.IntN(3) {
		at := pick(a.Rand, a.moment(), a.edge()-a.Int64N(a.plan.SlotMS), a.edge()+a.Int64N(a.plan.DeadlineMS))
		kill := a.during(scenario.Kill, at, pick(a.Rand, a.Int64N(1500), a.length()))
		kill.Disk, kill.ambush = scenario.DiskIntact, pick(a.Rand, onTime, onTime, inDiskOperation, afterRelease)
		a.add(kill, a.some(set)...)
	}
	for i := range a.faults {
		if f := &a.faults[i]; f.Do == scenario.Kill && !f.snapshot && !a.oneIn(5) {
			f.sparesKeeper = true
		}
	}
}

// keeper is the memory of a keeper. A snapshot of its machine takes it along.
type keeper struct {
	era   int           // rises whenever the keeper sees a sign of a snapshot
	stamp *stamp        // nil if it has none
	held  duty.Epoch    // up to which the stamp outlasts an absence
	due   time.Duration // when its worker last meant to wake
}

// stamp is what a worker has left with its keeper.
type stamp struct {
	digest     slashing.PlanDigest
	doubt      duty.Epoch
	passesFrom duty.Epoch // the first epoch whose plans show a pass of the start check, or 0
}

// newKeeper returns nil in a range that has no keepers.
func (s *script) newKeeper() *keeper {
	if !inRange(s.plan.Seed, firstKeeperSeed) {
		return nil
	}
	return new(keeper)
}

func (k *keeper) forget() {
	if k != nil {
		k.era, k.stamp = k.era+1, nil
	}
}

// watch has the keeper notice the beginning or the end of a fault: a step of the clock, or a stall of the machine.
func (k *keeper) watch(f *fault) {
	steps := f.Do == scenario.Clock && milliseconds(f.OffsetMS).Abs() > 2*recovery.LargestSkew
	stalls := f.Do == scenario.Pause && milliseconds(f.ToMS-f.FromMS) > recovery.StallLimit
	if steps || stalls {
		k.forget()
	}
}

// stamps is a worker's part: a driver.Stamps, and its store's slashing.Stamper.
type stamps struct {
	p *process
	stamp
	placed bool // the doubt epoch holds
	era    int  // the keeper's, when it last answered
}

// leave gives the keeper the stamp, unless either has seen a sign of a snapshot since the start.
func (s *stamps) leave() {
	if s.placed && s.era == s.p.keeper.era && !s.p.killed {
		s.p.keeper.stamp = new(s.stamp)
	}
}

func (s *stamps) Prove(context.Context) (byKeeper, byTPM recovery.Match) {
	k := s.p.keeper
	s.era, s.placed, s.passesFrom = k.era, false, 0
	if k.stamp == nil || k.stamp.digest != s.digest {
		k.stamp = nil
		s.p.counts.Faults.add("start with no proof", 1)
		return recovery.Match{}, recovery.Match{}
	}
	if s.p.now-k.due > recovery.CopyDelay {
		match := recovery.Match{Matches: true, Doubt: k.stamp.doubt, Away: true, Held: k.held}
		k.stamp = nil
		s.p.counts.Faults.add("start after an absence", 1)
		return match, recovery.Match{}
	}
	s.stamp, s.placed = *k.stamp, true
	s.p.log("operator %d: its keeper proves the start, with the doubt epoch %d", s.p.id, s.doubt)
	s.p.counts.Faults.add("proven start", 1)
	return recovery.Match{Matches: true, Doubt: s.doubt}, recovery.Match{}
}

func (s *stamps) Place(doubt duty.Epoch) {
	s.doubt, s.placed = doubt, true
	s.leave()
}

func (s *stamps) Stamp(digest slashing.PlanDigest, _ bool) error {
	s.digest = digest
	s.leave()
	return nil
}

func (s *stamps) Revoke(through duty.Epoch) {
	s.passesFrom = max(s.passesFrom, through+1)
	s.leave()
}

func (s *stamps) Revoked() duty.Epoch {
	if s.passesFrom == 0 {
		return recovery.AllRevoked
	}
	return s.passesFrom - 1
}

func (s *stamps) Expect(now, due time.Duration) { s.p.keeper.due = s.p.now + due - now }
func (s *stamps) Hold(through duty.Epoch)       { s.p.keeper.held = through }
func (s *stamps) Forget()                       { s.p.keeper.forget() }
func (s *stamps) NoteTwin()                     { s.p.keeper.forget() }
func (*stamps) NoteAbsence()                    {}
func (*stamps) BearOut()                        {}
func (*stamps) Starting(time.Duration)          {}
func (*stamps) MayPlan() bool                   { return true }
