package signing

import (
	"cmp"
	"iter"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file carries the words by which a member regains leaves that are older than its start or its seat.
// The guard has the rules.

// Words is an operator's exchange of words on leaves with all of its peers. It is a pure machine.
type Words struct {
	desk   *Desk
	knows  func(peer cluster.OperatorID, tag byte) bool
	talks  []*talk
	byPeer map[cluster.OperatorID]*talk

	askedBefore  duty.Slot // no talk's askedBefore is earlier
	owes         bool      // a peer may wait for our word
	lanesCounted bool      // hasEachLane is up to date
	hasEachLane  bool
}

// talk is how far we are with one peer. Each side asks, and is answered, at most once a slot.
type talk struct {
	peer   cluster.OperatorID
	shared []*cluster.Validator

	askedBefore    duty.Slot // we have asked, if need be, in the slot before this one
	wanted         duty.Slot // it waits for our word of this slot, or 0
	answeredBefore duty.Slot // we have given our word of the slot before this one
}

// NewWords returns an exchange that has no peers yet. knows reports whether a peer has announced a frame's tag.
func NewWords(desk *Desk, knows func(peer cluster.OperatorID, tag byte) bool) *Words {
	return &Words{desk: desk, knows: knows}
}

// Meet takes the peers, each with the validators that we both serve. What we know of a peer that stays is kept.
func (w *Words) Meet(peers iter.Seq2[cluster.OperatorID, []*cluster.Validator]) {
	known := w.byPeer
	w.talks, w.byPeer, w.askedBefore = nil, map[cluster.OperatorID]*talk{}, 0
	for id, shared := range peers {
		t := cmp.Or(known[id], &talk{peer: id})
		t.shared = shared
		w.talks, w.byPeer[id] = append(w.talks, t), t
	}
}

// Forget is for a start, after which all must be asked anew.
func (w *Words) Forget() {
	w.askedBefore, w.hasEachLane = 0, false
	for _, t := range w.talks {
		*t = talk{peer: t.peer, shared: t.shared}
	}
}

// BeginSlot has the lanes counted again.
func (w *Words) BeginSlot() { w.lanesCounted = false }

// HasEachLane reports whether each key has leaves for each kind of duty, which were born since our start or regained.
func (w *Words) HasEachLane() bool { return w.hasEachLane }

// Tend asks for the words that we lack, and gives those that are due. hasBegun reports whether every clock says that
// the present slot has begun.
func (w *Words) Tend(present duty.Slot, hasBegun func() bool) {
	guard := w.desk.guard
	if !w.izarIsNear(present) {
		return
	}
	isOpen, s := guard.Open(present), present
	if !isOpen {
		s++ // the words then come as our first slot begins
	}
	asks := present >= w.askedBefore && guard.Open(s)
	gives := w.owes && isOpen && hasBegun() // our next start must close the word's slot
	if asks {
		w.askedBefore = present + 1
	}
	if asks || gives {
		w.owes = false
		for _, t := range w.talks {
			if asks && present >= t.askedBefore {
				t.askedBefore = present + 1
				w.ask(t, s)
			}
			if gives && t.wanted != 0 && present >= max(t.wanted, t.answeredBefore) {
				w.give(t, present)
			}
			w.owes = w.owes || t.wanted != 0
		}
	}
	if !w.lanesCounted && hasBegun() {
		w.lanesCounted = true
		w.hasEachLane = !slices.ContainsFunc(w.desk.cluster.Validators(), func(v *cluster.Validator) bool {
			return w.signsAtLeaves(v, present) && !guard.HasEachLane(v, present)
		})
	}
}

// izarIsNear reports whether the leaves of a slot's period may be needed. Members that restart in turn before the
// fork must regain them in turn too.
func (w *Words) izarIsNear(s duty.Slot) bool {
	chain := w.desk.step.Chain
	return chain.RulesAt(s).HashBased || chain.RulesIn(chain.EpochOf(s)+txmss.PeriodEpochs).HashBased
}

// signsAtLeaves reports whether a generation has a leanXMSS key, and is the one in force in a slot.
func (w *Words) signsAtLeaves(v *cluster.Validator, s duty.Slot) bool {
	return v.Izar != nil && v == w.desk.validatorOf(duty.Duty{Validator: v.Index, Slot: s})
}

func (w *Words) ask(t *talk, s duty.Slot) {
	wants := func(v *cluster.Validator) bool {
		if !w.signsAtLeaves(v, s) {
			return false
		}
		guard, seat := w.desk.guard, v.Izar.SeatOf(t.peer)
		return guard.WantsLeafWord(v, seat, s) || guard.WantsReserveWord(v, seat, s) && w.knows(t.peer, wire.TagReserveWord)
	}
	if slices.ContainsFunc(t.shared, wants) {
		w.desk.step.Send(t.peer, &wire.LeafRequest{Slot: s})
	}
}

func (w *Words) give(t *talk, s duty.Slot) {
	t.wanted, t.answeredBefore = 0, s+1
	for _, v := range t.shared {
		if !w.signsAtLeaves(v, s) {
			continue
		}
		word := w.desk.guard.GiveLeafWord(v, s)
		for part := range slices.Chunk(word.Unused, wire.MaxUnusedLeaves) {
			w.desk.step.Send(t.peer, &wire.LeafWord{Subject: wire.SubjectOf(v), LeafWord: slashing.LeafWord{Slot: word.Slot, Unused: part}})
		}
		if w.knows(t.peer, wire.TagReserveWord) {
			w.giveReserves(t.peer, v, s)
		}
	}
}

// giveReserves sends an empty word too, or the peer would ask again.
func (w *Words) giveReserves(to cluster.OperatorID, v *cluster.Validator, s duty.Slot) {
	rest := w.desk.guard.GiveReserveWord(v, v.Izar.SeatOf(w.desk.step.Self), s)
	for more := rest.Slot != 0; more; more = len(rest.Unused) > 0 {
		part := rest
		part.Unused, rest.Unused = cutLeaves(rest.Unused)
		part.Certified, rest.Certified = cutLeaves(rest.Certified)
		w.desk.step.Send(to, &wire.ReserveWord{Subject: wire.SubjectOf(v), ReserveWord: part})
	}
}

func cutLeaves(leaves []uint32) (forOneFrame, rest []uint32) {
	at := min(len(leaves), wire.MaxUnusedLeaves)
	return leaves[:at], leaves[at:]
}

// HearRequest takes a peer's request for our words.
func (w *Words) HearRequest(from cluster.OperatorID, request *wire.LeafRequest) {
	w.byPeer[from].wanted, w.owes = request.Slot, true
}

// HearWord takes a peer's word, and reports whether we have regained a leaf by it.
func (w *Words) HearWord(from cluster.OperatorID, word *wire.LeafWord) (regained bool) {
	return w.hear(from, word.Subject, func(v *cluster.Validator, self, speaker txmss.Seat) bool {
		return w.desk.guard.HearLeafWord(v, self, speaker, word.LeafWord)
	})
}

// HearReserveWord is HearWord for the reserves.
func (w *Words) HearReserveWord(from cluster.OperatorID, word *wire.ReserveWord) (regained bool) {
	return w.hear(from, word.Subject, func(v *cluster.Validator, self, speaker txmss.Seat) bool {
		return w.desk.guard.HearReserveWord(v, self, speaker, word.ReserveWord)
	})
}

func (w *Words) hear(from cluster.OperatorID, about wire.Subject, regains func(v *cluster.Validator, self, speaker txmss.Seat) bool) (regained bool) {
	for _, v := range w.desk.cluster.Generations(about.Validator) {
		if v.Izar == nil || wire.SubjectOf(v) != about || !slices.Contains(v.Izar.Seats[:], from) {
			continue
		}
		if regains(v, v.Izar.SeatOf(w.desk.step.Self), v.Izar.SeatOf(from)) {
			w.lanesCounted, regained = false, true
		}
	}
	return regained
}
