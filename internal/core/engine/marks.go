package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file says when an attester marks its first vote. Package qbft has the rules, and keeps agreement under any policy.
//
// A mark saves a hop. It can cost the duty if the block stays lone: at most f members' nodes get it in time,
// and other members are silent. So we mark only a block that came early, among members whose nodes have kept up.

const (
	// lagMemory is for how many slots a node counts as lagging, once it has lacked a block.
	lagMemory duty.Slot = 64
	// lagReminder is after how many slots an operator whose node still lags says so again, for peers that have restarted.
	lagReminder duty.Slot = 8
)

// nodeLag is what we know of how a peer's beacon node keeps up.
type nodeLag struct {
	until     duty.Slot // the node counts as lagging before this slot
	earlyHead duty.Root // of the peer's latest first vote that came early
}

// ownLag is the same of our own node.
type ownLag struct {
	watched  bool // we have voted in an earlier slot since our start, so that a lag has had a chance to show
	until    duty.Slot
	remindIn duty.Slot // the first slot in which the peers may be told again
}

// marker is an attestation's qbft.Marker.
type marker struct {
	*agreement
	expected bool
}

// useMarks has an attestation's new agreement decide in two steps, where it can.
func (e *Engine) useMarks(t *task) {
	if e.TwoSteps && t.id.Kind == duty.KindAttestation {
		t.agreement.consensus.UseMarks(marker{t.agreement, e.expectsMarks(t)})
	}
}

// expectsMarks reports whether a lone block is unlikely in a task's committee, and its members could deal with one.
// One Byzantine member can so turn its committees' marks off, which costs a hop and no duty.
func (e *Engine) expectsMarks(t *task) bool {
	if !e.lag.watched || t.id.Slot < e.lag.until {
		return false
	}
	return !slices.ContainsFunc(t.committee.Members, func(id cluster.OperatorID) bool {
		p := e.peerByID[id]
		return p != nil && (t.id.Slot < p.lag.until || e.PredatesMarks != nil && e.PredatesMarks(id))
	})
}

// earlyUntil returns until when a block leaves the other members' nodes time to import it before their wait ends.
func (p pace) earlyUntil() time.Time { return p.ready.Add(-p.ready.Sub(p.opens) / 8) }

// ExpectsMarks implements qbft.Marker.
func (m marker) ExpectsMarks() bool { return m.expected }

// Marks implements qbft.Marker. A block that another member has marked may be later by half of the time that is left.
// Our mark is then still on its way before any member votes for an older head.
func (m marker) Marks(value []byte, joins bool) bool {
	limit := m.pace.earlyUntil()
	if joins {
		limit = limit.Add(m.pace.ready.Sub(limit) / 2)
	}
	return m.expected && !m.reached(limit) && m.ageOf(value) == 0
}

// Markable implements qbft.Marker: the head is the slot's block, or may be.
func (m marker) Markable(value []byte) bool { return m.ageOf(value) <= 1 }

// AwaitsReports implements qbft.Marker.
func (m marker) AwaitsReports() bool { return m.putChoiceOff(nil) }

func (m marker) ageOf(value []byte) duty.Slot { return m.heads.age(attestedHead(value), m.id.Slot) }

// attestedHead returns the head of an encoded attestation, or zero if the bytes are none.
func attestedHead(encoded []byte) duty.Root {
	value, _ := duty.ParseValue(duty.KindAttestation, encoded)
	head, _ := duty.HeadOf(value)
	return head
}

// lateBlock returns the slot's block, if our node has imported it since its answer and that answer's target stands.
func (e *Engine) lateBlock(f *fetch) duty.Root {
	data, attests := f.view.Own.(duty.Attestation)
	if !attests || e.head.Slot != data.Slot || e.head.Root == data.Head ||
		e.targetMayBeOrphaned(f) || e.slot.asking[f.view.Query] != nil {
		return duty.Root{}
	}
	return e.head.Root
}

// seeLateBlock takes what Engine.lateBlock returns, once a member may be held to that block.
func (a *agreement) seeLateBlock(block duty.Root) {
	if block != a.lateBlock && a.consensus.HeedsMarks() {
		a.lateBlock = block
		a.rejudge()
	}
}

// namesLateBlock reports whether a value is our node's answer, with the late block for its head.
func (a *agreement) namesLateBlock(value duty.Value) bool {
	vote, attests := a.view.Own.(duty.Attestation)
	if !attests || a.lateBlock == (duty.Root{}) {
		return false
	}
	vote.Head = a.lateBlock
	if vote.Slot == a.chain.FirstSlot(vote.Target.Epoch) {
		vote.Target.Root = a.lateBlock
	}
	if a.view.SeparatePayload {
		vote.Index = 0
	}
	return value == duty.Value(vote)
}

// noteFirstVote learns from a peer's vote whether its node is ahead of ours, or lags.
func (e *Engine) noteFirstVote(from *peer, m *wire.Consensus) {
	id := m.Instance
	firstVote := id.Kind == duty.KindAttestation && m.Type == qbft.Prepare && m.Round == 1
	if !e.TwoSteps || !firstVote || e.slot == nil || id.Slot != e.slot.number {
		return
	}
	switch early := !e.reached(e.attestersPace(id.Slot).earlyUntil()); {
	case e.head.Slot < id.Slot && (early || m.Marked):
		from.lag.earlyHead = attestedHead(m.Value)
	case e.slot.blockEarly && !early && e.heads.age(attestedHead(m.Value), id.Slot) > 1:
		e.hearOfLag(from)
	}
}

func (e *Engine) attestersPace(s duty.Slot) pace {
	return paceOf(e.Config, wire.Instance{Kind: duty.KindAttestation, Slot: s})
}

func (e *Engine) hearOfLag(from *peer) {
	if e.slot != nil {
		from.lag.until = e.slot.number + lagMemory
	}
}

// timeImport notes whether a new head of our node has come early, or after the wait though a peer had it early.
func (e *Engine) timeImport(h Head) {
	pace := e.attestersPace(h.Slot)
	if h.Slot == e.slot.number && !e.reached(pace.earlyUntil()) {
		e.slot.blockEarly = true
	}
	if h.Root == (duty.Root{}) || !e.reached(pace.ready) {
		return
	}
	for _, p := range e.peers {
		if p.lag.earlyHead == h.Root {
			e.admitLag()
			return
		}
	}
}

// checkDecidedHead notices, at a task's deadline, that our node still lacks the head that the committee has signed.
func (e *Engine) checkDecidedHead(t *task) {
	vote, attests := t.value.(duty.Attestation)
	e.lag.watched = e.lag.watched || attests
	if attests && t.value != t.own &&
		vote.Head != vote.Target.Root && e.head.Slot < vote.Slot && e.heads.index(vote.Head) < 0 {
		e.admitLag()
	}
}

// admitLag tells every peer that our node lags. Our votes would not show it: they follow f+1 members, or come too late.
func (e *Engine) admitLag() {
	e.lag.until = e.slot.number + lagMemory
	if !e.TwoSteps || e.slot.number < e.lag.remindIn {
		return
	}
	e.lag.remindIn = e.slot.number + lagReminder
	for _, p := range e.peers {
		e.send(p.id, &wire.Lagging{})
	}
}
