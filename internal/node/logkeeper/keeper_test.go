package logkeeper

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/allocation"
	"github.com/splitkey/splitkey/internal/lab/samples"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

var (
	definition = testpool.Definition(6)
	poolID     = definition.ID()
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newFolder(t testing.TB) string {
	folder := t.TempDir()
	must(t, os.WriteFile(filepath.Join(folder, "tidewell.json"), definition.Text(), 0o600))
	return folder
}

func newKeeper(folder string, id cluster.OperatorID, peers Peers) *Keeper {
	return New(Config{Folder: folder, Self: testpool.Record(id), Identity: testpool.Identity(id), Peers: peers})
}

// grow appends full mandates for new keys.
func (k *Keeper) grow(t testing.TB, entries int) {
	t.Helper()
	must(t, k.with(poolID, func(log *poollog.Log) error {
		for range entries {
			tickets := make([]manifest.Digest, poollog.MaxItems)
			for i := range tickets {
				tickets[i] = manifest.Digest{byte(log.State().Height), byte(i)}
			}
			must(t, testpool.Order(log, testpool.Create(testpool.IDs(1, 4), tickets...)))
		}
		return nil
	}))
}

func (k *Keeper) nameHotKey(t *testing.T, key manifest.Key) {
	t.Helper()
	must(t, k.with(poolID, func(log *poollog.Log) error {
		order := poollog.Order{HotKey: &poollog.HotKey{Number: poollog.MomentOf(time.Now()), Key: key}}
		return log.Hear(*testpool.Mandate(log.State(), order))
	}))
}

// mesh links some running keepers, all to all.
type mesh struct {
	t       *testing.T
	keepers map[cluster.OperatorID]*Keeper
	mu      sync.Mutex
	frames  map[[2]cluster.OperatorID]int // by sender and receiver
	bytes   int
}

type meshPeers struct {
	*mesh
	self cluster.OperatorID
}

func (p meshPeers) Send(to cluster.OperatorID, frame []byte) {
	if len(frame) > wire.SmallFrame {
		p.t.Errorf("a frame of %d bytes", len(frame))
	}
	p.mu.Lock()
	p.frames[[2]cluster.OperatorID{p.self, to}]++
	p.bytes += len(frame)
	p.mu.Unlock()
	p.keepers[to].Frame(p.self, frame)
}

func (p meshPeers) Identities() map[cluster.OperatorID]manifest.Key {
	identities := map[cluster.OperatorID]manifest.Key{}
	for id, k := range p.keepers {
		if id != p.self {
			identities[id] = k.Self.Identity
		}
	}
	return identities
}

func newMesh(t *testing.T, ids ...cluster.OperatorID) *mesh {
	m := &mesh{t: t, keepers: map[cluster.OperatorID]*Keeper{}, frames: map[[2]cluster.OperatorID]int{}}
	for _, id := range ids {
		m.keepers[id] = newKeeper(newFolder(t), id, meshPeers{m, id})
	}
	return m
}

func (m *mesh) run() {
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, k := range m.keepers {
		running.Go(func() { k.Run(ctx) })
	}
	m.t.Cleanup(func() {
		stop()
		running.Wait()
	})
}

func TestEntriesAndNoticesPassBetweenPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const entries, stranger = 12, 77
		m := newMesh(t, 1, 2, 3, 4, 5, stranger)
		must(t, os.Remove(filepath.Join(m.keepers[stranger].Folder, "tidewell.json")))
		for _, id := range testpool.IDs(1, 4) {
			m.keepers[id].grow(t, entries)
		}
		newHotKey := manifest.KeyOf(testpool.Key("new"))
		time.Sleep(time.Second)
		m.keepers[2].nameHotKey(t, newHotKey)
		m.run()
		time.Sleep(6 * time.Second)
		for _, id := range testpool.IDs(1, 5) {
			k := m.keepers[id]
			hasNewKey := k.Access(poolID, newHotKey) == Hot && !k.Admits(manifest.KeyOf(testpool.HotKey))
			if k.State(poolID).Height != entries || !hasNewKey {
				t.Errorf("operator %d has %d entries, or the old hot key", id, k.State(poolID).Height)
			}
		}
		log := testpool.Must(os.Stat(filepath.Join(m.keepers[5].Folder, fmt.Sprintf("%x.log", poolID[:]))))
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.bytes > int(log.Size())*3/2 {
			t.Errorf("%d bytes were sent, to bring one operator a log of %d", m.bytes, log.Size())
		}
		if m.frames[[2]cluster.OperatorID{1, stranger}] > 0 {
			t.Error("an operator of another pool has learnt the pool's id")
		}
	})
}

func TestALyingPeerNeitherPlantsAnEntryNorKeepsOthersOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, 1, 2, 3)
		m.keepers[2].grow(t, 3)
		m.run()
		liar := meshPeers{m, 3}
		state := m.keepers[1].State(poolID)
		retire := testpool.Mandate(state, poollog.Order{Retire: testpool.IDs(6, 6)})
		planted := testpool.Decide(state, poollog.Change{Mandate: retire})
		planted.Quorum.Votes = planted.Quorum.Votes[1:]
		for range 400 {
			for _, msg := range []message{
				{Pool: poolID, Holds: &holding{Head: poollog.Head{Height: 1 << 60}}},
				{Pool: poolID, Holds: &holding{Head: poollog.Head{Entry: poolID}, Asks: true}},
				{Pool: poolID, Entries: []poollog.Decided{planted}},
			} {
				liar.Send(1, MessageFormat.Append([]byte{Tag}, &msg))
			}
			time.Sleep(10 * time.Millisecond)
		}
		if got := m.keepers[1].State(poolID); got.Entry != m.keepers[2].State(poolID).Entry {
			t.Errorf("it has %d entries, and has retired %v", got.Height, got.Retired)
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		if answers := m.frames[[2]cluster.OperatorID{1, 3}]; answers > 20 {
			t.Errorf("400 requests in four seconds got %d frames", answers)
		}
	})
}

func TestAnIdleLogLeavesMemoryAndComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMesh(t, 1)
		k := m.keepers[1]
		k.grow(t, 2)
		m.run()
		time.Sleep(idleLife + announceAgain)
		synctest.Wait()
		if k.Access(poolID, manifest.KeyOf(testpool.HotKey)) != Hot || k.pools()[poolID].log != nil {
			t.Error("the log is still in memory, or a call has brought it back")
		}
		k.grow(t, 1)
		if got := newKeeper(k.Folder, 1, nil).State(poolID).Height; got != 3 {
			t.Errorf("the disk has %d entries", got)
		}
	})
}

func TestADamagedFileCostsOnlyWhatItHeld(t *testing.T) {
	for name, c := range map[string]struct {
		damage func([]byte) []byte
		left   uint64
	}{
		"cut short":       {func(b []byte) []byte { return b[:len(b)-1] }, 2},
		"a torn addition": {func(b []byte) []byte { return append(b, b[:100]...) }, 3},
		"a flipped bit":   {func(b []byte) []byte { b[len(b)/2] ^= 1; return b }, 1},
		"zeros":           {func(b []byte) []byte { return make([]byte, len(b)) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			folder := newFolder(t)
			k := newKeeper(folder, 1, nil)
			k.grow(t, 3)
			k.nameHotKey(t, manifest.Key{1})
			for _, file := range []string{"%x.log", "%x.notes"} {
				path := filepath.Join(folder, fmt.Sprintf(file, poolID[:]))
				must(t, os.WriteFile(path, c.damage(testpool.Must(os.ReadFile(path))), 0o600))
			}
			k = newKeeper(folder, 1, nil)
			if got := k.State(poolID).Height; got != c.left {
				t.Errorf("%d entries are left, want %d", got, c.left)
			}
			k.grow(t, 2)
			if got := newKeeper(folder, 1, nil).State(poolID).Height; got != c.left+2 {
				t.Errorf("%d entries after two more", got)
			}
		})
	}
}

func TestAPoolIsServedWhileItsDefinitionIsInTheFolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(newFolder(t), 1, nil)
		reader := manifest.KeyOf(manifest.ReaderKey(poolID))
		if k.Access(poolID, reader) != Reader || k.Admits(manifest.KeyOf(testpool.GuardianKey)) {
			t.Error("the reader key is refused, or a stranger is admitted")
		}
		other := testpool.Definition(4)
		must(t, os.WriteFile(filepath.Join(k.Folder, "tidewell.json"), other.Text(), 0o600))
		time.Sleep(2 * scanLife)
		if k.Admits(reader) || k.State(poolID) != nil || k.State(other.ID()) == nil {
			t.Error("the overwritten definition is still served, or the new one is not")
		}
	})
}

func TestDefinitionsAreReadAgainOnlyWhenTheFolderChangesOrTheScanIsOld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKeeper(t.TempDir(), 1, nil)
		save := func(operators cluster.OperatorID, folderTime int64) manifest.Digest {
			saved := testpool.Definition(operators)
			must(t, os.WriteFile(filepath.Join(k.Folder, "pool.json"), saved.Text(), 0o600))
			must(t, os.Chtimes(k.Folder, time.Time{}, time.Unix(folderTime, 0)))
			return saved.ID()
		}
		expect := func(when string, pool manifest.Digest, want bool) {
			if served := k.pools()[pool] != nil; served != want {
				t.Errorf("%s: the pool is served: %v", when, served)
			}
		}
		expect("at first", save(4, 1), true)
		expect("after a change", save(5, 2), true)
		last := save(6, 2)
		expect("with no sign of a change", last, false)
		time.Sleep(2 * scanLife)
		expect("a while later", last, true)
	})
}

func TestSampleMessage(t *testing.T) { samples.CheckFilled(t, MessageFormat) }

func FuzzFrames(f *testing.F) {
	k := newKeeper(newFolder(f), 1, silentPeers{})
	state := k.State(poolID)
	vouch := testpool.Mandate(state, poollog.Order{Vouch: &poollog.Vouch{}})
	entry := testpool.Decide(state, poollog.Change{Mandate: vouch})
	for _, msg := range []message{
		{Pool: poolID, Holds: &holding{Head: poollog.Head{Wanted: 1}, Asks: true}},
		{Pool: poolID, Entries: []poollog.Decided{entry}, Notices: []poollog.Mandate{*entry.Mandate}},
		samples.Fill[message](),
	} {
		f.Add(MessageFormat.Encode(&msg))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		allocation.Check(t, data, func() { _, _ = MessageFormat.Decode(data) })
		clear(k.gossip.answeredAt)
		k.handleFrames(2, [][]byte{append([]byte{Tag}, data...)})
		k.gossip.working.Wait()
		k.askOne()
		_, _ = firstFramed(data)
	})
}

type silentPeers struct{}

func (silentPeers) Send(cluster.OperatorID, []byte)                 {}
func (silentPeers) Identities() map[cluster.OperatorID]manifest.Key { return nil }
