package slashing_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// The key's anchor is epoch 0, so a period has 80 slots. The blocks' leaves are 9, 21, 33 and so on.

type memoryKey struct {
	*txmss.Dealt
	table []*txmss.Entry
}

var leafKey = sync.OnceValue(func() *memoryKey {
	k := new(memoryKey)
	k.Dealt, _ = txmss.Deal(txmss.Terms{Layout: txmss.Layout{Leaves: 256}}, txmss.DrawKey, func(e *txmss.Entry) error {
		k.table = append(k.table, e)
		return nil
	})
	return k
})

func (k *memoryKey) Secrets(*cluster.Validator) *txmss.Secrets { return &k.Dealt.Secrets[0] }

func (k *memoryKey) Leaf(_ *cluster.Validator, leaf uint32) (*txmss.Entry, xmss.Path, error) {
	path, err := k.Tree.Path(leaf)
	return k.table[leaf], path, err
}

// leafRig is the signer of seat 0, under Izar.
type leafRig struct {
	*rig
	chain     *duty.Chain
	validator *cluster.Validator
}

func newLeafRig(t *testing.T) *leafRig {
	r := &leafRig{rig: newRig(t)}
	r.chain = &duty.Chain{Genesis: chain.Genesis, SlotLength: chain.SlotLength, SlotsPerEpoch: 10, Deadline: chain.Deadline}
	r.chain.SetForks([]duty.Fork{{Name: duty.Izar}})
	r.validator = r.cluster.Validator(0)
	r.validator.Izar = &cluster.IzarKey{Key: leafKey().Tree.PublicKey(), Layout: leafKey().Charter.Layout}
	r.startIn(5, r.disk)
	return r
}

func (r *leafRig) startIn(s duty.Slot, image *memdisk.Disk) {
	r.disk = image.Durable()
	r.guard = slashing.NewGuard(openLeafStore(r.T, r.disk), r.chain)
	r.guard.OpenFrom(s + 1)
	r.guard.SetView(dealer.Pool, shared)
	r.signer = slashing.NewSigner(r.cluster, r.shares, r.guard, r.chain, func() time.Time { return r.now })
	r.signer.UseLeafKeys(slashing.NewLeafKeys(leafKey()))
}

func openLeafStore(t *testing.T, disk *memdisk.Disk) *slashing.Store {
	store, err := slashing.Open(disk, slashing.Owner{})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// at opens a leaf for a request. Equal shares lie on one line, so any coin can be had.
func (r *leafRig) at(leaf uint32, coin byte, request slashing.SignRequest) slashing.SignRequest {
	share := xmss.Value{coin}
	message := xmss.Pad(r.chain.SigningRoot(request.Message))
	var err error
	request.Opening, err = slashing.NewLeafKeys(leafKey()).Open(r.validator, leaf, message, &txmss.Shares{share[:], share[:], share[:]})
	if err != nil {
		r.Fatal(err)
	}
	return request
}

func (r *leafRig) sign(want error, request slashing.SignRequest) slashing.SignResult {
	r.Helper()
	r.now = r.chain.Start(request.Duty.Slot)
	r.guard.Enter(r.chain.EpochOf(request.Duty.Slot))
	r.adoptPlans([]slashing.SignRequest{request})
	got := r.signer.Sign([]slashing.SignRequest{request})[0]
	if !errors.Is(got.Err, want) && (!errors.Is(want, errAny) || got.Err == nil) {
		r.Fatalf("%+v: error %v, want %v", got.Duty, got.Err, want)
	}
	if (got.Err == nil) != (got.LeafPartial != nil) || got.Partial != (tbls.Point{}) {
		r.Fatalf("%+v: a partial of %d bytes came with the error %v", got.Duty, len(got.LeafPartial), got.Err)
	}
	return got
}

func (r *leafRig) offers(request slashing.SignRequest, want ...uint32) {
	r.Helper()
	got, _ := r.guard.Leaves(r.validator, request.Duty.Slot, request.Duty.Kind, xmss.Pad(r.chain.SigningRoot(request.Message)), false)
	if !slices.Equal(got, want) {
		r.Fatalf("%+v may take the leaves %v, want %v", request.Duty, got, want)
	}
}

func prefer(s duty.Slot, gas uint64) slashing.SignRequest {
	return slashing.SignRequest{
		Duty:    duty.Duty{Kind: duty.KindProposerPreferences, Slot: s, ProposalSlot: 2000},
		Message: duty.ProposerPreferences{ProposalSlot: 2000, GasTarget: gas},
	}
}

func TestALeafSignsOneMessage(t *testing.T) {
	r := newLeafRig(t)
	r.sign(nil, r.at(21, 1, propose(0, 80, 1)))
	r.sign(slashing.ErrLeafUsed, r.at(21, 1, propose(0, 81, 1)))
	r.offers(propose(0, 82, 1))
	r.sign(nil, r.at(105, 1, propose(0, 718, 1))) // in the last period that allows leaf 21
	r.sign(slashing.ErrLeafUsed, r.at(21, 1, propose(0, 719, 1)))
	r.sign(slashing.ErrNoLeaf, r.at(21, 1, propose(0, 720, 1)))
	r.offers(propose(0, 721, 1), 117, 93, 81, 69, 57)
	r.offersReserves(721, 45, 33)
}

func TestALeafSignsUnderOneRandomizer(t *testing.T) {
	r := newLeafRig(t)
	first := r.sign(nil, r.at(23, 1, prefer(80, 1)))
	r.sign(slashing.ErrLeafUsed, r.at(23, 2, prefer(81, 1)))
	if again := r.sign(nil, r.at(23, 1, prefer(160, 1))); !slices.Equal(again.LeafPartial, first.LeafPartial) {
		t.Error("the same use has another partial")
	}
	r.offers(prefer(161, 1), 23)
	r.offers(prefer(161, 2), 35)

	recorded := r.sign(nil, r.at(26, 1, attest(0, 170, 16))).SignRequest
	r.sign(nil, recorded)
	r.sign(slashing.ErrLeafUsed, r.at(26, 2, recorded))
}

func TestAnAttestationGetsNoSecondRandomizerAfterAStartOrAMove(t *testing.T) {
	r, vote := newLeafRig(t), attest(0, 170, 16)
	r.sign(nil, r.at(26, 1, vote))
	r.sign(slashing.ErrConflict, r.at(26, 2, vote))
	r.startIn(169, r.disk) // as if every clock were wrong
	r.sign(slashing.ErrConflict, r.at(26, 2, vote))

	share := r.shares[r.validator.GenerationID()]
	r.validator.Generation++
	r.shares[r.validator.GenerationID()] = share
	r.sign(slashing.ErrConflict, r.at(26, 2, vote))
	r.startIn(170, memdisk.New())
	r.sign(slashing.ErrLate, r.at(26, 2, vote))
}

func TestALanesLeafMustBeBornAfterTheStart(t *testing.T) {
	r := newLeafRig(t)
	r.sign(slashing.ErrNoLeaf, r.at(9, 1, propose(0, 6, 1)))
	r.startIn(79, memdisk.New())
	r.sign(slashing.ErrClosed, r.at(21, 1, propose(0, 80, 1))) // another process may have a note
	r.sign(nil, r.at(21, 1, propose(0, 81, 1)))
	r.startIn(80, memdisk.New())
	r.sign(slashing.ErrNoLeaf, r.at(21, 1, propose(0, 81, 1)))
	r.sign(slashing.ErrNoLeaf, r.at(21, 1, propose(0, 160, 1)))
	r.sign(nil, r.at(33, 1, propose(0, 161, 1)))
}

func TestALanesLeafWaitsForItsBirth(t *testing.T) {
	r := newLeafRig(t)
	r.sign(slashing.ErrNoLeaf, r.at(33, 1, propose(0, 159, 1)))
	r.offers(propose(0, 160, 1), 21) // only our own clock says that its period has begun
	r.guard.Enter(16)
	r.offers(propose(0, 160, 1), 33, 21)
}

func TestALaneNeedsAClearing(t *testing.T) {
	r := newLeafRig(t)
	r.guard.SetView(dealer.Pool, slashing.View{})
	r.sign(nil, r.at(13, 1, attest(0, 80, 7))) // under an adopted plan, which would allow a block with BLS
	r.sign(slashing.ErrAwaitingPlan, r.at(21, 1, propose(0, 81, 1)))
	r.sign(slashing.ErrAwaitingPlan, r.at(23, 1, prefer(81, 1)))
}

func TestAGenerationSignsOnlyAtLeavesThatAreBornInIt(t *testing.T) {
	r := newLeafRig(t)
	r.validator.LowWatermark = duty.Watermark{Target: 9, Slot: 90}
	r.validator.SigningLimit = duty.Watermark{Target: 17, Slot: 170}
	r.sign(slashing.ErrNoLeaf, r.at(21, 1, propose(0, 95, 1)))
	r.sign(nil, r.at(33, 1, propose(0, 160, 1)))
	r.sign(slashing.ErrOutsideGeneration, r.at(35, 1, limited(r, prefer(169, 1))))
}

// limited ends the generation just before a request's epoch, as a handover does.
func limited(r *leafRig, request slashing.SignRequest) slashing.SignRequest {
	r.startIn(5, memdisk.New())
	if err := r.guard.SetSigningLimit(r.validator, duty.Watermark{Target: r.chain.EpochOf(request.Duty.Slot)}); err != nil {
		r.Fatal(err)
	}
	return request
}

func TestADutySignsOnlyAtItsOwnLeaves(t *testing.T) {
	r := newLeafRig(t)
	for i, leaf := range []uint32{txmss.PossessionLeaf, 13, 22, 23, 24} {
		r.sign(slashing.ErrNoLeaf, r.at(leaf, 1, propose(0, 80+duty.Slot(i), 1)))
	}
	r.sign(slashing.ErrNoLeaf, r.at(13, 1, attest(0, 90, 8)))
	r.sign(errAny, r.at(249, 1, propose(0, 1760, 1))) // past the table

	other := propose(0, 1770, 1)
	r.sign(errAny, other) // with BLS
	r.startIn(5, memdisk.New())
	other = propose(0, 80, 2)
	other.Opening = r.at(21, 1, propose(0, 80, 1)).Opening
	r.sign(errAny, other)
}

func TestAUseIsDurableBeforeItsPartial(t *testing.T) {
	r := newLeafRig(t)
	r.sign(nil, r.at(23, 1, prefer(240, 1))) // which makes the file
	r.sign(nil, r.at(35, 1, prefer(241, 2))) // and which appends to it
	r.sign(nil, r.at(37, 1, attest(0, 242, 23)))
	r.disk.SetHook(func(memdisk.Op) error { return errors.New("the disk is full") })
	r.sign(slashing.ErrStore, r.at(47, 1, prefer(243, 3)))
	r.sign(slashing.ErrStore, r.at(47, 1, prefer(243, 3)))
	r.disk.SetHook(nil)
	before := r.disk.Durable()
	r.sign(nil, r.at(47, 1, prefer(243, 3)))

	r.startIn(5, r.disk) // every clock is wrong, so only the record is left
	r.sign(slashing.ErrLeafUsed, r.at(47, 1, prefer(240, 4)))
	r.startIn(5, before)
	r.sign(slashing.ErrLeafUsed, r.at(23, 1, prefer(240, 4)))
	r.sign(slashing.ErrLeafUsed, r.at(35, 1, prefer(240, 4)))
	r.sign(slashing.ErrConflict, r.at(37, 2, attest(0, 242, 23)))
}

func TestAWideLaneSignsOnceAtEachOfItsLeaves(t *testing.T) {
	r := newLeafRig(t)
	r.validator.Izar.Layout.Width = 10 // so the second period's leaves begin at 49, and its blocks' at 57
	r.guard.Enter(8)
	var used []uint32
	for s := duty.Slot(80); s < 90; s++ {
		request := propose(0, s, 1)
		free, err := r.guard.Leaves(r.validator, s, duty.KindProposal, xmss.Pad(r.chain.SigningRoot(request.Message)), false)
		if len(free) != min(slashing.MostLeaves, 10-len(used)) {
			t.Fatalf("after the leaves %v, these are offered: %v, %v", used, free, err)
		}
		r.sign(nil, r.at(free[0], 1, request))
		used = append(used, free[0])
	}
	if r.offers(propose(0, 90, 1)); slices.Min(used) != 57 || slices.Max(used) != 66 {
		t.Errorf("the blocks took the leaves %v", used)
	}
	r.sign(slashing.ErrNoLeaf, r.at(67, 1, propose(0, 91, 1)))
	r.sign(nil, r.at(56, 1, attest(0, 150, 14)))
}
