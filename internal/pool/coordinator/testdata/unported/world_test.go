package coordinator_test

import (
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
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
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
	slotsPerEpoch = 8
	epochLength   = slotsPerEpoch * slotLength
	firstEpoch    = 10
	// intoEpoch is where in an epoch a test acts: late enough for a command, and after the slot's attestations.
	intoEpoch = slotLength * 7 / 4
	poolDelay = 10 * time.Minute
)

// world is a pool, and real key managers and log keepers, in virtual time. Links and vaults are in memory.
// It has no engine: package lab/virtual tests commands beside duties.
type world struct {
	*testing.T
	dir   string
	spec  duty.ChainSpec
	chain *duty.Chain
	pool  *coordinator.Pool
	nodes map[id]*node // fixed before any starts

	keptNote string // see forgetDealtImports

	losesPassedOn atomic.Bool // the frames in which members pass a handover on, so that only the pool can finish it

	mu      sync.Mutex
	onFrame func(from, to id, frame []byte) []byte // nil drops it
	onBytes func(of id, toPool bool, b []byte) error
}

// node is an operator's machine.
type node struct {
	unplacedFor atomic.Int32  // how many more times it says that it is not placed
	caught      atomic.Uint32 // the operator that it has caught lying, or zero
	cutFrom     atomic.Uint32 // a bit for each running operator that it says it has no link to
	clockAhead  atomic.Int64  // a time.Duration
	fenced      atomic.Bool   // the validator of index 0 waits behind the fence
	misled      atomic.Bool   // its beacon node is an epoch ahead

	isCleared bool // from its next start on

	w        *world
	record   manifest.OperatorRecord
	identity ed25519.PrivateKey
	folder   string // has the definitions and logs of its pools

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
	w.ok(err)
	if o.Err() != nil {
		w.Fatalf("%v\n%v", o.Err(), o)
	}
	return o
}

// shape says how many operators a world has. Its pool begins with all but the strangers, which have the highest ids.
type shape struct{ operators, capacity, strangers int }

// inWorld runs a test beside others, in a world of some operators with room for ten validators each.
func inWorld(t *testing.T, operators int, test func(*world)) {
	t.Parallel()
	shape{operators: operators, capacity: 10}.run(t, test)
}

func (s shape) run(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, dir: t.TempDir(), nodes: map[id]*node{}}
		w.spec = duty.ChainSpec{
			GenesisTime:    uint32(time.Now().Add(poollog.MaxLead - firstEpoch*epochLength - intoEpoch).Unix()),
			SlotMS:         uint32(slotLength.Milliseconds()),
			SlotsPerEpoch:  slotsPerEpoch,
			AttestationDue: duty.UsualAttestationDue,
			AggregateDue:   duty.UsualAggregateDue,
		}
		w.chain = duty.NewChain(network, w.spec)
		for m := id(1); int(m) <= s.operators+s.strangers; m++ {
			w.nodes[m] = w.newNode(m, s.capacity)
		}
		w.serve(w.initPool("pool", w.records(w.everyone()[:s.operators]...)))
		w.pool = w.open("pool")
		// A witness votes in no round before its start plus MaxLead, and tests make their own rounds from the clock.
		keepers := map[id]*logkeeper.Keeper{}
		for m, n := range w.nodes {
			keepers[m] = n.newKeeper()
		}
		time.Sleep(poollog.MaxLead)
		for m, n := range w.nodes {
			n.startWith(keepers[m])
		}
		defer func() {
			for _, n := range w.nodes {
				n.kill()
				n.last.running.Wait()
			}
		}()
		// Real witnesses call each other as they start. These make no calls, so a writer carries their answers.
		courier := w.bothKeys().writer
		w.ok(courier.GatherWitnesses(w.Context()))
		courier.Close()
		test(w)
	})
}

func (w *world) newNode(m id, capacity int) *node {
	n := &node{w: w, disk: memdisk.New(), identity: newKey(), folder: w.path(fmt.Sprint("operator-", m))}
	n.record = must(manifest.OperatorRecord{
		ID: m, Name: fmt.Sprint("op",
			m), Network: network, ConfirmedSpec: w.spec, Address: "host:1", Capacity: capacity,
	}.Sign(n.identity))
	must(sharedb.Create(n.disk, password, vault.Light, sharedb.NewContents(n.identity, n.record)))
	return n
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func (w *world) path(names ...string) string { return filepath.Join(w.dir, filepath.Join(names...)) }

func (w *world) everyone() []id { return slices.Sorted(maps.Keys(w.nodes)) }

func (w *world) records(ids ...id) (records []manifest.OperatorRecord) {
	for _, m := range ids {
		records = append(records, w.nodes[m].record)
	}
	return records
}

// initPool makes a pool whose guardian is the file NAME.guardian.
func (w *world) initPool(name string, operators []manifest.OperatorRecord) manifest.PoolDefinition {
	return must(coordinator.Init(w.path(name), coordinator.InitOptions{
		Definition: manifest.PoolDefinition{
			Name: name, Network: network, ChainSpec: w.spec, Withdrawal: duty.Address{1},
			Operators: operators, Delay: poolDelay, Policy: manifest.Policy{FeeRecipient: duty.Address{2}},
		},
		GuardianFile: w.path(name + ".guardian"), Password: password, GuardianPassword: password, Cost: vault.Light,
	}))
}

func (w *world) serve(definition manifest.PoolDefinition) {
	for _, n := range w.nodes {
		w.ok(manifest.Save(filepath.Join(n.folder, definition.Name+".json"), definition))
	}
}

// openOffline opens a folder, with no key of the guardian at hand.
func (w *world) openOffline(folder string) *coordinator.Pool {
	p := must(coordinator.Open(w.path(folder), password))
	w.Cleanup(func() { _ = p.Close() })
	p.Beacon = w
	p.Dial = w.dial
	return p
}

func (w *world) open(folder string) *coordinator.Pool {
	p := w.openOffline(folder)
	w.ok(p.UnlockGuardian(w.path(p.Definition().Name+".guardian"), password))
	return p
}

func (w *world) dial(_ context.Context, record manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
	for _, n := range w.nodes {
		if manifest.KeyOf(n.identity) == record.Identity {
			return n.call(manifest.KeyOf(key))
		}
	}
	return nil, errors.New("no route to host")
}

// copyFolder makes a second copy of the pool's folder, as it is now, and returns its name.
func (w *world) copyFolder(name string) string {
	for _, file := range []string{coordinator.DefinitionFile, coordinator.KeyFile, coordinator.StoreFile} {
		w.ok(disk.Save(w.path(name, file), must(os.ReadFile(w.path("pool", file)))))
	}
	return name
}

// store returns a backup of the pool's store.
func (w *world) store() []byte { return must(os.ReadFile(w.path("pool", coordinator.StoreFile))) }

// reopen starts the pool afresh from a backup of its store. With no backup, the store is lost.
// The folder's notes of takeovers are lost, and the cluster file is out of sight meanwhile, so the pool knows no more
// than that store.
func (w *world) reopen(store []byte) {
	w.ok(os.RemoveAll(w.path("pool", coordinator.TakeoversDir)))
	w.reopenWithNotes(store)
}

func (w *world) reopenWithNotes(store []byte) {
	published, aside := w.path("pool", coordinator.ClusterFile), w.path("aside.json")
	if os.Rename(published, aside) == nil {
		defer func() { w.ok(os.Rename(aside, published)) }()
	}
	w.reopenWithClusterFile(store)
}

func (w *world) reopenWithClusterFile(store []byte) {
	w.ok(w.pool.Close())
	w.forgetDealtImports()
	w.ok(os.WriteFile(w.path("pool", coordinator.StoreFile), store, 0o600))
	w.pool = w.open("pool")
}

func (w *world) plan(committees ...[]id) {
	w.Helper()
	w.ok(w.pool.Plan(committees, coordinator.ValidatorOptions{}))
}

func (w *world) create(committees ...[]id) []*manifest.Certificate {
	w.Helper()
	w.plan(committees...)
	w.done(w.pool.Create(w.Context()))
	return w.pool.Validators()
}

func (w *world) hooks(onFrame func(from, to id, frame []byte) []byte, onBytes func(id, bool, []byte) error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.onFrame = onFrame
	w.onBytes = onBytes
}

func (w *world) slot() duty.Slot {
	slot, _ := w.chain.SlotAt(time.Now())
	return slot
}

func (w *world) epoch() duty.Epoch { return w.chain.EpochOf(w.slot()) }

// pass lets time pass until some epochs on. The operators tell each other what they have missed meanwhile.
func (w *world) pass(epochs duty.Epoch) {
	time.Sleep(time.Until(w.chain.Start(w.chain.FirstSlot(w.epoch() + epochs)).Add(intoEpoch)))
	synctest.Wait()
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

func (w *world) Chain(context.Context) (*duty.Chain, error) { return w.chain, nil }

func (w *world) CurrentSlot(context.Context) (beacon.Slots, error) {
	return beacon.Slots{Earliest: w.slot(), Latest: w.slot()}, nil
}

func (w *world) HeadSlot() duty.Slot { return w.slot() }

func (w *world) Justified(context.Context, duty.Epoch) (duty.Epoch, error) { return w.epoch() - 1, nil }

func (w *world) Validators(
	_ context.Context, keys []tbls.PublicKey,
) (map[tbls.PublicKey]beacon.ValidatorState, error) {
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

func (n *node) newKeeper() *logkeeper.Keeper {
	return logkeeper.New(logkeeper.Config{
		Folder: n.folder, Self: n.record, Identity: n.identity, Now: time.Now, Chain: n.Chain, Peers: n,
		Log: slog.New(slog.DiscardHandler),
	})
}

func (n *node) start() {
	if n.last != nil {
		n.last.running.Wait()
	}
	n.startWith(n.newKeeper())
}

func (n *node) startWith(logs *logkeeper.Keeper) {
	db := must(sharedb.Open(n.disk, password))
	isCleared := n.last == nil || n.isCleared // no engine runs, so nothing else clears a member after a restart
	cleared := func(*cluster.Validator) bool { return isCleared }
	p := &process{Manager: keymanager.New(keymanager.Config{ShareDB: db, Logs: logs, Host: n, Cleared: cleared, HeardLog: logs.State})}
	p.ctx, p.stop = context.WithCancel(context.Background())
	n.mu.Lock()
	n.process = p
	n.last = p
	n.mu.Unlock()
	p.running.Go(func() { p.Run(p.ctx) })
	p.running.Go(func() { logs.Run(p.ctx) })
	for _, other := range n.w.nodes {
		if peer := other.current(); peer != nil && other != n {
			peer.linked(n)
			p.linked(other)
		}
	}
}

// localID returns how a process knows another operator, or zero if it does not link to that operator.
func (p *process) localID(other *node) id {
	return p.ShareDB.Contents().LocalIDs()[other.record.Identity]
}

func (p *process) linked(other *node) {
	if local := p.localID(other); local != 0 {
		p.Logs.Linked(local)
		p.Linked(local)
	}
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

func (n *node) restart() {
	n.kill()
	n.start()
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

// limit returns the signing limit that the disk holds for a certificate's generation.
func (n *node) limit(c *manifest.Certificate) (duty.Watermark, bool) {
	limit, stored := n.stored().Limit(sharedb.NameOf(&c.Sharing))
	return limit.Watermark, stored
}

func (n *node) call(key manifest.Key) (*keyapi.Conn, error) {
	p := n.current()
	if p == nil || !p.Admits(key[:]) {
		return nil, errors.New("connection refused")
	}
	ours, theirs := net.Pipe()
	context.AfterFunc(p.ctx, func() { _ = theirs.Close() })
	p.running.Go(func() {
		_ = p.ServePool(&keyapi.Conn{Conn: tapped{theirs, n, p, true}}, key)
		_ = theirs.Close()
	})
	return &keyapi.Conn{Conn: tapped{ours, n, p, false}}, nil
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

// Identities implements logkeeper.Peers.
func (n *node) Identities() map[id]manifest.Key {
	identities := map[id]manifest.Key{}
	if p := n.current(); p != nil {
		for local, record := range p.ShareDB.Contents().Peers {
			identities[local] = record.Identity
		}
	}
	return identities
}

func (n *node) Send(to id, frame []byte) {
	identity := n.Identities()[to]
	for _, receiver := range n.w.nodes {
		if manifest.KeyOf(receiver.identity) == identity {
			receiver.receive(n, frame)
		}
	}
}

func (n *node) receive(sender *node, frame []byte) {
	n.w.mu.Lock()
	hook := n.w.onFrame
	n.w.mu.Unlock()
	if hook != nil {
		frame = hook(sender.record.ID, n.record.ID, frame)
	}
	if n.w.losesPassedOn.Load() && len(frame) > 0 && frame[0] == keymanager.Tag {
		if msg, err := keymanager.MessageFormat.Decode(frame[1:]); err == nil && len(msg.PassedOn) > 0 {
			return
		}
	}
	p := n.current()
	switch {
	case p == nil || frame == nil || p.localID(sender) == 0:
	case frame[0] == logkeeper.Tag:
		p.Logs.Frame(p.localID(sender), frame)
	default:
		p.Frame(p.localID(sender), frame)
	}
}

func (n *node) Chain() *duty.Chain { return n.w.chain }
func (n *node) Now() time.Time     { return time.Now().Add(time.Duration(n.clockAhead.Load())) }
func (n *node) NoLiveness() bool   { return false }
func (n *node) ExpectHandovers()   {}

func (n *node) Fenced() []duty.ValidatorIndex {
	if n.fenced.Load() {
		return []duty.ValidatorIndex{0}
	}
	return nil
}

func (n *node) PeerStats(manifest.Digest) map[id]keyapi.PeerStats {
	return map[id]keyapi.PeerStats{id(n.caught.Load()): {Faults: 1}}
}

// Unlinked has the operators that are down, and those from which the test has cut this one off.
func (n *node) Unlinked() (unlinked []id) {
	for m, other := range n.w.nodes {
		if other.current() == nil || n.cutFrom.Load()>>m&1 == 1 {
			unlinked = append(unlinked, m)
		}
	}
	return unlinked
}

func (n *node) Placed() bool {
	return n.unplacedFor.Add(-1) < 0
}

func (n *node) NodeSource() (epoch, source duty.Epoch, err error) {
	if n.misled.Load() {
		return n.w.epoch() + 1, n.w.epoch(), nil
	}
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
