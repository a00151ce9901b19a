package qbft

import (
	"crypto/ed25519"
	"slices"
)

// Sighting is a member's signed word that it has a value at first hand. Unlike a vote, it can be passed on.
// Sightings by f+1 members are a value's proof: one of them is honest, so every member may vote for the value.
type Sighting struct {
	Signer    Member
	Signature [ed25519.SignatureSize]byte
}

// sighted holds the checked sightings of one value, up to f+1.
type sighted struct {
	digest    Digest
	signers   memberSet
	sightings []Sighting
}

// sightingsFit reports whether a message has the sightings that its type allows, by different members.
// A first vote or a bare mark may have its sender's own, any other mark must have a proof,
// and a proposal may have one.
func sightingsFit(members int, from Member, m Message, leaderless bool) bool {
	var signers memberSet
	for _, s := range m.Sightings {
		if int(s.Signer) >= members || signers.has(s.Signer) {
			return false
		}
		signers.add(s.Signer)
	}
	firstVote, proof := m.Type == Prepare && leaderless, signers.size() == (members-1)/3+1
	if m.Marked && !m.Bare {
		return firstVote && proof
	}
	if m.Bare && (!firstVote || !m.Marked) {
		return false
	}
	return signers == 0 || firstVote && signers == 1<<from || m.Type == Propose && proof
}

// take checks and keeps those sightings that the proof still needs. It stops at a false one.
func (s *sighted) take(sightings []Sighting, f int, genuine func(Digest, Sighting) bool) (allGenuine bool) {
	for _, one := range sightings {
		switch {
		case s.proves(f) || s.signers.has(one.Signer):
		case genuine(s.digest, one):
			s.keep(one)
		default:
			return false
		}
	}
	return true
}

func (s *sighted) keep(one Sighting) {
	if !s.signers.has(one.Signer) {
		s.signers.add(one.Signer)
		s.sightings = append(s.sightings, one)
	}
}

func (s *sighted) proves(f int) bool { return len(s.sightings) > f }

// takeSightings keeps a message's sightings of a value.
func (i *Instance) takeSightings(d Digest, sightings []Sighting) error {
	switch {
	case len(sightings) == 0:
	case i.marker == nil:
		return ErrMalformed
	case !i.sightedOf(d).take(sightings, i.committee.F(), i.marker.Genuine):
		return ErrSignature
	}
	return nil
}

// ownSighting returns our sighting of a value as a list of one, unless we make none or the value has a proof already.
func (i *Instance) ownSighting(d Digest) []Sighting {
	if i.marker == nil || i.values[d].verdict != FirstHand || i.proof(d) != nil {
		return nil
	}
	own, made := i.marker.Sight(d, i.valid(d))
	if !made {
		return nil
	}
	i.sightedOf(d).keep(own)
	return []Sighting{own}
}

// sightedOf returns a value's sightings, made on first use.
func (i *Instance) sightedOf(d Digest) *sighted {
	at := slices.IndexFunc(i.sighted, func(s sighted) bool { return s.digest == d })
	if at < 0 {
		at = len(i.sighted)
		i.sighted = append(i.sighted, sighted{digest: d})
	}
	return &i.sighted[at]
}

// proof returns f+1 sightings of a value, or nil.
func (i *Instance) proof(d Digest) []Sighting {
	for _, s := range i.sighted {
		if s.digest == d && s.proves(i.committee.F()) {
			return s.sightings
		}
	}
	return nil
}
