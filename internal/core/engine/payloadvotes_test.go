package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const payloadSlot = firstSlot + 1

// besideEarlyVoters runs a slot in which members 3 and 4 vote for a sight before the blobs are due, and commit to it,
// as members of an earlier release do. The others' nodes have one sight until 7 s, and then another.
// It returns when members 1 and 2 asked their signers for each vote.
func besideEarlyVoters(t *testing.T, theirs sight, into time.Duration, first, last sight) map[duty.Message]time.Duration {
	g := newGloasNetwork(t, 4, firstSlot)
	signed := map[duty.Message]time.Duration{}
	g.intercept = func(m *member, action engine.Action) bool {
		if sign, is := action.(engine.Sign); is && sign.Requests[0].Duty.Kind == duty.KindPayloadAttestation {
			signed[sign.Requests[0].Message] = g.now.Sub(chain.Start(payloadSlot))
		}
		return g.serve(m, action)
	}
	g.sights[1], g.sights[2] = first, first
	g.delayed[chain.Start(payloadSlot).Add(7*time.Second)] = []func(){func() { g.sights[1], g.sights[2] = last, last }}
	g.owe(duty.Duty{Kind: duty.KindPayloadAttestation, Slot: payloadSlot})
	g.runTo(payloadSlot, 5*time.Second)
	g.kill(3)
	g.kill(4)
	g.runTo(payloadSlot, into)
	id := wire.Instance{Committee: g.committee().ID, Slot: payloadSlot, Kind: duty.KindPayloadAttestation}
	value := theirs.vote(payloadSlot).Bytes()
	for _, m := range []qbft.Message{
		{Type: qbft.Prepare, Round: 1, Digest: qbft.DigestOf(value), Value: value},
		{Type: qbft.Commit, Round: 1, Digest: qbft.DigestOf(value)},
	} {
		frame := wire.Encode(g.now, &wire.Consensus{Instance: id, Message: m})
		for _, to := range []cluster.OperatorID{1, 2} {
			g.post(to, engine.Received{From: 3, Frame: frame})
			g.post(to, engine.Received{From: 4, Frame: frame})
		}
	}
	g.runTo(payloadSlot+1, -step)
	return signed
}

func TestNoMemberFollowsAnEarlierReleaseIntoAFalsePayloadVote(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		theirs      sight
		into        time.Duration
		first, last sight
		follows     bool
	}{
		"the blobs come at 7 s":         {payloadOnly, 6 * time.Second, payloadOnly, payloadAndBlobs, false},
		"Nimbus waits for the blobs":    {blockOnly, 6 * time.Second, payloadOnly, payloadOnly, false},
		"Nimbus imports a late payload": {payloadAndBlobs, 8 * time.Second, noBlock, blockOnly, false},
		"their nodes had both in time":  {payloadAndBlobs, 6 * time.Second, blockOnly, blockOnly, true},
		"and ours not even the block":   {payloadAndBlobs, 6 * time.Second, noBlock, blockOnly, true},
	} {
		t.Run(name, func(t *testing.T) {
			signed := besideEarlyVoters(t, c.theirs, c.into, c.first, c.last)
			if _, follows := signed[c.theirs.vote(payloadSlot)]; follows != c.follows {
				t.Errorf("the upgraded members signed %+v", signed)
			}
		})
	}
}

// Every honest node had the payload in time, and only one has the blobs. The liar splits the first round, and leads.
func TestMissingBlobsLetNoLiarDenyATimelyPayload(t *testing.T) {
	t.Parallel()
	g := newGloasNetwork(t, 4, firstSlot)
	liar, denial := g.leader(payloadSlot, 2), blockOnly.vote(payloadSlot)
	g.liesAs(liar, func(_ cluster.OperatorID, m *wire.Consensus) bool {
		if m.Instance.Kind == duty.KindPayloadAttestation && m.Type == qbft.Propose {
			m.Value = denial.Bytes()
		}
		return true
	})
	sights := []sight{payloadOnly, payloadOnly, payloadOnly, payloadOnly}
	sights[g.committee().Position(liar)] = blockOnly
	sights[g.committee().Position(g.leader(payloadSlot, 3))] = payloadAndBlobs
	for _, m := range g.members {
		m.lag = 50 * time.Millisecond
	}
	g.attestPayload(payloadSlot, sights)
	for _, landed := range g.submissionsOf(duty.KindPayloadAttestation, payloadSlot) {
		if landed.Message == denial {
			t.Errorf("%+v landed", denial)
		}
	}
}
