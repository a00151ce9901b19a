// Package engine is one operator's logic, as a state machine: events in, actions out.
// It has no goroutine, clock, socket or file, and what it does never depends on a map's
// order, so a simulation can run whole committees from one seed.
package engine

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Config is an engine's identity, validators and settings.
type Config struct {
	Self     cluster.OperatorID
	Identity ed25519.PrivateKey
	Cluster  *cluster.Cluster // only the validators that Self serves
	Chain    *duty.Chain
	Guard    *slashing.Guard

	AttestationWait time.Duration // how long into a slot an attester waits for its block
	Preferences     duty.Preferences
}

// Engine is the honest Machine.
type Engine struct {
	Config
	nextCluster *cluster.Cluster // takes the place of Cluster once there is no task
	peers       []*peer
	peerByID    map[cluster.OperatorID]*peer

	now     Instant
	wake    time.Time
	actions []Action // of the present Step

	duties       map[duty.Slot][]duty.Duty
	listed       map[dutyList]bool       // for State alone
	proofs       map[turn]tbls.Signature // from early selections
	head         Head
	epochParent  duty.Root // the last head before the head's epoch
	slot         *slot     // nil before genesis
	held         map[wire.Instance][]heldFrame
	blockSenders []cluster.OperatorID // of the last ExpectBlocks

	recovery     *recovery.Machine
	peersAhead   time.Duration // how far most peers' clocks seem ahead of ours, or 0 if that is not far
	storeFailing bool
	counters     Counters
	settled      time.Time // every duty that was due by then has had its trace reported
}

// peer is all that is kept about another operator.
type peer struct {
	id     cluster.OperatorID
	shared []*cluster.Validator // the validators that we both serve, once for each generation

	blockRoom    int       // the size of the largest frame that the peer sent before we were ready
	heldBytes    int       // of its frames in Engine.held
	suspectUntil duty.Slot // the peer sent a bad partial, so its partials are used last until this slot
	clock        peerClock
	answered     answered
}

// New returns an engine, which signs nothing until the beacon nodes' clocks have placed its start.
// The clock must have been looked at, at intervals, since the process began.
func New(cfg Config, clock *recovery.Clock) *Engine {
	e := &Engine{
		Config: cfg,
		now:    clock.Now(),
		wake:   clock.Now().Wall,
		duties: map[duty.Slot][]duty.Duty{},
		listed: map[dutyList]bool{},
		proofs: map[turn]tbls.Signature{},
		held:   map[wire.Instance][]heldFrame{},
	}
	e.recovery = recovery.New(recovery.Config{
		Self: cfg.Self, Chain: cfg.Chain, Guard: cfg.Guard, Clock: clock, AskAfter: (cfg.AttestationWait + cfg.Chain.Deadline) / 2,
	}, cfg.Cluster)
	e.meetPeers()
	return e
}

// Step implements Machine. Time is dealt with first, so no event is handled by a stale clock.
func (e *Engine) Step(now Instant, event Event) []Action {
	e.recovery.Look(now, max(0, e.wake.Sub(e.now.Wall)))
	e.now = now
	e.obeyRecovery()
	switch event := event.(type) {
	case Received:
		e.onFrame(event)
	case Head:
		e.onHead(event)
	case ClocksRead:
		e.onClocksRead(event)
	case PlansSaved:
		e.onPlansSaved(event)
	case Duties:
		e.onDuties(event)
	case Fetched:
		e.onFetched(event)
	case Signed:
		e.onSigned(event.Results)
	case Combined:
		e.onCombined(event)
	case ParsedBlock:
		e.onParsedBlock(event)
	case Reseat:
		e.nextCluster = event.Cluster
		e.reseat()
	case ExpectHandovers:
		e.recovery.ExpectHandovers()
	case SetSigningLimit:
		limit, err := e.recovery.SetSigningLimit(event.Validator, event.Asked)
		e.do(SigningLimitSet{limit, err})
	case Vouch:
		e.recovery.Vouch()
	}
	e.obeyRecovery()
	e.wake = e.nextWake()
	actions := e.actions
	e.actions = nil
	return actions
}

// Wake implements Machine.
func (e *Engine) Wake() time.Time { return e.wake }

func (e *Engine) onFrame(r Received) {
	from := e.peerByID[r.From]
	frame, sent, err := wire.Decode(r.Frame)
	switch {
	case err != nil:
		e.counters.Malformed++
		return
	case from == nil:
		e.counters.Untimely++ // the peer has taken up a seat sooner than we have, or left one later
		return
	}
	from.clock.note(sent.Sub(e.now.Wall))
	switch frame := frame.(type) {
	case *wire.Consensus:
		e.route(frame.Instance, heldFrame{from, frame, len(r.Frame)})
	case *wire.Partials:
		e.route(frame.Instance, heldFrame{from, frame, len(r.Frame)})
	case *wire.PlanRequest:
		e.onPlanRequest(from, frame.Epoch)
	case *wire.Plans:
		e.onPlans(from, frame)
	}
}

func (e *Engine) onHead(h Head) {
	if e.Chain.EpochOf(h.Slot) > e.Chain.EpochOf(e.head.Slot) {
		e.epochParent = e.head.Root
	}
	e.head = h
	e.recovery.HearHead(h.Slot)
	e.obeyRecovery()
	if e.slot != nil {
		e.slot.headSeen = e.slot.headSeen || h.Slot >= e.slot.number
		e.advanceAll()
	}
}

func (e *Engine) onDuties(update Duties) {
	e.noteList(update)
	first, end := e.Chain.FirstSlot(update.Epoch), e.Chain.FirstSlot(update.Epoch+1)
	for s := first; s < end; s++ {
		e.duties[s] = slices.DeleteFunc(e.duties[s], func(d duty.Duty) bool { return d.Kind == update.Kind })
	}
	for _, d := range update.Duties {
		if d.Kind == update.Kind && d.Slot >= first && d.Slot < end {
			e.duties[d.Slot] = append(e.duties[d.Slot], d)
		}
	}
	if update.Kind == duty.KindAttestation {
		e.recovery.HearAttesters(update.Epoch, update.Duties)
	}
	if e.slot != nil {
		e.schedule()
	}
}

func (e *Engine) do(a Action) { e.actions = append(e.actions, a) }

func (e *Engine) send(to cluster.OperatorID, f wire.Frame) {
	e.do(Send{to, wire.Encode(e.now.Wall, f)})
}

func (e *Engine) broadcast(to []cluster.OperatorID, f wire.Frame) {
	frame := wire.Encode(e.now.Wall, f)
	for _, id := range to {
		if id != e.Self {
			e.do(Send{id, frame})
		}
	}
}

func (e *Engine) notice(level slog.Level, format string, args ...any) {
	e.do(Notice{level, fmt.Sprintf(format, args...)})
}
