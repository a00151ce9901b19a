package coordinator_test

import (
	"crypto/ed25519"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// In the tests of this file, operators serve two pools.

// neighbour returns the world as a second pool sees it, which has the same guardian.
func (w *world) neighbour(operators ...id) *world {
	definition := w.initPool("other", "guardian", operators)
	for _, m := range operators {
		w.ok(manifest.Save(filepath.Join(w.nodes[m].folder, "other.json"), definition))
	}
	time.Sleep(time.Minute)
	return &world{T: w.T, dir: w.dir, chain: w.chain, ledger: w.ledger, nodes: w.nodes, pool: w.open("other")}
}

// Another pool seats a stranger with operator 5's id beside operator 1.
func TestAnotherPoolCannotTakeAnOperatorsID(t *testing.T) {
	shape{operators: 5, strangers: 1}.run(t, func(w *world) {
		w.create(four)
		for _, n := range w.nodes {
			n.kill()
			n.last.running.Wait()
		}
		squatter := w.nodes[6]
		squatter.record.ID = 5
		squatter.record, squatter.disk = must(squatter.record.Sign(squatter.identity)), memdisk.New()
		squatter.folder = w.path("squatter")
		must(sharedb.Create(squatter.disk, password, vault.Light, sharedb.NewContents(squatter.identity, squatter.record)))
		for _, n := range w.nodes {
			n.start()
		}
		other := w.neighbour(1, 2, 3, 6)
		w.ok(other.pool.Plan([][]id{{1, 2, 3, 5}}, planner.ValidatorOptions{}))
		w.done(other.pool.Create(w.Context()))

		o := w.done(w.pool.Replace(w.Context(), 4, 5))
		if got := w.signers(w.validators()[0]); len(got) != 4 || len(o.Blamed) > 0 || squatter.stored().Count().Validators != 1 {
			w.Errorf("no member is faulty, yet only %v hold a share, or the stranger has no seat\n%v", got, o)
		}
	})
}

func TestAnOperatorKeepsToItsOwnConditions(t *testing.T) {
	shape{operators: 5, capacity: 2}.run(t, func(w *world) {
		c := w.create(four)[0]
		session := w.mandated(four)
		conn := w.connect(1, w.pool.Folder().HotKey())
		elsewhere := session
		elsewhere.Credentials = must(deposit.NewCredentials(deposit.Execution, duty.Address{9}))
		w.refused("not what the guardian has mandated", ask(conn, keyapi.Open, keyapi.Opening{Session: elsewhere}))
		w.refused("the address in the pool's definition", w.order(mandate.Order{Create: &mandate.Create{
			Scheme: mandate.SchemeBLS, Credentials: elsewhere.Credentials, Gwei: elsewhere.Gwei,
			Keys: []mandate.NewKey{{ValidatorID: manifest.Digest{1}, Members: four}},
		}}))
		_, impostor, _ := ed25519.GenerateKey(nil)
		w.refused("not admitted", ask(conn, keyapi.Meet, must(w.nodes[2].record.Sign(impostor))))

		// An operator does not answer a pool that it does not serve, and tells no pool about another pool's validators.
		other := w.neighbour(four...)
		w.refused("refused", errorOf(w.nodes[5].call(other.pool.Definition().HotKey, false)))
		theirs := other.connect(1, other.pool.Folder().HotKey())
		exit := must(w.pool.State().Draft(time.Now(), w.exitOrder()))
		exit[0].Pool, exit[0].Exit.HotKey = other.pool.State().Pool, mandate.Ed25519(other.pool.Definition().HotKey)
		mandate.SignAll(exit, must(folder.LoadGuardianKey(w.path("guardian"), password)))
		_ = ask(theirs, keyapi.ShowExits, exit[0])
		w.refused("no share", ask(theirs, keyapi.Exit, keyapi.ExitOrder{PublicKey: c.PublicKey}))
		w.refused("mandate", ask(theirs, keyapi.Open, keyapi.Opening{Session: session}))
		if h := must(put(theirs, keyapi.Survey, c.PublicKey)); h.Shares != nil || h.Certified != nil {
			w.Errorf("another pool is told %+v", h)
		}

		must(w.pool.Discard(w.Context()))
		w.plan(four, four)
		o := must(w.pool.Create(w.Context()))
		w.fails("capacity of 2", o)
		w.equal("done", o.Done, 1)
	})
}

// stopACutOffImport leaves two members with pending shares of a key, which its owner has then stopped as advised.
func stopACutOffImport(w *world) (other *world, r rivals) {
	other = w.neighbour(four...)
	r = rivals{w, other.pool, wholeKeys(1)}
	w.cutAt(keyapi.Store.Name, []id{3, 4}, func() { must(w.importKeys(r.keys)) })
	w.refused("splitkey pool stop", errorOf(other.importKeys(r.keys)))
	r.stop()
	w.equal("released", r.release(), 1)
	return other, r
}

func TestTheAdviceOnAnotherPoolsPendingShareLeadsToAnImport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		other, r := stopACutOffImport(w)
		if o := must(other.importKeys(r.keys)); o.Err() != nil {
			w.fails("wait", o)
			w.pass(poolstate.MaxExpiry)
		}
		w.done(other.importKeys(r.keys))
	})
}

func TestAStoppedImportThatWasCutOffHoldsUpNoOtherPool(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		other, r := stopACutOffImport(w)
		w.done(other.importKeys(r.keys))
	})
}
