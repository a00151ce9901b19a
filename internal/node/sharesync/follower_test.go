package sharesync_test

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/doppelganger"
	"github.com/splitkey/splitkey/internal/node/sharesync"
)

var (
	chain    = &duty.Chain{Genesis: time.Unix(1_800_000_000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 10, Deadline: 4 * time.Second}
	password = vault.PasswordOf("for tests only")
	key      = tbls.PublicKey{1}
	errDown  = errors.New("the node is down")
)

// rig is a ChainFollower, and the beacon node that it asks.
type rig struct {
	*testing.T
	follower *sharesync.ChainFollower
	checks   *doppelganger.Checker
	disk     *memdisk.Disk
	slot     duty.Slot

	behind   duty.Slot // the node's clock, from ours
	down     bool
	registry map[tbls.PublicKey]beacon.ValidatorState
	liveIn   map[duty.Epoch]bool
	lookUps  int
	asked    func() // runs while the node is asked about liveness
}

func (r *rig) CurrentSlot(context.Context) (beacon.Slots, error) {
	if r.down {
		return beacon.Slots{}, errDown
	}
	return beacon.Slots{Earliest: r.slot - r.behind, Latest: r.slot}, nil
}

func (r *rig) Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	if r.down {
		return nil, errDown
	}
	r.lookUps++
	return r.registry, nil
}

func (r *rig) Liveness(_ context.Context, e duty.Epoch, indices []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error) {
	if e+1 != chain.EpochOf(r.slot-r.behind) {
		r.Errorf("asked in slot %d about epoch %d", r.slot-r.behind, e)
	}
	if r.asked != nil {
		r.asked()
	}
	return map[duty.ValidatorIndex]bool{indices[0]: r.liveIn[e]}, nil
}

func (r *rig) Rewards(_ context.Context, e duty.Epoch, indices []duty.ValidatorIndex) ([]beacon.Reward, error) {
	if e+2 > chain.EpochOf(r.slot-r.behind) || e < r.registry[key].Activation {
		r.Errorf("asked in slot %d for the rewards of epoch %d", r.slot-r.behind, e)
	}
	return testpool.RewardsOf(map[duty.ValidatorIndex]bool{indices[0]: r.liveIn[e]}), nil
}

func (r *rig) Proved(_ context.Context, sharings []*sharedb.CertifiedShare, _ duty.Epoch) []*sharedb.CertifiedShare {
	return sharings
}

func held(t *testing.T, generation uint32, from duty.Epoch) sharedb.CertifiedShare {
	share, err := tbls.GenerateKey(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	s := sharedb.CertifiedShare{Share: share, Doppelganger: sharedb.Passed}
	s.PublicKey = key
	s.Generation, s.LowWatermark = generation, duty.Watermark{Target: from}
	return s
}

func newRig(t *testing.T, validators map[tbls.PublicKey]sharedb.ValidatorShares) *rig {
	r := &rig{T: t, disk: memdisk.New(), registry: map[tbls.PublicKey]beacon.ValidatorState{}, liveIn: map[duty.Epoch]bool{}}
	contents := sharedb.NewContents(nil, manifest.OperatorRecord{})
	for key, v := range validators {
		contents.Validators.Set(key, v)
	}
	if _, err := sharedb.Create(r.disk, password, vault.Light, contents); err != nil {
		t.Fatal(err)
	}
	r.restart()
	return r
}

// restart starts from what a power cut is sure to leave.
func (r *rig) restart() {
	r.disk = r.disk.Durable()
	l, err := sharedb.Open(r.disk, password)
	if err != nil {
		r.Fatal(err)
	}
	now := func() time.Time { return chain.Due(r.slot) }
	log := slog.New(slog.DiscardHandler)
	r.checks = &doppelganger.Checker{ShareDB: l, Node: r, Chain: chain, Now: now, Log: log}
	r.checks.MayPass = func(*sharedb.CertifiedShare) error { return nil }
	r.follower = &sharesync.ChainFollower{ShareDB: l, Node: r, Proofs: r, Checks: r.checks, Chain: chain, Now: now, Log: log}
}

// poll polls once in each slot from first to last, and reports whether the follower then still waits for anything.
func (r *rig) poll(first, last duty.Slot) (waiting bool) {
	r.Helper()
	for r.slot = first; r.slot <= last; r.slot++ {
		var err error
		if waiting, err = r.follower.Poll(r.Context()); (err != nil) != r.down {
			r.Fatalf("slot %d: %v", r.slot, err)
		}
	}
	return waiting
}

func (r *rig) validator() sharedb.ValidatorShares {
	return r.follower.ShareDB.Contents().Validators.Get(key)
}

func TestIndexIsSoughtOnceAnEpochAndKept(t *testing.T) {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{key: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}}})
	r.down = true
	r.poll(53, 53)
	if r.down = false; !r.poll(54, 69) || r.lookUps != 2 {
		t.Fatalf("%d look-ups in two epochs, or it has given up", r.lookUps)
	}
	r.registry[key] = beacon.ValidatorState{Index: 77, Status: "pending_queued"}
	r.poll(70, 70)
	r.restart()
	if v := r.validator(); r.poll(80, 99) || r.lookUps != 3 || !v.Indexed || v.Index != 77 {
		t.Errorf("after %d look-ups: index %d, known: %v", r.lookUps, v.Index, v.Indexed)
	}
}

func TestIndexOfAnotherValidatorIsNotKept(t *testing.T) {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{
		key: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}},
		{2}: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}, Index: 77, Indexed: true},
	})
	r.registry[key] = beacon.ValidatorState{Index: 77}
	if _, err := r.follower.Poll(t.Context()); err == nil || r.validator().Indexed {
		t.Errorf("the index was taken, or nothing was said: %v", err)
	}
}

func TestShareIsErasedOnlyWhenBothClocksSayThatTheNextGenerationHasBegun(t *testing.T) {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{key: {Generations: []sharedb.CertifiedShare{held(t, 0, 0), held(t, 1, 6)}, Indexed: true}})
	r.poll(50, 59)
	r.behind = 3
	r.poll(60, 62)
	r.behind, r.down = 0, true
	if r.poll(63, 63); len(r.validator().Generations) != 2 {
		t.Fatal("erased too soon")
	}
	r.down = false
	r.poll(64, 64)
	r.restart()
	if generations := r.validator().Generations; len(generations) != 1 || generations[0].Generation != 1 || r.poll(65, 65) {
		t.Errorf("%d seats are left, or it still waits", len(generations))
	}
}

// checking is a share whose check begins in epoch 5, and whose committee may sign from epoch 7.
func checking(t *testing.T) []sharedb.CertifiedShare {
	s := held(t, 0, 4)
	s.Doppelganger = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: 5, OwnFrom: 7}
	return []sharedb.CertifiedShare{s}
}

func detectedIn(epoch duty.Epoch) sharedb.DoppelgangerCheck {
	return sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: epoch, OwnFrom: 7}
}

// underDoppelgangerCheck returns a rig with a key that was imported in epoch 4, and whose check begins in epoch 5.
func underDoppelgangerCheck(t *testing.T, status beacon.ValidatorStatus) *rig {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{key: {Generations: checking(t)}})
	r.registry[key] = beacon.ValidatorState{Index: 77, Status: status}
	r.liveIn[4] = true // its old client was stopped only just in time
	r.poll(45, 59)
	return r
}

// verdictIn runs until a slot, and wants the doppelganger check to end in just that one.
func (r *rig) verdictIn(slot duty.Slot, want sharedb.DoppelgangerCheck) {
	r.Helper()
	if r.poll(r.slot, slot-1); r.validator().Current().Doppelganger.State != sharedb.DoppelgangerChecking {
		r.Fatalf("the doppelganger check ended before slot %d: %+v", slot, r.validator().Current().Doppelganger)
	}
	r.poll(slot, slot)
	if r.restart(); r.validator().Current().Doppelganger != want {
		r.Fatalf("in slot %d the doppelganger check is %+v, want %+v", slot, r.validator().Current().Doppelganger, want)
	}
}

func TestTwoWholeQuietEpochsClearAKey(t *testing.T) {
	underDoppelgangerCheck(t, "active_ongoing").verdictIn(70, sharedb.Passed)
}

func TestNoCheckPassesWithoutItsInputs(t *testing.T) {
	for name, remove := range map[string]func(*rig){
		"no gate":    func(r *rig) { r.checks.MayPass = nil },
		"no checker": func(r *rig) { r.follower.Checks = nil },
	} {
		r := underDoppelgangerCheck(t, "active_ongoing")
		remove(r)
		if r.poll(60, 99); r.validator().Current().Doppelganger.Passed() {
			t.Errorf("with %s, it has passed", name)
		}
	}
}

func TestKeyThatIsSeenIsRefused(t *testing.T) {
	r := underDoppelgangerCheck(t, "active_ongoing")
	r.liveIn[6] = true
	r.verdictIn(70, detectedIn(6))

	r = underDoppelgangerCheck(t, "active_ongoing")
	r.poll(60, 66)
	r.liveIn[5] = true // a vote that reached the chain late
	r.verdictIn(67, detectedIn(5))
}

// The committee's first epoch is 7. Such a vote is no sighting, and the check does not pass over it either.
func TestAVoteInTheEpochOfALateStartMayBeOurOwn(t *testing.T) {
	for _, nextIsLive := range []bool{false, true} {
		r := underDoppelgangerCheck(t, "active_ongoing")
		r.restart()
		r.liveIn[9], r.liveIn[10] = true, nextIsLive
		if r.poll(95, 95); nextIsLive {
			r.verdictIn(110, detectedIn(10))
		} else {
			r.noVerdictUntil(200)
		}
	}
}

func TestEpochThatWasNotObservedDoesNotCount(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"the node was down": func(r *rig) {
			r.down = true
			r.poll(60, 69)
			r.down = false
		},
		"we restarted": func(r *rig) {
			r.poll(60, 63)
			r.restart()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := underDoppelgangerCheck(t, "active_ongoing")
			spoil(r)
			r.verdictIn(80, sharedb.Passed)
		})
	}
}

func TestKeyIsNotQuietForHavingNoDuties(t *testing.T) {
	r := underDoppelgangerCheck(t, "pending_queued")
	r.poll(60, 89)
	r.registry[key] = beacon.ValidatorState{Index: 77, Status: "active_ongoing"}
	r.verdictIn(110, sharedb.Passed)
}

func TestOurClockAloneDoesNotEndADoppelgangerCheck(t *testing.T) {
	r := underDoppelgangerCheck(t, "active_ongoing")
	r.poll(60, 69)
	r.behind = 4
	r.verdictIn(74, sharedb.Passed)
}

func TestVerdictOnAnEarlierImportIsDropped(t *testing.T) {
	r := underDoppelgangerCheck(t, "active_ongoing")
	r.poll(60, 69)
	r.asked = func() {
		r.asked = nil
		_ = r.follower.ShareDB.Update(func(c *sharedb.Contents) bool {
			c.Change(key, func(v *sharedb.ValidatorShares) { v.Current().Doppelganger.Epoch = 8 })
			return true
		})
	}
	r.verdictIn(100, sharedb.Passed)
}

func TestAForgottenIndexIsSoughtAtOnceButOnlyOnceInAnEpoch(t *testing.T) {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{key: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}}})
	r.registry[key] = beacon.ValidatorState{Index: 77}
	for range 5 {
		r.poll(50, 51)
		_ = r.follower.ShareDB.Update(func(c *sharedb.Contents) bool { return c.ForgetIndices([]tbls.PublicKey{key}) })
	}
	if r.lookUps != 2 {
		t.Errorf("%d look-ups in one epoch", r.lookUps)
	}
}

func TestQuietEpochsOfAWrongIndexClearNoKey(t *testing.T) {
	r := underDoppelgangerCheck(t, "active_ongoing")
	r.poll(60, 68)
	r.registry[key] = beacon.ValidatorState{Index: 78, Status: "active_ongoing"}
	r.verdictIn(90, sharedb.Passed)
}

func TestAnotherOfOurValidatorsIsNotTakenForADoppelganger(t *testing.T) {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{
		key: {Generations: checking(t)},
		{2}: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}, Index: 77, Indexed: true},
	})
	r.registry[key] = beacon.ValidatorState{Index: 77, Status: "active_ongoing"}
	r.liveIn[5] = true
	for r.slot = 50; r.slot < 70; r.slot++ {
		_, _ = r.follower.Poll(t.Context()) // it reports the clash once in each epoch
	}
	if got := r.validator().Current().Doppelganger; got != checking(t)[0].Doppelganger {
		t.Errorf("the doppelganger check is %+v", got)
	}
}
