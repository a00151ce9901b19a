package coordinator_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/cheat"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

type id = cluster.OperatorID

var (
	network  = duty.Network{GenesisValidatorsRoot: duty.Root{7}, GenesisForkVersion: duty.Version{1}}
	password = vault.PasswordOf("a password for tests")

	four  = []id{1, 2, 3, 4}
	seven = []id{1, 2, 3, 4, 5, 6, 7}
)

const (
	slotLength    = 12 * time.Second
	slotsPerEpoch = 4
	epochLength   = slotsPerEpoch * slotLength
	firstEpoch    = 10
	// intoEpoch is where in an epoch a test acts.
	intoEpoch = slotLength * 5 / 4
	poolDelay = 10 * time.Minute
	// poolsNode is the number of the pool's execution node. An operator's has the operator's id.
	poolsNode = 100
)

// world is a pool, a ledger, and real key managers and log keepers, in virtual time. Links and vaults are in memory.
// It has no engine: package lab/virtual tests commands beside duties.
type world struct {
	*testing.T
	dir    string
	spec   duty.ChainSpec
	chain  *duty.Chain
	ledger *ledger.Ledger
	pool   *coordinator.Pool
	nodes  map[id]*node // fixed before any starts

	mu      sync.Mutex
	onBytes func(of id, toPool bool, b []byte) error
	onChain map[tbls.PublicKey]beacon.ValidatorState // where a key is not simply known
	paidOut []tbls.PublicKey
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// shape says how many operators a world has. Its pool begins with all but the strangers, which have the highest ids.
type shape struct {
	operators, strangers int
	capacity             int // 10 by default
	undeployed           bool
}

// inWorld runs a test beside others, in a world of some operators.
func inWorld(t *testing.T, operators int, test func(*world)) {
	shape{operators: operators}.run(t, test)
}

func (s shape) run(t *testing.T, test func(*world)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, dir: t.TempDir(), nodes: map[id]*node{}, onChain: map[tbls.PublicKey]beacon.ValidatorState{}}
		w.spec = duty.ChainSpec{
			GenesisTime:    uint32(time.Now().Add(-firstEpoch*epochLength - intoEpoch).Unix()),
			SlotMS:         uint32(slotLength.Milliseconds()),
			SlotsPerEpoch:  slotsPerEpoch,
			AttestationDue: duty.UsualAttestationDue,
			AggregateDue:   duty.UsualAggregateDue,
		}
		w.chain = duty.NewChain(network, w.spec)
		w.ledger = ledger.New(ledger.Config{Undeployed: s.undeployed})
		w.ledger.Begin(w.spec, ledger.Steady(w.spec))
		for m := id(1); int(m) <= s.operators+s.strangers; m++ {
			w.nodes[m] = w.newNode(m, cmp.Or(s.capacity, 10))
		}
		definition := must(folder.Init(w.path("pool"), folder.InitOptions{
			Definition: manifest.PoolDefinition{
				Name: "pool", Network: network, ChainSpec: w.spec, Withdrawal: duty.Address{1}, Delay: poolDelay,
				Operators: w.records(w.everyone()[:s.operators]...), Policy: manifest.Policy{FeeRecipient: duty.Address{2}},
			},
			GuardianFile: w.path("guardian"), Password: password, GuardianPassword: password, Cost: vault.Light,
		}))
		for _, n := range w.nodes {
			w.ok(manifest.Save(filepath.Join(n.folder, "pool.json"), definition))
			n.start()
		}
		w.pool = w.open("pool")
		defer func() {
			for _, n := range w.nodes {
				n.kill()
			}
			for _, n := range w.nodes {
				n.last.running.Wait()
			}
		}()
		synctest.Wait()
		test(w)
	})
}

func (w *world) path(names ...string) string { return filepath.Join(w.dir, filepath.Join(names...)) }

func (w *world) everyone() []id { return slices.Sorted(maps.Keys(w.nodes)) }

func (w *world) records(ids ...id) (records []manifest.OperatorRecord) {
	for _, m := range ids {
		records = append(records, w.nodes[m].record)
	}
	return records
}

// openWith opens a folder, with no key of the guardian at hand.
func (w *world) openWith(name string, access folder.Access) *coordinator.Pool {
	p := must(coordinator.OpenWith(w.Context(), w.path(name), access))
	w.Cleanup(func() { _ = p.Close() })
	p.Beacon, p.Execution = w, w.ledger.Connect(w.Context(), poolsNode)
	p.Dial = func(_ context.Context, record manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
		conn, err := w.nodes[record.ID].call(manifest.KeyOf(key), true)
		return &keyapi.Conn{Conn: conn}, err
	}
	return p
}

func (w *world) openOffline(name string) *coordinator.Pool {
	return w.openWith(name, folder.Access{Password: password, Cost: vault.Light})
}

func (w *world) open(name string) *coordinator.Pool {
	p := w.openOffline(name)
	w.ok(p.UnlockGuardian(w.path("guardian"), password))
	return p
}

// copyFolder copies some files of the pool's folder into a new one, and returns its name.
func (w *world) copyFolder(name string, files ...string) string {
	for _, file := range append(files, folder.DefinitionFile) {
		w.ok(disk.Save(w.path(name, file), must(os.ReadFile(w.path("pool", file)))))
	}
	return name
}

// reopen closes the pool, loses some of its files, and opens it again.
func (w *world) reopen(lost ...string) {
	w.ok(w.pool.Close())
	for _, name := range lost {
		w.ok(os.RemoveAll(w.path("pool", name)))
	}
	w.pool = w.open("pool")
}

func (w *world) hook(onBytes func(of id, toPool bool, b []byte) error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.onBytes = onBytes
}

func (w *world) slot() duty.Slot {
	slot, _ := w.chain.SlotAt(time.Now())
	return slot
}

func (w *world) epoch() duty.Epoch { return w.chain.EpochOf(w.slot()) }

// pass lets time pass until some epochs on.
func (w *world) pass(epochs duty.Epoch) {
	time.Sleep(time.Until(w.chain.Start(w.chain.FirstSlot(w.epoch() + epochs)).Add(intoEpoch)))
	synctest.Wait()
}

// The world is also the pool's beacon node.

func (w *world) Chain(context.Context) (*duty.Chain, error) { return w.chain, nil }

func (w *world) CurrentSlot(context.Context) (beacon.Slots, error) {
	return beacon.Slots{Earliest: w.slot(), Latest: w.slot()}, nil
}

func (w *world) HeadSlot() duty.Slot { return w.slot() }

func (w *world) Justified(context.Context, duty.Epoch) (duty.Epoch, error) { return w.epoch() - 1, nil }

func (w *world) Validators(_ context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	known := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, key := range keys {
		state := w.onChain[key]
		state.Index = duty.ValidatorIndex(key[9])
		known[key] = state
	}
	return known, nil
}

func (w *world) Withdrawn(_ context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	return slices.DeleteFunc(slices.Clone(keys), func(key tbls.PublicKey) bool { return !slices.Contains(w.paidOut, key) }), nil
}

// node is an operator's machine.
type node struct {
	fenced atomic.Bool            // it can rule out no vote, and so hands nothing over
	cheats atomic.Pointer[string] // one of cheat.Tricks

	w        *world
	record   manifest.OperatorRecord
	identity ed25519.PrivateKey
	folder   string // has the definition and the log of its pool

	mu      sync.Mutex
	disk    *memdisk.Disk
	process *process // nil while it is down
	last    *process
}

type process struct {
	*keymanager.Manager
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

func (w *world) newNode(m id, capacity int) *node {
	_, identity, _ := ed25519.GenerateKey(nil)
	n := &node{w: w, disk: memdisk.New(), identity: identity, folder: w.path(fmt.Sprint("operator-", m))}
	n.record = must(manifest.OperatorRecord{
		ID: m, Name: fmt.Sprint("op", m), Network: network, ConfirmedSpec: w.spec, Address: "host:1", Capacity: capacity,
	}.Sign(identity))
	must(sharedb.Create(n.disk, password, vault.Light, sharedb.NewContents(identity, n.record)))
	return n
}

func (n *node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

func (n *node) start() {
	if n.last != nil {
		n.last.running.Wait()
	}
	quiet := slog.New(slog.DiscardHandler)
	logs := logkeeper.New(logkeeper.Config{
		Folder: n.folder, Self: n.record, Identity: n.identity, Now: time.Now, Log: quiet,
		Spec: func() duty.ChainSpec { return n.w.spec },
		Dial: func(_ context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
			return n.w.nodes[to.ID].call(manifest.KeyOf(key), false)
		},
	})
	db := must(sharedb.Open(n.disk, password))
	p := &process{Manager: keymanager.New(keymanager.Config{ShareDB: db, Logs: logs, Host: n, Log: quiet})}
	p.ctx, p.stop = context.WithCancel(context.Background())
	logs.SetNodes(n.w.ledger.Connect(p.ctx, uint32(n.record.ID)))
	n.mu.Lock()
	n.process, n.last = p, p
	n.mu.Unlock()
	p.running.Go(func() { p.Run(p.ctx) })
	p.running.Go(func() { logs.Run(p.ctx) })
	for _, other := range n.w.nodes {
		if peer := other.current(); peer != nil && peer.localID(n) != 0 && other != n {
			peer.Linked(peer.localID(n))
		}
	}
}

// localID returns how a process knows another operator, or zero if it does not link to that operator.
func (p *process) localID(other *node) id {
	return p.ShareDB.Contents().LocalIDs()[other.record.Identity]
}

// kill cuts the power. The old process keeps the old vault, so nothing that it goes on to do there is seen.
func (n *node) kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.process.stop()
		n.process = nil
		n.disk = n.disk.Clone()
		n.disk.PowerCut(mathrand.New(mathrand.NewPCG(uint64(n.record.ID), 1)))
	}
}

// backup returns a function that restarts the operator with the vault that it has now.
func (n *node) backup() (restore func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	old := n.disk.Durable()
	return func() {
		n.kill()
		n.disk = old
		n.start()
	}
}

func (n *node) stored() *sharedb.Contents {
	n.mu.Lock()
	defer n.mu.Unlock()
	return must(sharedb.Open(n.disk.Durable(), password)).Contents()
}

func (n *node) change(change func(*sharedb.Contents)) {
	n.w.ok(n.current().ShareDB.Update(func(c *sharedb.Contents) bool {
		change(c)
		return true
	}))
}

// call connects a caller. The world's hook sees only the pool's calls.
func (n *node) call(key manifest.Key, byPool bool) (net.Conn, error) {
	p := n.current()
	if p == nil || !p.Admits(key[:]) {
		return nil, errors.New("connection refused")
	}
	ours, theirs := net.Pipe()
	stop := context.AfterFunc(p.ctx, func() { _ = theirs.Close() })
	var served net.Conn = tapped{theirs, n, true, byPool}
	if trick := n.cheats.Load(); trick != nil && byPool {
		lies := func() []string { return []string{"equivocate"} }
		served = cheat.Conn(served, p.Manager, slices.Index(cheat.Tricks(), *trick), lies, slog.New(slog.DiscardHandler))
	}
	go func() {
		defer stop()
		_ = p.ServePool(&keyapi.Conn{Conn: served}, key)
		_ = served.Close()
	}()
	return tapped{ours, n, false, byPool}, nil
}

// tapped shows each whole message to the world's hook before it is sent.
type tapped struct {
	net.Conn
	n              *node
	toPool, hooked bool
}

func (c tapped) Write(b []byte) (int, error) {
	c.n.w.mu.Lock()
	hook := c.n.w.onBytes
	c.n.w.mu.Unlock()
	if hook != nil && c.hooked {
		if err := hook(c.n.record.ID, c.toPool, b); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(b)
}

// A node is its key manager's host.

func (n *node) Send(to id, frame []byte) {
	if p := n.current(); p != nil {
		receiver := n.w.nodes[p.ShareDB.Contents().Peers[to].ID]
		if receiver == nil {
			return
		}
		if theirs := receiver.current(); theirs != nil && theirs.localID(n) != 0 {
			theirs.Frame(theirs.localID(n), frame)
		}
	}
}

func (n *node) Chain() *duty.Chain                                { return n.w.chain }
func (n *node) Now() time.Time                                    { return time.Now() }
func (n *node) NoLiveness() bool                                  { return false }
func (n *node) ExpectHandovers()                                  {}
func (n *node) Placed() bool                                      { return true }
func (n *node) Fenced() []duty.ValidatorIndex                     { return nil }
func (n *node) PeerStats(manifest.Digest) map[id]keyapi.PeerStats { return nil }

func (n *node) Unlinked() (unlinked []id) {
	for m, other := range n.w.nodes {
		if p := n.current(); other.current() == nil && p != nil {
			unlinked = append(unlinked, cmp.Or(p.localID(other), m))
		}
	}
	return unlinked
}

func (n *node) NodeSource() (epoch, source duty.Epoch, err error) {
	return n.w.epoch(), n.w.epoch() - 1, nil
}

func (n *node) CheckSigningLimit(*cluster.Validator, duty.Watermark) error {
	if n.fenced.Load() {
		return errors.New("we cannot rule out a vote with a later source")
	}
	return nil
}

func (n *node) SetSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	return n.CheckSigningLimit(v, limit)
}
