package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// besideOldMembers runs a slot in which some members do as v0.2.0 does. They deny the payload at 6 s, sign that once f+1
// members say that it is decided, and give up before 9 s. The others' nodes lack the payload too, until just before then.
// It returns the votes that landed, and those that the others asked their signers for.
func besideOldMembers(t *testing.T, size int, old []cluster.OperatorID, last sight) (landed []submission, signed []duty.Message) {
	g := newGloasNetwork(t, size, firstSlot)
	d, denial := duty.Duty{Kind: duty.KindPayloadAttestation, Slot: payloadSlot}, blockOnly.vote(payloadSlot)
	id, c := wire.InstanceOf(g.committee(), d), g.committee()
	givesUp := g.chain.BlobsDue(payloadSlot).Add(-10 * step)
	tell := func(from cluster.OperatorID, to []cluster.OperatorID, f wire.Frame) {
		for _, member := range to {
			if g.members[member] != nil {
				g.post(member, engine.Received{From: from, Frame: wire.Encode(g.now, f)})
			}
		}
	}
	sign := func(signer cluster.OperatorID) {
		v, root := g.keys.Cluster.Validator(0), g.chain.SigningRoot(denial)
		partial := wire.PartialSignature{
			Point: tbls.Hash(root[:]).SignPartials([]*tbls.SecretKey{g.keys.Secrets[signer].Shares[v.GenerationID()]})[0],
			Basis: wire.BasisOf(root, v.Shares[v.X(signer)-1]),
		}
		to := engine.Collectors(c, id)
		if slices.Contains(to, signer) {
			to = append(to, c.Members[(c.Position(to[0])+len(to))%size])
		}
		tell(signer, to, &wire.Partials{Instance: id, Message: denial, Signatures: []wire.PartialSignature{partial}})
	}
	claims := map[cluster.OperatorID]int{}
	g.intercept = func(m *member, action engine.Action) bool {
		switch action := action.(type) {
		case engine.Sign:
			if action.Requests[0].Duty.Kind == d.Kind {
				signed = append(signed, action.Requests[0].Message)
			}
		case engine.Send:
			frame, _, _ := wire.Decode(action.Frame)
			said, isConsensus := frame.(*wire.Consensus)
			if isConsensus && said.Instance == id && said.Type == qbft.Decided && g.now.Before(givesUp) {
				if claims[action.To]++; claims[action.To] == c.F()+1 {
					sign(action.To)
				}
			}
		}
		return g.serve(m, action)
	}
	see := func(seen sight) {
		for _, member := range c.Members {
			g.sights[member] = seen
		}
	}
	see(blockOnly)
	g.delayed[givesUp] = []func(){func() { see(last) }}
	g.owe(d)
	g.runTo(payloadSlot, 5*time.Second)
	for _, member := range old {
		g.kill(member)
	}
	g.runTo(payloadSlot, 6*time.Second)
	vote := qbft.Message{Type: qbft.Prepare, Round: 1, Digest: qbft.DigestOf(denial.Bytes()), Value: denial.Bytes()}
	for _, member := range old {
		tell(member, c.Members, &wire.Consensus{Instance: id, Message: vote})
	}
	g.runTo(payloadSlot+1, -step)
	if len(old) <= c.F() && len(claims) > 0 {
		t.Errorf("the members conceded to %v, though they are a quorum without those", old)
	}
	return g.submissionsOf(d.Kind, payloadSlot), signed
}

func TestAWithheldPayloadGetsItsVoteBesideMembersOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for size, sets := range map[int][][]cluster.OperatorID{
		4: {{4}, {1, 2}, {1, 3}, {1, 4}, {2, 3}, {2, 4}, {3, 4}},
		7: {{1, 2, 3}, {2, 3, 4}, {3, 4, 5}, {4, 5, 6}, {5, 6, 7}, {6, 7, 1}, {7, 1, 2}, {1, 3, 5, 7}},
	} {
		for _, old := range sets {
			t.Run(fmt.Sprint(old, " of ", size), func(t *testing.T) {
				landed, _ := besideOldMembers(t, size, old, blockOnly)
				if len(landed) == 0 || landed[0].Message != blockOnly.vote(payloadSlot) || landed[0].into < 9*time.Second {
					t.Errorf("%+v landed, want the denial from 9 s on", landed)
				}
			})
		}
	}
}

func TestAConcededDenialIsNotSignedIfItTurnsOutFalse(t *testing.T) {
	t.Parallel()
	if _, signed := besideOldMembers(t, 4, []cluster.OperatorID{3, 4}, payloadAndBlobs); len(signed) > 0 {
		t.Errorf("the upgraded members signed %+v", signed)
	}
}

// In one of these, the old members are all the collectors and the spare. So no other member gets a partial of theirs.
func TestAWithheldPayloadGetsItsVoteBesideFourOldMembersInARow(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M151", "no vote landed")
	for k := range cluster.OperatorID(7) {
		old := []cluster.OperatorID{k + 1, (k+1)%7 + 1, (k+2)%7 + 1, (k+3)%7 + 1}
		if landed, _ := besideOldMembers(t, 7, old, blockOnly); len(landed) == 0 {
			t.Errorf("beside %v, no vote landed", old)
		}
	}
}
