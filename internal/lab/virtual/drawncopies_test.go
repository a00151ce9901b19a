package virtual_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

var drawnCopies = flag.Int("drawn-copies", 3, "how many failovers to draw for each way in which a member can be lost")

// The copies can own the epoch that begins with copysEdge. A slot lasts 12 s.
const (
	copysEdge = 8
	aSecond   = 1.0 / 12
)

// loss is a way in which three members of four look dead until a moment. It returns what ends it, or nil.
type loss func(n *virtual.Network, lost []*virtual.Operator, until float64) (end func(*virtual.Operator))

var losses = map[string]loss{
	"hang": func(_ *virtual.Network, lost []*virtual.Operator, _ float64) func(*virtual.Operator) {
		forEach(lost, (*virtual.Operator).PauseWorker)
		return (*virtual.Operator).Resume
	},
	"hang, and are killed": func(_ *virtual.Network, lost []*virtual.Operator, _ float64) func(*virtual.Operator) {
		forEach(lost, (*virtual.Operator).PauseWorker)
		return replaceWorker
	},
	"are saved, and resumed with their clocks standing": func(_ *virtual.Network, lost []*virtual.Operator, _ float64) func(*virtual.Operator) {
		saved := time.Now()
		forEach(lost, (*virtual.Operator).Pause)
		return func(o *virtual.Operator) {
			stoodStill(o).Store(int64(time.Since(saved)))
			o.Resume()
		}
	},
	"are cut off": func(n *virtual.Network, lost []*virtual.Operator, until float64) func(*virtual.Operator) {
		forEach(lost, func(o *virtual.Operator) { n.CutOff(until, false, o) })
		return nil
	},
	"are cut off, and their workers replaced at the end": func(n *virtual.Network, lost []*virtual.Operator, until float64) func(*virtual.Operator) {
		forEach(lost, func(o *virtual.Operator) { n.CutOff(until, false, o) })
		return replaceWorker
	},
	"are cut off, and wait for their first nodes": func(n *virtual.Network, lost []*virtual.Operator, until float64) func(*virtual.Operator) {
		n.CutOff(until, false, lost...)
		forEach(lost, replaceWorker)
		return nil
	},
	"are cut off in one site": func(n *virtual.Network, lost []*virtual.Operator, until float64) func(*virtual.Operator) {
		n.CutOff(until, false, lost...)
		return nil
	},
	withOwnNodes: func(n *virtual.Network, lost []*virtual.Operator, until float64) func(*virtual.Operator) {
		forEach(lost, func(o *virtual.Operator) { n.CutOff(until, true, o) })
		return nil
	},
}

const withOwnNodes = "are cut off, each with its node"

func forEach(operators []*virtual.Operator, do func(*virtual.Operator)) {
	for _, o := range operators {
		do(o)
	}
}

func replaceWorker(o *virtual.Operator) {
	o.KillWorker()
	o.Start()
}

var standingClocks sync.Map

// stoodStill returns how long an operator's monotonic clock has stood still.
func stoodStill(o *virtual.Operator) *atomic.Int64 {
	lost, _ := standingClocks.LoadOrStore(o, new(atomic.Int64))
	return lost.(*atomic.Int64)
}

// failover has three members lost, and copies of two of them run beside the fourth. Only one of each is ever reachable.
// Its times are in slots.
type failover struct {
	lose                         loss
	lost, launched, killed, back float64
	// The originals' nodes name other heads in the copies' epoch, or else put all its attestations in its last slot.
	otherHeads bool
	izar       bool
}

// TestFailoversThatTheOriginalsCannotNotice has those that are not drawn. Nor is a snapshot that its process cannot notice.
func TestNoFailoverGivesConflictingPartialsOrUsesALeafTwice(t *testing.T) {
	tier.Also(t, "old-disks", "-drawn-copies=24")
	t.Parallel()
	for name, lose := range losses {
		t.Run("they "+name, func(t *testing.T) {
			t.Parallel()
			byCopies := 0
			for seed := range uint64(*drawnCopies) {
				random := rand.New(rand.NewPCG(seed, uint64(len(name))))
				within := func(from, to float64) float64 { return from + (to-from)*random.Float64() }
				f := failover{lose: lose, otherHeads: seed%3 == 1, izar: seed%6 == 2 || seed%6 == 4}
				f.lost = copysEdge - []float64{within(1.5, 2) * aSecond, within(0.2, 3), within(1, 3)}[seed%3]
				if name == withOwnNodes {
					f.lost = min(f.lost, copysEdge-1-aSecond)
				}
				f.launched = within(f.lost, min(f.lost+1, copysEdge-1.4*aSecond))
				f.killed = copysEdge + 1 + []float64{within(0, 1), within(0.5, 1) * aSecond, within(0, 1)}[seed%3]
				f.back = f.killed + within(0.1, 0.5)*aSecond
				t.Run(fmt.Sprint(seed), func(t *testing.T) { byCopies += f.run(t) })
			}
			if byCopies == 0 {
				t.Error("no copy has signed in its epoch")
			}
		})
	}
}

// To the originals, each of these looks like a fault for which the audit excuses no duty.
func TestFailoversThatTheOriginalsCannotNotice(t *testing.T) {
	t.Parallel()
	inOneSiteWithNodes := func(n *virtual.Network, lost []*virtual.Operator, until float64) func(*virtual.Operator) {
		n.CutOff(until, true, lost...)
		return nil
	}
	for name, f := range map[string]failover{
		// As a stall of under a second.
		"they are back within a second of the first slot that they miss": {
			lose: losses["hang"], lost: 8.86, launched: 8.87, killed: 9 + 0.3*aSecond, back: 9 + 0.6*aSecond, otherHeads: true,
		},
		// As scenarios/costs/cut-off-then-restart.yaml, and scenarios/faults/own-blocks.yaml.
		"their nodes answer, and the cut begins in the last slot before the copies' epoch": {
			lose: losses[withOwnNodes], lost: 7.2, launched: 7.3, killed: 9.9, back: 10,
		},
		// As a blip of their uplinks.
		"they are cut off for under two slots, and are back in the first of the copies' epoch": {
			lose: losses["are cut off"], lost: 7.2, launched: 7.3, killed: 8.3, back: 8.4,
		},
		// As the death of the fourth member.
		"they hear each other, and their nodes": {lose: inOneSiteWithNodes, lost: 5.5, launched: 6, killed: 9.9, back: 10},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			known.Bug(t, "S3003", `has signed twice|Slashable: |Double partial: |Unsafe release: `)
			f.run(t)
		})
	}
}

// run fails the test at each conflict, and returns how many partials were made in the copies' epoch while they ran.
func (f failover) run(t *testing.T) (byCopies int) {
	scenario := "{validators: 8, slots: 13, slots_per_epoch: 4, proposal_share: 0.5"
	if f.izar {
		scenario += ", gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0"
	}
	signed := &partials{t: t, first: map[partialID]any{}}
	options := virtual.Options{
		Scenario: scenario + "}", Before: signed.attach,
		// The audit knows of no copy, so it takes their partials for ones that left a paused or killed original.
		Allow: []audit.Rule{audit.UnsafeRelease, audit.UnsyncedRelease, audit.Liveness, audit.WrongHead, audit.LostFees, audit.UnrevealedPayload},
	}
	t.Logf("%+v", f)
	virtual.Run(t, options, func(n *virtual.Network) {
		lost := n.Operators(1, 2, 3)
		for _, o := range lost {
			o.Nodes[0].Use(f.otherWorld(n))
		}
		n.RunTo(f.lost)
		end := f.lose(n, lost, f.back)
		n.RunTo(f.launched)
		kills := []func(){lost[0].StartCopy(), lost[1].StartCopy()}
		n.RunTo(max(copysEdge, f.launched))
		byCopies = -signed.count()
		n.RunTo(f.killed)
		byCopies += signed.count()
		for _, kill := range kills {
			kill()
		}
		if f.otherHeads {
			n.Operator(4).Kill() // or it tells the originals what was decided
		}
		if n.RunTo(f.back); end != nil {
			forEach(lost, end)
		}
	})
	return byCopies
}

func (f failover) otherWorld(n *virtual.Network) virtual.Middleware {
	if f.otherHeads {
		return virtual.Edit("/validator/attestation_data", func(answer virtual.Object) {
			if data := answer["data"].(virtual.Object); data["slot"] == fmt.Sprint(n.Slot(copysEdge+1)) {
				data["beacon_block_root"] = data["target"].(virtual.Object)["root"]
			}
		})
	}
	return virtual.Edit(fmt.Sprint("/duties/attester/", n.Chain.EpochOf(n.Slot(copysEdge))), func(answer virtual.Object) {
		for _, listed := range answer["data"].([]any) {
			listed.(virtual.Object)["slot"] = fmt.Sprint(n.Slot(copysEdge + 3))
		}
	})
}

// partials has what all processes of each operator have signed, whether or not it left them.
type partials struct {
	t     *testing.T
	mu    sync.Mutex
	first map[partialID]any
}

// partialID names what an operator may sign only one thing for.
type partialID struct {
	operator  uint32
	validator duty.ValidatorIndex
	what      string
	number    uint64
}

func (p *partials) attach(n *virtual.Network) {
	for _, o := range n.Operators() {
		o.Seams = func(s *operator.Seams) {
			inner, monotonic, lostBefore := s.Machine, s.Monotonic, stoodStill(o).Load()
			s.Monotonic = func() time.Duration { return monotonic() - time.Duration(stoodStill(o).Load()-lostBefore) }
			s.Machine = func(honest *engine.Engine, cfg engine.Config) engine.Machine {
				machine := engine.Machine(honest)
				if inner != nil {
					machine = inner(honest, cfg)
				}
				return notingMachine{machine, func(r slashing.SignResult) { p.note(o.ID, r) }}
			}
		}
	}
}

func (p *partials) note(id uint32, r slashing.SignResult) {
	p.mu.Lock()
	defer p.mu.Unlock()
	once := func(what string, number uint64, value any) {
		key := partialID{id, r.Duty.Validator, what, number}
		if first, found := p.first[key]; found && first != value {
			p.t.Errorf("operator %d has signed twice for validator %d, %s %d", id, key.validator, what, number)
		}
		p.first[key] = value
	}
	if vote, attests := r.Message.(duty.Attestation); attests {
		once("the attestation of epoch", uint64(vote.Target.Epoch), r.SigningRoot)
	} else if r.Duty.Kind == duty.KindProposal {
		once("the block of slot", uint64(r.Duty.Slot), r.SigningRoot)
	}
	if r.Opening != nil {
		once("leaf", uint64(r.Opening.Use().Leaf), r.Opening.Use())
	}
}

func (p *partials) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.first)
}

type notingMachine struct {
	engine.Machine
	note func(slashing.SignResult)
}

func (m notingMachine) Step(now engine.Instant, event engine.Event) []engine.Action {
	if signed, isSigned := event.(engine.Signed); isSigned {
		for _, result := range signed.Results {
			if result.Err == nil {
				m.note(result)
			}
		}
	}
	return m.Machine.Step(now, event)
}
