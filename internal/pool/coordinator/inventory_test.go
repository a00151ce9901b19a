package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Nobody is Byzantine. The commit reached one member, which is down during the second import. The other three answer the inventory.
func TestPendingSharesMakeNoSecondCommittee(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 40, 10)
	for range 10 { // until the two draws are disjoint
		keys := oneKey()
		restore := w.snapshot()
		first := w.uncommitted(keys)
		one := w.nodes[first.Members[0].ID]
		w.hooks(func(_, _ id, _ []byte) []byte { return nil }, nil)
		w.ok(ask(w.connect(one.record.ID, first.Pool, nil), keyapi.Commit, *first)) // the one commit that got through
		one.kill()
		time.Sleep(200 * time.Millisecond)
		w.hooks(nil, nil)
		restore()
		must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
		second := w.certificateOf(first.PublicKey)
		one.start()
		if second == nil || second.Digest() == first.Digest() || overlap(first, second) {
			continue
		}
		w.awaitService(first, 4, 10*time.Second)
		w.notBoth(first, second)
		return
	}
}

// No backup: one Byzantine operator, and one member that is back with an old disk.
func TestDiscardThenImportMakesNoSecondCommittee(t *testing.T) {
	t.Parallel()
	for range 10 {
		w := newWorld(t, 40, 10)
		keys := oneKey()
		first := w.uncommitted(keys) // it is in cluster.json, and the Byzantine operator may have had its commit
		ids := first.Members.IDs()
		w.dropPending(first.Ticket, ids[0])
		w.deny(ids[1], "survey")
		must(w.pool.Discard(t.Context()))
		must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
		if len(w.pool.Validators()) == 0 || overlap(first, w.pool.Validators()[0]) {
			continue
		}
		second := w.pool.Validators()[0]
		w.ok(ask(w.connect(ids[1], first.Pool, nil), keyapi.Commit, *first)) // the Byzantine operator takes the certificate in, and tells its peers
		w.nodes[ids[1]].kill()
		w.nodes[ids[1]].start()
		w.awaitService(first, 3, 10*time.Second)
		w.notBoth(first, second)
		return
	}
}

func TestAThiefsNewKeyDoesNotPassForTheImport(t *testing.T) {
	t.Parallel()
	for _, history := range []duty.Watermark{{}, {Source: 8, Target: 9}} {
		w := newWorld(t, 4, 10)
		ours := must(tbls.GenerateKey(rand.Reader))
		session := dkg.Session{ValidatorParameters: w.pool.Definition().DefaultParameters(), Ticket: dkg.ImportTicket(ours.PublicKey())}
		session.Gwei, session.Credentials = 32e9, must(deposit.NewCredentials(1, w.pool.Definition().Withdrawal))
		session.Members = w.committee(four...)
		if ask(w.connect(1, session.Pool, nil, w.pool.Operators()...), keyapi.Open, keyapi.Opening{Session: session}) != nil {
			return
		}
		session.Attempt[0]++
		if _, err := w.finish(session, w.openEverywhere(session, nil), duty.Watermark{}); err != nil {
			return
		}
		o := must(w.pool.Import(t.Context(), []coordinator.WholeKey{{Secret: ours, History: history}}, 4, 0, coordinator.ValidatorOptions{}))
		t.Logf("history %v: %d done %q", history, o.Done, o)
		if o.Err() == nil && len(w.nodes[1].shares(ours.PublicKey())) == 0 {
			t.Errorf("%d imported, and nobody has a share of the staker's key", o.Done)
		}
	}
}

func TestAnOldRegistryLearnsOfAWhollyNewCommittee(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	w.create(four)
	old := w.registry()
	for _, m := range four {
		w.done(w.pool.Replace(t.Context(), m, m+4))
		w.epoch.Add(2)
		w.nodes[m].kill()
	}
	w.reopen(old) // cluster.json is current, and 5-8 all answer
	must(w.pool.Create(t.Context()))
	exits, o, err := w.pool.SignExits(t.Context(), nil)
	w.ok(err)
	if file := w.clusterFile(); len(exits) == 0 {
		t.Errorf("cluster.json went from generation 4 to %d; no exit: %v", file.Validators[0].Generation, o.Failed)
	}
}

func TestARefittedPlanIsRecognised(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	old := w.registry()
	w.done(w.pool.Replace(t.Context(), 4, 5))
	w.done(w.pool.Create(t.Context()))
	w.reopen(old)
	o := must(w.pool.Create(t.Context()))
	exits, all, _ := w.pool.SignExits(t.Context(), nil)
	if file := w.clusterFile(); len(exits) == 0 {
		t.Errorf("%d deposit is out; cluster.json has %d; exit --all signs none, error %v; create says %v", len(w.deposits()), len(file.Validators), all.Err(), o)
	}
}

func TestAnEvictedOperatorOfAFoundValidatorStaysOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	old := w.registry()
	w.create(four)
	w.done(w.pool.Replace(t.Context(), 4, 5))
	w.epoch.Add(2)
	w.reopen(old)
	o := must(w.pool.Replace(t.Context(), 3))
	if c := w.pool.Validators()[0]; c.Members.Place(4) >= 0 {
		t.Errorf("evicted operator 4 sits again: %v; %d done %q", c.Members.IDs(), o.Done, o)
	}
}

func TestASeatlessByzantineOperatorIsAskedLittle(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.create(four)
	page := keyapi.Page{Pages: 1 << 20, Keys: slices.Repeat([]keyapi.Inquiry{{Generations: 1}}, 170)}
	var asked atomic.Int64
	w.tamper(5, func(step string, questions int) any {
		if step == "list" || step == "survey" {
			asked.Add(int64(questions))
		}
		if step == "list" {
			return page
		}
		return nil
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start := time.Now()
	_, _, err := w.pool.SignExits(t.Context(), nil)
	w.ok(err)
	runtime.ReadMemStats(&after)
	if n := asked.Load(); n > 100 {
		t.Errorf("capacity 10, no seat: asked %d questions, for which it may take %v; took %v, heap grew %d MiB (the Byzantine operator's own too)", n, time.Duration(n)*40*time.Millisecond, time.Since(start), (after.HeapSys-before.HeapSys)>>20)
	}
}

func TestNoGraffitiBreaksTheRegistrysSignature(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	if w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{Graffiti: "caf\xe9"}) != nil {
		return
	}
	w.ok(w.pool.Close())
	if _, err := coordinator.Open(filepath.Join(w.dir, "pool"), password); err != nil {
		t.Error(err)
	}
}

func TestOneFalseAnswerDoesNotBlockAnImportForGood(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	keys := oneKey()
	c := w.importAndLose(keys)
	lying := true
	w.tamper(4, func(step string, _ int) any {
		if !lying {
			return nil
		}
		return showing(c, step)
	})
	must(w.pool.Summary(t.Context()))
	lying = false
	n := must(w.pool.Discard(t.Context()))
	if o := must(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{})); o.Err() != nil {
		t.Errorf("after one false answer, discard gives up %d, and import: %v", n, o)
	}
}

func TestARestoredFolderFindsItsValidatorsAtTheOperators(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	restore := w.snapshot()
	w.create(four)
	w.done(w.pool.Import(t.Context(), oneKey(), 4, 0, coordinator.ValidatorOptions{}))
	restore()
	if s := must(w.pool.Summary(t.Context())); len(s.Validators) != 2 {
		t.Errorf("found %d of 2", len(s.Validators))
	}
}

func TestMembersHandOverToNoPendingReshareThatTheGuardianDidNotSign(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	c := w.create(four)[0]
	reshare := manifest.PendingReshare{Sharing: c.Sharing}
	reshare.Sharing.Generation, reshare.Sharing.Former, reshare.Sharing.Members = 1, c.Members, w.committee(5, 6, 7, 8)
	for _, m := range reshare.Sharing.Members {
		reshare.Receipts = append(reshare.Receipts, manifest.Sign(w.nodes[m.ID].stored().Identity, reshare.Sharing.Digest()))
	}
	conn := w.connect(1, c.Pool, consentOf(w.secret("pool.guardian", "guardian")))
	w.refused("did not approve", ask(conn, keyapi.Handover, keyapi.HandoverRequest{PendingReshare: reshare, SigningLimit: duty.Watermark{Target: 12}}))
}

// A thief of the pool key and one Byzantine operator: nothing in a new key's certificate shows that its members have the key.
func TestAForgedCertificateHidesNoValidator(t *testing.T) {
	t.Parallel()
	for range 10 { // the inventory hears operators in random order
		w := newWorld(t, 5, 10)
		restore := w.snapshot()
		real := w.create([]id{2, 3, 4, 5})[0]
		forged := *real
		forged.Members, forged.Receipts = nil, nil
		var keys []ed25519.PrivateKey
		for i := range id(4) {
			_, key, _ := ed25519.GenerateKey(nil)
			keys, forged.Members = append(keys, key), append(forged.Members, manifest.Member{ID: 100 + i, Identity: manifest.KeyOf(key)})
		}
		for _, key := range keys {
			forged.Receipts = append(forged.Receipts, manifest.Sign(key, forged.Digest()))
		}
		forged.Sign(w.secret("pool/"+coordinator.KeyFile, "pool"), nil)
		restore()
		dial := w.pool.Dial
		w.pool.Dial = func(ctx context.Context, record manifest.OperatorRecord) (*keyapi.Conn, error) {
			if record.ID == 0 {
				return nil, os.ErrNotExist
			}
			return dial(ctx, record)
		}
		w.tamper(1, func(step string, _ int) any { return showing(&forged, step) })
		must(w.pool.Summary(t.Context()))
		if exits, o, _ := w.pool.SignExits(t.Context(), nil); len(exits) == 0 {
			t.Errorf("the registry has members %v, for good; no exit: %v", w.pool.Validators()[0].Members.IDs(), o.Failed)
			return
		}
	}
}

// A thief of the pool key may have chosen its members.
func TestAFoundValidatorGetsNoDeposit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	restore := w.snapshot()
	w.create(four)
	w.ok(os.RemoveAll(filepath.Join(w.dir, "pool", coordinator.DepositsDir)))
	restore()
	if w.done(w.pool.Create(t.Context())); len(w.pool.Validators()) != 1 || w.deposits() != nil {
		t.Errorf("%d validators and %d deposits", len(w.pool.Validators()), len(w.deposits()))
	}
}
