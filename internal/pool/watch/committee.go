package watch

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// This file judges one validator's committee, by the rules in the package's comment.

// view is what one operator says of another. Zero means that the other is linked, and did its last duty.
type view uint8

const (
	seenUnlinked view = 1 << iota
	seenAbsent
	seenLying
	seenNothing
	seenLongAbsent
	seenDisputed
	seenByOneForwarder
)

// speaker is an operator's word, made quick to consult.
type speaker struct {
	*Word // nil if the operator is silent
	halt  *kind
	views map[cluster.OperatorID]view // nil unless the operator has told its condition
	// lacksShare says that the operator has a seat with no share. It is absent whenever that validator attests,
	// so only what its peers call a long absence says anything of its other seats.
	lacksShare bool
	// isDown says that the operator is silent, and that more than f members of some committee have no link to it.
	isDown bool
	// isOutdated says that it has refused our version of the steps.
	isOutdated bool
}

func newSpeaker(word *Word) *speaker {
	s := &speaker{Word: word}
	if word == nil || word.Condition == nil {
		return s
	}
	c := word.Condition
	for _, name := range c.Halts {
		k, known := haltKinds[name]
		if !known {
			k = halted
		}
		if s.halt == nil {
			s.halt = k
		}
	}
	s.views = map[cluster.OperatorID]view{}
	for seen, ids := range map[view][]cluster.OperatorID{
		seenUnlinked: c.Unlinked, seenAbsent: c.Absent, seenLying: c.Lying, seenNothing: c.Unjudged,
		seenLongAbsent: c.LongAbsent, seenDisputed: c.Disputed, seenByOneForwarder: c.OneForwarder,
	} {
		for _, id := range ids {
			s.views[id] |= seen
		}
	}
	return s
}

// places is a set of a committee's members, with a bit for each one's place.
type places uint64

func (p places) has(place int) bool { return p&(1<<place) != 0 }
func (p places) count() int         { return bits.OnesCount64(uint64(p)) }

// place is one member of a committee.
type place struct {
	id cluster.OperatorID
	*speaker
	seat        report.Seat
	owesIndex   bool   // the member has had an epoch in which to learn the validator's index
	needsImport bool   // of the validator
	keyTrouble  *kind  // why no member can sign for the validator
	isHeld      bool   // the validator waits for the chain to pass its history
	lacksKey    bool   // Izar has come, and the member lacks its part of the leanXMSS key
	trouble     *kind  // nil if the member can be counted on
	unlinked    places // the members to which it says that it has no link
	broken      places // the members with which either end says that there is no link
	frail       places // the members to which it says that it is linked through its only forwarder
}

// committee is the members of one validator.
type committee []place

func (c committee) f() int { return cluster.Tolerated(len(c)) }

// testimony counts the other members that say each thing of one member.
type testimony struct{ linked, unlinked, absent, longAbsent, lying, present int }

// viewsOf yields what each other member says of one, by that member's place.
func (c committee) viewsOf(member int) iter.Seq2[int, view] {
	return func(yield func(int, view) bool) {
		for j := range c {
			// A member with no share does not know the committee, and has no view of its members.
			isWitness := j != member && c[j].views != nil && c[j].seat.State != report.SeatShareless
			if isWitness && !yield(j, c[j].views[c[member].id]) {
				return
			}
		}
	}
}

func (c committee) testimonyOn(member int) (said testimony) {
	for _, seen := range c.viewsOf(member) {
		said.add(seen)
	}
	return said
}

// showsDown reports whether more than f members have no link to one, and no more than f have.
func (t testimony) showsDown(f int) bool { return t.unlinked > f && t.linked <= f }

// seemsGone reports whether more than f members answer neither us nor any member that does answer.
// Those may be too few to be believed, but our own way to the pool is then not the only sign.
func (c committee) seemsGone() bool {
	gone := 0
	for i := range c {
		if said := c.testimonyOn(i); c[i].Word == nil && said.unlinked > 0 && said.linked == 0 {
			gone++
		}
	}
	return gone > c.f()
}

// judge fills in each member's trouble and links. epoch is the present one, and nil if that is not known.
func (c committee) judge(epoch *duty.Epoch) {
	for i := range c {
		for j, seen := range c.viewsOf(i) {
			if seen&seenByOneForwarder != 0 {
				c[j].frail |= 1 << i
			}
			if seen&seenUnlinked != 0 {
				c[j].unlinked |= 1 << i
				c[j].broken |= 1 << i
				c[i].broken |= 1 << j
			}
		}
		c[i].trouble = c[i].findTrouble(c.testimonyOn(i), c.f(), epoch)
	}
	if !c.signs(c.with(harmless)) {
		c.findLockOut()
		return // that is why the others get nothing through
	}
	for i := range c {
		if c[i].trouble == nil && c.disputedBy(i) {
			c[i].trouble = noAgreement
		}
	}
}

// findLockOut marks the members of a committee that await plans, and that only finality or a vouch can free.
// A vouch has its risk, so it takes more than f members to say that the chain does not finalise.
func (c committee) findLockOut() {
	var locked, noFinality places
	for i := range c {
		if c[i].views == nil {
			continue
		}
		if c[i].Condition.NoFinality {
			noFinality |= 1 << i
		}
		if c[i].trouble == fenced && c[i].Condition.FenceLasts {
			locked |= 1 << i
		}
	}
	if able := c.with(doubtful); noFinality.count() <= c.f() || c.signs(able) || !c.signs(able|locked) {
		return
	}
	for i := range c {
		if locked.has(i) {
			c[i].trouble = lockedOut
		}
	}
}

// disputedBy reports whether a member says that it gets no attestation through in this committee. One that names only
// peers is taken to mean each committee that they fill.
func (c committee) disputedBy(member int) bool {
	for i := range c {
		if i != member && c[member].views[c[i].id]&seenDisputed == 0 {
			return false
		}
	}
	isStranger := func(id cluster.OperatorID) bool {
		return !slices.ContainsFunc(c, func(p place) bool { return p.id == id })
	}
	named := c[member].Condition.Disputes
	return len(named) == 0 || slices.ContainsFunc(named, func(peers []cluster.OperatorID) bool {
		return len(peers) == len(c)-1 && !slices.ContainsFunc(peers, isStranger)
	})
}

func (t *testimony) add(seen view) {
	if seen&seenUnlinked != 0 {
		t.unlinked++
		seen &^= seenAbsent | seenLongAbsent // the broken link is why, and is what must be fixed
	} else {
		t.linked++
	}
	if seen&(seenAbsent|seenLying) != 0 { // a member that remembers a lie does not say whether the liar has been absent since
		t.absent++
	}
	if seen&(seenLongAbsent|seenLying) != 0 {
		t.longAbsent++
	}
	if seen&seenLying != 0 {
		t.lying++
	}
	if seen&^(seenDisputed|seenByOneForwarder) == 0 {
		t.present++
	}
}

func (p *place) findTrouble(said testimony, f int, epoch *duty.Epoch) *kind {
	switch {
	case p.keyTrouble != nil:
		return p.keyTrouble
	case said.lying > f:
		return lying
	case p.Word == nil && p.isOutdated:
		return tooOld
	case p.isDown && said.linked <= f:
		return down // we are no witness to that, since the fault may be on our own way to it
	case p.Word == nil:
		return silent
	case p.halt != nil:
		return p.halt
	case p.seat.State != report.SeatSigning && !p.stopsAfter(epoch):
		return p.seatKind()
	case p.lacksKey:
		return izarKeyLacking
	case p.isHeld:
		return heldByHistory
	case p.seat.Unindexed && p.owesIndex:
		return unindexed
	case said.unlinked > f:
		return cutOff
	case said.absent > f && !p.lacksShare, said.longAbsent > f:
		return absent // only doubtful, since that attestation may lie minutes back
	case p.Condition == nil && said.present <= f:
		return tooOld
	}
	return nil
}

// stopsAfter reports whether the member has handed the validator over, and still signs in an epoch.
func (p *place) stopsAfter(epoch *duty.Epoch) bool {
	return p.seat.State == report.SeatStopping && epoch != nil && *epoch < p.seat.StopsAt
}

// with returns the members whose troubles are no worse than an effect.
func (c committee) with(worst effect) (members places) {
	for i := range c {
		if c[i].trouble == nil || c[i].trouble.effect <= worst {
			members |= 1 << i
		}
	}
	return members
}

// signs reports whether a threshold of some members can each hear a threshold of one another, themselves included.
func (c committee) signs(members places) bool {
	threshold := 2*c.f() + 1
	for before := places(0); before != members; {
		before = members
		for i := range c {
			if members.has(i) && (members&^c[i].broken).count() < threshold {
				members &^= 1 << i
			}
		}
	}
	return members != 0
}

func (c committee) signing() Signing {
	ready := c.with(harmless)
	switch {
	case !c.signs(c.with(doubtful)):
		return Stopped
	case !c.signs(ready):
		return Unknown
	}
	after := c.withoutFrailLinks() // any member may be their forwarder
	for i := range c {
		if ready.has(i) && !after.signs(ready&^(1<<i)) {
			return Brink
		}
	}
	return Safe
}

func (c committee) withoutFrailLinks() committee {
	if !slices.ContainsFunc(c, func(p place) bool { return p.frail != 0 }) {
		return c
	}
	after := slices.Clone(c)
	for i := range c {
		for j := range c {
			if c[i].frail.has(j) || c[j].frail.has(i) {
				after[i].broken |= 1 << j
			}
		}
	}
	return after
}
