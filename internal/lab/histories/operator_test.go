package histories

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/node/doppelganger"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/sharesync"
	"github.com/splitkey/splitkey/internal/node/startcheck"
)

var noLog = slog.New(slog.DiscardHandler)

// operator is an operator's machine. The caller of its methods holds the world's lock.
type operator struct {
	w          *world
	dice       dice
	record     manifest.OperatorRecord
	identity   ed25519.PrivateKey
	cheat      bool
	node       *beaconNode
	deceivable bool // its execution node may lie, or show a busy fork
	liedTo     bool // its execution node has at some time called a fork final
	wasOnFork  bool
	readsBadly bool         // its execution node has a fault
	clock      atomic.Int64 // how far it is ahead, as a time.Duration

	disk     *memdisk.Disk // has the vault
	folder   string        // has the pool's definition and log
	backups  []backup
	promises []promise // those that its present vault may have
	restored bool      // its vault has gone back at some time
	process  *process  // nil while it is down
	gone     bool      // for good

	everLimited map[limitName]bool // the generations for which any of its vaults has had a signing limit

	contents *sharedb.Contents // the vault, when the world last looked
	holding  holding
}

type backup struct {
	disk     *memdisk.Disk
	files    files
	slot     duty.Slot
	takenIn  duty.Epoch
	promises []promise
}

func (w *world) newOperator(number id, spec duty.ChainSpec, d dice) *operator {
	o := &operator{w: w, dice: d, disk: memdisk.New(), folder: w.newFolder(nil), everLimited: map[limitName]bool{}}
	o.node = &beaconNode{w: w, whose: anOperators}
	_, o.identity, _ = ed25519.GenerateKey(nil) // never fails
	o.record = must(manifest.OperatorRecord{
		ID: number, Name: fmt.Sprint("op", number), Network: network, ConfirmedSpec: spec,
		Address: "host:1", Capacity: 20,
	}.Sign(o.identity))
	o.see(must(sharedb.Create(o.disk, password, vault.Light, sharedb.NewContents(o.identity, o.record))).Contents())
	return o
}

func (o *operator) String() string { return o.record.Name }

func (o *operator) cheatsNow() bool { return o.cheat && !o.w.calm && !o.w.truce }

func (o *operator) start() {
	if o.process != nil || o.gone || o.w.ctx.Err() != nil {
		return
	}
	w := o.w
	p := &process{operator: o, links: map[*operator]*process{}}
	p.ctx, p.stop = context.WithCancel(w.ctx)
	p.calls = w.newCommand(nil, task{}, o.dice)
	p.calls.caller = p
	logs := logkeeper.New(logkeeper.Config{
		Folder: o.folder, Self: o.record, Identity: o.identity, Now: p.Now, Log: noLog,
		Spec: func() duty.ChainSpec { return w.spec }, Witnesses: w.ledger.Witnesses(uint32(o.record.ID)),
		Dial: func(_ context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
			return p.calls.connect(to, key)
		},
	})
	logs.SetNodes(w.connect(p.ctx, o.record.ID))
	db := must(sharedb.Open(o.disk, password))
	p.logs, p.manager = logs, keymanager.New(keymanager.Config{ShareDB: db, Logs: logs, Host: p, Log: noLog})
	o.process = p
	p.startFence()
	follower := &sharesync.ChainFollower{
		ShareDB: db, Node: o.node, Proofs: p.manager.Syncer(), Chain: w.chain, Now: p.Now, Log: noLog,
		Trouble: func(error) {}, LookedUp: func(bool) {},
		Checks: &doppelganger.Checker{
			ShareDB: db, Node: o.node, MayPass: doppelganger.ByLogs(p.manager.Env), Chain: w.chain, Now: p.Now, Log: noLog,
			Peers: &p.manager.Syncer().Sightings, Gaps: &p.manager.Syncer().Gaps,
		},
	}
	withdrawals := &sharesync.WithdrawalFollower{
		ShareDB: db, Withdrawn: o.node.Withdrawn, LogOf: logs.Final, Chain: w.chain, Now: p.Now, Log: noLog,
	}
	w.running.Go(func() { withdrawals.Run(p.ctx) })
	changed := make(chan struct{}, 1)
	w.running.Go(func() { p.manager.Run(p.ctx) })
	w.running.Go(func() { logs.Run(p.ctx) })
	w.running.Go(func() { follower.Run(p.ctx, changed) })
	w.running.Go(func() {
		for p.ctx.Err() == nil {
			w.locked(w.look)
			select {
			case <-db.Changed():
				wait.Signal(changed)
			case <-p.ctx.Done():
			}
		}
	})
}

// crash cuts the power.
func (o *operator) crash() {
	if o.process == nil {
		return
	}
	o.w.look()
	o.process.stop()
	o.process = nil
	o.folder = o.w.newFolder(readFiles(o.folder))
	o.disk = o.disk.Clone()
	o.disk.PowerCut(o.dice.Rand)
	o.see(must(sharedb.Open(o.disk, password)).Contents())
	o.w.look()
}

// startLater starts the operator after a moment, or after some epochs.
func (o *operator) startLater() {
	o.startAfter(o.dice.upTo(pick(o.dice, time.Second, time.Second, slotLength, 2*epochLength)))
}

func (o *operator) startAfter(down time.Duration) {
	o.w.running.Go(func() {
		o.w.sleep(down)
		o.w.locked(func() {
			if o.process == nil && !o.gone {
				o.w.tell("%v starts", o)
				o.start()
			}
		})
	})
}

func (o *operator) backUp() {
	o.backups = append(o.backups, backup{o.disk.Durable(), readFiles(o.folder), o.w.slot(), o.w.epoch(), slices.Clip(o.promises)})
}

// restore puts back an old vault, or an old log, or both, or the whole machine with its execution node.
func (o *operator) restore() {
	if o.gone {
		return
	}
	o.crash()
	b := o.backups[max(o.dice.IntN(len(o.backups)), o.dice.IntN(len(o.backups)))]
	o.restoreFrom(b, pick(o.dice, "vault", "log", "both", "machine"))
	o.startLater()
}

func (o *operator) restoreFrom(b backup, what string) {
	w := o.w
	o.crash()
	if what == "machine" {
		o.restoreNode(b)
	}
	if what != "vault" {
		w.tell("%v gets back its log of epoch %d", o, b.takenIn)
		o.folder = w.newFolder(b.files)
	}
	if what != "log" {
		w.tell("%v gets back its vault of epoch %d", o, b.takenIn)
		o.disk, o.promises, o.restored = b.disk.Clone(), b.promises, true
		w.harm(o, func() { o.see(must(sharedb.Open(o.disk, password)).Contents()) })
	}
}

// leave ends an operator for good, unless fewer than the four would be left that a pool needs.
func (o *operator) leave() {
	if o.gone || len(o.w.living()) <= 4 {
		return
	}
	o.crash()
	o.w.tell("%v is gone for good", o)
	o.w.cameUp(caseGone)
	o.w.harm(o, func() { o.gone = true })
}

func (w *world) living() (living []*operator) {
	for _, o := range w.operators {
		if !o.gone {
			living = append(living, o)
		}
	}
	return living
}

// process is one run of an operator. It is the key manager's Host.
type process struct {
	*operator
	manager   *keymanager.Manager
	ctx       context.Context
	stop      context.CancelFunc
	links     map[*operator]*process
	logs      *logkeeper.Keeper
	fence     *fence
	lastFinal *poolstate.State // as checkReaders has last seen it
	calls     *command         // carries its calls to other operators
}

func (w *world) isCut(a, b *operator) bool {
	return w.linksCut || w.rule.cut[pair{a.record.ID, b.record.ID}]
}

// relink brings links up and down. A link needs both ends to run, and to have each other's records.
func (w *world) relink() {
	for _, o := range w.operators {
		if o.process == nil {
			continue
		}
		for _, peer := range w.operators {
			local := o.holding.peers[peer.record.Identity]
			acquainted := peer != o && local != 0 && peer.holding.peers[o.record.Identity] != 0
			if !acquainted || peer.process == nil || w.isCut(o, peer) {
				delete(o.process.links, peer)
			} else if o.process.links[peer] != peer.process {
				o.process.links[peer] = peer.process
				o.process.manager.Linked(local)
				o.process.fence.checker.Linked(local)
			}
		}
	}
}

func (p *process) Identities() map[id]manifest.Key {
	identities := map[id]manifest.Key{}
	for local, record := range p.manager.ShareDB.Contents().Peers {
		identities[local] = record.Identity
	}
	return identities
}

func (p *process) Send(to id, frame []byte) {
	identity := p.Identities()[to]
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	for peer, receiver := range p.links {
		if peer.record.Identity != identity || p.ctx.Err() != nil {
			continue
		}
		from := peer.holding.peers[p.record.Identity]
		if frame[0] == startcheck.Tag {
			if !peer.cheatsNow() || !p.echoView(to, frame) {
				receiver.fence.checker.Frame(from, frame)
			}
		} else {
			receiver.manager.Frame(from, frame)
		}
	}
}

func (p *process) Chain() *duty.Chain                                { return p.w.chain }
func (p *process) NoLiveness() bool                                  { return false }
func (p *process) Fenced() []duty.ValidatorIndex                     { return nil }
func (p *process) PeerStats(manifest.Digest) map[id]keyapi.PeerStats { return nil }
func (p *process) Lies(manifest.Digest) map[id]uint32                { return nil }
func (p *process) ExpectHandovers()                                  {}

func (p *process) Unlinked() (unlinked []id) {
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	for _, peer := range p.w.operators {
		if peer != p.operator && p.links[peer] == nil {
			unlinked = append(unlinked, p.holding.peers[peer.record.Identity])
		}
	}
	return unlinked
}

func (p *process) Now() time.Time { return time.Now().Add(time.Duration(p.clock.Load())) }

// Placed is always true, which leaves a wrong clock for the key manager to find.
func (p *process) Placed() bool { return true }

func (p *process) NodeSource() (epoch, source duty.Epoch, _ error) {
	slot, source, err := p.node.view()
	return p.w.chain.EpochOf(slot), source, err
}

// CheckSigningLimit stands in for the signing-limit rule of package recovery: the operator may have voted in the present epoch.
func (p *process) CheckSigningLimit(_ *cluster.Validator, limit duty.Watermark) error {
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	if limit.Target <= max(p.w.epoch(), p.w.epochAt(p.Now())) || limit.Source < p.w.source() {
		return errors.New("we may have signed over that limit")
	}
	return nil
}

// SetSigningLimit is called only for a handover of the operator's own.
func (p *process) SetSigningLimit(v *cluster.Validator, limit duty.Watermark) error {
	if err := p.CheckSigningLimit(v, limit); err != nil {
		return err
	}
	p.w.mu.Lock()
	defer p.w.mu.Unlock()
	if p.ctx.Err() == nil {
		name := sharedb.GenerationName{Pool: v.Pool, PublicKey: v.PublicKey, Generation: v.Generation}
		p.promises = append(p.promises, promise{name, limit})
		p.failBeforeLimit()
	}
	return nil
}
