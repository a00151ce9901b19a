package coordinator_test

import (
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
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

func (w *world) everyone() (ids []id) {
	for m := range w.nodes {
		ids = append(ids, m)
	}
	return ids
}

func (w *world) committee(ids ...id) (c manifest.Committee) {
	for _, m := range ids {
		c = append(c, w.nodes[m].record.Member())
	}
	return c
}

func (w *world) clusterFile() *manifest.ClusterFile {
	return must(manifest.LoadClusterFile(filepath.Join(w.dir, "pool", coordinator.ClusterFile)))
}

func (w *world) deposits() (all []deposit.Data) {
	for _, path := range must(filepath.Glob(filepath.Join(w.dir, "pool", coordinator.DepositsDir, "*", "deposit_data.json"))) {
		var depositBatch []deposit.Data
		w.ok(json.Unmarshal(must(os.ReadFile(path)), &depositBatch))
		for _, d := range depositBatch {
			w.ok(d.Verify())
		}
		all = append(all, depositBatch...)
	}
	return all
}

// snapshot returns what restores the whole folder, cluster file too.
func (w *world) snapshot() func() {
	path := filepath.Join(w.dir, "pool", coordinator.ClusterFile)
	registry := w.registry()
	file, err := os.ReadFile(path)
	return func() {
		if _ = os.Remove(path); err == nil {
			w.ok(os.WriteFile(path, file, 0o600))
		}
		w.reopen(registry)
	}
}

func (w *world) restoreWithoutDeposits(restore func()) {
	w.ok(os.RemoveAll(filepath.Join(w.dir, "pool", coordinator.DepositsDir)))
	restore()
}

// afterAnEviction returns a world in which operator 5 has taken the seat of 4, and the registry from before that.
func afterAnEviction(t *testing.T) (w *world, old []byte) {
	w = newWorld(t, 5, 10)
	w.create(four)
	old = w.registry()
	w.done(w.pool.Replace(t.Context(), 4, 5))
	return w, old
}

// failHandover runs a replacement in which the Handover step reaches only these members.
func (w *world) failHandover(reached ...id) {
	w.cut("handover", slices.DeleteFunc(w.everyone(), func(m id) bool { return slices.Contains(reached, m) })...)
	must(w.pool.Replace(w.Context(), 4, 5))
	w.hooks(nil, nil)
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
	w.cut("commit", w.everyone()...)
	must(w.pool.Import(w.Context(), keys, 4, 100, coordinator.ValidatorOptions{}))
	w.hooks(nil, nil)
	return w.certificateOf(keys[0].Secret.PublicKey())
}

// importAndLose imports a key to the first four operators, which then all lose their shares.
func (w *world) importAndLose(keys []coordinator.WholeKey) *manifest.Certificate {
	w.cut("commit", four...)
	must(w.pool.Import(w.Context(), keys, 4, 0, coordinator.ValidatorOptions{}))
	w.hooks(nil, nil)
	c := w.pool.Validators()[0]
	w.dropPending(c.Ticket, four...)
	must(w.pool.Discard(w.Context()))
	return c
}

func (w *world) clearDoppelgangerChecks() {
	for _, n := range w.nodes {
		if p := n.current(); p != nil {
			w.ok(p.ShareDB.Update(func(c *sharedb.Contents) bool {
				for key := range c.Validators {
					c.Change(key, func(v *sharedb.ValidatorShares) { v.Doppelganger = sharedb.DoppelgangerCheck{} })
				}
				return true
			}))
		}
	}
}

func (w *world) inService(c *manifest.Certificate) (ids []id) {
	for _, m := range c.Members {
		if v, ok := w.nodes[m.ID].stored().Validators[c.PublicKey]; ok && v.Held() && v.Newest().Digest() == c.Digest() {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

func overlap(a, b *manifest.Certificate) bool {
	return slices.ContainsFunc(a.Members, func(m manifest.Member) bool { return b.Members.Place(m.ID) >= 0 })
}

// awaitService gives so many members time to hear of a certificate, which they may never do.
func (w *world) awaitService(c *manifest.Certificate, members int, limit time.Duration) {
	const pause = 100 * time.Millisecond
	for waited := time.Duration(0); waited < limit && len(w.inService(c)) < members; waited += pause {
		time.Sleep(pause)
	}
}

// notBoth fails if two committees of four can each sign with one key.
func (w *world) notBoth(first, second *manifest.Certificate) {
	w.Helper()
	if a, b := w.inService(first), w.inService(second); len(a) >= 3 && len(b) >= 3 {
		w.Errorf("%v serve the key from epoch %d, and %v from %d", a, first.LowWatermark.Target, b, second.LowWatermark.Target)
	}
}
