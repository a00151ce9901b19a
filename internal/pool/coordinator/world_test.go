package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

type id = cluster.OperatorID

var (
	network  = duty.Network{GenesisValidatorsRoot: duty.Root{7}, GenesisForkVersion: duty.Version{1}}
	password = vault.PasswordOf("a password for tests")
)

// world is a pool and real key managers, with links, disks and a chain that are in memory.
type world struct {
	*testing.T
	dir   string
	pool  *coordinator.Pool
	nodes map[id]*node
	epoch atomic.Uint64

	mu      sync.Mutex
	onFrame func(from, to id, frame []byte) []byte // nil drops it
	onBytes func(of id, toPool bool, b []byte) error
}

// node is an operator's machine.
type node struct {
	unplacedFor atomic.Int32 // how many more times it says that it is not placed
	limitsAsked atomic.Int32

	w      *world
	record manifest.OperatorRecord
	disk   *memdisk.Disk

	mu      sync.Mutex
	process *process // nil while it is down
	limit   duty.Watermark
}

type process struct {
	*keymanager.Manager
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (w *world) ok(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) done(o *coordinator.Outcome, err error) *coordinator.Outcome {
	w.Helper()
	if w.ok(err); o.Err() != nil {
		w.Fatalf("%v\n%v", o.Err(), o)
	}
	return o
}

func newWorld(t *testing.T, operators, capacity int) *world {
	w := &world{T: t, dir: t.TempDir(), nodes: map[id]*node{}}
	w.epoch.Store(10)
	definition := w.initPool("pool")
	w.ok(manifest.Save(filepath.Join(w.dir, "served", "tidewell.json"), definition))
	w.pool = w.open("pool", true)
	for i := range id(operators) {
		w.addNode(i+1, capacity)
	}
	for _, n := range w.nodes {
		n.start()
	}
	return w
}

// addNode gives the pool an operator, which is not started.
func (w *world) addNode(m id, capacity int) *node {
	_, identity, _ := ed25519.GenerateKey(nil)
	record := must(manifest.OperatorRecord{ID: m, Name: fmt.Sprint("op", m), Network: network, Address: "host:1", Capacity: capacity}.Sign(identity))
	n := &node{w: w, record: record, disk: memdisk.New()}
	must(sharedb.Create(n.disk, password, vault.Light, sharedb.NewContents(identity, record)))
	w.nodes[m] = n
	w.ok(w.pool.Add(record))
	w.Cleanup(n.kill)
	return n
}

func (w *world) initPool(name string) manifest.PoolDefinition {
	return must(coordinator.Init(filepath.Join(w.dir, name), coordinator.InitOptions{
		Definition:   manifest.PoolDefinition{Name: name, Network: network, Withdrawal: duty.Address{1}, FeeRecipient: duty.Address{2}},
		GuardianFile: filepath.Join(w.dir, name+".guardian"), Password: password, GuardianPassword: password, Cost: vault.Light,
	}))
}

func (w *world) open(name string, guardian bool) *coordinator.Pool {
	p := must(coordinator.Open(filepath.Join(w.dir, name), password))
	w.Cleanup(func() { _ = p.Close() })
	p.Beacon, p.Timeout = w, time.Minute
	p.Dial = func(_ context.Context, record manifest.OperatorRecord) (*keyapi.Conn, error) {
		return w.nodes[record.ID].call(p.Definition().Key)
	}
	if guardian {
		w.ok(p.UnlockGuardian(filepath.Join(w.dir, name+".guardian"), password))
	}
	return p
}

func (w *world) registry() []byte {
	return must(os.ReadFile(filepath.Join(w.dir, "pool", coordinator.RegistryFile)))
}

// reopen starts the pool afresh from a copy of its registry.
func (w *world) reopen(registry []byte) {
	w.ok(w.pool.Close())
	w.ok(os.WriteFile(filepath.Join(w.dir, "pool", coordinator.RegistryFile), registry, 0o600))
	w.pool = w.open("pool", true)
}

func (w *world) create(committees ...[]id) []*manifest.Certificate {
	w.Helper()
	w.ok(w.pool.Plan(committees, coordinator.ValidatorOptions{}))
	w.done(w.pool.Create(w.Context()))
	return w.pool.Validators()
}

func (w *world) hooks(onFrame func(from, to id, frame []byte) []byte, onBytes func(id, bool, []byte) error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.onFrame, w.onBytes = onFrame, onBytes
}

func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for limit := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(limit) {
			w.Fatalf("never came true: %s", what)
		}
	}
}

// signers returns the members whose disks are sure to hold their share of a certificate.
func (w *world) signers(c *manifest.Certificate) (ids []id) {
	for place, m := range c.Members {
		for _, share := range w.nodes[m.ID].shares(c.PublicKey) {
			if share.PublicKey() == c.Shares[place] {
				ids = append(ids, m.ID)
			}
		}
	}
	return ids
}

// The chain's slots last an hour, and it stands in the second half of an epoch's second one.
func (w *world) chain() *duty.Chain {
	const slot = time.Hour
	age := time.Duration(w.epoch.Load()*8+1)*slot + slot*3/4
	return &duty.Chain{Genesis: time.Now().Add(-age), SlotLength: slot, SlotsPerEpoch: 8, GenesisValidatorsRoot: network.GenesisValidatorsRoot}
}

func (w *world) Chain(context.Context) (*duty.Chain, error) { return w.chain(), nil }

func (w *world) CurrentSlot(context.Context) (beacon.Slots, error) {
	slot := duty.Slot(w.epoch.Load()*8 + 1)
	return beacon.Slots{Earliest: slot, Latest: slot}, nil
}

func (w *world) Justified(context.Context, duty.Epoch) (duty.Epoch, error) {
	return duty.Epoch(w.epoch.Load() - 1), nil
}

func (w *world) Validators(_ context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	known := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, key := range keys {
		known[key] = beacon.ValidatorState{Index: duty.ValidatorIndex(key[9])}
	}
	return known, nil
}

func (n *node) current() *process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

func (n *node) start() {
	p := &process{Manager: keymanager.New(keymanager.Config{ShareDB: must(sharedb.Open(n.disk, password)), Pools: filepath.Join(n.w.dir, "served"), Host: n})}
	p.ctx, p.stop = context.WithCancel(context.Background())
	p.running.Go(func() { p.Run(p.ctx) })
	n.mu.Lock()
	n.process = p
	n.mu.Unlock()
	for _, other := range n.w.nodes {
		if peer := other.current(); peer != nil && other != n {
			peer.Linked(n.record.ID)
			p.Linked(other.record.ID)
		}
	}
}

// kill cuts the power. The old process keeps the old disk, so nothing that it goes on to do is seen.
func (n *node) kill() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil {
		n.process.stop()
		n.process, n.disk = nil, n.disk.Clone()
		n.disk.PowerCut(mathrand.New(mathrand.NewPCG(uint64(n.record.ID), 1)))
	}
}

func (n *node) stored() *sharedb.Contents {
	n.mu.Lock()
	defer n.mu.Unlock()
	return must(sharedb.Open(n.disk.Durable(), password)).Contents()
}

// shares returns all that the disk is sure to hold of a key.
func (n *node) shares(key tbls.PublicKey) (shares []*tbls.SecretKey) {
	c := n.stored()
	for _, held := range c.Validators[key].Generations {
		if held.Share != nil {
			shares = append(shares, held.Share)
		}
	}
	for _, p := range c.Pending {
		if p.PublicKey == key {
			shares = append(shares, p.Share)
		}
	}
	return shares
}

func (n *node) call(key manifest.Key) (*keyapi.Conn, error) {
	p := n.current()
	if p == nil || !p.Admits(key[:]) {
		return nil, errors.New("connection refused")
	}
	var binding manifest.Digest
	_, _ = rand.Read(binding[:])
	ours, theirs := net.Pipe()
	context.AfterFunc(p.ctx, func() { _ = theirs.Close() })
	go func() {
		_ = p.ServePool(&keyapi.Conn{Conn: tapped{theirs, n, p, true}, Binding: binding}, key)
		_ = theirs.Close()
	}()
	return &keyapi.Conn{Conn: tapped{ours, n, p, false}, Binding: binding}, nil
}

// tapped shows each whole message to the world's hook before it is sent.
type tapped struct {
	net.Conn
	n      *node
	p      *process
	toPool bool
}

func (c tapped) Write(b []byte) (int, error) {
	c.n.w.mu.Lock()
	hook := c.n.w.onBytes
	c.n.w.mu.Unlock()
	if hook != nil {
		if err := hook(c.n.record.ID, c.toPool, b); err != nil {
			return 0, err
		}
	}
	if c.n.current() != c.p {
		return 0, errors.New("connection reset")
	}
	return c.Conn.Write(b)
}

func (n *node) Send(to id, frame []byte) {
	n.w.mu.Lock()
	hook := n.w.onFrame
	n.w.mu.Unlock()
	if hook != nil {
		frame = hook(n.record.ID, to, frame)
	}
	if peer := n.w.nodes[to].current(); peer != nil && frame != nil && n.current() != nil {
		peer.Frame(n.record.ID, frame)
	}
}

func (n *node) Meet([]manifest.OperatorRecord) func() { return func() {} }
func (n *node) Chain() *duty.Chain                    { return n.w.chain() }
func (n *node) Now() time.Time                        { return time.Now() }

func (n *node) NoLiveness() bool { return false }

func (n *node) PeerStats(manifest.Key) map[id]keyapi.PeerStats { return nil }

func (n *node) Placed() bool { return n.unplacedFor.Add(-1) < 0 }

func (n *node) ExpectHandovers() {}

func (n *node) SetSigningLimit(_ tbls.PublicKey, _ uint32, asked duty.Watermark) (duty.Watermark, error) {
	if n.limitsAsked.Add(1); n.unplacedFor.Load() > 0 {
		return duty.Watermark{}, errors.New("this operator has just started")
	}
	return asked.Max(n.limit), nil
}

// join adds an operator. All others are stopped meanwhile, since they read the map of nodes.
func (w *world) join(m id, capacity int) {
	var up []*process
	var nodes []*node
	for _, n := range w.nodes {
		if p := n.current(); p != nil {
			up, nodes = append(up, p), append(nodes, n)
			n.kill()
		}
	}
	for _, p := range up {
		p.running.Wait()
	}
	for _, n := range append(nodes, w.addNode(m, capacity)) {
		n.start()
	}
}
