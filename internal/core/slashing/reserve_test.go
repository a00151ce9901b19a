package slashing_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// The second period's leaves, 21 to 24, are reserves from slot 560 on.

func (r *leafRig) unanimouslyAt(leaf uint32, request slashing.SignRequest) slashing.SignRequest {
	share, message := make([]byte, xmss.ValueSize), xmss.Pad(r.chain.SigningRoot(request.Message))
	var err error
	if request.Opening, err = slashing.NewLeafKeys(leafKey()).Open(r.validator, leaf, message, &txmss.Shares{share, share, share, share}); err != nil {
		r.Fatal(err)
	}
	return request
}

func (r *leafRig) hearsOfReserves(s duty.Slot, pledged, certified []uint32, seats ...txmss.Seat) {
	r.guard.Enter(r.chain.EpochOf(s))
	for _, seat := range seats {
		r.guard.HearReserveWord(r.validator, 0, seat, slashing.ReserveWord{LeafWord: slashing.LeafWord{Slot: s, Unused: pledged}, Certified: certified})
	}
}

func (r *leafRig) testifies(s duty.Slot, pledged []uint32, certified ...uint32) {
	r.Helper()
	r.guard.Enter(r.chain.EpochOf(s))
	if got := r.guard.GiveReserveWord(r.validator, 0, s); !slices.Equal(got.Unused, pledged) || !slices.Equal(got.Certified, certified) {
		r.Fatalf("in slot %d it pledges %v and certifies %v, want %v and %v", s, got.Unused, got.Certified, pledged, certified)
	}
}

func (r *leafRig) offersReserves(s duty.Slot, want ...uint32) {
	r.Helper()
	r.guard.Enter(r.chain.EpochOf(s))
	if got := r.guard.OfferReserves(r.validator, s, duty.KindProposal, xmss.Message{}); !slices.Equal(got, want) {
		r.Fatalf("in slot %d it offers the reserves %v, want %v", s, got, want)
	}
}

func TestAReserveTakesAllFourShares(t *testing.T) {
	r := newLeafRig(t)
	r.offersReserves(559)
	r.sign(nil, r.at(23, 1, prefer(559, 1)))
	r.sign(slashing.ErrReserve, r.at(21, 1, propose(0, 560, 1)))
	r.sign(nil, r.at(23, 1, prefer(560, 1))) // no new use
	r.offers(propose(0, 561, 1), 93, 81, 69, 57, 45, 33)
	r.offersReserves(561, 21)
	r.sign(nil, r.unanimouslyAt(21, propose(0, 561, 1)))
	r.offersReserves(562)
	r.testifies(562, []uint32{22, 24})
	r.sign(slashing.ErrClosed, r.unanimouslyAt(24, prefer(561, 2)))
}

func TestAnEarlierReleaseGetsNoWordOnAReserve(t *testing.T) {
	r := newLeafRig(t)
	r.guard.Enter(56)
	if named := r.guard.GiveLeafWord(r.validator, 560).Unused; slices.Min(named) != 33 {
		t.Errorf("the word names %v", named)
	}
}

func TestACertificateTakesThreePledgesSinceOurLastShare(t *testing.T) {
	r, all := newLeafRig(t), []uint32{21, 22, 23, 24}
	r.hearsOfReserves(560, all, nil, 1, 2)
	r.testifies(560, all)
	r.hearsOfReserves(560, all[:2], nil, 3)
	r.testifies(561, all, 21, 22)
	if r.guard.WantsReserveWord(r.validator, 1, 561) {
		t.Error("it asks again")
	}

	r.offersReserves(562, 21)
	r.hearsOfReserves(562, all[:2], nil, 1, 2, 3)
	r.testifies(563, all, 22)
	if !r.guard.WantsReserveWord(r.validator, 1, 563) {
		t.Error("it does not ask again after its share")
	}
	r.hearsOfReserves(563, all[:2], nil, 1, 2, 3)
	r.testifies(563, all, 21, 22)

	r.validator.Generation, r.validator.LowWatermark = 1, duty.Watermark{Target: 57, Slot: 570}
	r.testifies(570, all)
}

func TestTwoCertificatesFromAfterTheStartGiveAReserve(t *testing.T) {
	r, both := newLeafRig(t), []uint32{21, 23}
	r.startIn(562, memdisk.New())
	r.hearsOfReserves(562, both, both, 1, 2)
	r.hearsOfReserves(563, both, nil, 1, 2)
	r.hearsOfReserves(563, both, both, 1, 1)
	r.offersReserves(564)
	r.hearsOfReserves(563, both, both, 2)
	r.offersReserves(563) // another process may have a note
	r.testifies(563, nil) // and so may an earlier release
	r.testifies(564, both)
	r.offersReserves(564, 21)
	r.sign(nil, r.unanimouslyAt(23, prefer(564, 1)))
	if r.guard.HasEachLane(r.validator, 564) {
		t.Error("reserves alone count as leaves at hand")
	}

	r.guard.Close()
	r.guard.OpenFrom(566)
	r.guard.SetView(dealer.Pool, shared)
	r.hearsOfReserves(566, both, both, 3)
	r.offersReserves(567)
}

func TestThreePledgesGiveAReserveAndItsCertificate(t *testing.T) {
	r := newLeafRig(t)
	r.startIn(562, memdisk.New())
	r.hearsOfReserves(563, []uint32{21}, nil, 1, 2, 3)
	r.testifies(564, []uint32{21}, 21)
}

// A leaver that has missed the handover, and a liar, could otherwise certify what the next generation has used.
func TestACertificateCountsOnlyInAGenerationThatWeWouldSignFor(t *testing.T) {
	r, leaf := newLeafRig(t), []uint32{21}
	r.startIn(562, memdisk.New())
	r.guard.SetView(dealer.Pool, slashing.View{})
	r.hearsOfReserves(563, leaf, leaf, 1, 2)
	r.guard.SetView(dealer.Pool, shared)
	r.validator.SigningLimit = duty.Watermark{Target: 56, Slot: 560}
	r.hearsOfReserves(563, leaf, leaf, 1, 2)
	r.validator.SigningLimit = duty.Watermark{}
	r.offersReserves(564)
}

// Leaf 21 becomes a reserve in the slot that the promise still covers, so the original may sign there.
func TestAReserveSignsUnderAPromiseAndNoNoteKeepsIt(t *testing.T) {
	r := newNoteRig(t, noOldReaders)
	r.passes(557, 559)
	r.books(560)
	r.offersReserves(560, 21)
	r.stallsInto(560)
	r.offersReserves(563)
	r.offers(propose(0, 563, 1), 93, 81, 69, 57, 45, 33)
}
