package recovery

import (
	"errors"
	"maps"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// attesters is what the beacon node has said about who attests when, in one epoch.
type attesters struct {
	slots     map[duty.ValidatorIndex]duty.Slot
	withdrawn bool // a reorg has cast doubt on the list, and a new one is on its way
}

// source is the source epoch that the beacon node names for votes with a target epoch.
type source struct {
	epoch, target duty.Epoch
	first, last   duty.Slot // the slots in which it has done so
}

// SetCluster replaces the validators that we serve.
func (m *Machine) SetCluster(c *cluster.Cluster) {
	m.cluster = c
	m.review()
}

// HearAttesters takes the beacon node's list of an epoch's attestations. An empty list withdraws the last one.
// A validator that a new list leaves out keeps its slot, so that it still gets a plan, which carries its lowest source through a restart.
func (m *Machine) HearAttesters(epoch duty.Epoch, duties []duty.Duty) {
	list := m.attesters[epoch]
	if list == nil {
		list = &attesters{slots: make(map[duty.ValidatorIndex]duty.Slot, len(duties))}
		m.attesters[epoch] = list
		slot, _ := m.Chain.SlotAt(m.Clock.now.Wall)
		maps.DeleteFunc(m.attesters, func(e duty.Epoch, _ *attesters) bool {
			return e != m.since.epoch && e+2 < min(epoch, m.Chain.EpochOf(slot))
		})
	}
	list.withdrawn = len(duties) == 0
	seen := make(map[duty.ValidatorIndex]bool, len(duties))
	for _, d := range duties {
		if m.Chain.EpochOf(d.Slot) == epoch && (!seen[d.Validator] || d.Slot < list.slots[d.Validator]) {
			list.slots[d.Validator], seen[d.Validator] = d.Slot, true
		}
	}
	if epoch == m.since.epoch || len(m.since.catchUp.lacking) > 0 {
		m.review()
	}
}

// HearSource takes attestation data from our own beacon node, which has been checked against its duty.
func (m *Machine) HearSource(data duty.Attestation) {
	switch known := m.since.source; {
	case known == nil || known.epoch != data.Source.Epoch || known.target != data.Target.Epoch:
		m.since.source = &source{epoch: data.Source.Epoch, target: data.Target.Epoch, first: data.Slot, last: data.Slot}
	case data.Slot > known.last && m.WantsSource():
		known.last = data.Slot
	default:
		return
	}
	m.review()
}

// WantsSource reports whether the machine needs attestation data in this slot, even if no validator attests in it.
func (m *Machine) WantsSource() bool { return m.since.catchUp.unplanned }

// Saved says that a SavePlans has succeeded.
func (m *Machine) Saved(number uint64) { m.saved = max(m.saved, number) }

// review writes each plan that may be written, and notes the validators for which the other members must be asked.
func (m *Machine) review() {
	s, list := &m.since, m.attesters[m.since.epoch]
	if !s.placed || list == nil || list.withdrawn {
		return
	}
	owner, known := s.epoch >= s.firstOwned, s.source != nil && s.source.target == s.epoch && !m.Clock.now.Wall.Before(m.Chain.Genesis)
	s.catchUp.unplanned = owner && !known
	if s.catchUp.unplanned {
		return
	}
	var lacking []*cluster.Validator
	for _, v := range m.cluster.Validators() {
		if m.cluster.During(v.Index, s.epoch) != v {
			continue
		}
		slot, listed := list.slots[v.Index]
		wanted := slashing.Plan{Slot: slot}
		if known {
			wanted.Source = s.source.epoch
		}
		if owner && listed && !m.putsOff(v, wanted) {
			m.write(v, wanted)
		}
		switch plan, planned := m.Guard.Plan(v, s.epoch); {
		case !planned && (listed || m.attesters[s.epoch+1].has(v.Index)):
			s.catchUp.unplanned = s.catchUp.unplanned || owner && listed // the node may yet name a better source
			lacking = append(lacking, v)
		case planned && listed && (plan.Slot != wanted.Slot || known && plan.Source != wanted.Source):
			lacking = append(lacking, v) // either our plan or our node is wrong
		}
	}
	m.orders.Unblocked = true
	m.setLacking(lacking)
}

// putsOff reports whether a plan should wait, because our node may be lagging. A wrong plan would cost the whole epoch.
// A source is beyond doubt if it is the latest possible, or if it has stood still since the epoch before last.
// For any other, a validator that attests later waits until the node has named that source in two slots.
// No plan is written while f+1 members confirm a later source.
func (m *Machine) putsOff(v *cluster.Validator, p slashing.Plan) bool {
	s := &m.since
	if p.Source+1 >= s.epoch {
		return false
	}
	if poll := s.catchUp.polls[v.GenerationID()]; poll != nil && poll.countOver(p.Source) > v.Committee().F() {
		return true
	}
	before, planned := m.Guard.Plan(v, s.epoch-1)
	stoodStill := planned && before.Source == p.Source && p.Source+2 < s.epoch
	return !stoodStill && p.Slot > s.source.last && s.source.last == s.source.first
}

func (a *attesters) has(v duty.ValidatorIndex) bool {
	if a == nil {
		return false
	}
	_, listed := a.slots[v]
	return listed
}

// write writes a plan for an epoch that we own, unless rule 5 or the guard forbids it. The guard refuses a second one.
func (m *Machine) write(v *cluster.Validator, p slashing.Plan) {
	if p.Source < m.lowestSource(v) || !m.Guard.WritePlan(v, p) {
		return
	}
	m.since.lowestSources[v.GenerationID()] = p.Source
	m.written++
	m.orders.SavePlans = m.written
}

// lowestSource returns the source under which no plan may be written for a generation: rule 5.
func (m *Machine) lowestSource(v *cluster.Validator) duty.Epoch {
	if lowest, set := m.since.lowestSources[v.GenerationID()]; set {
		return lowest
	}
	return m.lowestSourceAtStart(v)
}

// lowestSourceAtStart returns a source that no chosen plan exceeds, among those that any image of this operator has written.
func (m *Machine) lowestSourceAtStart(v *cluster.Validator) duty.Epoch {
	s := &m.since
	lowest := max(s.startEpoch, 1) - 1
	switch {
	case s.vouched:
		lowest = m.Guard.Watermark(v).Source
	case v.LowWatermark.Target > s.startEpoch:
		lowest = 0 // the generation took office after the start, so no earlier image has planned for it
	}
	last, written := m.Guard.Written(v)
	switch epoch := m.Chain.EpochOf(last.Slot); {
	case written && epoch == s.startEpoch && !s.vouched:
		return last.Source
	case written && (epoch > s.startEpoch || s.vouched):
		return max(lowest, last.Source)
	}
	return lowest
}

// ErrUnplaced says that an operator cannot yet tell what it may have signed.
var ErrUnplaced = errors.New("this operator's beacon node has not confirmed its clock, so it cannot say what it may have signed")

// ExpectHandovers says that a pool has just asked for handovers. This may be a snapshot that was resumed a moment ago,
// with its clocks standing where they stood. So no earlier reading of the nodes' clocks counts for a signing limit.
func (m *Machine) ExpectHandovers() { m.time.handoverAt = m.Clock.now.Mono }

// SetSigningLimit ends a generation for a handover, and returns a limit over all that any image of this operator has
// planned or signed in it. The limit is the one asked for, if that is high enough. It never cuts the present epoch short.
// It needs a reading of the nodes' clocks that is under a second old, and no older than the last ExpectHandovers.
// If there is none, it orders one, and the caller should ask again.
func (m *Machine) SetSigningLimit(v *cluster.Validator, asked duty.Watermark) (duty.Watermark, error) {
	if !m.since.placed || m.time.wrong {
		return duty.Watermark{}, ErrUnplaced
	}
	if m.Clock.now.Mono-m.Clock.lastAsked > stallLimit || m.Clock.lastAsked < m.time.handoverAt {
		if !m.time.reading {
			m.readClocks()
		}
		return duty.Watermark{}, ErrUnplaced
	}
	slot, _ := m.Chain.SlotAt(m.Clock.now.Wall)
	covered := duty.Watermark{Source: m.lowestSource(v), Target: max(m.since.epoch, m.Chain.EpochOf(slot)) + 1}
	return m.Guard.SetSigningLimit(v, asked.Max(covered)), nil
}

// WorstCase returns a watermark over all that an operator can have planned or signed until a moment, whatever its disk says.
// The moment must be by the latest of its clocks.
func WorstCase(c *duty.Chain, until time.Time, maxSkew time.Duration) duty.Watermark {
	slot, _ := c.SlotAt(until.Add(maxSkew + LargestSkew))
	epoch := c.EpochOf(slot)
	return duty.Watermark{Source: max(epoch, 1) - 1, Target: epoch + 1, Slot: slot + 1}
}
