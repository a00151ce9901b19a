package qbft

import (
	"bytes"
	"crypto/ed25519"
	"slices"
)

// Ballot is a first round that goes as most do: every vote is for one value, and has a sighting or a mark.
// It casts the votes that an Instance would, and decides as that would, with a few bits for its state.
//
// But it checks a sighting's signature only when told to: see Prove. If a quorum has sighted the value, it marks with no
// check and sends no proof. f+1 of those sightings are honest. So they are a proof that every member gets.
//
// It has no other rule. A step that it cannot take changes nothing, and the caller then gives that step to the
// Instance that Continue returns. model/ballots has the rules.
type Ballot struct {
	members int
	self    Member
	witness Witness

	value     []byte // nil until the first vote
	sighted   sighted
	own       []Sighting // ours, if we have made one
	unchecked []unchecked
	sighters  memberSet // have sent their own sightings, true or false
	provers   memberSet // have sent a proof, true or false
	cheats    memberSet // have sent a sighting that we have found false

	voters  memberSet
	markers memberSet
	// committers have sent a Commit. While they are f at most, none needs ours: if marks decide here, f+1 honest
	// members have marked, so every member that votes for the value marks it too.
	committers memberSet
}

type unchecked struct {
	from      Member
	sightings []Sighting
}

// Witness is what a ballot's caller knows about values. It must answer as the instance's Judge and Marker would.
type Witness interface {
	Verdict(value []byte) Verdict
	Sight(d Digest, value []byte) (_ Sighting, made bool)
	Genuine(d Digest, s Sighting) bool
}

// NewBallot returns a ballot with no vote. Until it has decided, it may be used only while a mark is timely.
func NewBallot(members int, self Member, w Witness) Ballot {
	return Ballot{members: members, self: self, witness: w}
}

func (b *Ballot) f() int { return (b.members - 1) / 3 }

// Offer gives our own value. If cast is true, the caller sends Vote to all other members.
func (b *Ballot) Offer(own []byte) (cast, fits bool) {
	if b.voters.has(b.self) {
		return false, true
	}
	d, fits := b.admits(own)
	if !fits || b.witness.Verdict(own) != FirstHand {
		return false, false
	}
	sighting, made := b.witness.Sight(d, own)
	if !made {
		return false, false
	}
	b.value, b.sighted.digest = own, d
	b.sighted.keep(sighting)
	b.own = b.sighted.sightings[len(b.sighted.sightings)-1:]
	b.sighters.add(b.self)
	b.voters.add(b.self)
	b.Mark()
	return true, true
}

// Receive takes a message from the member that the link authenticated. Its results are those of Offer.
func (b *Ballot) Receive(from Member, m Message) (cast, fits bool) {
	if int(from) >= b.members || from == b.self || m.Round != 1 || len(m.Reports) > 0 {
		return false, false
	}
	if m.Type == Commit {
		return false, b.takeCommit(from, m)
	}
	d, fits := b.admits(m.Value)
	if !fits || m.Type != Prepare || m.Digest != d || len(m.Sightings) == 0 && !m.Marked || !sightingsFit(b.members, from, m, true) {
		return false, false
	}
	if b.value == nil && !b.witness.Verdict(m.Value).isValid() {
		return false, false
	}
	if b.value == nil {
		b.value, b.sighted.digest = m.Value, d
	}
	b.keepUnchecked(from, m.Sightings)
	b.voters.add(from)
	if m.Marked {
		b.markers.add(from)
	}
	return b.Mark(), true
}

// keepUnchecked keeps a member's own sighting and its proof, each once.
func (b *Ballot) keepUnchecked(from Member, sightings []Sighting) {
	hasOwn := slices.ContainsFunc(sightings, func(s Sighting) bool { return s.Signer == from })
	isProof := len(sightings) > b.f()
	if isProof && !b.provers.has(from) || hasOwn && !b.sighters.has(from) {
		b.unchecked = append(b.unchecked, unchecked{from, sightings})
	}
	if hasOwn {
		b.sighters.add(from)
	}
	if isProof {
		b.provers.add(from)
	}
}

// admits returns a value's digest, unless the ballot is about another value.
func (b *Ballot) admits(value []byte) (_ Digest, fits bool) {
	if b.value == nil {
		return DigestOf(value), len(value) > 0
	}
	return b.sighted.digest, bytes.Equal(value, b.value)
}

func (b *Ballot) takeCommit(from Member, m Message) (fits bool) {
	committers := b.committers
	committers.add(from)
	plain := len(m.Value) == 0 && len(m.Sightings) == 0 && !m.Marked
	if fits = plain && b.value != nil && m.Digest == b.sighted.digest && committers.size() <= b.f(); fits {
		b.committers = committers
	}
	return fits
}

// HasSighted reports whether a member has sent its own sighting.
func (b *Ballot) HasSighted(m Member) bool { return b.sighters.has(m) }

// Provable reports whether we have yet to mark, and Prove would let us if the sightings are true.
func (b *Ballot) Provable() bool {
	return !b.markers.has(b.self) && ((b.sighters&^b.cheats).size() > b.f() || b.provers&^b.cheats != 0)
}

// Prove checks sightings until the value has a proof, and returns the members that have sent false ones.
func (b *Ballot) Prove() (cheats []Member) {
	for ; len(b.unchecked) > 0 && !b.sighted.proves(b.f()); b.unchecked = b.unchecked[1:] {
		next := b.unchecked[0]
		if !b.cheats.has(next.from) && !b.sighted.take(next.sightings, b.f(), b.witness.Genuine) {
			b.cheats.add(next.from)
			cheats = append(cheats, next.from)
		}
	}
	return cheats
}

// Mark marks once the value has a proof, or a quorum has sighted it. Its result is Offer's cast.
func (b *Ballot) Mark() (marked bool) {
	if marked = !b.markers.has(b.self) && (b.sighted.proves(b.f()) || b.sighters.size() > 2*b.f()); marked {
		b.voters.add(b.self)
		b.markers.add(b.self)
	}
	return marked
}

func (b *Ballot) decided() bool { return b.markers.size() > 2*b.f() }

// Rejudge reports whether the value is still valid, now that the judge has learnt something.
func (b *Ballot) Rejudge() (fits bool) { return b.value == nil || b.witness.Verdict(b.value).isValid() }

// Vote returns the vote that we have last cast.
func (b *Ballot) Vote() Message {
	m := Message{Type: Prepare, Round: 1, Marked: b.markers.has(b.self), Digest: b.sighted.digest, Value: b.value}
	if m.Sightings = b.own; b.sighted.proves(b.f()) {
		m.Sightings = b.sighted.sightings
	} else {
		m.Bare = m.Marked
	}
	return m
}

// LastVote returns the value that we have voted for, or nil.
func (b *Ballot) LastVote() []byte {
	if !b.voters.has(b.self) {
		return nil
	}
	return b.value
}

// Decision returns the decided value, or nil.
func (b *Ballot) Decision() []byte {
	if !b.decided() {
		return nil
	}
	return b.value
}

// Concurs reports whether a member has voted for our decision.
func (b *Ballot) Concurs(m Member) bool { return b.decided() && b.voters.has(m) }

// Continue returns an instance that has heard and said all that the ballot has. Call Prove first, and
// do not use the ballot again.
func (b *Ballot) Continue(c Committee, key ed25519.PrivateKey, judge Judge, marker Marker) *Instance {
	i := New(c, b.self, key, judge)
	i.UseMarks(marker)
	if b.value == nil {
		return i
	}
	d, first := b.sighted.digest, i.log(1)
	i.learn(d, b.value)
	i.sighted = []sighted{b.sighted}
	first.prepares, first.commits = tallyOf(d, b.voters), tallyOf(d, b.committers)
	i.bareMarks, i.cheats = tallyOf(d, b.markers&^(1<<b.self)), b.cheats
	i.marks = tallyOf(d, b.markers&(1<<b.self))
	if b.voters.has(b.self) {
		first.voted = d
	}
	if b.decided() {
		i.decision, i.decidedIn = b.value, 1
	}
	return i
}
