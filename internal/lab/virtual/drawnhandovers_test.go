package virtual_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

var drawnHandovers = flag.Int("drawn-handovers", 14, "put drawn faults into `N` moves, refreshes, stops and imports")

// keyChange is a kind of command, for a committee of the first operators. Its last member is the one that a move replaces.
type keyChange struct {
	kind string
	size uint32
	izar bool
}

var keyChanges = []keyChange{
	{"move", 4, true}, {"move", 4, false}, {"refresh", 4, false}, {"move", 7, false}, {"import", 4, false},
	{"move", 4, true}, {"stop", 4, false}, {"refresh", 4, true}, {"move", 4, true}, {"refresh", 7, false},
	{"move", 4, true}, {"import", 7, false}, {"stop", 7, false}, {"move", 4, false},
}

// handoverFaults return their cures.
var handoverFaults = []struct {
	name  string
	begin func(*virtual.Network, *virtual.Operator) (cure func())
}{
	{"dies", func(_ *virtual.Network, o *virtual.Operator) func() {
		o.Kill()
		return o.Start
	}},
	{"hangs, and is killed", func(_ *virtual.Network, o *virtual.Operator) func() {
		o.Pause()
		return func() { o.KillWorker(); o.Start() }
	}},
	{"has a stuck execution node", func(n *virtual.Network, o *virtual.Operator) func() {
		n.Ledger.SetFault(o.ID, ledger.Fault{StuckAt: n.Slot(int(n.Now()))})
		return func() { n.Ledger.SetFault(o.ID, ledger.Fault{}) }
	}},
	{"has no beacon node", func(_ *virtual.Network, o *virtual.Operator) func() {
		o.Nodes[0].Stop()
		return o.Nodes[0].Start
	}},
}

// drawnHandover is one change of a key, with its faults.
type drawnHandover struct {
	*virtual.Network
	*rand.Rand
	early *rand.Rand // draws the faults before the switch
	keyChange
	former, next []uint32
	index        duty.ValidatorIndex
	cures        map[uint32]func()
}

func operatorsUpTo(last uint32) (ids []uint32) {
	for id := range last {
		ids = append(ids, id+1)
	}
	return ids
}

func idsOf(numbers []uint32) (ids []cluster.OperatorID) {
	for _, id := range numbers {
		ids = append(ids, cluster.OperatorID(id))
	}
	return ids
}

// command may first import the key that it is about.
func (d *drawnHandover) command() virtual.Command {
	switch d.kind {
	case "refresh":
		return refreshAll
	case "move":
		d.next = append(operatorsUpTo(d.size-1), d.size+1)
		return replacing(d.size, d.size+1)
	}
	secret := keyOnTheChain(d.Network)
	d.index = 1
	importKey := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Import(ctx, []coordinator.WholeKey{{Secret: secret}}, int(d.size), 0, planner.ValidatorOptions{Committee: idsOf(d.former)})
	}
	if d.kind == "import" {
		return importKey
	}
	d.Pool.Do(importKey)
	runEpochs(d.Network, 3)
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		_, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
		return outcome, err
	}
}

func replacing(leaver, newcomer uint32, without ...uint32) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.With(coordinator.Options{Without: idsOf(without)}).Replace(ctx, cluster.OperatorID(leaver), cluster.OperatorID(newcomer))
	}
}

// breakDealing runs a command up to a drawn step. The pool then dies, and a member restarts.
func (d *drawnHandover) breakDealing(command virtual.Command) {
	steps := []string{keyapi.Open.Name, keyapi.Store.Name, keyapi.Deal.Name, keyapi.Receive.Name}
	if d.kind == "import" {
		steps = steps[:2] // the pool is the only dealer
	}
	if step := d.early.IntN(2 * len(steps)); step < len(steps) && d.kind != "stop" {
		try(d.Network, d.Pool, func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			ctx, die := context.WithCancel(ctx)
			defer die()
			return virtual.Before(steps[step], func(cluster.OperatorID) error {
				die()
				return ctx.Err()
			}, command)(ctx, p)
		})
		d.Operator(1 + d.early.Uint32N(slices.Max(d.next))).Restart(time.Second)
		d.RunTo(d.Now() + 2)
	}
}

// harm puts faults at the switch's block, at its finality, and before and after the first handovers.
func (d *drawnHandover) harm(first duty.Epoch) {
	due := float64(d.StartOf(first - 1))
	for _, moment := range []float64{0, due - 2, due - 0.1, due + 0.05, due + 0.2, due + 3} {
		d.RunTo(max(moment, d.Now()+0.01))
		id := 1 + d.Uint32N(slices.Max(d.next))
		if fault := handoverFaults[d.IntN(len(handoverFaults))]; d.cures[id] == nil && d.IntN(5) < 2 {
			d.T.Logf("slot %.2f: operator %d %s", d.Now(), id, fault.name)
			d.cures[id] = fault.begin(d.Network, d.Operator(id))
		}
	}
	d.RunTo(d.Now() + 12*d.Float64())
}

// heal leaves at most f faulty members in each committee, and returns those.
func (d *drawnHandover) heal() (faulty []uint32) {
	bears := func(committee, faulty []uint32) bool {
		return len(slices.DeleteFunc(slices.Clone(faulty), func(id uint32) bool { return !slices.Contains(committee, id) })) <= len(committee)/3
	}
	for _, place := range d.Perm(int(slices.Max(d.next))) {
		id := uint32(place + 1)
		switch with := append(slices.Clip(faulty), id); {
		case d.cures[id] == nil:
		case bears(d.former, with) && bears(d.next, with):
			faulty = with
		default:
			d.cures[id]()
			delete(d.cures, id)
		}
	}
	d.T.Logf("slot %.2f: only operators %v stay faulty", d.Now(), faulty)
	return faulty
}

func (d *drawnHandover) expectVotesWithin(epochs duty.Epoch) {
	d.T.Helper()
	from := d.Epoch() + epochs
	runInto(d.Network, from+2, 0.5)
	if expectVotes(d.Network, d.kind != "stop", from, from+2, d.index); d.T.Failed() {
		d.T.FailNow()
	}
}

func (d *drawnHandover) play() {
	d.RunTo(1)
	command := d.command()
	d.breakDealing(command)
	first := d.Pool.DieAtSwitch(command)
	d.harm(first)
	faulty := d.heal()
	d.RunTo(max(float64(d.StartOf(first)), d.Now()+0.01))
	d.expectVotesWithin(3)
	switch faulty = slices.DeleteFunc(faulty, func(id uint32) bool { return !slices.Contains(d.next, id) }); {
	case d.kind == "stop":
		d.Pool.Do(command)
	case len(faulty) == 0:
		d.Pool.Do(replacing(1, d.size+2))
	default:
		d.Pool.Do(replacing(faulty[0], d.size+2, faulty[1:]...))
	}
	d.expectVotesWithin(1)
	for _, cure := range d.cures {
		cure()
	}
}

// With at most f faulty members in each committee, one generation signs within three epochs, or after a stop none, and
// another move can be made. The audit sees to it that never two sign. In half of the runs one member cannot dial another.
func TestDrawnHandoversEnd(t *testing.T) {
	t.Parallel()
	for seed := range *drawnHandovers {
		change := keyChanges[seed%len(keyChanges)]
		t.Run(fmt.Sprintf("%d %v", seed, change), func(t *testing.T) {
			t.Parallel()
			d := &drawnHandover{Rand: rand.New(rand.NewPCG(uint64(seed), 83)), keyChange: change, cures: map[uint32]func(){}}
			d.early = rand.New(rand.NewPCG(uint64(seed), 84))
			d.former, d.next = operatorsUpTo(change.size), operatorsUpTo(change.size)
			options := change.options(130)
			if pair := d.Perm(int(change.size) - 1); d.IntN(2) == 0 {
				t.Logf("operator %d cannot dial %d", pair[0]+1, pair[1]+1)
				options.Before = cannotDial(uint32(pair[0]+1), uint32(pair[1]+1))
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				d.Network = n
				d.play()
			})
		})
	}
}

func (c keyChange) options(slots int) virtual.Options {
	forks := ""
	if c.izar {
		forks = ", gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0"
	}
	return virtual.Options{
		Scenario:  fmt.Sprintf("{operators: %d, validators: 1, slots_per_epoch: 4, slots: %d, proposal_share: 0%s}", c.size+2, slots, forks),
		Committee: operatorsUpTo(c.size), Allow: mayMissDuties,
	}
}

func cannotDial(from, to uint32) func(*virtual.Network) {
	return func(n *virtual.Network) {
		n.Operator(from).Seams = func(seams *operator.Seams) {
			seams.Sockets = firewall{seams.Sockets, []string{fmt.Sprintf(":%d", 9000+to)}}
		}
	}
}

// resetFirstCalls ends the first call that operators 3 and 4 make to each of 1 and 2 after slot 8, as a worker does that is killed.
func resetFirstCalls(n *virtual.Network) {
	for _, o := range n.Operators(3, 4) {
		var wasReset sync.Map
		o.Seams = func(seams *operator.Seams) {
			seams.Call = func(_ context.Context, conn net.Conn, other cluster.OperatorID) net.Conn {
				if isOurs := !strings.HasSuffix(conn.LocalAddr().String(), fmt.Sprint(":", 9000+o.ID)); isOurs && other <= 2 && n.Now() > 8 {
					if _, again := wasReset.LoadOrStore(other, true); !again {
						_ = conn.Close()
					}
				}
				return conn
			}
		}
	}
}

// Each of these has stopped a key with no end.
func TestAHandoverEndsBesideOneFault(t *testing.T) {
	t.Parallel()
	bls, izar := keyChange{"move", 4, false}.options(90), keyChange{"move", 4, true}.options(90)
	behindFirewall, resetting := bls, bls
	behindFirewall.Before, resetting.Before = cannotDial(1, 2), resetFirstCalls
	for name, c := range map[string]struct {
		options virtual.Options
		harm    func(n *virtual.Network, first duty.Epoch) (faulty uint32)
	}{
		"a member that stays dies": {izar, func(n *virtual.Network, _ duty.Epoch) uint32 {
			n.Operator(3).Kill()
			return 3
		}},
		"that, and another restarts": {izar, func(n *virtual.Network, first duty.Epoch) uint32 {
			n.Operator(3).Kill()
			runInto(n, first, 1)
			n.Operator(1).Restart(time.Second)
			return 3
		}},
		"the newcomer dies": {izar, func(n *virtual.Network, _ duty.Epoch) uint32 {
			n.Operator(5).Kill()
			return 5
		}},
		"a member cannot dial another": {behindFirewall, func(n *virtual.Network, _ duty.Epoch) uint32 {
			n.Ledger.SetFault(4, ledger.Fault{StuckAt: n.Slot(int(n.Now()))})
			return 1
		}},
		"calls are reset as it is due": {resetting, func(*virtual.Network, duty.Epoch) uint32 { return 1 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, c.options, func(n *virtual.Network) {
				n.RunTo(1)
				first := n.Pool.DieAtSwitch(replacing(4, 5))
				faulty := c.harm(n, first)
				from := n.StartOf(first)
				if n.Epoch() >= first {
					from = n.StartOf(first + 3)
				}
				n.ExpectAllLanded(from, n.StartOf(first+5))
				n.Pool.Do(replacing(faulty, 6))
				n.ExpectAllLanded(from, 90)
			})
		})
	}
}

// Operator 4's node shows the switch as final a slot late, so the others' certificate comes before its own handover.
func TestAMemberThatGetsTheCertificateFirstSignsUntilTheWatermark(t *testing.T) {
	t.Parallel()
	known.Bug(t, "C3411", `duties of slots \d+ to \d+ landed, want all`)
	options := virtual.Options{Scenario: "{validators: 16, slots_per_epoch: 8, slots: 40, proposal_share: 0}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		first := n.Pool.DieAtSwitch(refreshAll)
		runInto(n, first-1, -0.5)
		n.Ledger.SetFault(4, ledger.Fault{StuckAt: n.Slot(int(n.Now()))})
		runInto(n, first-1, 1)
		n.Ledger.SetFault(4, ledger.Fault{})
		runInto(n, first-1, 2.9)
		expectLimits(n, n.Plan.Validators, 1, 2, 3)
		n.Operator(3).Kill()
		n.ExpectAllLanded(n.StartOf(first-1)+3, n.StartOf(first))
	})
}
