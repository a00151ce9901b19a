package keymanager_test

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
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keymanager"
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
	follower *keymanager.ChainFollower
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

func (r *rig) Proved(_ context.Context, sharings []*sharedb.CertifiedShare, _ duty.Epoch) []*sharedb.CertifiedShare {
	return sharings
}

func held(t *testing.T, generation uint32, from duty.Epoch) sharedb.CertifiedShare {
	share, err := tbls.GenerateKey(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	s := sharedb.CertifiedShare{Share: share}
	s.PublicKey = key
	s.Generation, s.LowWatermark = generation, duty.Watermark{Target: from}
	return s
}

func newRig(t *testing.T, validators map[tbls.PublicKey]sharedb.ValidatorShares) *rig {
	r := &rig{T: t, disk: memdisk.New(), registry: map[tbls.PublicKey]beacon.ValidatorState{}, liveIn: map[duty.Epoch]bool{}}
	contents := sharedb.NewContents(nil, manifest.OperatorRecord{})
	contents.Validators = validators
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
	r.follower = &keymanager.ChainFollower{ShareDB: l, Node: r, Proofs: r, Chain: chain, Now: now, Log: slog.New(slog.DiscardHandler)}
	showEmptyLog(r.follower)
}

// showEmptyLog gives a follower a log that has been heard, and in which nothing holds up a doppelganger check.
func showEmptyLog(f *keymanager.ChainFollower) {
	f.LogOf = func(manifest.Digest) *poollog.State { return &poollog.State{} }
	f.HeardIn = func(manifest.Digest, duty.Epoch) bool { return true }
	f.DroppedImports = func(_, _ manifest.Digest) []poollog.Outcome { return nil }
	f.CheckNoOtherPoolHas = func(manifest.Digest, tbls.PublicKey) error { return nil }
}

func TestACheckWithAMissingInputNeverPasses(t *testing.T) {
	for name, remove := range map[string]func(*keymanager.ChainFollower){
		"the log":         func(f *keymanager.ChainFollower) { f.LogOf = nil },
		"the hearing":     func(f *keymanager.ChainFollower) { f.HeardIn = nil },
		"dropped imports": func(f *keymanager.ChainFollower) { f.DroppedImports = nil },
		"other pools":     func(f *keymanager.ChainFollower) { f.CheckNoOtherPoolHas = nil },
	} {
		t.Run(name, func(t *testing.T) {
			r := underDoppelgangerCheck(t, "active_ongoing")
			remove(r.follower)
			var err error
			for ; r.slot < 100; r.slot++ {
				_, err = r.follower.Poll(t.Context())
			}
			if check := r.validator().Doppelganger; err == nil || check.State != sharedb.DoppelgangerChecking {
				t.Errorf("the check is %+v, with the error %v", check, err)
			}
		})
	}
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
	return r.follower.ShareDB.Contents().Validators[key]
}

func TestIndexIsSoughtOnceAnEpochAndKept(t *testing.T) {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{key: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}, Doppelganger: sharedb.PassedCheck()}})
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
		key: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}, Doppelganger: sharedb.PassedCheck()},
		{2}: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}, Index: 77, Indexed: true, Doppelganger: sharedb.PassedCheck()},
	})
	r.registry[key] = beacon.ValidatorState{Index: 77}
	if _, err := r.follower.Poll(t.Context()); err == nil || r.validator().Indexed {
		t.Errorf("the index was taken, or nothing was said: %v", err)
	}
}

func TestShareIsErasedOnlyWhenBothClocksSayThatTheNextGenerationHasBegun(t *testing.T) {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{key: {Generations: []sharedb.CertifiedShare{held(t, 0, 0), held(t, 1, 6)}, Indexed: true, Doppelganger: sharedb.PassedCheck()}})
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

// underDoppelgangerCheck returns a rig with a key that was imported in epoch 4, and whose check begins in epoch 5.
func underDoppelgangerCheck(t *testing.T, status beacon.ValidatorStatus) *rig {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{key: {Generations: []sharedb.CertifiedShare{held(t, 0, 7)}, Doppelganger: sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: 5}}})
	r.registry[key] = beacon.ValidatorState{Index: 77, Status: status}
	r.liveIn[4] = true // its old client was stopped only just in time
	r.poll(45, 59)
	return r
}

// verdictIn runs until a slot, and wants the doppelganger check to end in just that one.
func (r *rig) verdictIn(slot duty.Slot, want sharedb.DoppelgangerCheck) {
	r.Helper()
	if r.poll(r.slot, slot-1); r.validator().Doppelganger.State != sharedb.DoppelgangerChecking {
		r.Fatalf("the doppelganger check ended before slot %d: %+v", slot, r.validator().Doppelganger)
	}
	r.poll(slot, slot)
	if r.restart(); r.validator().Doppelganger != want {
		r.Fatalf("in slot %d the doppelganger check is %+v, want %+v", slot, r.validator().Doppelganger, want)
	}
}

func TestTwoWholeQuietEpochsClearAKey(t *testing.T) {
	underDoppelgangerCheck(t, "active_ongoing").verdictIn(70, sharedb.PassedCheck())
}

func TestKeyThatIsSeenIsRefused(t *testing.T) {
	r := underDoppelgangerCheck(t, "active_ongoing")
	r.liveIn[6] = true
	r.verdictIn(70, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: 6})

	r = underDoppelgangerCheck(t, "active_ongoing")
	r.poll(60, 66)
	r.liveIn[5] = true // a vote that reached the chain late
	r.verdictIn(67, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: 5})
}

// The committee's first epoch is 7.
func TestAVoteInTheEpochOfALateStartMayBeOurOwn(t *testing.T) {
	for nextIsLive, verdict := range map[bool]struct {
		slot duty.Slot
		sharedb.DoppelgangerCheck
	}{
		false: {120, sharedb.PassedCheck()},
		true:  {110, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: 10}},
	} {
		r := underDoppelgangerCheck(t, "active_ongoing")
		r.restart()
		r.liveIn[9], r.liveIn[10] = true, nextIsLive
		r.poll(95, 95)
		r.verdictIn(verdict.slot, verdict.DoppelgangerCheck)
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
			r.verdictIn(80, sharedb.PassedCheck())
		})
	}
}

func TestKeyIsNotQuietForHavingNoDuties(t *testing.T) {
	r := underDoppelgangerCheck(t, "pending_queued")
	r.poll(60, 89)
	r.registry[key] = beacon.ValidatorState{Index: 77, Status: "active_ongoing"}
	r.verdictIn(110, sharedb.PassedCheck())
}

func TestOurClockAloneDoesNotEndADoppelgangerCheck(t *testing.T) {
	r := underDoppelgangerCheck(t, "active_ongoing")
	r.poll(60, 69)
	r.behind = 4
	r.verdictIn(74, sharedb.PassedCheck())
}

func TestVerdictOnAnEarlierImportIsDropped(t *testing.T) {
	r := underDoppelgangerCheck(t, "active_ongoing")
	r.poll(60, 69)
	r.asked = func() {
		r.asked = nil
		_ = r.follower.ShareDB.Update(func(c *sharedb.Contents) bool {
			c.Change(key, func(v *sharedb.ValidatorShares) { v.Doppelganger.Epoch = 8 })
			return true
		})
	}
	r.verdictIn(100, sharedb.PassedCheck())
}

func TestAForgottenIndexIsSoughtAtOnceButOnlyOnceInAnEpoch(t *testing.T) {
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{key: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}, Doppelganger: sharedb.PassedCheck()}})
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
	r.verdictIn(90, sharedb.PassedCheck())
}

func TestAnotherOfOurValidatorsIsNotTakenForADoppelganger(t *testing.T) {
	checking := sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: 5}
	r := newRig(t, map[tbls.PublicKey]sharedb.ValidatorShares{
		key: {Generations: []sharedb.CertifiedShare{held(t, 0, 7)}, Doppelganger: checking},
		{2}: {Generations: []sharedb.CertifiedShare{held(t, 0, 0)}, Index: 77, Indexed: true, Doppelganger: sharedb.PassedCheck()},
	})
	r.registry[key] = beacon.ValidatorState{Index: 77, Status: "active_ongoing"}
	r.liveIn[5] = true
	for r.slot = 50; r.slot < 70; r.slot++ {
		_, _ = r.follower.Poll(t.Context()) // it reports the clash once in each epoch
	}
	if got := r.validator().Doppelganger; got != checking {
		t.Errorf("the doppelganger check is %+v", got)
	}
}

func TestASightingInTheFirstEpochOnlyPostponesACheck(t *testing.T) {
	detectedIn := func(e duty.Epoch) sharedb.DoppelgangerCheck {
		return sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: e}
	}
	for name, c := range map[string]struct {
		source duty.Epoch // of the import's low watermark
		liveIn map[duty.Epoch]bool
		endsIn duty.Slot
		want   sharedb.DoppelgangerCheck
	}{
		"no sighting":                    {4, nil, 70, sharedb.PassedCheck()},
		"the old client's last vote":     {4, map[duty.Epoch]bool{5: true}, 80, sharedb.PassedCheck()},
		"a client that runs on":          {4, map[duty.Epoch]bool{5: true, 6: true}, 70, detectedIn(6)},
		"a client that comes back":       {4, map[duty.Epoch]bool{5: true, 7: true}, 80, detectedIn(7)},
		"a vote that we could surround":  {3, map[duty.Epoch]bool{5: true}, 60, detectedIn(5)},
		"a sighting in the second epoch": {6, map[duty.Epoch]bool{6: true}, 70, detectedIn(6)},
	} {
		t.Run(name, func(t *testing.T) {
			r := underDoppelgangerCheck(t, "active_ongoing")
			r.liveIn = c.liveIn
			if err := r.follower.ShareDB.Update(func(contents *sharedb.Contents) bool {
				contents.Change(key, func(v *sharedb.ValidatorShares) { v.Generations[0].LowWatermark.Source = c.source })
				return true
			}); err != nil {
				t.Fatal(err)
			}
			r.verdictIn(c.endsIn, c.want)
		})
	}
}

// The member misses the one epoch in which a vote can only be another client's. It must not forget what it has seen.
func TestAPostponedCheckKeepsItsSightingOverARestart(t *testing.T) {
	r := underDoppelgangerCheck(t, "active_ongoing")
	r.liveIn = map[duty.Epoch]bool{5: true, 6: true, 7: true}
	if err := r.follower.ShareDB.Update(func(contents *sharedb.Contents) bool {
		contents.Change(key, func(v *sharedb.ValidatorShares) { v.Generations[0].LowWatermark.Source = 4 })
		return true
	}); err != nil {
		t.Fatal(err)
	}
	r.poll(60, 69)
	r.restart()
	r.poll(72, 72)
	r.verdictIn(80, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: 5})
}
