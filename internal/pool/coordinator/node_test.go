package coordinator_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/cheat"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// node is an operator's machine.
type node struct {
	fenced  atomic.Bool            // it can rule out no vote, and so hands nothing over
	cheats  atomic.Pointer[string] // one of cheat.Tricks
	caught  atomic.Uint32          // the operator whose lie it has seen
	cutFrom atomic.Uint32          // a bit for each operator to which it has no link
	// unplacedFor is how many more times it says that its beacon node has not placed it in time.
	unplacedFor atomic.Int64
	// hasTimeFor, if set, says whether it hands a key over now.
	hasTimeFor atomic.Pointer[func(tbls.PublicKey) bool]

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

func (w *world) newNode(m id, capacity int, provider string) *node {
	_, identity, _ := ed25519.GenerateKey(nil)
	n := &node{w: w, disk: memdisk.New(), identity: identity, folder: w.path(fmt.Sprint("operator-", m))}
	var labels map[string]string
	if provider != "" {
		labels = map[string]string{"provider": provider}
	}
	n.record = must(manifest.OperatorRecord{
		ID: m, Name: fmt.Sprint("op", m), Network: network, ConfirmedSpec: w.spec, Address: "host:1", Capacity: capacity, Labels: labels,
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
		Spec: func() duty.ChainSpec { return n.w.spec }, Witnesses: n.w.ledger.Witnesses(uint32(n.record.ID)),
		Dial: func(_ context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
			return n.w.nodeOf(to.Identity).call(manifest.KeyOf(key), false)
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
	if n == nil {
		return nil, errors.New("no such host")
	}
	p := n.current()
	if p == nil || !p.Admits(key[:]) {
		return nil, errors.New("connection refused")
	}
	ours, theirs := net.Pipe()
	stop := context.AfterFunc(p.ctx, func() { _ = theirs.Close() })
	var served net.Conn = tapped{theirs, n, p, true, byPool}
	if trick := n.cheats.Load(); trick != nil && byPool {
		lies := func() []string { return []string{"equivocate"} }
		served = cheat.Conn(served, p.Manager, slices.Index(cheat.Tricks(), *trick), lies, slog.New(slog.DiscardHandler))
	}
	go func() {
		defer stop()
		_ = p.ServePool(&keyapi.Conn{Conn: served}, key)
		_ = served.Close()
	}()
	return tapped{ours, n, p, false, byPool}, nil
}

// tapped shows each whole message to the world's hook before it is sent.
type tapped struct {
	net.Conn
	n              *node
	p              *process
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
	if c.toPool && c.p.ctx.Err() != nil { // it may have gone on to save this on a disk that is gone
		return 0, errors.New("its power is cut")
	}
	if !c.hooked {
		c.n.w.heard(thePool, b) // anybody may make the calls that operators make
	}
	return c.Conn.Write(b)
}

// A node is its key manager's host.

func (n *node) Send(to id, frame []byte) {
	if p := n.current(); p != nil {
		receiver := n.w.nodeOf(p.ShareDB.Contents().Peers[to].Identity)
		if receiver == nil {
			return
		}
		if theirs := receiver.current(); theirs != nil && theirs.localID(n) != 0 {
			n.w.heard(receiver.record.ID, frame)
			theirs.Frame(theirs.localID(n), frame)
		}
	}
}

func (n *node) Chain() *duty.Chain            { return n.w.chain }
func (n *node) Now() time.Time                { return time.Now() }
func (n *node) NoLiveness() bool              { return false }
func (n *node) ExpectHandovers()              {}
func (n *node) Placed() bool                  { return n.unplacedFor.Add(-1) < 0 }
func (n *node) Fenced() []duty.ValidatorIndex { return nil }

func (n *node) PeerStats(manifest.Digest) map[id]keyapi.PeerStats {
	return map[id]keyapi.PeerStats{id(n.caught.Load()): {Faults: 1}}
}

func (n *node) Lies(manifest.Digest) map[id]uint32 { return map[id]uint32{id(n.caught.Load()): 1} }

func (n *node) Unlinked() (unlinked []id) {
	for m, other := range n.w.nodes {
		if p := n.current(); p != nil && (other.current() == nil || n.cutFrom.Load()>>m&1 == 1) {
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
	if has := n.hasTimeFor.Load(); has != nil && !(*has)(v.PublicKey) {
		return errors.New("we have no time for it")
	}
	return n.CheckSigningLimit(v, limit)
}
