package keymanager_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/doppelganger"
	"github.com/splitkey/splitkey/internal/node/handover"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/sharesync"
)

// These tests play a pool step by step against real key managers, in virtual time. This file has the operators,
// logs_test.go what their nodes show, and pool_test.go the pool.

type id = cluster.OperatorID

var password = vault.PasswordOf("for tests only")

func must[T any](value T, err error) T { return testpool.Must(value, err) }

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

// world is some operators, who can all reach each other.
type world struct {
	*testing.T
	spec  duty.ChainSpec
	chain *duty.Chain

	mu      sync.Mutex // also guards the pools' lanes, and what each member's node shows
	members map[manifest.Key]*member
}

// inWorld runs a test with a pool of operators 1 to 7. It begins in epoch 10.
func inWorld(t *testing.T, test func(*pool)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, members: map[manifest.Key]*member{}}
		w.spec = duty.ChainSpec{SlotMS: 12_000, SlotsPerEpoch: 32, AttestationDue: 3333, AggregateDue: 6667}
		w.spec.GenesisTime = uint32(time.Now().Unix() - 10*32*12)
		w.chain = duty.NewChain(testpool.Network, w.spec)
		var operators []*member
		for number := range id(7) {
			operators = append(operators, w.newMember(number+1))
		}
		go func() {
			for wait.Sleep(t.Context(), time.Until(w.startOf(w.epoch()+1))) {
				w.signal()
			}
		}()
		test(w.newPool("first", operators...))
	})
}

// signal tells every member that its readings may have changed.
func (w *world) signal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, m := range w.members {
		wait.Signal(m.changed)
	}
}

// change makes a change to a lane or a node, and lets the members act on it.
func (w *world) change(do func()) {
	w.mu.Lock()
	do()
	w.mu.Unlock()
	w.signal()
	synctest.Wait()
}

func (w *world) epoch() duty.Epoch {
	slot, _ := w.chain.SlotAt(time.Now())
	return w.chain.EpochOf(slot)
}

func (w *world) startOf(epoch duty.Epoch) time.Time { return w.chain.Start(w.chain.FirstSlot(epoch)) }

// until waits for an epoch, and then for the few ticks that a handover takes.
func (w *world) until(epoch duty.Epoch) {
	time.Sleep(time.Until(w.startOf(epoch)))
	w.ticks(4.5)
}

func (w *world) nextEpoch() { w.until(w.epoch() + 1) }

func (w *world) ticks(count float64) {
	time.Sleep(time.Duration(count * float64(handover.Tick(w.chain))))
	synctest.Wait()
}

func (w *world) watermark(epoch duty.Epoch) duty.Watermark {
	return manifest.WatermarkOf(epoch, uint64(w.spec.SlotsPerEpoch))
}

func (w *world) ok(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func (w *world) refused(want string, err error) {
	w.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		w.Fatalf("got %v, want a refusal with %q", err, want)
	}
}

// member is an operator. It is its own key manager's Host and Logs, and its own follower's beacon node.
type member struct {
	w        *world
	record   manifest.OperatorRecord
	identity ed25519.PrivateKey
	disk     *memdisk.Disk
	stop     func()
	changed  chan struct{}

	db       *sharedb.DB
	follower *sharesync.ChainFollower
	status   beacon.ValidatorStatus // of every key, by its node
	liveIn   map[duty.Epoch]bool    // the same
	archive  bool                   // its node keeps old states

	toldOfAVote atomic.Bool // by its node's liveness

	nodes map[manifest.Digest]*node // by pool; the world's lock guards them

	mu           sync.Mutex
	manager      *keymanager.Manager // nil while it is down
	log          bytes.Buffer
	lowestSource duty.Epoch    // stands in for package recovery
	nodeLag      duty.Epoch    // how far its node's source lies behind a finalising chain's
	nodeDelay    time.Duration // of its node's answers
	clockAhead   time.Duration
	clockDenied  bool       // by its beacon node
	noNode       bool       // it has not reached its beacon node
	calls        []net.Conn // our ends of those that we have taken
	limitsSet    int
	stats        map[id]keyapi.PeerStats
	deaf         bool // it hears no frame, and makes no call
	unlinked     bool // no frame passes to or from it, but calls do
	// lie, if set, answers the other members' calls in place of the manager.
	lie func(keyapi.SwitchQuestion) (keyapi.SwitchProgress, error)
}

func (w *world) newMember(number id) *member {
	m := &member{
		w: w, identity: newKey(), disk: memdisk.New(), changed: make(chan struct{}, 1),
		nodes: map[manifest.Digest]*node{}, liveIn: map[duty.Epoch]bool{},
	}
	m.record = manifest.OperatorRecord{
		ID: number, Name: fmt.Sprint("op", number), Network: testpool.Network, Address: "host:1", Capacity: 9,
	}
	m.record = must(m.record.Sign(m.identity))
	must(sharedb.Create(m.disk, password, vault.Light, sharedb.NewContents(m.identity, m.record)))
	w.change(func() { w.members[m.record.Identity] = m })
	m.start(m.disk)
	w.Cleanup(func() { m.stop() })
	return m
}

func (m *member) set(change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
}

func (m *member) start(disk *memdisk.Disk) {
	m.set(func() { m.disk, m.db = disk, must(sharedb.Open(disk, password)) })
	log := slog.New(slog.NewTextHandler(m, nil))
	manager := keymanager.New(keymanager.Config{ShareDB: m.db, Logs: m, Host: m, Log: log})
	checks := &doppelganger.Checker{
		ShareDB: m.db, Node: m, MayPass: doppelganger.ByLogs(manager.Env), Chain: m.w.chain, Now: m.Now, Log: log,
		Peers: &manager.Syncer().Sightings, Gaps: &manager.Syncer().Gaps,
	}
	m.follower = &sharesync.ChainFollower{
		ShareDB: m.db, Node: m, Proofs: manager.Syncer(), Checks: checks, Chain: m.w.chain, Now: m.Now, Log: log,
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	m.set(func() { m.manager = manager })
	running.Go(func() { manager.Run(ctx) })
	m.stop = func() {
		m.set(func() {
			for _, conn := range m.calls {
				_ = conn.Close()
			}
			m.manager, m.calls = nil, nil
		})
		cancel()
		running.Wait()
	}
	synctest.Wait()
}

// restore restarts the member from an image of its vault.
func (m *member) restore(image *memdisk.Disk) {
	m.stop()
	m.start(image.Durable())
}

func (m *member) restart() { m.restore(m.disk) }

func (m *member) setDeaf(deaf bool) { m.set(func() { m.deaf = deaf }) }

func (m *member) update(change func(*sharedb.Contents)) {
	m.w.ok(m.db.Update(func(c *sharedb.Contents) bool {
		change(c)
		return true
	}))
}

func (m *member) setCapacity(capacity int) {
	m.update(func(c *sharedb.Contents) { c.Record.Capacity = capacity })
}

func (m *member) Write(line []byte) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.log.Write(line)
}

func (m *member) logged(text string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return strings.Count(m.log.String(), text)
}

// handovers counts those that the member has signed.
func (m *member) handovers() int { return m.logged("we hand a validator over") }

// stored returns what a power cut is sure to leave.
func (m *member) stored() *sharedb.Contents {
	return must(sharedb.Open(m.disk.Durable(), password)).Contents()
}

func (m *member) holds(d *dealt) bool {
	_, share := m.stored().ShareOf(d.PublicKey, d.Digest())
	return share != nil
}

// certified returns the member's certificate of a sharing, or nil.
func (m *member) certified(d *dealt) *sharedb.CertifiedShare {
	return m.stored().Validators.Get(d.PublicKey).Find(d.Digest())
}

// inService returns a generation as the member's engine would get it, or nil.
func (m *member) inService(d *dealt) *cluster.Validator {
	m.w.ok(m.db.Update(func(c *sharedb.Contents) (changed bool) {
		c.Change(d.PublicKey, func(v *sharedb.ValidatorShares) {
			changed, v.Index, v.Indexed = !v.Indexed, indexOf(d.PublicKey), true
		})
		return changed
	}))
	served, _, err := m.stored().InService()
	m.w.ok(err)
	for _, v := range served.Validators() {
		if v.PublicKey == d.PublicKey && slices.Equal(v.Shares, d.Shares) {
			return v
		}
	}
	return nil
}

// signs reports whether the member's engine would get a share with which it may sign in this epoch.
func (m *member) signs(d *dealt) bool {
	v := m.inService(d)
	return v != nil && v.LowWatermark.Target <= m.w.epoch() && !v.EndedBefore(m.w.epoch())
}

// poll runs the follower twice, so that it has the answers to what it asked the first time.
func (m *member) poll() {
	for range 2 {
		must(m.follower.Poll(m.w.Context()))
		synctest.Wait()
	}
}

func (m *member) contents() (c *sharedb.Contents) {
	m.set(func() { c = m.db.Contents() })
	return c
}

func (m *member) peer(identity manifest.Key) *member {
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	return m.w.members[identity]
}

func (m *member) Send(to id, frame []byte) {
	peer := m.peer(m.contents().Peers[to].Identity)
	if peer == nil {
		return
	}
	var manager *keymanager.Manager
	var isUnlinked bool
	m.set(func() { isUnlinked = m.unlinked })
	peer.set(func() {
		if !peer.deaf && !peer.unlinked && !isUnlinked {
			manager = peer.manager
		}
	})
	if from, linked := peer.contents().LocalIDs()[m.record.Identity]; linked && manager != nil {
		manager.Frame(from, frame)
	}
}

func (m *member) Now() (now time.Time) {
	m.set(func() { now = time.Now().Add(m.clockAhead) })
	return now
}

func (m *member) NodeSource() (epoch, source duty.Epoch, _ error) {
	epoch = m.w.epoch()
	var delay time.Duration
	m.set(func() { source, delay = epoch-1-m.nodeLag, m.nodeDelay })
	time.Sleep(delay)
	return epoch, source, nil
}

func (m *member) CheckSigningLimit(_ *cluster.Validator, limit duty.Watermark) (err error) {
	m.set(func() {
		if limit.Source < m.lowestSource {
			err = slashing.ErrLimitTooLow
		}
	})
	return err
}

func (m *member) SetSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	m.set(func() { m.limitsSet++ })
	return m.CheckSigningLimit(v, limit)
}

func (m *member) Chain() *duty.Chain {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.noNode {
		return nil
	}
	return m.w.chain
}

func (m *member) Placed() (placed bool) {
	m.set(func() { placed = !m.noNode && !m.clockDenied })
	return placed
}

func (*member) NoLiveness() bool              { return false }
func (*member) ExpectHandovers()              {}
func (*member) Fenced() []duty.ValidatorIndex { return nil }

func (m *member) Unlinked() (down []id) {
	for local, record := range m.contents().Peers {
		peer := m.peer(record.Identity)
		peer.set(func() {
			if peer.manager == nil || peer.unlinked {
				down = append(down, local)
			}
		})
	}
	return down
}

func (m *member) PeerStats(manifest.Digest) (stats map[id]keyapi.PeerStats) {
	m.set(func() { stats = maps.Clone(m.stats) })
	return stats
}

func (m *member) Lies(pool manifest.Digest) map[id]uint32 {
	lies := map[id]uint32{}
	for peer, stats := range m.PeerStats(pool) {
		lies[peer] = stats.Faults
	}
	return lies
}

func (m *member) CurrentSlot(context.Context) (beacon.Slots, error) {
	slot, _ := m.w.chain.SlotAt(time.Now())
	return beacon.Slots{Earliest: slot, Latest: slot}, nil
}

func indexOf(key tbls.PublicKey) duty.ValidatorIndex {
	return duty.ValidatorIndex(binary.BigEndian.Uint32(key[9:]))
}

func (m *member) Validators(_ context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	states := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, key := range keys {
		states[key] = beacon.ValidatorState{Index: indexOf(key), Status: m.status}
	}
	return states, nil
}

func (m *member) Liveness(_ context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error) {
	live := map[duty.ValidatorIndex]bool{}
	for _, index := range indices {
		if live[index] = m.liveIn[epoch]; live[index] {
			m.toldOfAVote.Store(true)
		}
	}
	return live, nil
}

func (m *member) Rewards(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) ([]beacon.Reward, error) {
	if !m.archive {
		return nil, errors.New("the node has no rewards of that epoch")
	}
	return testpool.RewardsOf(must(m.Liveness(ctx, epoch, indices))), nil
}
