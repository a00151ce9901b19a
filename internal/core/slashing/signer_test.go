package slashing_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

const self cluster.OperatorID = 1

var chain = &duty.Chain{Genesis: time.Unix(1_800_000_000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 10, Deadline: 4 * time.Second}

// rig is one operator's signer, with shares of validators 0 and 1 but not of 2.
// Every slot is open, and each vote gets a plan that fits it, so that every refusal is owed to the store.
type rig struct {
	*testing.T
	cluster *cluster.Cluster
	shares  slashing.Shares
	disk    *memdisk.Disk
	guard   *slashing.Guard
	signer  *slashing.Signer
	now     time.Time
	steps   []string // looks at the clock, and whatever a test adds
}

func newRig(t *testing.T) *rig {
	keys, err := dealer.Deal(dealer.Order{
		Addresses:  []string{"a:1", "b:1", "c:1", "d:1", "e:1"},
		Committees: [][]uint32{{1, 2, 3, 4}, {1, 2, 3, 4}, {2, 3, 4, 5}},
	}, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, cluster: keys.Cluster, shares: keys.Secrets[self].Shares, disk: memdisk.New()}
	r.restart()
	return r
}

// restart starts from what a power cut is sure to leave.
func (r *rig) restart() {
	r.disk = r.disk.Durable()
	store, err := slashing.Open(r.disk, slashing.Owner{})
	if err != nil {
		r.Fatal(err)
	}
	r.guard = slashing.NewGuard(store, chain)
	r.guard.OpenFrom(0)
	r.guard.SetView(dealer.Pool, shared)
	r.signer = slashing.NewSigner(r.cluster, r.shares, r.guard, chain, func() time.Time {
		r.steps = append(r.steps, "clock")
		return r.now
	})
}

// sign asks at the start of the first request's slot.
func (r *rig) sign(want error, requests ...slashing.SignRequest) {
	r.Helper()
	r.now = chain.Start(requests[0].Duty.Slot)
	r.adoptPlans(requests)
	r.check(r.signer.Sign(requests), slices.Repeat([]error{want}, len(requests))...)
}

// adoptPlans gives each validator the plan of its first vote among the requests.
func (r *rig) adoptPlans(requests []slashing.SignRequest) {
	for _, request := range slices.Backward(requests) {
		vote, attests := request.Message.(duty.Attestation)
		if v := r.cluster.Validator(request.Duty.Validator); attests && v != nil {
			r.guard.Adopt(v, slashing.Plan{Slot: vote.Slot, Source: vote.Source.Epoch})
		}
	}
}

// errAny matches every error.
var errAny = errors.New("any error")

// check expects a valid partial just where it expects no error.
func (r *rig) check(results []slashing.SignResult, want ...error) {
	r.Helper()
	if len(results) != len(want) {
		r.Fatalf("%d results for %d requests", len(results), len(want))
	}
	for i, got := range results {
		switch root := chain.SigningRoot(got.Message); {
		case !errors.Is(got.Err, want[i]) && (!errors.Is(want[i], errAny) || got.Err == nil):
			r.Fatalf("%+v: error %v, want %v", got.Duty, got.Err, want[i])
		case got.Err != nil && got.Partial != tbls.Point{}:
			r.Fatalf("%+v: a partial came with error %v", got.Duty, got.Err)
		case got.Err == nil && !tbls.Verify(r.cluster.Validator(got.Duty.Validator).Shares[0], tbls.Hash(root[:]), got.Partial.Compress()):
			r.Fatalf("%+v: the partial is not valid", got.Duty)
		}
	}
}

// duringSync calls f in each fsync.
func (r *rig) duringSync(f func()) {
	r.disk.SetHook(func(op memdisk.Op) error {
		if op.Kind == memdisk.Sync {
			f()
		}
		return nil
	})
}

func attest(v duty.ValidatorIndex, s duty.Slot, source duty.Epoch) slashing.SignRequest {
	return slashing.SignRequest{
		Duty:    duty.Duty{Kind: duty.KindAttestation, Slot: s, Validator: v},
		Message: duty.Attestation{Slot: s, Source: duty.Checkpoint{Epoch: source}, Target: duty.Checkpoint{Epoch: chain.EpochOf(s)}},
	}
}

func propose(v duty.ValidatorIndex, s duty.Slot, body byte) slashing.SignRequest {
	return slashing.SignRequest{
		Duty:    duty.Duty{Kind: duty.KindProposal, Slot: s, Validator: v},
		Message: duty.Header{Slot: s, Proposer: v, BodyRoot: duty.Root{body}},
	}
}

func randaoReveal(v duty.ValidatorIndex, s duty.Slot) slashing.SignRequest {
	return slashing.SignRequest{Duty: duty.Duty{Kind: duty.KindRandaoReveal, Slot: s, Validator: v}, Message: duty.RandaoReveal{Epoch: chain.EpochOf(s)}}
}

func TestOneWriteAndOneFsyncComeBeforeTheLastLookAtTheClock(t *testing.T) {
	r := newRig(t)
	r.disk.SetHook(func(op memdisk.Op) error {
		r.steps = append(r.steps, string(op.Kind))
		return nil
	})
	r.sign(nil, attest(0, 50, 4), attest(1, 50, 4), randaoReveal(0, 50), propose(0, 50, 1))
	want := []string{"clock", "clock", "clock", "clock", "write", "sync", "clock", "clock", "clock", "clock"}
	if !slices.Equal(r.steps, want) {
		t.Errorf("steps %v, want %v", r.steps, want)
	}
}

func TestConflictsAreRefusedBeforeAndAfterAPowerCut(t *testing.T) {
	r := newRig(t)
	r.sign(nil, attest(0, 50, 3), propose(0, 50, 1))
	for range 2 {
		r.sign(slashing.ErrConflict, attest(0, 51, 3)) // a double vote
		r.sign(slashing.ErrConflict, attest(0, 60, 2)) // a surrounding vote
		r.sign(slashing.ErrConflict, attest(0, 40, 3)) // an older target, as after the clock went back
		r.sign(slashing.ErrConflict, propose(0, 50, 2))
		r.sign(nil, randaoReveal(0, 50))
		r.restart()
	}
	r.sign(nil, attest(1, 51, 2), propose(0, 51, 2))
	r.sign(nil, attest(0, 60, 3))
}

func TestOneBatchCannotHoldAConflict(t *testing.T) {
	r := newRig(t)
	r.now = chain.Start(50)
	batch := []slashing.SignRequest{attest(0, 50, 3), attest(0, 50, 4), propose(0, 50, 1), propose(0, 50, 2), attest(1, 50, 4)}
	r.adoptPlans(batch)
	r.check(r.signer.Sign(batch), nil, slashing.ErrConflict, nil, slashing.ErrConflict, nil)
}

func TestNoSignatureUntilTheStoreWorksAgain(t *testing.T) {
	for name, fault := range map[string]struct {
		in  memdisk.Kind
		err error
	}{
		"failed write": {memdisk.Write, errors.New("no space")},
		"short write":  {memdisk.Write, memdisk.ShortWrite(7)},
		"failed fsync": {memdisk.Sync, errors.New("I/O error")},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.sign(nil, propose(0, 50, 1))
			r.disk.SetHook(func(op memdisk.Op) error {
				if op.Kind == fault.in {
					return fault.err
				}
				return nil
			})
			r.sign(slashing.ErrStore, attest(0, 51, 4))
			r.sign(slashing.ErrStore, randaoReveal(1, 52)) // though it has nothing to write
			r.sign(slashing.ErrStore, propose(1, 52, 1))

			r.disk.SetHook(nil)
			r.sign(nil, attest(1, 53, 4))
			r.restart()
			r.sign(slashing.ErrConflict, attest(1, 54, 4))
			r.sign(slashing.ErrConflict, propose(0, 50, 2))
		})
	}
}

func TestSignsOnlyInsideTheWindow(t *testing.T) {
	r := newRig(t)
	request := []slashing.SignRequest{attest(0, 50, 4)}
	r.adoptPlans(request)
	for _, r.now = range []time.Time{chain.Genesis.Add(-1), chain.Start(50).Add(-1), chain.Due(50), chain.Start(51)} {
		r.check(r.signer.Sign(request), slashing.ErrLate)
	}
	r.now = chain.Due(50).Add(-1)
	r.check(r.signer.Sign(request), nil) // so the refusals recorded nothing
}

func TestNoSignatureIfTheSlotEndsDuringTheFsync(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"the deadline passes": func(r *rig) { r.now = chain.Due(50) },
		"the clock goes back": func(r *rig) { r.now = chain.Start(49) },
		"there is a start":    func(r *rig) { r.guard.Close() },
		"a start is placed":   func(r *rig) { r.guard.Close(); r.guard.OpenFrom(51) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.duringSync(func() { meanwhile(r) })
			r.sign(slashing.ErrLate, attest(0, 50, 4), propose(1, 50, 1))
		})
	}
}

func TestOnlyTheVeryRequestThatCameTooEarlyMayBeMadeAgain(t *testing.T) {
	r := newRig(t)
	r.now = chain.Start(50)
	r.duringSync(func() { r.now = chain.Start(50).Add(-1) })
	results := r.signer.Sign([]slashing.SignRequest{propose(0, 50, 1)})
	r.check(results, slashing.ErrEarly)
	r.disk.SetHook(nil)

	again, altered := results[0].SignRequest, results[0].SignRequest
	altered.Message = propose(0, 50, 2).Message
	r.sign(slashing.ErrConflict, altered, propose(0, 50, 1))
	r.sign(nil, again)
	r.guard.Close()
	r.sign(slashing.ErrLate, again)
}

func TestClosedSlotsAndPlansAreObeyed(t *testing.T) {
	r := newRig(t)
	r.guard.OpenFrom(51)
	r.sign(errAny, propose(0, 50, 1), randaoReveal(0, 50), attest(0, 50, 4))

	r.now = chain.Start(51)
	r.guard.WritePlan(r.cluster.Validator(0), slashing.Plan{Slot: 51, Source: 3})
	r.guard.Close()
	r.guard.OpenFrom(51)
	r.check(r.signer.Sign([]slashing.SignRequest{attest(1, 51, 3), attest(0, 51, 4), attest(0, 51, 3)}), slashing.ErrAwaitingPlan, slashing.ErrOffPlan, nil)
}

func TestAPlanIsSyncedBeforeAnyVoteUnderIt(t *testing.T) {
	r := newRig(t)
	v, plan := r.cluster.Validator(0), slashing.Plan{Slot: 51, Source: 3}
	r.guard.WritePlan(v, plan)
	r.disk.SetHook(func(memdisk.Op) error { return errors.New("I/O error") })
	if err := r.signer.Commit(); !errors.Is(err, slashing.ErrStore) {
		t.Fatalf("a failed commit gave %v", err)
	}
	r.disk.SetHook(nil)
	r.now = chain.Start(51)
	r.check(r.signer.Sign([]slashing.SignRequest{attest(0, 51, 3)}), nil)
	r.restart()
	if got, written := r.guard.Written(v); !written || got != plan {
		t.Errorf("after a power cut the plan is %+v", got)
	}
}

func TestMessageMustFitItsDuty(t *testing.T) {
	r := newRig(t)
	future := attest(0, 50, 4).Message.(duty.Attestation)
	future.Target.Epoch = 1 << 40 // once recorded, it would stop the validator for good
	r.sign(errAny,
		attest(2, 50, 4), // not ours
		attest(3, 50, 4), // nobody's
		attest(0, 50, 5), // source not before target
		slashing.SignRequest{Duty: attest(0, 50, 4).Duty, Message: future},
		slashing.SignRequest{Duty: attest(0, 50, 4).Duty, Message: attest(0, 51, 4).Message},
		slashing.SignRequest{Duty: attest(0, 50, 4).Duty, Message: propose(0, 50, 1).Message},
		slashing.SignRequest{Duty: propose(0, 50, 1).Duty, Message: propose(1, 50, 1).Message},
		slashing.SignRequest{Duty: propose(0, 50, 1).Duty, Message: propose(0, 51, 1).Message},
		slashing.SignRequest{Duty: randaoReveal(0, 50).Duty, Message: randaoReveal(0, 60).Message},
	)
	r.sign(nil, attest(0, 50, 4), propose(0, 50, 1))
}

func TestShippedBugRemovingAndReaddingAValidatorErasesItsHistory(t *testing.T) {
	r := newRig(t)
	r.sign(nil, attest(0, 50, 4), propose(0, 50, 1))

	all := r.cluster
	without, err := cluster.New(all.Network, all.Operators(), []cluster.Validator{*all.Validator(1)})
	if err != nil {
		t.Fatal(err)
	}
	r.cluster = without
	r.restart() // which rewrites the store
	r.sign(errAny, attest(0, 60, 5))
	r.sign(nil, attest(1, 51, 4))

	r.cluster = all
	r.restart()
	r.sign(slashing.ErrConflict, attest(0, 50, 3), propose(0, 50, 2))
}

func TestTheOtherPayloadStatusIsADoubleVote(t *testing.T) {
	chain.SetForks([]duty.Fork{{Name: duty.Gloas}})
	defer chain.SetForks([]duty.Fork{{Name: duty.Fulu}})
	withIndex := func(v duty.ValidatorIndex, index uint64) slashing.SignRequest {
		request := attest(v, 51, 3)
		vote := request.Message.(duty.Attestation)
		vote.Index = index
		request.Message = vote
		return request
	}
	r := newRig(t)
	r.sign(nil, withIndex(0, 0), withIndex(1, 1))
	for range 2 {
		r.sign(slashing.ErrConflict, withIndex(0, 1), withIndex(1, 0))
		r.restart()
	}
}
