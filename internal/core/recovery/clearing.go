package recovery

import (
	"log/slog"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has rule 7: what clears a generation after a start. The guard enforces it.

// Watermarks has, for each generation of ours that has a successor in a pool's log, the epochs of the successor's
// watermarks.
type Watermarks map[cluster.GenerationID][]duty.Epoch

// With returns the watermarks of both, each once and in order.
func (w Watermarks) With(more Watermarks) Watermarks {
	both := Watermarks{}
	for _, watermarks := range []Watermarks{w, more} {
		for id, epochs := range watermarks {
			both[id] = append(both[id], epochs...)
		}
	}
	for id, epochs := range both {
		slices.Sort(epochs)
		both[id] = slices.Compact(epochs)
	}
	return both
}

// Testimony is what 2f+1 witnesses of one pool have shown since a start.
type Testimony struct {
	Start uint64 // as Clock.Starts was before the first witness was asked
	Pool  [32]byte
	// Shown has every watermark that was decided before the start, unless a takeover has dropped it.
	Shown Watermarks
	// Later is from the log as it has grown since, with all that a takeover has dropped meanwhile. It may be nil.
	Later Watermarks
	// Takeover is the number of the last takeover that the witnesses have shown, or zero.
	// That takeover can have dropped a watermark for any epoch up to Dropped.
	Takeover uint64
	Dropped  duty.Epoch
}

// Doubts returns the signing limits that an earlier image can have promised, before a start in this epoch.
// A member promises a limit only for the next epoch, so none lies beyond the epoch after the start.
func (t Testimony) Doubts(start duty.Epoch) slashing.Doubts {
	doubts := slashing.Doubts{
		Limits: map[cluster.GenerationID]duty.Epoch{}, Known: t.Shown.With(t.Later), Next: start + 1,
		Takeover: t.Takeover, DroppedLimit: t.Dropped,
	}
	note := func(watermarks Watermarks, last duty.Epoch) {
		for id, epochs := range watermarks {
			for _, epoch := range epochs {
				if epoch <= last {
					doubts.Limits[id] = max(doubts.Limits[id], epoch)
				}
			}
		}
	}
	note(t.Shown, start+1)
	// Too many witnesses had lost such a watermark. One for the next epoch may be lost or new, and Doubts.Next has it.
	note(t.Later, start)
	return doubts
}

// takesBack reports whether a watermark has turned up that an earlier image can have promised, and whose epoch has begun.
// If too many witnesses had lost it, we were cleared wrongly, and our plans since show nothing.
func (t Testimony) takesBack(before Testimony, id cluster.GenerationID, start, now duty.Epoch) bool {
	return slices.ContainsFunc(t.Later[id], func(epoch duty.Epoch) bool {
		return epoch <= min(start+1, now) && !slices.Contains(before.Shown[id], epoch) && !slices.Contains(before.Later[id], epoch)
	})
}

// HearWitnesses takes a pool's testimony, in place of any earlier one. It ignores one from before the last start.
func (m *Machine) HearWitnesses(t Testimony) {
	if t.Start != m.Clock.Starts() {
		return
	}
	before, heard := m.since.testimonies[t.Pool]
	m.since.testimonies[t.Pool] = t
	if m.since.placed {
		m.Guard.SetDoubts(t.Pool, t.Doubts(m.since.startEpoch))
		if heard {
			m.takeBackClearings(before, t)
		}
		m.orders.Unblocked = true
		m.review()
	}
}

func (m *Machine) takeBackClearings(before, now Testimony) {
	for _, v := range m.cluster.Validators() {
		id := v.GenerationID()
		if now.takesBack(before, id, m.since.startEpoch, m.since.epoch) {
			m.Guard.Unclear(v)
			m.since.takenBack[id] = m.since.epoch
			m.orderSave()
		}
	}
}

// takeTestimonies takes those that came before the start was placed.
func (m *Machine) takeTestimonies() {
	for pool, t := range m.since.testimonies {
		m.Guard.SetDoubts(pool, t.Doubts(m.since.startEpoch))
	}
}

// heedsPlans reports whether the other members' plans count. If our clearing was wrong, so were theirs. They have until
// the end of the next epoch to get the entry that we have.
func (m *Machine) heedsPlans(v *cluster.Validator) bool {
	epoch, takenBack := m.since.takenBack[v.GenerationID()]
	suspect := takenBack && m.since.epoch <= epoch+1
	return !suspect || m.Guard.Cleared(v)
}

// clearByFellows clears a generation once 2f+1 other members have reported a plan for one epoch after the start's.
func (m *Machine) clearByFellows(v *cluster.Validator, p *poll) {
	if m.since.epoch <= m.since.startEpoch || len(p.reported) < v.Committee().Threshold() || m.Guard.Cleared(v) {
		return
	}
	m.Guard.Clear(v)
	delete(m.since.uncleared, v.GenerationID())
	delete(m.since.inDoubt, v.GenerationID())
	m.orders.Unblocked = true
	if m.awaitsOwnPlan(v) {
		m.planAfterFall(v)
	}
}

// noteUncleared takes the generations that a review has found not to be cleared, and keeps those that still are not.
func (m *Machine) noteUncleared(found []*cluster.Validator) {
	s := &m.since
	s.uncleared, s.inDoubt = map[cluster.GenerationID]bool{}, map[cluster.GenerationID]bool{}
	s.awaitClearing = nil
	for _, v := range found {
		if m.Guard.Cleared(v) {
			continue
		}
		s.uncleared[v.GenerationID()] = true
		s.awaitClearing = append(s.awaitClearing, v.Index)
		if _, testified := s.testimonies[v.Pool]; testified {
			s.inDoubt[v.GenerationID()] = true
		}
	}
	slices.Sort(s.awaitClearing)
}

func (m *Machine) warnOfClearing() {
	m.notice(slog.LevelWarn, "%d validators are not cleared: since our start nothing has ruled out that this disk is "+
		"from before they left us. They plan again once the pool's witnesses do, or 2f+1 other members report a plan. "+
		"`splitkey status` says whom we wait for", len(m.since.uncleared))
}
