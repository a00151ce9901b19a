package coordinator_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// tellAndKill lets one commit through to a member, which dies before it can pass that on.
func (w *world) tellAndKill(m id, c *manifest.Certificate) {
	w.hooks(func(_, _ id, _ []byte) []byte { return nil }, nil)
	w.ok(ask(w.connect(m, c.Pool, nil), keyapi.Commit, *c))
	w.nodes[m].kill()
	w.hooks(nil, nil)
}

// No backup, and a current cluster file. One Byzantine operator, one old disk, and two members that are down for a while.
func TestASecondDealingForgetsNoCertificate(t *testing.T) {
	t.Parallel()
	for range 10 {
		w, keys := newWorld(t, 40, 10), oneKey()
		first := w.uncommitted(keys)
		ids := first.Members.IDs()
		w.dropPending(first.Ticket, ids[0])
		w.deny(ids[1], "survey", "discard")
		w.nodes[ids[2]].kill()
		w.nodes[ids[3]].kill()
		must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{})) // fails, and has made a plan of it
		must(w.pool.Discard(t.Context()))
		must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
		second := w.certificateOf(first.PublicKey)
		if second == nil || overlap(first, second) {
			continue
		}
		w.ok(ask(w.connect(ids[1], first.Pool, nil), keyapi.Commit, *first))
		w.nodes[ids[2]].start()
		w.nodes[ids[3]].start()
		w.awaitService(first, 3, 5*time.Second)
		w.notBoth(first, second)
		return
	}
}

// Nobody is Byzantine, and one member is down. The inventory retires three members, since a resize took their last seat.
func TestAnImportAsksRetiredOperatorsToo(t *testing.T) {
	t.Parallel()
	for range 20 {
		w, keys := newWorld(t, 8, 1), oneKey()
		w.create([]id{1, 2, 3, 4, 5, 6, 7})
		restore := w.snapshot()
		w.done(w.pool.Resize(t.Context(), nil, 4))
		w.epoch.Add(2)
		first := w.uncommitted(keys) // to the three that left, and 8
		w.tellAndKill(8, first)
		restore()
		must(w.pool.Summary(t.Context()))
		for m := id(9); m <= 12; m++ {
			w.join(m, 1)
		}
		must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
		second := w.certificateOf(first.PublicKey)
		if second == nil {
			continue
		}
		w.nodes[8].start()
		if second.Digest() != first.Digest() {
			w.awaitService(first, 3, 5*time.Second)
			w.notBoth(first, second)
		}
		return
	}
}

// Nobody is Byzantine. The commit reached one member, which was down during the second import. Then the same backup is
// restored again.
func TestADeadCertificateHidesNoLiveImport(t *testing.T) {
	t.Parallel()
	for range 10 {
		w, keys := newWorld(t, 40, 10), oneKey()
		restore := w.snapshot()
		first := w.uncommitted(keys)
		w.tellAndKill(first.Members[0].ID, first)
		restore()
		if must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{})).Err() != nil {
			continue
		}
		second := w.certificateOf(first.PublicKey)
		w.nodes[first.Members[0].ID].start()
		for range 30 { // the inventory hears operators in random order
			restore()
			must(w.pool.Summary(t.Context()))
			if exits, o, _ := w.pool.SignExits(t.Context(), nil); len(exits) == 0 {
				t.Fatalf("%v serve it; the registry has %v, of which %v serve it; no exit: %v", w.inService(second), w.pool.Validators()[0].Members.IDs(), w.inService(first), o.Failed)
			}
		}
		return
	}
}

// Nobody is Byzantine. The registry is from before a second dealing, and the cluster file is current.
func TestAnOldRegistryDropsTheDeadDealing(t *testing.T) {
	t.Parallel()
	w, keys := newWorld(t, 5, 10), oneKey()
	first := w.uncommitted(keys)
	old := w.registry()
	w.dropPending(first.Ticket, first.Members[:2].IDs()...)
	w.done(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
	w.epoch.Store(110)
	w.clearDoppelgangerChecks()
	w.reopen(old)
	s := must(w.pool.Summary(t.Context()))
	if o := must(w.pool.Replace(t.Context(), first.Members[0].ID)); o.Err() != nil {
		file := w.clusterFile()
		t.Errorf("status: %d signing; %d hold the shares that cluster.json now lists; replace: %v", s.Validators[0].Signing, len(w.signers(file.Validators[0])), o)
	}
}

// A thief of the pool key, and no Byzantine operator: it has four other operators make a key under a funded validator's ticket.
func TestAnotherKeyWithItsTicketHidesNoValidator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	restore := w.snapshot()
	funded := w.create(four)[0]
	session := dkg.Session{ValidatorParameters: funded.ValidatorParameters, Ticket: funded.Ticket}
	session.Members = w.committee(5, 6, 7, 8)
	must(w.finish(session, w.openEverywhere(session, nil), funded.LowWatermark))
	for range 30 {
		restore()
		must(w.pool.Summary(t.Context()))
		if _, o, _ := w.pool.SignExits(t.Context(), nil); w.certificateOf(funded.PublicKey) == nil {
			t.Fatalf("the funded validator is not in the registry; exit --all: %d done, error %v", o.Done, o.Err())
		}
	}
}

// The Byzantine operator alone had the commit. It hides that until the others have dropped their shares.
func TestALateFalseAnswerBlocksNoImportForGood(t *testing.T) {
	t.Parallel()
	w, keys := newWorld(t, 4, 10), oneKey()
	restore := w.snapshot()
	first := w.uncommitted(keys)
	restore()
	lists := 0
	w.tamper(4, func(step string, _ int) any {
		if step == "list" {
			lists++
		}
		if lists != 2 {
			return nil
		}
		return showing(first, step)
	})
	must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
	must(w.pool.Discard(t.Context()))
	if o := must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{})); o.Err() != nil {
		t.Error(o)
	}
}

func TestAResharingWarnsOfADepositThatMayBeSent(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	w.cut("commit", 4)
	must(w.pool.Create(t.Context()))
	w.hooks(nil, nil)
	restore := w.snapshot()
	w.done(w.pool.Create(t.Context())) // and its deposit is sent
	w.restoreWithoutDeposits(restore)
	if o := w.done(w.pool.Replace(t.Context(), 4)); len(w.deposits()) > 0 && !strings.Contains(o.String(), "sent already") {
		t.Errorf("%s is written again; it says %q", o.Deposits, o)
	}
}

// The power fails in a second attempt or batch: the registry has a deposit that is in no file yet.
func TestADepositThatWasInNoDepositBatchComesWithAWarning(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	w.ok(w.pool.Plan([][]id{four, {5, 6, 7, 8}}, coordinator.ValidatorOptions{}))
	var crashed []byte
	w.hooks(nil, func(of id, toPool bool, b []byte) error {
		if of == 8 && !toPool && asksFor(b, "commit") {
			crashed = w.registry()
			return errors.New("connection reset")
		}
		return nil
	})
	must(w.pool.Create(t.Context()))
	w.hooks(nil, nil)
	w.nodes[8].kill()
	for range 2 { // after the crash, and after a restore of the folder as the crash left it
		w.restoreWithoutDeposits(func() { w.reopen(crashed) })
		if o := must(w.pool.Create(t.Context())); len(w.deposits()) > 0 && !strings.Contains(o.String(), "sent already") {
			t.Errorf("%d deposit in deposit_data.json, and no warning", len(w.deposits()))
		}
	}
}

// Nobody is Byzantine, and nobody down. The operators raised their capacity after the backup.
func TestAnImportRefusesWhenListsAreCutShort(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 1)
	restore := w.snapshot()
	for _, n := range w.nodes {
		n.record.Capacity, n.record.Sequence = 60, n.record.Sequence+1
		n.record = must(n.record.Sign(n.stored().Identity))
		w.ok(n.current().ShareDB.Update(func(c *sharedb.Contents) bool { c.Record = n.record; return true }))
		w.ok(w.pool.Add(n.record))
	}
	var keys []coordinator.WholeKey
	for range 40 {
		keys = append(keys, oneKey()...)
	}
	w.done(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
	firsts := w.pool.Validators()
	restore()
	for m := id(5); m <= 8; m++ {
		w.join(m, 60)
	}
	o, err := w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{})
	if err != nil {
		w.refused("--first-time", err)
		return
	}
	twice := slices.DeleteFunc(firsts, func(c *manifest.Certificate) bool {
		second := w.certificateOf(c.PublicKey)
		return second.Digest() == c.Digest() || len(w.inService(c)) < 3 || len(w.inService(second)) < 3
	})
	if len(twice) > 0 {
		t.Errorf("%d done, error %v; %d keys have two committees", o.Done, o.Err(), len(twice))
	}
}

func TestTheClusterFileStandsInForSilentMembers(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	old := w.registry()
	w.create(four)
	if w.reopen(old); len(w.pool.Validators()) != 1 {
		t.Error("the cluster file's validator was not taken in")
	}
}

func TestAnEditedClusterFileIsNotTakenIn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	old := w.registry()
	w.create(four)
	path := filepath.Join(w.dir, "pool", coordinator.ClusterFile)
	file := must(manifest.LoadClusterFile(path))
	file.Validators[0].Graffiti = "edited"
	w.ok(manifest.Save(path, file))
	if w.reopen(old); len(w.pool.Validators()) != 0 {
		t.Error("an edited certificate was taken in")
	}
}

func TestOtherMembersUnderAPlansTicketGetNoDeposit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 8, 10)
	w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
	session := w.planned()
	session.Members = w.committee(5, 6, 7, 8)
	thiefs := must(w.finish(session, w.openEverywhere(session, nil), duty.Watermark{}))
	must(w.pool.Create(t.Context()))
	for _, path := range must(filepath.Glob(filepath.Join(w.dir, "pool", coordinator.DepositsDir, "*", "*.json"))) {
		if bytes.Contains(must(os.ReadFile(path)), fmt.Appendf(nil, "%x", thiefs.PublicKey[:])) {
			t.Errorf("%s funds the thief's key", path)
		}
	}
}

func TestASecondDealingRevivesNoDeadCommittee(t *testing.T) {
	t.Parallel()
	for range 10 {
		w, keys := newWorld(t, 40, 10), oneKey()
		older := w.snapshot()
		first := w.uncommitted(keys)
		newer := w.snapshot()
		older()
		w.done(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
		second := w.certificateOf(first.PublicKey)
		if overlap(first, second) {
			continue
		}
		newer()
		must(w.pool.Import(t.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
		if third := w.certificateOf(first.PublicKey); third.Digest() != second.Digest() {
			w.awaitService(third, 3, 5*time.Second)
			w.notBoth(third, second)
		}
		return
	}
}

func TestASecondDealingRefusesWhileOthersMayHoldTheKey(t *testing.T) {
	t.Parallel()
	w, keys := newWorld(t, 4, 10), oneKey()
	lost := w.importAndLose(keys)
	refuses := func(why string) {
		t.Helper()
		o := must(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
		if !strings.Contains(o.String(), why) || len(w.nodes[1].shares(lost.PublicKey)) > 0 {
			t.Errorf("%d done, and it says %q, not %q", o.Done, o, why)
		}
	}
	w.join(5, 10)
	w.join(6, 10)

	honest := w.pool.Dial
	w.claim(lost.PublicKey, keyapi.Holding{}, 5)
	refuses("other operators hold some")
	w.pool.Dial = honest

	w.nodes[5].kill()
	w.nodes[6].kill()
	refuses("--first-time")
	w.pool.FirstTime = true
	w.done(w.pool.Import(t.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
}
