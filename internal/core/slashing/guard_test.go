package slashing_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// Ten slots to an epoch, so that slot 53 is plainly in epoch 5.
var decimalChain = &duty.Chain{SlotsPerEpoch: 10}

// guardRig is one operator's guard over one validator.
type guardRig struct {
	*slashing.Guard
	t         testing.TB
	validator *cluster.Validator
	self      cluster.OperatorID
}

// dealValidators returns two validators of operators n down to 1, so that ids and places differ.
func dealValidators(t testing.TB, n int) []*cluster.Validator {
	var members []uint32
	for id := uint32(n); id > 0; id-- {
		members = append(members, id)
	}
	keys, err := dealer.Deal(dealer.Order{Addresses: slices.Repeat([]string{"host:1"}, n), Committees: [][]uint32{members, members}}, rand.Reader)
	noError(t, err)
	return keys.Cluster.Validators()
}

func guardRigOf(t testing.TB, v *cluster.Validator, self cluster.OperatorID) guardRig {
	return guardRig{slashing.NewGuard(openStore(t, memdisk.New()), decimalChain), t, v, self}
}

// newGuardRig is operator 1 of 4, with an empty disk and no fence.
func newGuardRig(t testing.TB) guardRig { return guardRigOf(t, dealValidators(t, 4)[0], 1) }

func voteIn(s duty.Slot, source duty.Epoch) duty.Attestation {
	return duty.Attestation{Slot: s, Source: duty.Checkpoint{Epoch: source}, Target: duty.Checkpoint{Epoch: decimalChain.EpochOf(s)}}
}

// records expects Allows and Record to give the same verdict.
func (g guardRig) records(slot duty.Slot, m duty.Message, want error) {
	g.t.Helper()
	if allowed, recorded := g.Allows(g.validator, slot, m), g.Record(g.validator, slot, m); !errors.Is(allowed, want) || !errors.Is(recorded, want) {
		g.t.Fatalf("%v in slot %d: Allows says %v and Record says %v, want %v", m.Kind(), slot, allowed, recorded, want)
	}
}

func (g guardRig) votes(slot duty.Slot, source duty.Epoch, want error) {
	g.t.Helper()
	g.records(slot, voteIn(slot, source), want)
}

func (g guardRig) proposes(slot duty.Slot, want error) {
	g.t.Helper()
	g.records(slot, duty.Header{Slot: slot}, want)
}

func (g guardRig) hasWatermark(source, target duty.Epoch, slot duty.Slot) {
	g.t.Helper()
	if got, want := g.Watermark(g.validator), (duty.Watermark{Source: source, Target: target, Slot: slot}); got != want {
		g.t.Fatalf("low watermark %+v, want %+v", got, want)
	}
}

func TestGuardNeverRecordsTwoVotesThatConflict(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		guard := slashing.NewGuard(openStore(t, memdisk.New()), decimalChain)
		var signed []duty.Attestation
		for range 10 {
			target := rapid.IntRange(1, 9).Draw(random, "target")
			vote := voteIn(duty.Slot(10*target), duty.Epoch(rapid.IntRange(0, target-1).Draw(random, "source")))
			if guard.Record(new(cluster.Validator), vote.Slot, vote) != nil {
				continue
			}
			for _, earlier := range signed {
				surrounds := func(a, b duty.Attestation) bool {
					return a.Source.Epoch < b.Source.Epoch && b.Target.Epoch < a.Target.Epoch
				}
				if earlier.Target == vote.Target || surrounds(earlier, vote) || surrounds(vote, earlier) {
					random.Fatalf("recorded %+v after %+v", vote, earlier)
				}
			}
			signed = append(signed, vote)
		}
	})
}

func TestGuardAllowsWhatComesNextAndNothingAgain(t *testing.T) {
	g := newGuardRig(t)
	g.votes(0, 0, nil) // in the first epoch, source and target are the same
	g.votes(1, 0, slashing.ErrConflict)
	g.proposes(0, nil)
	g.proposes(0, slashing.ErrConflict)
	g.hasWatermark(0, 1, 1)

	g.votes(50, 3, nil)
	g.votes(60, 2, slashing.ErrConflict)
	g.votes(60, 3, nil)
	g.proposes(60, nil)
	g.proposes(59, slashing.ErrConflict)
	g.proposes(61, nil)
	g.records(61, duty.RandaoReveal{Epoch: 6}, nil)
	g.records(61, duty.RandaoReveal{Epoch: 6}, nil)
	g.hasWatermark(3, 7, 62)
}

func TestCloseThroughHoldsForGood(t *testing.T) {
	g := newGuardRig(t)
	g.CloseThrough(53)
	for _, undo := range []func(){func() {}, func() { g.CloseThrough(40) }, func() { g.Fence(20) }, g.Vouch} {
		undo()
		g.votes(53, 4, slashing.ErrClosed)
		g.proposes(52, slashing.ErrClosed)
		if g.Open(53, duty.KindAttestation) || g.Open(53, duty.KindProposal) || !g.Open(54, duty.KindAttestation) {
			t.Fatal("want slot 53 closed and slot 54 open")
		}
	}
	g.votes(54, 4, nil)
}

func TestWatermarkCoversWhatIsRecordedButNotYetCommitted(t *testing.T) {
	g := newGuardRig(t)
	g.votes(53, 4, nil)
	g.CloseThrough(53)
	g.hasWatermark(4, 6, 0)
}
