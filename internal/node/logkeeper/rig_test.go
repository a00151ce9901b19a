package logkeeper

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

const slot = 12 * time.Second

var (
	definition = testpool.Definition(6)
	poolID     = definition.ID()
	members    = testpool.IDs(1, 4)
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func folderOf(t testing.TB, definitions ...manifest.PoolDefinition) string {
	folder := t.TempDir()
	for _, d := range definitions {
		must(t, os.WriteFile(filepath.Join(folder, d.ID().String()+".json"), d.Text(), 0o600))
	}
	return folder
}

func newKeeper(folder string) *Keeper {
	return New(Config{Folder: folder, Self: testpool.Record(1), Identity: testpool.Identity(1)})
}

// world is a pool, its chain, and keepers that can call each other. An operator's node has the operator's number.
type world struct {
	*testing.T
	*testpool.Pool
	ledger *ledger.Ledger
	sent   int

	mu      sync.Mutex
	keepers map[cluster.OperatorID]*running
}

type running struct {
	*Keeper
	stop func()
}

// run begins in the first slot of epoch 10.
func run(t *testing.T, newPool func() *testpool.Pool, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, Pool: newPool(), ledger: ledger.New(ledger.Config{}), keepers: map[cluster.OperatorID]*running{}}
		time.Sleep(10 * testpool.Epoch)
		w.ledger.Begin(definition.ChainSpec, ledger.Steady(definition.ChainSpec))
		test(w)
	})
}

func newTestPool() *testpool.Pool { return testpool.New(definition) }

// write has the pool write some records, and waits until the keepers have read their block.
func (w *world) write(do func()) {
	w.Now = time.Now().Truncate(slot).Add(slot)
	do()
	for _, record := range w.Sent()[w.sent:] {
		w.ledger.Submit(record.Call())
		w.sent++
	}
	w.pass(time.Until(w.Now.Add(slot)))
}

func (w *world) create(count int) { w.write(func() { w.Create(members, count) }) }

func (w *world) pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func (w *world) finalise() { w.pass(3*testpool.Epoch + slot) }

func (w *world) epoch() duty.Epoch { return w.State.EpochAt(time.Now()) }

// start starts an operator's keeper, in a new folder unless one is given.
func (w *world) start(id cluster.OperatorID, folder string, changes ...func(*Config)) *running {
	if folder == "" {
		folder = folderOf(w, *w.State.Definition)
	}
	cfg := Config{Folder: folder, Self: testpool.Record(id), Identity: testpool.Identity(id), Dial: w.dial}
	cfg.Witnesses = w.ledger.Witnesses(uint32(id))
	for _, change := range changes {
		change(&cfg)
	}
	ctx, cancel := context.WithCancel(w.Context())
	done := make(chan struct{})
	k := &running{New(cfg), func() { cancel(); <-done }}
	k.SetNodes(w.ledger.Connect(ctx, uint32(id)))
	go func() {
		defer close(done)
		k.Run(ctx)
	}()
	w.Cleanup(k.stop)
	w.mu.Lock()
	w.keepers[id] = k
	w.mu.Unlock()
	w.pass(time.Second)
	return k
}

func (w *world) restart(k *running) *running {
	k.stop()
	return w.start(k.Self.ID, k.Folder)
}

// dial stands for the links and the key manager, which admit a caller and take its greeting.
func (w *world) dial(_ context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
	w.mu.Lock()
	k := w.keepers[to.ID]
	w.mu.Unlock()
	if k == nil || !k.Admits(manifest.KeyOf(key)) {
		return nil, errors.New("refused")
	}
	ours, theirs := net.Pipe()
	go func() {
		defer func() { _ = theirs.Close() }()
		conn := k.Accept(theirs, manifest.KeyOf(key))
		greet := keyapi.InTurn(func(keyapi.Greeting) (keyapi.Welcome, error) { return keyapi.Welcome{Version: keyapi.Version}, nil })
		for {
			r, err := conn.Next(time.Minute)
			if err == nil && r.Step == keyapi.Greet.Name {
				err = keyapi.Greet.Serve(conn, r, greet)
			} else if err == nil {
				_, err = k.Serve(w.Context(), conn, r, k.Pools()[0], manifest.KeyOf(key))
			}
			if err != nil {
				return
			}
		}
	}()
	return ours, nil
}

// expect holds a keeper to how many validators its two states have, and to why it cannot read.
func (w *world) expect(k *running, head, final int, cause Cause) {
	w.Helper()
	id := w.State.Pool
	if h, f, health := k.Head(id).Count(), k.Final(id).Count(), k.Health()[0]; h != head || f != final || health.Cause != cause {
		w.Errorf("got %d validators at the head, %d final, and %+v; want %d, %d and %q", h, f, health, head, final, cause)
	}
}

func (k *running) file(suffix string) string {
	return testpool.Must(filepath.Glob(filepath.Join(k.Folder, "*."+suffix)))[0]
}
