package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file checks the leaves of the leanXMSS keys. A partial cannot be verified alone, so each one that an honest member
// released counts as valid, for the use that it names. The signatures on the chain show that those names are true.

// laneKinds has the kinds of duty that have a lane of leaves in each period, in the order of their leaves.
var laneKinds = []string{
	duty.KindProposal.String(), duty.KindEnvelope.String(), duty.KindProposerPreferences.String(), duty.KindBuilderAuth.String(),
}

// leavesAtHand is how many newer leaves of its lane make a leaf a reserve.
const leavesAtHand = 6

// use is what a leaf is spent on.
type use struct {
	root       duty.Root
	randomizer string
}

// support is how far a use has come.
type support struct {
	senders []uint32 // honest ones, each once
	onChain bool
}

// reaches reports whether a use has a threshold, or would have if this member lied.
func (s *support) reaches(liar uint32) bool {
	const honestNeeded = 2
	others := slices.DeleteFunc(slices.Clone(s.senders), func(id uint32) bool { return id == liar })
	return s.onChain || len(others) >= honestNeeded
}

// leafBook has every use of each leaf of one key.
type leafBook map[uint32]map[use]*support

func (b leafBook) at(leaf uint32, u use) *support {
	if b[leaf] == nil {
		b[leaf] = map[use]*support{}
	}
	if b[leaf][u] == nil {
		b[leaf][u] = new(support)
	}
	return b[leaf][u]
}

// checkLeaves must run after the extras are verified.
func (r *run) checkLeaves() {
	report := r.result.Report.Izar
	if report == nil {
		return
	}
	signatures := r.xmssSignatures()
	for _, v := range r.validators {
		book := r.bookPartials(v)
		report.Leaves += len(book)
		if slices.ContainsFunc(v.generations, (*generation).outnumbered) {
			continue
		}
		r.checkSpentLeaves(v, book)
		for _, s := range signatures[v.Index] {
			behind := book.at(s.Leaf, use{s.root, string(s.Randomizer[:])})
			if behind.onChain = true; len(behind.senders) == 0 && !r.launcher.NoPartials {
				r.find(KeysAndRecord, "The record lacks the partials behind validator %d's signature at leaf %d.", v.Index, s.Leaf)
			}
		}
		for _, leaf := range slices.Sorted(maps.Keys(book)) {
			r.checkOneUse(v, leaf, book[leaf])
		}
	}
}

// bookPartials checks each partial by itself, and against its sender's others.
func (r *run) bookPartials(v *validator) leafBook {
	type spot struct{ from, leaf uint32 }
	book, latest := leafBook{}, map[spot]record.Use{}
	slices.SortStableFunc(v.uses, func(a, b record.Use) int { return cmp.Compare(a.AtMS, b.AtMS) })
	for _, u := range v.uses {
		before, again := latest[spot{u.From, u.Leaf}]
		if again && before.Root == u.Root && before.Partial == u.Partial {
			continue
		}
		latest[spot{u.From, u.Leaf}] = u
		r.result.Report.Izar.Partials++
		lostDisk := func(f scenario.Fault) bool { return f.LosesDisk() && before.AtMS <= f.ToMS && f.ToMS <= u.AtMS }
		if again && !slices.ContainsFunc(r.faults[u.From], lostDisk) {
			r.find(DoublePartial, "Operator %d released two partials at leaf %d of validator %d: for the %s of slot %d, and the %s of slot %d.",
				u.From, u.Leaf, v.Index, before.Kind, before.Slot, u.Kind, u.Slot)
		}
		if flaw := r.leafFlaw(v, u); flaw != "" {
			r.find(WrongLeaf, "Operator %d signed validator %d's %s of slot %d at leaf %d, %s.", u.From, v.Index, u.Kind, u.Slot, u.Leaf, flaw)
		}
		if s := book.at(u.Leaf, use{u.Root, string(u.Randomizer)}); !slices.Contains(s.senders, u.From) {
			s.senders = append(s.senders, u.From)
		}
	}
	return book
}

// leafFlaw returns why a partial must not be at its leaf, or "".
// In a run that began on other programs, one that names no release must break the rules of both that it may be of.
func (r *run) leafFlaw(v *validator, u record.Use) string {
	if u.Release == "" && r.launcher.OtherPrograms && r.leafFlawUnder(v, u, false) == "" {
		return ""
	}
	return r.leafFlawUnder(v, u, true)
}

// leafFlawUnder judges by today's rules, or by those of v0.3.1, which has no reserves and no notes.
func (r *run) leafFlawUnder(v *validator, u record.Use, today bool) string {
	if u.Leaf == 0 || u.Leaf >= v.xmss.Leaves {
		return "which no duty has"
	}
	width := duty.Epoch(max(v.xmss.Width, 1))
	perPeriod := periodEpochs + width*duty.Epoch(len(laneKinds))
	born, place := v.xmss.Anchor+duty.Epoch(u.Leaf-1)/perPeriod*periodEpochs, duty.Epoch(u.Leaf-1)%perPeriod
	if place < periodEpochs {
		if u.Kind != duty.KindAttestation.String() || born+place != r.chain.EpochOf(u.Slot) {
			return "which is that of another epoch's attestation"
		}
		return ""
	}
	bornMS := r.cluster.StartMS(r.chain.FirstSlot(born))
	startedSince := func(f scenario.Fault) bool {
		return (f.Do == scenario.Kill || r.outlastsNote(v, f, u.Kind)) && bornMS+graceMS < f.ToMS && f.ToMS <= u.AtMS
	}
	justBefore := func(f scenario.Fault) bool {
		return f.Do == scenario.Kill && f.ToMS <= u.AtMS && u.Slot <= r.slotAt(f.ToMS)+1
	}
	isReserve := (r.chain.EpochOf(u.Slot)-born)/periodEpochs*width >= leavesAtHand && today
	switch {
	case u.Kind != laneKinds[(place-periodEpochs)/width]:
		return "which is for another kind of duty"
	case u.AtMS+graceMS < bornMS:
		return "before that leaf's period began"
	case slices.ContainsFunc(r.faults[u.From], justBefore) && today:
		return "in the slot after its start, which an earlier process's note may cover"
	case isReserve && r.lacksAShare(v, u):
		return "a reserve, for which a member that was silent in that slot cannot have sent its share"
	}
	for _, start := range r.faults[u.From].Where(startedSince) {
		if bar := r.barToRegaining(v, u, start, bornMS, isReserve); bar != "" {
			return "though it had started since that leaf's period began, and " + bar
		}
	}
	return ""
}

// lacksAShare reports whether another honest member has been silent from before a partial's slot.
func (r *run) lacksAShare(v *validator, u record.Use) bool {
	return slices.ContainsFunc(v.generationAt(r.chain.EpochOf(u.Slot)).Operators, func(id uint32) bool {
		return id != u.From && !r.byzantine[id] && r.wasSilent(id, r.cluster.StartMS(u.Slot), u)
	})
}

// wasSilent reports whether a partial's sender can have heard nothing of a member, from a moment until that partial.
func (r *run) wasSilent(id uint32, fromMS int64, u record.Use) bool {
	return slices.ContainsFunc(r.faults[id], func(f scenario.Fault) bool {
		isMute := f.Do == scenario.Kill || f.Do == scenario.Pause || f.CutsOff(u.From, scenario.DirectionOut)
		return isMute && f.FromMS+graceMS < fromMS && u.AtMS < f.ToMS
	})
}

// outlastsNote reports whether a fault is a pause that its member must take for a start, and that no note can cover for a lane.
// It has then gone past the end of the next slot, or well into a slot in which the lane had a duty.
func (r *run) outlastsNote(v *validator, f scenario.Fault, kind string) bool {
	const stallLimitMS = 1000
	if f.Do != scenario.Pause {
		return false
	}
	began, ended := r.slotAt(f.FromMS+graceMS), r.slotAt(f.ToMS-graceMS)
	if ended <= began || f.ToMS-graceMS-r.cluster.StartMS(began+1) <= stallLimitMS {
		return false
	}
	return ended > began+1 || slices.ContainsFunc(v.uses, func(u record.Use) bool { return u.Slot == ended && u.Kind == kind })
}

// barToRegaining returns why a partial's sender cannot have had each other member's word on its leaf since a start, or "".
// For a reserve, the certificates of two are enough, and they need no wait.
func (r *run) barToRegaining(v *validator, u record.Use, kill scenario.Fault, bornMS int64, isReserve bool) string {
	startMS, start := kill.ToMS, r.slotAt(kill.ToMS)
	wordsFrom, oneMayLack := start+1, isReserve
	if u.Kind != duty.KindProposal.String() && u.Kind != duty.KindEnvelope.String() && !isReserve {
		wordsFrom += duty.Slot(r.cluster.SlotsPerEpoch)
	}
	if u.Slot < wordsFrom {
		return "a message from before the start could still be signed"
	}
	for _, id := range v.generationAt(r.chain.EpochOf(u.Slot)).Operators {
		if id == u.From || r.byzantine[id] || !slices.Contains(v.generationAt(r.chain.EpochOf(start)).Operators, id) {
			continue
		}
		if r.wasSilent(id, startMS, u) {
			return fmt.Sprintf("operator %d has been silent ever since", id)
		}
		// Two members that were down together each need the other's word first.
		wasDownToo := func(f scenario.Fault) bool {
			return f.Do == scenario.Kill && f.FromMS+graceMS < startMS && max(kill.FromMS, bornMS)+graceMS < f.ToMS
		}
		if slices.ContainsFunc(r.faults[id], wasDownToo) {
			if !oneMayLack {
				return fmt.Sprintf("operator %d has lost it too", id)
			}
			oneMayLack = false
		}
		knowsOfUse := func(earlier record.Use) bool {
			forgot := func(f scenario.Fault) bool { return f.LosesDisk() && earlier.AtMS <= f.ToMS && f.ToMS <= u.AtMS }
			return earlier.From == id && earlier.Leaf == u.Leaf && earlier.AtMS < startMS && !slices.ContainsFunc(r.faults[id], forgot)
		}
		if slices.ContainsFunc(v.uses, knowsOfUse) {
			return fmt.Sprintf("operator %d had used it by then", id)
		}
	}
	return ""
}

// checkOneUse is the invariant: whichever member lies, at most one use of a leaf has partials from two others.
func (r *run) checkOneUse(v *validator, leaf uint32, uses map[use]*support) {
	var members []uint32
	for _, t := range v.generations {
		members = append(members, t.Operators...)
	}
	if liars := slices.DeleteFunc(slices.Clone(members), func(id uint32) bool { return !r.byzantine[id] }); len(liars) > 0 {
		members = liars
	}
	for _, liar := range members {
		var reaching [][]uint32
		for _, s := range uses {
			if s.reaches(liar) {
				reaching = append(reaching, s.senders)
			}
		}
		if len(reaching) > 1 {
			slices.SortFunc(reaching, slices.Compare)
			r.find(ReusedLeaf, "Leaf %d of validator %d has %d uses that reach a threshold if operator %d lies. Operators %v released them.",
				leaf, v.Index, len(reaching), liar, reaching)
			return
		}
	}
}

// xmssSignature is a valid one that reached the chain.
type xmssSignature struct {
	*xmss.Signature
	root duty.Root
}

// xmssSignatures returns those of every kind of duty, refused or not.
func (r *run) xmssSignatures() map[duty.ValidatorIndex][]xmssSignature {
	all := map[duty.ValidatorIndex][]xmssSignature{}
	add := func(v *validator, root duty.Root, encoded []byte) {
		if signature, err := xmss.ParseSignature(encoded); err == nil && v.keys().XMSS.Verify(xmss.Pad(root), signature) {
			all[v.Index] = append(all[v.Index], xmssSignature{signature, root})
		}
	}
	for _, v := range r.validators {
		for _, s := range v.submissions {
			add(v, r.network.Slashable(s.message), []byte(s.signature))
			if header, isBlock := s.message.(duty.Header); isBlock {
				for _, e := range r.envelopes[header.Root()] {
					add(v, r.network.Envelope(header.Slot, e.Root), e.Signature)
				}
			}
		}
	}
	for _, e := range r.xmssExtras {
		add(r.byIndex[e.Validator], e.Root, e.XMSSSignature)
	}
	return all
}
