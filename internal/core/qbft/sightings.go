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
// A first vote may have its sender's own, a mark must have a proof, and a proposal may have one.
func (c *Committee) sightingsFit(from Member, m Message) bool {
	var signers memberSet
	for _, s := range m.Sightings {
		if int(s.Signer) >= len(c.Keys) || signers.has(s.Signer) {
			return false
		}
		signers.add(s.Signer)
	}
	firstVote, proof := m.Type == Prepare && !c.Led(m.Round), signers.size() == c.F()+1
	if m.Marked {
		return firstVote && proof
	}
	return signers == 0 || firstVote && signers == 1<<from || m.Type == Propose && proof
}

// takeSightings checks and keeps those sightings of a value that its proof still needs.
func (i *Instance) takeSightings(d Digest, sightings []Sighting) error {
	for _, s := range sightings {
		switch {
		case i.marker == nil:
			return ErrMalformed
		case i.proof(d) != nil || i.sightedOf(d).signers.has(s.Signer):
		case i.marker.Genuine(d, s):
			i.keepSighting(d, s)
		default:
			return ErrSignature
		}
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
	i.keepSighting(d, own)
	return []Sighting{own}
}

func (i *Instance) keepSighting(d Digest, s Sighting) {
	if kept := i.sightedOf(d); !kept.signers.has(s.Signer) {
		kept.signers.add(s.Signer)
		kept.sightings = append(kept.sightings, s)
	}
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
		if s.digest == d && len(s.sightings) > i.committee.F() {
			return s.sightings
		}
	}
	return nil
}
