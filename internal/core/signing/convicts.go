package signing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file spares a busy collector its pairings beside a member that keeps sending bad partials.
//
// The partials of all members need no pairing, since 2f+1 of them are true. A convict is a member whose partial
// in this very slot has failed a pairing. It is one of the f, so the same holds for the partials of all the others.
// A suspect would not do: it may have been mended since, and another member may have begun to lie.

// doubtsForATrial is how many of a suspect's partials in one slot make it worth checking one.
const doubtsForATrial = 4

// standing is what the present slot has shown of a suspect.
type standing struct {
	doubts    int
	convicted bool
	onTrial   *partialSet // whose partial of the suspect is being checked, or nil
	awaiting  []ownedSet  // the verdict
}

// heedsConvicts is true of the kinds that every seat signs in every epoch. No other is worth a signature that more than
// f liars could spoil: a block is worth more, and a registration is kept.
func (b *blsScheme) heedsConvicts() bool {
	return b.ID.Kind.WaitsForHead() || b.ID.Kind == duty.KindEarlySelection
}

// doubt takes a partial, even one that its duty no longer needs, and may have it checked by itself.
func (b *blsScheme) doubt(set *partialSet, from cluster.OperatorID, partial tbls.Partial) {
	if !b.heedsConvicts() || !b.Collects() || !b.suspects(from) || !set.sameBasis.Has(partial.X-1) {
		return
	}
	s := b.desk.standings[from]
	s.doubts++
	if s.doubts == doubtsForATrial && !s.convicted {
		s.onTrial = set
		b.Do(Combine{
			Duty: set.duty, Message: set.message, Validator: set.validator, Root: set.root,
			Suspect: []tbls.Partial{partial}, Trial: true,
		})
	}
	b.desk.standings[from] = s
}

// convict takes a member whose partial has failed, on the signing root and the share that it claimed.
func (b *blsScheme) convict(culprit cluster.OperatorID) {
	if b.heedsConvicts() && culprit != b.Self && b.ID.Slot >= b.DoubtUntil {
		s := b.desk.standings[culprit]
		s.convicted = true
		b.desk.endTrial(culprit, s)
	}
}

// dismissTrial is for a trial that has come back. If it has convicted nobody, the sets need wait for it no longer.
func (b *blsScheme) dismissTrial(set *partialSet) {
	for _, id := range set.validator.Operators {
		if s := b.desk.standings[id]; s.onTrial == set {
			b.desk.endTrial(id, s)
		}
	}
}

// endTrial has the sets that waited for a verdict looked at again.
func (d *Desk) endTrial(suspect cluster.OperatorID, s standing) {
	d.standings[suspect] = standing{doubts: s.doubts, convicted: s.convicted}
	for _, o := range s.awaiting {
		isLive := o.set.stage == collecting && o.scheme.TimeLeft() > 0 && o.scheme.sets[o.set.duty.Validator] == o.set
		if !isLive || s.convicted && o.scheme.reconcileSoon(o.set) {
			continue
		}
		if d.step.Reached(o.set.waitUntil) {
			o.scheme.Wake()
		}
	}
	d.reconcile()
}

// awaitTrial has a busy collector's set looked at again, as soon as there is a verdict on one of its suspects.
func (b *blsScheme) awaitTrial(set *partialSet) {
	for _, id := range set.validator.Operators {
		if s := b.desk.standings[id]; b.Busy && b.suspects(id) && !s.convicted {
			s.awaiting = append(s.awaiting, ownedSet{b, set})
			b.desk.standings[id] = s
		}
	}
}

// awaitsVerdict reports whether a busy collector has one of a set's members on trial.
func (b *blsScheme) awaitsVerdict(set *partialSet) bool {
	isOnTrial := func(id cluster.OperatorID) bool { return b.desk.standings[id].onTrial != nil }
	return b.Busy && b.heedsConvicts() && slices.ContainsFunc(set.validator.Operators, isOnTrial)
}

// convicts returns the places of a set's convicts. It is empty if there are more than f, or if any other member is a suspect.
func (b *blsScheme) convicts(set *partialSet) (places instance.Places) {
	if len(b.desk.standings) == 0 || !b.heedsConvicts() {
		return 0
	}
	for place, id := range set.validator.Operators {
		if b.desk.standings[id].convicted {
			places = places.With(place)
		} else if b.suspects(id) {
			return 0
		}
	}
	if places.Size() > b.Committee.F() {
		return 0
	}
	return places
}

// reconcilable returns a set's partials, if it has those of all members but the convicts.
func (b *blsScheme) reconcilable(set *partialSet) (_ tbls.Reconciliation, whole bool) {
	members, threshold := len(b.Committee.Members), b.Committee.Threshold()
	if len(set.partials) < threshold {
		return tbls.Reconciliation{}, false
	}
	convicts := b.convicts(set)
	if convicts == 0 {
		return tbls.Reconciliation{Partials: set.partials, Threshold: threshold}, len(set.partials) == members
	}
	others := set.partials
	if isConvicts := func(p tbls.Partial) bool { return convicts.Has(p.X - 1) }; set.senders&convicts != 0 {
		others = slices.DeleteFunc(slices.Clone(others), isConvicts)
	}
	return tbls.Reconciliation{Partials: others, Threshold: threshold, Some: true}, len(others) == members-convicts.Size()
}
