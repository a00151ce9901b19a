package engine_test

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// secondedBesideAFalseMark runs a slot in which one member marks a value for which nobody else votes.
// The others' Prepares are lost until some time before the deadline.
func secondedBesideAFalseMark(t *testing.T, left time.Duration) (seconded bool) {
	const s, liar = firstSlot + 2, 4
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	for _, m := range n.members {
		m.headless = true
	}
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		vote, votes := f.(*wire.Consensus)
		seconded = seconded || votes && vote.Type == qbft.Second
		switch {
		case !votes || vote.Type != qbft.Prepare:
		case from == liar && vote.Round == 1:
			return n.falseMark(*vote)
		case n.now.Before(chain.Start(s).Add(chain.DeadlineIn(s) - left)):
			return nil
		}
		return f
	}
	n.runTo(s+1, -step)
	if _, landed := n.landed[s]; !landed {
		t.Errorf("with %v left, the vote was missed", left)
	}
	return seconded
}

func (n *network) falseMark(vote wire.Consensus) wire.Frame {
	vote.Value = []byte("another value")
	vote.Marked, vote.Digest, vote.Sightings = true, qbft.DigestOf(vote.Value), nil
	for signer := range qbft.Member(2) {
		m := n.members[cluster.OperatorID(signer)+1]
		signature := ed25519.Sign(m.Identity, wire.Sighted(m.Cluster.Network, vote.Instance.Kind, vote.Digest))
		vote.Sightings = append(vote.Sightings, qbft.Sighting{Signer: signer, Signature: [ed25519.SignatureSize]byte(signature)})
	}
	return &vote
}

func TestAMarkCostsAHopOfSecondsOnlyWhileALaterLeaderCouldFinish(t *testing.T) {
	t.Parallel()
	for left, want := range map[time.Duration]bool{1800 * time.Millisecond: true, 750 * time.Millisecond: false} {
		if got := secondedBesideAFalseMark(t, left); got != want {
			t.Errorf("with %v left, seconded: %v, want %v", left, got, want)
		}
	}
}
