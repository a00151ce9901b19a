package logkeeper

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// The second pool's log is held for a minute, as a long fold would hold it.
func TestALogThatIsSlowToReadHoldsUpNoOtherPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		first := testpool.Definition(4)
		second := testpool.Definition(4, func(d *manifest.PoolDefinition) { d.Name = "second" })
		for _, d := range []manifest.PoolDefinition{first, second} {
			if err := os.WriteFile(filepath.Join(folder, d.Name+".json"), d.Text(), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		var slow atomic.Bool
		k := New(Config{Folder: folder, Self: testpool.Record(1), Identity: testpool.Identity(1)})
		k.State(first.ID())
		// Holds is called as a reading ends, if the size has changed.
		k.Holds = func(int) {
			if slow.Swap(false) {
				time.Sleep(time.Minute)
			}
		}
		k.pools()[second.ID()].held = 1
		slow.Store(true)
		<-k.Changed()

		began := time.Now()
		k.Directories()
		k.StateSoon(second.ID())
		k.pools()[second.ID()].dropIfIdle()
		if !k.Admits(manifest.KeyOf(testpool.HotKey)) || k.StateSoon(first.ID()) == nil {
			t.Error("the first pool is not served")
		}
		if took := time.Since(began); took > readingPatience {
			t.Errorf("that took %v", took)
		}
		<-k.Changed()
		if len(k.Directories()) != 2 || k.StateInMemory(second.ID()) == nil {
			t.Error("the second pool is not served once its log is read")
		}
	})
}

// The second pool's log has been idle, and a peer's frame has it read again, which takes a minute.
func TestAPeersEntriesWaitForNoOtherPoolsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, 1, 2)
		k := m.keepers[1]
		second := testpool.Definition(4, func(d *manifest.PoolDefinition) { d.Name = "second" })
		must(t, os.WriteFile(filepath.Join(k.Folder, "second.json"), second.Text(), 0o600))
		k.State(poolID)
		k.State(second.ID())
		time.Sleep(idleLife)
		k.pools()[second.ID()].dropIfIdle()
		var slow atomic.Bool
		k.Holds = func(int) { // as a reading ends, if the size has changed
			if slow.Swap(false) {
				time.Sleep(time.Minute)
			}
		}
		k.pools()[second.ID()].held = 1
		slow.Store(true)

		m.run()
		m.keepers[2].send(1, message{Pool: second.ID()})
		synctest.Wait()
		m.keepers[2].grow(t, 1)
		time.Sleep(10 * readingPatience)
		if k.Head(poolID).Height != 1 {
			t.Error("the first pool's entry has not come")
		}
		time.Sleep(time.Minute)
	})
}
