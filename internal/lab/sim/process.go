package sim

import (
	"crypto/ed25519"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/adversary"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	maxSkew = 500 * time.Millisecond
	// shortestSleep keeps time moving under a machine that is always due.
	shortestSleep = time.Millisecond
	// floodPause is all the rest that a flood gets. Handling a frame takes no time here, so more would test nothing new.
	floodPause = 250 * time.Millisecond
)

// process is one run of `splitkey run`. It does what package operator does, on the simulation's timers.
type process struct {
	*machine
	volume  *volume
	clock   *recovery.Clock
	store   *slashing.Store
	engine  engine.Machine // nil until it has opened its store and reached its beacon node
	honest  *engine.Engine
	cluster *cluster.Cluster // the signer's, which the engine may not have taken yet
	signer  *slashing.Signer
	lies    bool

	born        time.Duration // on the monotonic clock
	suspendedAt time.Duration
	killed      bool
	backlog     []func() // what came due while it stood still
	alarm       time.Duration

	signQueue []slashing.SignRequest
	saveQueue *engine.SavePlans
	limitSet  engine.SigningLimitSet
	abandon   func() // ends the work on the disk; nil if there is none
	beaconState
}

func (m *machine) launch(v *volume) *process {
	p := &process{machine: m, volume: v, born: m.now, lies: m.isByzantine(uint32(m.id))}
	identity := m.keys.Secrets[m.id].Identity.Public().(ed25519.PublicKey)
	owner := slashing.Owner{Network: m.chain.GenesisValidatorsRoot, Identity: [32]byte(identity)}
	p.later(0, func() {
		var store *slashing.Store
		var err error
		p.clock = recovery.NewClock(p.instant(), maxSkew)
		p.awaitChain()
		p.onDisk(func() { store, err = slashing.Open(v.Disk, owner) }, func() {
			p.store = must(store, err)
			p.tryStart()
		})
	})
	return p
}

const startupPause = 250 * time.Millisecond

func (p *process) awaitChain() {
	if p.tryStart(); p.engine == nil {
		p.later(startupPause, p.awaitChain)
	}
}

// tryStart starts the engine, once the beacon node has answered and the store is open.
func (p *process) tryStart() {
	if p.engine != nil {
		return
	}
	if p.clock.Look(p.instant(), startupPause+p.chain.Deadline); !p.node().Down() && p.store != nil {
		p.start()
	}
}

func (p *process) start() {
	p.log("operator %d: starts", p.id)
	seats, shares := p.takeSeats()
	cfg := engine.Config{
		Self:            p.id,
		Identity:        p.keys.Secrets[p.id].Identity,
		Cluster:         seats,
		Chain:           p.chain,
		Guard:           slashing.NewGuard(p.store, p.chain),
		AttestationWait: p.chain.Deadline / 2,
		Preferences:     duty.Preferences{Builder: p.plan.BuilderShare > 0},
	}
	p.honest = engine.New(cfg, p.clock)
	p.engine = p.honest
	p.signer = slashing.NewSigner(seats, shares, cfg.Guard, p.chain, p.wall)
	if p.lies {
		p.engine = adversary.New(p.engine, adversary.Config{
			Engine: cfg, Gang: p.gang(), Seed: p.plan.Seed, How: p.lyingHow, FloodPause: floodPause,
			Lie: func(how string) { p.counts.Lies.add(how, 1) },
		})
	}
	p.step(engine.Tick{})
	p.follow()
}

func (p *process) takeSeats() (*cluster.Cluster, slashing.Shares) {
	seats, shares, err := p.volume.vault.InService()
	p.cluster = must(seats, err)
	return seats, shares
}

func (s *simulation) gang() map[cluster.OperatorID]adversary.Accomplice {
	gang := map[cluster.OperatorID]adversary.Accomplice{}
	for _, f := range s.plan.Faults.Doing(scenario.Lie, scenario.Twin) {
		id := cluster.OperatorID(f.Operator)
		gang[id] = adversary.Accomplice(s.keys.Secrets[id])
	}
	return gang
}

func (p *process) instant() engine.Instant {
	return engine.Instant{Wall: p.wall(), Mono: p.now - p.born}
}

func (p *process) step(event engine.Event) {
	p.traceEvent(event)
	for _, action := range p.engine.Step(p.instant(), event) {
		p.perform(action)
	}
	// Like a real timer it runs on the monotonic clock, and does not notice the wall clock being set.
	sleep := max(p.engine.Wake().Sub(p.wall()), shortestSleep)
	if alarm := p.instant().Mono + sleep; alarm != p.alarm {
		p.alarm = alarm
		p.later(sleep, func() {
			if p.alarm == alarm {
				p.step(engine.Tick{})
			}
		})
	}
}

func (p *process) perform(action engine.Action) {
	switch a := action.(type) {
	case engine.Send:
		frame, _, _ := wire.Decode(a.Frame) // the adversary's frames need not decode
		if partials, ok := frame.(*wire.Partials); ok && !p.lies {
			p.witnessRelease(partials)
		}
		p.send(a, frame)
	case engine.Fetch:
		p.fetch(a.Query)
	case engine.ReadClocks:
		p.readClocks()
	case engine.SavePlans:
		p.saveQueue = &a
		p.later(0, p.sign)
	case engine.SigningLimitSet:
		p.limitSet = a
	case engine.Sign:
		p.witnessDecision(a.Requests)
		p.signQueue = append(p.signQueue, a.Requests...)
		p.later(0, p.sign)
	case engine.Combine:
		p.later(time.Millisecond+p.upTo(4*time.Millisecond), func() { p.step(p.combine(a)) })
	case engine.ParseBlock:
		p.later(time.Millisecond, func() { p.step(a.Run()) })
	case engine.Submit:
		p.submit(a.Signed)
	case engine.Notice:
		p.log("operator %d: says %q", p.id, a.Text)
	}
}

// sign serves all that is queued, unless the signer is busy.
func (p *process) sign() {
	if save := p.saveQueue; save != nil && p.abandon == nil {
		p.saveQueue = nil
		var err error
		p.onDisk(func() { err = p.signer.Commit() }, func() {
			p.later(0, func() { p.step(engine.PlansSaved{SavePlans: *save, Err: err}) })
			p.sign()
		})
	}
	requests := p.signQueue
	if p.abandon != nil || len(requests) == 0 {
		return
	}
	p.signQueue = nil
	var results []slashing.SignResult
	seats, promised := p.cluster, p.promised
	p.onDisk(func() { results = p.signer.Sign(requests) }, func() {
		p.witnessSigning(seats, promised, results)
		// The engine is another goroutine, so time passes before it hears, and now and then a fault strikes.
		p.later(p.upTo(2*time.Millisecond), func() { p.step(engine.Signed{Results: results}) })
		p.sign()
	})
}

// later does something in this process after a time.
func (p *process) later(d time.Duration, do func()) { p.after(d, func() { p.whenAwake(do) }) }

func (p *process) whenAwake(do func()) {
	switch {
	case p.killed:
	case p.frozen():
		p.backlog = append(p.backlog, do)
	default:
		do()
	}
}

func (p *process) frozen() bool { return p == p.suspended || p.under(scenario.Pause) }

// thaw lets a process that stood still catch up. Its goroutines wake in any order.
func (p *process) thaw() {
	if p != nil && !p.frozen() {
		for _, do := range shuffled(p.random, p.backlog) {
			p.later(0, do)
		}
		p.backlog = nil
	}
}

// A snapshot's monotonic clock stands still with it.
func (p *process) suspend() { p.suspendedAt = p.now }
func (p *process) resume()  { p.born += p.now - p.suspendedAt }

func (p *process) kill() {
	if p != nil {
		p.killed = true
		p.detachDisk()
	}
}
