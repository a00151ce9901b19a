// Package qbft runs one instance of QBFT over opaque values. It has no goroutine, clock
// or socket: the caller delivers messages and timeouts, and sends what comes back.
//
// The rounds are those of Moniz, "The Istanbul BFT Consensus Algorithm" (2020), with four changes.
// Votes are not signed: they count by the link that they came on. Only a round change needs proof,
// and there each member signs what it did itself, much as in the view change of Castro and Liskov's
// PBFT without signatures (2002). The first round can do without a leader,
// and then without Commits: see [Marker].
// And a member votes for a value that it knows only from others once f+1 of them have: see [Verdict].
package qbft

import (
	"crypto/ed25519"
	"crypto/sha256"
)

// Layout: A round change report's signature
//
// A round change report's signature, version 1, is Ed25519 on these bytes: `splitkey qbft report 1`, the signer's place
// (1), the round (1), the prepared round (1), the number of votes (1), the prepared digest (32), each vote's digest (32),
// and the instance's name. The name is the genesis validators root (32), the committee's id (8), the slot (8), the kind of
// duty (1), and the part (8) if the kind has parts.

type (
	// Member is a place in the committee, from 0.
	Member uint8
	// Round counts from 1. Zero means "never", as in "never prepared".
	Round uint8
	// Digest stands for a value in votes. Zero means "none".
	Digest [32]byte
	// Type is a kind of message. Its numbers are part of the wire format.
	Type uint8
)

// MaxRound bounds what one member can make another store. No deadline leaves time to reach it.
const MaxRound Round = 16

// The paper's four messages, the answer to a member that lags, and the two that release a mark.
const (
	Propose     Type = 1
	Prepare     Type = 2
	Commit      Type = 3
	RoundChange Type = 4
	Decided     Type = 5
	Second      Type = 6 // the sender has seen a quorum of Prepares. Unlike a Commit, it binds no leader
	Waive       Type = 7 // the sender has not decided on marks, and never will
)

// DigestOf returns the digest of a value.
func DigestOf(value []byte) Digest { return sha256.Sum256(value) }

// Message is what one member says to another.
type Message struct {
	Type   Type
	Round  Round
	Marked bool   // only of a Prepare in a round that has no leader: see [Marker]
	Bare   bool   // of a mark that has no proof, and at most its sender's sighting: see [Ballot]
	Digest Digest // what a Prepare, Second or Commit votes for, or the Fallback that a RoundChange advises
	// Value comes with a Propose and a Decided, with a Prepare in a round that has no
	// leader, and with a RoundChange whose report names a prepared value.
	Value []byte
	// Reports come with a RoundChange to the round's leader (the sender's own), and
	// with a Propose after round 1 (those that justify its value).
	Reports []RoundChangeReport
	// Sightings are of Value. They come with a first vote, with a mark, and with a Propose.
	Sightings []Sighting
}

// RoundChangeReport is a member's signed statement of what it did before it entered a round.
type RoundChangeReport struct {
	Signer    Member
	Round     Round
	Prepared  Round    // the last round in which it saw a quorum of Prepares
	Digest    Digest   // what that quorum was for
	Voted     []Digest // its own Prepare in each earlier round
	Signature [ed25519.SignatureSize]byte
}

// Committee is who takes part in one instance.
type Committee struct {
	// Instance names the network and the duty. Every signature covers it, so no report counts anywhere else.
	Instance    []byte
	Keys        []ed25519.PublicKey // by Member; there are 3f+1
	FirstLeader Member
	// Leaderless has each member vote for its own input in round 1. It suits values
	// that are small and that healthy members mostly share: no one member can hold that round up.
	Leaderless bool
}

// F is how many members may be faulty.
func (c *Committee) F() int { return (len(c.Keys) - 1) / 3 }

// Quorum is the size at which any two sets of members share an honest one.
func (c *Committee) Quorum() int { return 2*c.F() + 1 }

// Led reports whether a round has a leader.
func (c *Committee) Led(r Round) bool { return r > 1 || !c.Leaderless }

// Leader returns who proposes in a round that has a leader. Any f+1 such rounds in a row have an honest one.
func (c *Committee) Leader(r Round) Member {
	return Member((int(c.FirstLeader) + int(r) - 1) % len(c.Keys))
}

// Sign returns the report with its signature.
func (c *Committee) Sign(key ed25519.PrivateKey, r RoundChangeReport) RoundChangeReport {
	copy(r.Signature[:], ed25519.Sign(key, c.signed(r)))
	return r
}

func (c *Committee) signed(r RoundChangeReport) []byte {
	b := append(make([]byte, 0, 256), "splitkey qbft report 1"...)
	b = append(b, byte(r.Signer), byte(r.Round), byte(r.Prepared), byte(len(r.Voted)))
	b = append(b, r.Digest[:]...)
	for _, d := range r.Voted {
		b = append(b, d[:]...)
	}
	return append(b, c.Instance...)
}
