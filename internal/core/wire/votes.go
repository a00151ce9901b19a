package wire

import (
	"bytes"
	"iter"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// TagVotes is the tag of Votes, which a peer must have announced.
const TagVotes byte = 28

// MaxVotes is how many committees one Votes may name. As a rule they then fit one datagram.
const MaxVotes = 64

// maxProof is the most sightings that a vote has.
const maxProof = (maxMembers-1)/3 + 1

// Votes are the sender's first votes for one value, in committees that it shares with the receiver.
// Each counts in the committee that it names, and nowhere else: the sender may vote otherwise in its other committees.
type Votes struct {
	Slot  duty.Slot
	Kind  duty.Kind
	Value []byte
	Delay Delay // of the receiver's latest frame to the sender
	Votes []FirstVote
}

// FirstVote is one committee's part of Votes.
type FirstVote struct {
	Committee cluster.CommitteeID
	Marked    bool
	Sightings []qbft.Sighting
}

func (*Votes) tag() byte { return TagVotes }

func (f *Votes) code(c *coder) {
	number(c, &f.Slot)
	number(c, &f.Kind)
	c.blob(&f.Value)
	number(c, &f.Delay)
	var signatures []*qbft.Sighting // a sighting names no committee, so most come again and again
	codeSighting := func(c *coder, s *qbft.Sighting) {
		number(c, &s.Signer)
		var earlier uint16
		if !c.reading {
			earlier = uint16(1 + slices.IndexFunc(signatures, func(o *qbft.Sighting) bool { return o.Signature == s.Signature }))
		}
		switch number(c, &earlier); {
		case earlier == 0:
			c.fixed(s.Signature[:])
			signatures = append(signatures, s)
		case int(earlier) > len(signatures):
			c.err = ErrMalformed
		case c.reading:
			s.Signature = signatures[earlier-1].Signature
		}
	}
	named := make([]cluster.CommitteeID, 0, MaxVotes)
	list(c, &f.Votes, MaxVotes, func(c *coder, v *FirstVote) {
		c.fixed(v.Committee[:])
		c.flag(&v.Marked)
		list(c, &v.Sightings, maxProof, codeSighting)
		if slices.Contains(named, v.Committee) { // or one frame of a peer's budget would buy the work of many
			c.err = ErrMalformed
		}
		named = append(named, v.Committee)
	})
}

// Each yields the votes as the frames that they stand for. Those keep none of the bytes that Votes was read from.
func (f *Votes) Each() iter.Seq[*Consensus] {
	return func(yield func(*Consensus) bool) {
		value, digest := bytes.Clone(f.Value), qbft.DigestOf(f.Value)
		for _, v := range f.Votes {
			vote := &Consensus{
				Instance: Instance{Committee: v.Committee, Slot: f.Slot, Kind: f.Kind},
				Message:  qbft.Message{Type: qbft.Prepare, Round: 1, Marked: v.Marked, Digest: digest, Value: value, Sightings: v.Sightings},
			}
			if vote.Bare = v.Marked && len(v.Sightings) < 2; !yield(vote) {
				return
			}
		}
	}
}
