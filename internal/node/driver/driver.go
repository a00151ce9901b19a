// Package driver runs an operator's engine: it starts the engine, feeds it events, and carries out its actions.
// A real process and the simulation both run this driver, each on a [Platform] of its own.
//
// The driver has no goroutine, timer or socket, and reads no clock but the platform's. Its state belongs to the platform's loop.
// All that could keep the loop waiting runs beside it: the fsync, the pairings, and each request to a beacon node.
// A method is for the loop alone, unless its comment says otherwise.
package driver

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// Config is what a driver needs from the first moment of its process.
type Config struct {
	Self     cluster.OperatorID
	Platform Platform
	Beacon   Beacon
	Log      *slog.Logger
	Seams    Seams

	MaxClockSkew    time.Duration
	AttestationWait time.Duration // zero: a third of the slot
	Preferences     duty.Preferences
	NoSigningTable  bool
	// ChainTimeout is how long a beacon node may take to name its chain.
	ChainTimeout time.Duration
	// OnChain is called on the loop, once, just before the engine starts. It may change the chain's deadlines. An error stops the operator.
	OnChain func(*duty.Chain) error
	// OnSetback is called when something may have begun to keep the operator or a peer from signing.
	// It may be called anywhere, must not wait, and may be nil.
	OnSetback func()
	// OnDuties is called outside the loop, with each list of duties that a beacon node gives. It may be nil.
	OnDuties func([]duty.Duty)
	// Courier may be nil. A late node is then handed no block.
	Courier Courier
}

// Folder is what takes a while to open. The driver asks for the chain meanwhile.
type Folder struct {
	Store   *slashing.Store
	ShareDB ShareDB
	Tables  Tables // may be nil if no validator has a leanXMSS key
	Links   Links
	// Seats may be nil. They spare the loop a step of seconds, unless the share database changes before the engine starts.
	Seats *Seats
	// CheckStart is called once each start is placed, and must not wait. The views go to HearView.
	// It may be nil if no validator has a pool.
	CheckStart func(recovery.Start)
	// Stamps may be nil. No start is then proven.
	Stamps Stamps
	// RunsTwice reports whether so many peers name a twin that one of them is honest. It may be nil if Stamps is.
	RunsTwice func() bool
	// TellsClocks says that HearPeerClock is called for each peer that links. Plans then wait for that.
	TellsClocks bool
	// Hail asks some members of the committees for an answer with a token, which goes to HearAnswer. One is enough unless it asks widely.
	// It must not wait, and may be nil: only a keeper then notices an absence.
	Hail func(committees []*cluster.Committee, token time.Duration, widely bool) (needsNoAnswer bool)
}

// Driver is one process's driver.
type Driver struct {
	cfg      Config
	platform Platform
	clock    *recovery.Clock
	folder   *Folder     // nil until it is open
	chain    *duty.Chain // nil until a beacon node has named it
	asking   bool        // for the chain

	knownShares []shortID // in order: those from before this process, and those that the store has been told of

	checked  recovery.Start // the last that was given to CheckStart
	stamping stamping

	honest  *engine.Engine
	machine engine.Machine // nil until the engine runs
	signer  Signer
	guard   *slashing.Guard
	duties  *tracker.Tracker
	tick    func()
	limit   engine.LimitAnswer // the engine's last answer
	queues

	running    atomic.Bool  // once it is set, chain, guard and duties may be read anywhere
	unheard    atomic.Bool  // as the clock last said
	behind     atomic.Int64 // likewise: how far ours is behind the nodes'
	badSlots   atomic.Uint64
	inService  atomic.Pointer[cluster.Cluster]
	stopping   atomic.Pointer[string] // what an ordinary stop waits for
	stateMu    sync.Mutex
	state      engine.State
	complaints throttle // of beacon nodes
}

// New returns a driver, and takes this moment for the start of the process. So call it as soon as
// no other process of the operator can be running. Nothing happens until the loop calls Start.
func New(cfg Config) *Driver {
	cfg.Seams.fillDefaults()
	if cfg.OnSetback == nil {
		cfg.OnSetback = func() {}
	}
	d := &Driver{cfg: cfg, platform: cfg.Platform, clock: recovery.NewClock(cfg.Platform.Now(), cfg.MaxClockSkew)}
	d.tick = func() { d.step(engine.Tick{}) }
	return d
}

// Cleared reports whether a generation is past the start check since the last start. It may be called anywhere.
func (d *Driver) Cleared(v *cluster.Validator) bool { return d.running.Load() && d.guard.Cleared(v) }

// step gives the engine one event, and carries out what it asks for.
func (d *Driver) step(event engine.Event) {
	now := d.platform.Now()
	actions := d.machine.Step(now, event)
	d.behind.Store(int64(max(-d.clock.Lead(), 0)))
	for _, action := range actions {
		d.perform(action)
	}
	d.keepContact()
	d.checkStart()
	d.submits.flush()
	d.auths.flush()
	d.subscriptions.flush()
	due, stepped := now.Mono+d.machine.Wake().Sub(now.Wall), d.platform.Now().Mono
	d.platform.SetAlarm(due-stepped, d.tick)
	d.stateMu.Lock()
	defer d.stateMu.Unlock()
	wasHindered := isHindered(&d.state)
	d.state = d.honest.State()
	d.keepStamps(&d.state, stepped, due)
	if !wasHindered && isHindered(&d.state) {
		d.cfg.OnSetback()
	}
}

// isHindered reports whether the engine knows of something that keeps it from a duty.
func isHindered(s *engine.State) bool {
	starting := !s.Placed || s.Slot <= s.StartSlot
	return starting || s.ClockWrong || s.NodesSilent || s.DutiesUnknown || s.StoreFailing || s.Fenced+s.Uncleared > 0
}

func (d *Driver) perform(action engine.Action) {
	switch a := action.(type) {
	case engine.Send:
		if !d.overdue(a.Frame) {
			d.folder.Links.Send(a.To, a.Frame)
		}
	case engine.Fetch:
		d.fetch(a.Query)
	case agreement.CheckSum:
		d.checkSum(a)
	case engine.ReadClocks:
		d.readClocks()
	case engine.CheckSync:
		d.checkSync()
	case engine.ReadPayload:
		d.readPayload(a)
	case engine.Sighted:
		if d.cfg.Courier != nil {
			d.cfg.Courier.Sighted(a.By, a.Slot)
		}
	case engine.SavePlans:
		d.writes.push(write{save: &a})
	case engine.SaveAhead:
		d.writes.push(write{})
	case engine.Sign:
		for one := range slices.Chunk(a.Requests, 1) {
			d.noteAgreement(one[0].Duty.Kind)
			d.writes.pushAs(priorityOfPartial(one[0].Duty, a.Slack), write{requests: one})
		}
	case signing.Combine:
		d.combines.pushAs(priorityOfCombine(a), a)
	case signing.Grind:
		d.grinds.pushAs(priorityOf(a.Duty, false), a)
	case blockbody.ParseBody:
		d.blockBodies.push(a)
	case engine.Submit:
		d.takeBackCombine(a.Duty)
		if a.Duty.Kind == duty.KindBuilderAuth {
			d.auths.add(a.Signed)
		} else {
			d.submits.add(a.Signed)
		}
	case engine.Subscribe:
		d.subscriptions.add(a.Duty)
	case engine.LimitAnswer:
		d.limit = a
	case engine.Settled:
		if d.settle(a.Traces); d.folder.Store.BindsInVain() {
			d.writes.push(write{tidy: true})
		}
	case engine.Caught:
		d.duties.Caught(a)
	case engine.Notice:
		d.cfg.Log.Log(context.Background(), a.Level, a.Text)
	}
}

// post hands the engine an event from outside the loop. The event is dropped until the engine runs.
func (d *Driver) post(event engine.Event) {
	if d.Running() {
		d.platform.Post(func() { d.step(event) })
	}
}

// Receive takes a frame from an authenticated peer. It is called from outside the loop, and may wait until the loop takes the frame.
func (d *Driver) Receive(from cluster.OperatorID, frame []byte) {
	d.post(engine.Received{From: from, Frame: frame})
}

// HearPeerClock takes what a peer's wall clock has just shown. It is called from outside the loop, also before the engine runs.
func (d *Driver) HearPeerClock(peer cluster.OperatorID, wall time.Time) {
	told := recovery.Instant{Wall: wall, Mono: d.platform.Now().Mono}
	d.platform.Post(func() {
		if d.clock.HearPeer(peer, told); d.Running() {
			d.tick()
		}
	})
}

// Vouch tells the engine that a person vouches for the disk, and returns the state that shows what came of that.
// It is called from outside the loop.
func (d *Driver) Vouch() engine.State {
	d.post(engine.Vouch{})
	d.post(engine.Tick{}) // which is taken only once the state shows what came of the vouching
	return d.State()
}

// Upcoming asks the engine for its next proposals and sync duties. It is called from outside the loop.
func (d *Driver) Upcoming(ctx context.Context) (engine.Upcoming, error) {
	if !d.Running() {
		return engine.Upcoming{}, nil
	}
	answer := make(chan engine.Upcoming, 1)
	d.platform.Post(func() { answer <- d.honest.Upcoming() })
	select {
	case upcoming := <-answer:
		return upcoming, nil
	case <-ctx.Done():
		return engine.Upcoming{}, ctx.Err()
	}
}

// Reconfigure replaces the Config's AttestationWait and Preferences, from the next slot on.
func (d *Driver) Reconfigure(attestationWait time.Duration, preferences duty.Preferences) {
	d.cfg.AttestationWait = attestationWait
	d.cfg.Preferences = preferences
	if d.Running() {
		d.step(engine.Reconfigure{AttestationWait: d.attestationWait(), Preferences: preferences})
	}
}

func (d *Driver) attestationWait() time.Duration {
	return cmp.Or(d.cfg.AttestationWait, d.chain.ProposalDeadline)
}

// Running reports whether the engine has started. It may be called anywhere.
func (d *Driver) Running() bool { return d.running.Load() }

// Chain returns the engine's chain, or nil until the engine runs. It may be called anywhere.
func (d *Driver) Chain() *duty.Chain {
	if !d.Running() {
		return nil
	}
	return d.chain
}

// State returns the engine's state as of its last step. It may be called anywhere.
func (d *Driver) State() engine.State {
	d.stateMu.Lock()
	defer d.stateMu.Unlock()
	return d.state
}
