package coordinator_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

var four, seven = []id{1, 2, 3, 4}, []id{1, 2, 3, 4, 5, 6, 7}

func (w *world) verifyClusterFile() {
	w.Helper()
	w.ok(w.clusterFile().Verify(func() {}))
}

func blamed(o *coordinator.Outcome) (ids []id) {
	for _, b := range o.Blamed {
		ids = append(ids, b.Operator.ID)
	}
	return ids
}

func TestALifeFromPlanToExit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	w.ok(w.pool.Plan([][]id{four, seven}, coordinator.ValidatorOptions{Compounding: true, Gwei: 64e9}))
	if err := w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}); err == nil {
		t.Fatal("a plan that is given twice is taken twice")
	}
	w.done(w.pool.Create(t.Context()))
	if again := w.done(w.pool.Create(t.Context())); again.Done != 0 || again.Deposits != "" {
		t.Fatalf("a second create did %+v", again)
	}
	if d := w.deposits(); len(d) != 2 || d[0].Gwei != 64e9 || d[0].Credentials[0] != 2 || d[0].Credentials.Address() != w.pool.Definition().Withdrawal {
		t.Fatalf("deposits: %+v", d)
	}
	first := w.pool.Validators()

	changes := []struct {
		do      func() (*coordinator.Outcome, error)
		members []int
	}{
		{func() (*coordinator.Outcome, error) { return w.pool.Replace(t.Context(), 2, 8) }, []int{4, 7}},
		{func() (*coordinator.Outcome, error) { return w.pool.Resize(t.Context(), nil, 7) }, []int{7, 7}},
		{func() (*coordinator.Outcome, error) { return w.pool.Refresh(t.Context(), nil) }, []int{7, 7}},
		{func() (*coordinator.Outcome, error) { return w.pool.Resize(t.Context(), nil, 4) }, []int{4, 4}},
	}
	for step, change := range changes {
		o := w.done(change.do())
		if uint64(o.Epoch) != w.epoch.Load()+1 {
			t.Fatalf("step %d hands over in epoch %d", step, o.Epoch)
		}
		if again := w.done(change.do()); again.Done != 0 {
			t.Fatalf("step %d was done twice", step)
		}
		for i, c := range w.pool.Validators() {
			if c.PublicKey != first[i].PublicKey || len(w.signers(c)) != change.members[i] || step == 0 && c.Members.Place(2) >= 0 {
				t.Fatalf("step %d left validator %d with %v of %v", step, i, w.signers(c), c.Members.IDs())
			}
		}
		w.verifyClusterFile()
		w.epoch.Add(1)
	}

	exits, o, err := w.pool.SignExits(t.Context(), nil)
	w.done(o, err)
	for i, exit := range exits {
		root := w.chain().ExitRoot(exit.Message.Epoch, exit.Message.Index)
		if !tbls.Verify(first[i].PublicKey, tbls.Hash(root[:]), exit.Signature) {
			t.Errorf("exit %d does not verify", i)
		}
	}
	if len(exits) != 2 || len(w.deposits()) != 2 {
		t.Errorf("%d exits and %d deposits", len(exits), len(w.deposits()))
	}
}

func TestAnAbsentMemberFailsOnlyItsOwnCommittees(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.nodes[5].kill()
	w.ok(w.pool.Plan([][]id{four, {2, 3, 4, 5}}, coordinator.ValidatorOptions{}))
	o := must(w.pool.Create(t.Context()))
	if o.Done != 1 || o.Err() == nil || !slices.Equal(blamed(o), []id{5}) || len(w.deposits()) != 1 {
		t.Fatalf("%d done, %d deposits\n%v", o.Done, len(w.deposits()), o)
	}
	w.nodes[5].start()
	if again := w.done(w.pool.Create(t.Context())); again.Deposits == o.Deposits || len(w.deposits()) != 2 {
		t.Fatalf("the second deposit is in %q, of %d in all", again.Deposits, len(w.deposits()))
	}
}

// One dealer has no link at all, so each of its deals comes through the pool, encrypted.
func TestADealerThatSpoilsItsLinksStripsNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	w.create(seven)
	w.nodes[7].kill()
	w.hooks(func(from, to id, frame []byte) []byte {
		if from == 1 && to%2 == 0 {
			return spoilDeals(frame)
		}
		return frame
	}, nil)
	w.done(w.pool.Replace(t.Context(), 7, 8))
	if c := w.pool.Validators()[0]; len(w.signers(c)) != 7 {
		t.Fatalf("only %v hold a share", w.signers(c))
	}
}

func TestAByzantineMembersLimitDoesNotPutOffTheHandover(t *testing.T) {
	t.Parallel()
	for _, limit := range []duty.Watermark{{Source: 1 << 40}, {Target: 12}, {Slot: 1 << 60}} {
		w := newWorld(t, 4, 10)
		w.create(four)
		w.nodes[1].limit = limit
		w.done(w.pool.Refresh(t.Context(), nil))
		if got := w.pool.Validators()[0].LowWatermark; got != (duty.Watermark{Source: 9, Target: 11, Slot: 88}) {
			t.Errorf("with %+v the low watermark is %+v", limit, got)
		}
	}
}

func TestARestoredOperatorLearnsFromAnyPeer(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	key := w.create(four)[0].PublicKey
	w.nodes[4].kill()
	w.done(w.pool.Replace(t.Context(), 4, 5))
	w.epoch.Add(1)
	w.done(w.pool.Refresh(t.Context(), nil))
	w.epoch.Add(1)
	erase := func(n *node) {
		w.ok(n.current().ShareDB.Update(func(c *sharedb.Contents) bool { c.Erase(12); return true }))
	}
	for _, member := range []id{1, 2, 3, 5} {
		erase(w.nodes[member])
	}
	if s := must(w.pool.Summary(t.Context())).Validators[0]; !slices.Equal(s.Unerased, []id{4}) || s.Signing != 4 {
		t.Fatalf("%+v", s)
	}

	for _, member := range []id{1, 2, 3} {
		w.nodes[member].kill() // which leaves one that it has never sat with
	}
	w.nodes[4].start()
	w.eventually("operator 4 has stopped", func() bool { return w.nodes[4].stored().Validators[key].Generations[0].SigningLimit != nil })
	erase(w.nodes[4])
	if s := must(w.pool.Summary(t.Context())).Validators[0]; s.Unerased != nil || len(w.nodes[4].shares(key)) > 0 {
		t.Fatalf("%+v", s)
	}
}

func TestAPoolWithAnOldRegistryCatchesUp(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	old := w.registry()
	w.done(w.pool.Create(t.Context()))
	w.done(w.pool.Replace(t.Context(), 4, 5))
	want := w.pool.Validators()[0]
	w.reopen(old)
	w.done(w.pool.Create(t.Context()))
	if got := w.pool.Validators(); len(got) != 1 || got[0].Digest() != want.Digest() || len(w.deposits()) != 1 {
		t.Fatalf("it has %+v, and %d deposits", got, len(w.deposits()))
	}
}

func TestImport(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	secret := must(tbls.GenerateKey(rand.Reader))
	key, keys := secret.PublicKey(), []coordinator.WholeKey{{Secret: secret, History: duty.Watermark{Source: 9, Target: 11, Slot: 70}}}
	if _, err := w.pool.Import(t.Context(), keys, 4, 12, coordinator.ValidatorOptions{}); err == nil || !strings.Contains(err.Error(), "13 at the earliest") {
		t.Fatalf("a first epoch inside the doppelganger check: %v", err)
	}
	doppelganger := func(member id) sharedb.DoppelgangerCheck {
		return w.nodes[member].stored().Validators[key].Doppelganger
	}
	setDoppelganger := func(member id, to sharedb.DoppelgangerCheck) {
		w.ok(w.nodes[member].current().ShareDB.Update(func(c *sharedb.Contents) bool {
			c.Change(key, func(v *sharedb.ValidatorShares) { v.Doppelganger = to })
			return true
		}))
	}
	for range 2 {
		w.done(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
		c := w.pool.Validators()
		if len(c) != 1 || c[0].PublicKey != key || len(w.signers(c[0])) != 4 || c[0].LowWatermark != (duty.Watermark{Source: 9, Target: 13, Slot: 104}) ||
			doppelganger(1) != (sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: 11}) || w.deposits() != nil {
			t.Fatalf("%+v, doppelganger check %+v", c[0], doppelganger(1))
		}
		w.epoch.Add(1)
	}
	w.verifyClusterFile()

	setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: 11})
	w.done(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
	if got := doppelganger(1); got != (sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: 13}) || len(w.signers(w.pool.Validators()[0])) != 4 {
		t.Fatalf("imported again, the doppelganger check is %+v", got)
	}

	// A member was down during its doppelganger check. One other member's word does not end the check, and that of f+1 does.
	w.epoch.Store(15)
	setDoppelganger(2, sharedb.DoppelgangerCheck{})
	w.nodes[1].kill()
	w.nodes[1].start()
	if time.Sleep(200 * time.Millisecond); doppelganger(1).State == sharedb.DoppelgangerCleared {
		t.Fatal("one member cleared it")
	}
	setDoppelganger(3, sharedb.DoppelgangerCheck{})
	w.eventually("it is clear", func() bool { return doppelganger(1).State == sharedb.DoppelgangerCleared })
}

func TestBadInputLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.create(four)
	registry, dir := w.registry(), filepath.Join(w.dir, "pool")
	w.initPool("other")
	_, locked := coordinator.Open(dir, password)
	_, twice := coordinator.Init(dir, coordinator.InitOptions{})
	_, unknown := w.pool.Refresh(t.Context(), []tbls.PublicKey{{1}})
	_, size := w.pool.Resize(t.Context(), nil, 5)
	altered := w.nodes[1].record
	altered.Capacity++
	for want, err := range map[string]error{
		"another process":       errors.Join(locked, twice),
		"guardian of another":   w.pool.UnlockGuardian(filepath.Join(w.dir, "other.guardian"), password),
		"no validator of this":  unknown,
		"size of a committee":   size,
		"not as its operator":   w.pool.Add(altered),
		"has no operator 9":     w.pool.Plan([][]id{{1, 2, 3, 9}}, coordinator.ValidatorOptions{}),
		"from 1 to 32 ETH, not": w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{Gwei: 33e9}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if !bytes.Equal(registry, w.registry()) {
		t.Error("the registry has changed")
	}
	w.ok(w.pool.Close())
	w.ok(os.Remove(filepath.Join(dir, coordinator.RegistryFile)))
	if _, err := coordinator.Open(dir, password); err == nil || !strings.Contains(err.Error(), "restore") {
		t.Errorf("a pool that has lost its registry: %v", err)
	}
}

func TestAFolderWithAnOldFileNameIsRefused(t *testing.T) {
	for current, old := range map[string]string{coordinator.DefinitionFile: "charter.json", coordinator.RegistryFile: "book.json"} {
		w := newWorld(t, 4, 1)
		dir := filepath.Join(w.dir, "pool")
		w.ok(os.Rename(filepath.Join(dir, current), filepath.Join(dir, old)))
		_, err := coordinator.Open(dir, password)
		w.refused(old+" is from an older build", err)
		_, err = coordinator.Init(dir, coordinator.InitOptions{})
		w.refused(old+" is from an older build", err)
	}
}
