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
	MaxSkew         time.Duration // how far a healthy operator's clock may be off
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
	proofs       map[turn]tbls.Signature // from early selections
	head         duty.Slot               // the latest slot whose block the beacon node has
	slot         *slot                   // nil before genesis
	held         map[wire.Instance][]heldFrame
	blockSenders []cluster.OperatorID // of the last ExpectBlocks

	clock        clock
	fence        fence
	catchUp      catchUp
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
	catchUp      peerCatchUp
}

// New returns an engine, which starts behind a fence. startup.Heard must be true.
func New(cfg Config, startup *Startup) *Engine {
	now, beaconSlot := startup.lastLook, startup.beaconSlot
	e := &Engine{
		Config: cfg,
		now:    now,
		wake:   now.Wall,
		duties: map[duty.Slot][]duty.Duty{},
		proofs: map[turn]tbls.Signature{},
		held:   map[wire.Instance][]heldFrame{},
	}
	e.meetPeers()
	e.clock.begun = beaconSlot
	e.probeAll(false)
	e.raiseFenceAsOf(startup.fenceAt(cfg.Chain))
	if latest, _ := cfg.Chain.SlotAt(now.Wall.Add(cfg.MaxSkew)); beaconSlot <= latest {
		e.clock.confirmed = beaconSlot
	}
	return e
}

// Step implements Machine. Time is dealt with first, so no event is handled by a stale clock.
func (e *Engine) Step(now Instant, event Event) []Action {
	e.readClock(now)
	e.keepTime()
	switch event := event.(type) {
	case Received:
		e.onFrame(event)
	case Head:
		e.onHead(event)
	case BeaconSlot:
		e.onBeaconSlot(event)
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
	case Vouch:
		e.onVouch()
	}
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
	e.compareClock(from, frame, sent)
	switch frame := frame.(type) {
	case *wire.Consensus:
		e.route(frame.Instance, heldFrame{from, frame, len(r.Frame)})
	case *wire.Partials:
		e.route(frame.Instance, heldFrame{from, frame, len(r.Frame)})
	case *wire.Ask:
		e.onAsk(from, frame.Slot)
	case *wire.Answer:
		e.onAnswer(from, frame)
	case *wire.Probe:
		e.send(from.id, &wire.Echo{Probed: sent})
	}
}

func (e *Engine) onHead(h Head) {
	e.checkClockAgainstBeacon(h.Slot)
	e.head = max(e.head, h.Slot)
	if !h.OneOfSeveral {
		e.clock.begun = max(e.clock.begun, h.Slot)
	}
	if e.slot != nil {
		e.slot.headSeen = e.slot.headSeen || e.head >= e.slot.number
		e.advanceAll()
	}
}

func (e *Engine) onDuties(update Duties) {
	first, end := e.Chain.FirstSlot(update.Epoch), e.Chain.FirstSlot(update.Epoch+1)
	for s := first; s < end; s++ {
		e.duties[s] = slices.DeleteFunc(e.duties[s], func(d duty.Duty) bool { return d.Kind == update.Kind })
	}
	for _, d := range update.Duties {
		if d.Kind == update.Kind && d.Slot >= first && d.Slot < end {
			e.duties[d.Slot] = append(e.duties[d.Slot], d)
		}
	}
	if e.slot != nil {
		e.plan()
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
