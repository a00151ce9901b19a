package coordinator_test

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/clusterfile"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func (w *world) refused(want string, err error) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		w.Errorf("got %v, want %q", err, want)
	}
}

// fails expects a command to leave a validator undone, and to say why.
func (w *world) fails(want string, o *coordinator.Outcome) {
	w.Helper()
	if o.Err() == nil || !strings.Contains(o.String(), want) {
		w.Errorf("%d validators are done, and the command does not say %q:\n%v", o.Done, want, o)
	}
}

func blamed(o *coordinator.Outcome) (ids []id) {
	for _, b := range o.Blamed {
		ids = append(ids, b.Operator.ID)
	}
	return ids
}

func (w *world) committee(ids ...id) (c manifest.Committee) {
	for _, m := range ids {
		c = append(c, w.nodes[m].record.Member())
	}
	return c
}

// clusterFile reads and verifies the pool's cluster file.
func (w *world) clusterFile() *clusterfile.File {
	w.Helper()
	file := must(clusterfile.Load(w.path("pool", coordinator.ClusterFile)))
	_, err := file.Verify(func() {})
	w.ok(err)
	return file
}

// deposits returns those that the pool has written as fresh ones.
func (w *world) deposits() (all []deposit.Data) {
	for _, path := range must(filepath.Glob(w.path("pool", coordinator.DepositsDir, "*", "deposit_data.json"))) {
		var batch []deposit.Data
		w.ok(json.Unmarshal(must(os.ReadFile(path)), &batch))
		for _, d := range batch {
			w.ok(d.Verify())
		}
		all = append(all, batch...)
	}
	return all
}

// restoreFolder is reopen for a backup that has no deposits either.
func (w *world) restoreFolder(store []byte) {
	w.ok(os.RemoveAll(w.path("pool", coordinator.DepositsDir)))
	w.reopen(store)
}

func (w *world) status() coordinator.Summary { return must(w.pool.Summary(w.Context())) }

func (w *world) refresh() *coordinator.Outcome { return must(w.pool.Refresh(w.Context(), nil)) }

func (w *world) importKeys(keys []coordinator.WholeKey, first duty.Epoch) (*coordinator.Outcome, error) {
	return w.pool.Import(w.Context(), keys, 4, first, coordinator.ValidatorOptions{})
}

// allCanExit fails unless the pool has so many validators, and the members sign a valid exit for each.
func (w *world) allCanExit(count int) {
	w.Helper()
	exits, o, err := w.pool.SignExits(w.Context(), nil)
	w.done(o, err)
	if len(exits) != count {
		w.Fatalf("%d exits, want %d", len(exits), count)
	}
	for i, exit := range exits {
		root := w.chain.ExitRoot(exit.Message.Epoch, exit.Message.Index)
		if !tbls.Verify(w.pool.Validators()[i].PublicKey, tbls.Hash(root[:]), exit.Signature) {
			w.Errorf("exit %d does not verify", i)
		}
	}
}

// afterAnEviction has operator 5 take the seat of 4, and returns the store from before that.
func (w *world) afterAnEviction() (old []byte) {
	w.create(four)
	old = w.store()
	w.done(w.pool.Replace(w.Context(), 4, 5))
	return old
}

// cutAt runs a command whose connections to these operators break at a step. With none named, all break.
func (w *world) cutAt(step string, whom []id, command func()) {
	w.hooks(nil, func(of id, toPool bool, b []byte) error {
		if !toPool && asksFor(b, step) && (whom == nil || slices.Contains(whom, of)) {
			return errors.New("connection reset")
		}
		return nil
	})
	command()
	w.hooks(nil, nil)
}

// asksFor reports whether a message on a pool's connection, with its length before it, is a request for a step.
func asksFor(message []byte, step string) bool {
	r, err := keyapi.RequestFormat.Decode(message[4:])
	return err == nil && r.Step == step
}

// failHandover runs a replacement in which the Handover step reaches only these members, and they reach no other.
func (w *world) failHandover(reached ...id) {
	w.losesPassedOn.Store(true)
	others := slices.DeleteFunc(w.everyone(), func(m id) bool { return slices.Contains(reached, m) })
	w.cutAt(keyapi.Handover.Name, others, func() { must(w.pool.Replace(w.Context(), 4, 5)) })
}

func oneKey() []coordinator.WholeKey {
	return []coordinator.WholeKey{{Secret: must(tbls.GenerateKey(rand.Reader))}}
}

func (w *world) certificateOf(key tbls.PublicKey) *manifest.Certificate {
	for _, c := range w.pool.Validators() {
		if c.PublicKey == key {
			return c
		}
	}
	return nil
}

// uncommitted imports a key whose certificate reaches nobody.
func (w *world) uncommitted(keys []coordinator.WholeKey) *manifest.Certificate {
	w.cutAt(keyapi.Commit.Name, nil, func() { must(w.importKeys(keys, 100)) })
	return w.certificateOf(keys[0].Secret.PublicKey())
}

// losePending stands for an old disk.
func (w *world) losePending(operators ...id) {
	for _, m := range operators {
		w.nodes[m].change(func(c *sharedb.Contents) { clear(c.Pending) })
	}
}

func (w *world) setDoppelganger(m id, to sharedb.DoppelgangerCheck) {
	w.nodes[m].change(func(c *sharedb.Contents) {
		for key := range c.Validators {
			c.Change(key, func(v *sharedb.ValidatorShares) { v.Doppelganger = to })
		}
	})
}

func (w *world) clearDoppelgangerChecks() {
	for m, n := range w.nodes {
		if n.current() != nil {
			w.setDoppelganger(m, sharedb.PassedCheck())
		}
	}
}

// eraseOldShares has every running operator do what its chain follower does once a new generation has begun.
func (w *world) eraseOldShares() {
	for range 2 { // the first round asks for proofs
		w.eraseWhatIsProved()
		time.Sleep(time.Second)
	}
}

func (w *world) eraseWhatIsProved() {
	for _, n := range w.nodes {
		if p := n.current(); p != nil {
			proved := p.Proved(w.Context(), slices.Collect(maps.Values(p.ShareDB.Contents().Replaced())), w.epoch())
			n.change(func(c *sharedb.Contents) { c.Erase(proved) })
		}
	}
}

// oneCommittee fails if operators hold shares, even pending ones, of one generation of a key for two lists of members.
func (w *world) oneCommittee(key tbls.PublicKey) {
	w.Helper()
	lists := map[uint32][]id{}
	for _, n := range w.nodes {
		stored := n.stored()
		var sharings []manifest.Sharing
		for _, held := range stored.Validators[key].Generations {
			sharings = append(sharings, held.Sharing)
		}
		for _, p := range stored.Pending {
			if p.PublicKey == key && p.Generation == 0 {
				sharings = append(sharings, p.Sharing)
			}
		}
		for _, s := range sharings {
			if other, seen := lists[s.Generation]; seen && !slices.Equal(other, s.Members.IDs()) {
				w.Fatalf("generation %d is with %v, and with %v", s.Generation, other, s.Members.IDs())
			}
			lists[s.Generation] = s.Members.IDs()
		}
	}
	if len(lists) == 0 {
		w.Fatal("nobody holds the key")
	}
}
