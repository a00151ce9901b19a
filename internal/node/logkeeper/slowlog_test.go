package logkeeper

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// secondPoolsKeys tells the second pool's log from the first's by its size.
const secondPoolsKeys = 7

// startWithSecondPool returns a keeper that serves two pools, and a function that gives the second its validators.
func (w *world) startWithSecondPool(changes ...func(*Config)) (k *running, id manifest.Digest, fill func()) {
	second := testpool.New(testpool.Definition(4, func(d *manifest.PoolDefinition) { d.Name = "second" }))
	folder := folderOf(w, definition)
	must(w, os.WriteFile(filepath.Join(folder, "second.json"), second.State.Definition.Text(), 0o600))
	return w.start(1, folder, changes...), second.State.Pool, func() {
		(&world{T: w.T, Pool: second, ledger: w.ledger}).create(secondPoolsKeys)
	}
}

// holdSecondPool holds the second pool's log for an hour once it has its validators, as a long fold would.
func holdSecondPool(held *atomic.Bool) func(*Config) {
	return func(c *Config) {
		c.Holds = func(more int) {
			if more == secondPoolsKeys*bytesEach {
				held.Store(true)
				time.Sleep(time.Hour)
				held.Store(false)
			}
		}
	}
}

func TestALogThatIsSlowToLoadHoldsUpNoOtherPool(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		var slow atomic.Bool
		k := w.start(1, "", func(c *Config) {
			c.Spec = func() duty.ChainSpec { // a pool asks for it as it begins to load its files
				if slow.Swap(false) {
					time.Sleep(time.Minute)
				}
				return duty.ChainSpec{}
			}
		})
		second := testpool.Definition(4, func(d *manifest.PoolDefinition) { d.Name = "second" })
		slow.Store(true)
		must(w, os.WriteFile(filepath.Join(k.Folder, "second.json"), second.Text(), 0o600))
		w.pass(2 * scanLife)

		began := time.Now()
		k.Directories()
		k.Health()
		if k.Head(second.ID()) != nil || len(k.Pools()) != 2 {
			w.Fatal("the second pool is not loading")
		}
		if !k.Admits(manifest.KeyOf(testpool.HotKey)) || k.Head(poolID) == nil {
			w.Error("the first pool is not served")
		}
		if took := time.Since(began); took > loadingPatience {
			w.Errorf("that took %v", took)
		}
		if w.create(1); k.Head(poolID).Count() != 1 {
			w.Error("the first pool's record has not come")
		}
		if w.pass(time.Minute); len(k.Directories()) != 2 || k.Head(second.ID()) == nil {
			w.Error("the second pool is not served once its log is read")
		}
	})
}

func TestAPoolsRecordsAndViewsWaitForNoOtherPoolsFold(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		var held atomic.Bool
		k, second, fill := w.startWithSecondPool(holdSecondPool(&held))
		fill()
		w.create(1)
		w.finalise()
		began := time.Now()
		_, err := k.View(w.Context(), poolID, w.epoch())
		if !held.Load() || err != nil || time.Since(began) > time.Second || k.Final(poolID).Count() != 1 {
			w.Errorf("the second pool is held: %v. The first has %d validators final, and its view took %v: %v",
				held.Load(), k.Final(poolID).Count(), time.Since(began), err)
		}
		if w.pass(time.Hour); k.Final(second).Count() != secondPoolsKeys {
			w.Error("the second pool is not served once its log is folded")
		}
	})
}
