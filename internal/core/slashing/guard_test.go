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

// seat is one operator's guard over one validator.
type seat struct {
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

func seatOf(t testing.TB, v *cluster.Validator, self cluster.OperatorID) seat {
	return seat{slashing.NewGuard(openStore(t, memdisk.New()), decimalChain), t, v, self}
}

// newSeat is operator 1 of 4, with an empty disk and no fence.
func newSeat(t testing.TB) seat { return seatOf(t, dealValidators(t, 4)[0], 1) }

func voteIn(s duty.Slot, source duty.Epoch) duty.Attestation {
	return duty.Attestation{Slot: s, Source: duty.Checkpoint{Epoch: source}, Target: duty.Checkpoint{Epoch: decimalChain.EpochOf(s)}}
}

// records expects Allows and Record to give the same verdict.
func (s seat) records(slot duty.Slot, m duty.Message, want error) {
	s.t.Helper()
	if allowed, recorded := s.Allows(s.validator, slot, m), s.Record(s.validator, slot, m); !errors.Is(allowed, want) || !errors.Is(recorded, want) {
		s.t.Fatalf("%v in slot %d: Allows says %v and Record says %v, want %v", m.Kind(), slot, allowed, recorded, want)
	}
}

func (s seat) votes(slot duty.Slot, source duty.Epoch, want error) {
	s.t.Helper()
	s.records(slot, voteIn(slot, source), want)
}

func (s seat) proposes(slot duty.Slot, want error) {
	s.t.Helper()
	s.records(slot, duty.Header{Slot: slot}, want)
}

func (s seat) hasWatermark(source, target duty.Epoch, slot duty.Slot) {
	s.t.Helper()
	if got, want := s.Watermark(s.validator), (duty.Watermark{Source: source, Target: target, Slot: slot}); got != want {
		s.t.Fatalf("floor %+v, want %+v", got, want)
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
	s := newSeat(t)
	s.votes(0, 0, nil) // in the first epoch, source and target are the same
	s.votes(1, 0, slashing.ErrConflict)
	s.proposes(0, nil)
	s.proposes(0, slashing.ErrConflict)
	s.hasWatermark(0, 1, 1)

	s.votes(50, 3, nil)
	s.votes(60, 2, slashing.ErrConflict)
	s.votes(60, 3, nil)
	s.proposes(60, nil)
	s.proposes(59, slashing.ErrConflict)
	s.proposes(61, nil)
	s.records(61, duty.RandaoReveal{Epoch: 6}, nil)
	s.records(61, duty.RandaoReveal{Epoch: 6}, nil)
	s.hasWatermark(3, 7, 62)
}

func TestCloseThroughHoldsForGood(t *testing.T) {
	s := newSeat(t)
	s.CloseThrough(53)
	for _, undo := range []func(){func() {}, func() { s.CloseThrough(40) }, func() { s.Fence(20) }, s.Vouch} {
		undo()
		s.votes(53, 4, slashing.ErrClosed)
		s.proposes(52, slashing.ErrClosed)
		if s.Open(53, duty.KindAttestation) || s.Open(53, duty.KindProposal) || !s.Open(54, duty.KindAttestation) {
			t.Fatal("want slot 53 closed and slot 54 open")
		}
	}
	s.votes(54, 4, nil)
}

func TestWatermarkCoversWhatIsRecordedButNotYetCommitted(t *testing.T) {
	s := newSeat(t)
	s.votes(53, 4, nil)
	s.CloseThrough(53)
	s.hasWatermark(4, 6, 0)
}
