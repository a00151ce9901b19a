package adversary

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// This file has the lies that need the frame in which committees share their first votes.

// sayFirstVote sends a first vote for a head in that frame, in half of the instances, to the members that know it.
// It returns the members that must still be told.
func (a *adversary) sayFirstVote(l lies, at time.Time, p *plot, to []qbft.Member, m qbft.Message) (others []qbft.Member) {
	shareable := p.id.Kind.WaitsForHead() && m.Type == qbft.Prepare && m.Round == 1 && m.Digest == qbft.DigestOf(m.Value)
	if !shareable || len(m.Sightings) == 0 || a.gangRandom(p.id, "shares its votes").IntN(2) == 0 {
		return to
	}
	for k, member := range to {
		if !a.Knows(p.committee.Members[member], wire.TagVotes) {
			others = append(others, member)
			continue
		}
		votes := &wire.Votes{Slot: p.id.Slot, Kind: p.id.Kind, Value: m.Value}
		votes.Votes = []wire.FirstVote{{Committee: p.id.Committee, Marked: m.Marked, Sightings: m.Sightings}}
		a.bareFaced(p, l, &votes.Votes[0])
		if l.has(equivocate) && m.Marked {
			a.lendProof(p, votes)
		}
		a.send(l, at, p, to[k:k+1], votes)
	}
	return others
}

// bareFaced changes a first vote in some instances. It becomes a mark with no proof, whatever its value. Or its sighting
// becomes false, which a member that waits for a quorum's sightings never checks.
func (a *adversary) bareFaced(p *plot, l lies, vote *wire.FirstVote) {
	if vote.Marked || !l.has(equivocate|wrongTarget) {
		return
	}
	way := a.gangRandom(p.id, "bare-faced").IntN(4)
	if vote.Marked = way >= 2; way%2 == 1 && l.has(wrongTarget) {
		vote.Sightings = []qbft.Sighting{{Signer: p.self}}
	}
}

// lendProof marks the value in the slot's other committees that lie by replay or garbage, and so have no standing to
// lose. Their proof is this committee's, whose signers need not sit in them. Nor need the frame's receiver.
func (a *adversary) lendProof(p *plot, votes *wire.Votes) {
	for _, other := range a.plots {
		alike := other != p && other.id.Slot == p.id.Slot && other.id.Kind == p.id.Kind
		if alike && other.lies.has(replay|garbage) && len(votes.Votes) < wire.MaxVotes {
			vote := votes.Votes[0]
			vote.Committee = other.id.Committee
			votes.Votes = append(votes.Votes, vote)
		}
	}
}

// transplantVotes passes off an honest member's votes as ours, and one of them as a mark in this plot's committee.
func (a *adversary) transplantVotes(p *plot, old *wire.Votes) *wire.Votes {
	votes := *old
	votes.Votes = slices.DeleteFunc(slices.Clone(old.Votes), func(v wire.FirstVote) bool { return v.Committee == p.id.Committee })
	if len(votes.Votes) == 0 {
		votes.Votes = slices.Clone(old.Votes)
	}
	if len(votes.Votes) > 0 {
		votes.Votes[0].Committee, votes.Votes[0].Marked = p.id.Committee, true
	}
	if a.random.IntN(2) == 0 {
		votes.Slot, votes.Kind = p.id.Slot, p.id.Kind
	}
	return &votes
}

// floodOfVotes returns a full frame of marks, each with false sightings, for a slot.
func (a *adversary) floodOfVotes(p *plot) *wire.Votes {
	votes := &wire.Votes{Slot: p.id.Slot, Kind: p.id.Kind, Value: a.noise(128)}
	committees := a.Cluster.Committees()
	first := a.random.IntN(len(committees))
	for k := range min(len(committees), wire.MaxVotes) {
		c := committees[(first+k)%len(committees)]
		vote := wire.FirstVote{Committee: c.ID, Marked: true}
		for signer := range qbft.Member(c.F() + 1) {
			vote.Sightings = append(vote.Sightings, qbft.Sighting{Signer: signer})
		}
		votes.Votes = append(votes.Votes, vote)
	}
	return votes
}
