package virtual_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

var (
	firstVerdictSeed = flag.Uint64("verdict-seed", 1, "the first seed of TestDrawnVerdictsAgreeWithTheChain")
	verdictSeeds     = flag.Uint64("verdicts", 2, "how many runs that test draws")
)

const (
	verdictEpoch = 4 // slots
	verdictSlots = 14 * verdictEpoch
)

// Any number of members fail, up to f lie, and the pool moves and refreshes, or is cut off halfway. Twice in each epoch
// all operators and the pool are asked how they are. judgeverdicts_test.go holds the answers against the record.
func TestDrawnVerdictsAgreeWithTheChain(t *testing.T) {
	for seed := *firstVerdictSeed; seed < *firstVerdictSeed+*verdictSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := &drawnRun{Rand: rand.New(rand.NewPCG(seed, 2))}
			options := d.drawOptions(seed)
			t.Log(options.Scenario)
			var n *virtual.Network
			result := virtual.Run(t, options, func(network *virtual.Network) {
				n = network
				d.play(n)
			})
			d.judge(t, n, result)
		})
	}
}

type drawnRun struct {
	*rand.Rand
	size    int       // of the committees; there are two more operators
	liars   []uint32  // at most f
	late    []episode // in which some nodes get their blocks late
	glances []glance
}

// episode is in slots.
type episode struct{ from, until float64 }

// glance is what all have said at one moment.
type glance struct {
	at        float64
	pool      *watch.Report               // nil if the status has failed
	operators map[uint32]monitor.Overview // without those that did not answer
}

var (
	drawnLies = []string{
		"silent", "equivocate", "invalid_value", "stall", "withhold", "bad_signature", "bad_partial", "round_spam", "replay",
		"garbage", "wrong_target", "false_history", "mixed",
	}
	drawnFaults = []string{
		"kill", "kill, disk: empty", "pause", "isolate, direction: both", "isolate, direction: in", "isolate, direction: out",
		"partition", "slow, delay_ms: 2500", "slow, delay_ms: 5000", "slow, delay_ms: 9000", "slow_disk, delay_ms: 3500",
		"slow_disk, delay_ms: 9000", "full_disk", "clock, offset_ms: 3000", "clock, offset_ms: -7000", "beacon_down", "fork",
		"syncing", "late_block, lag_ms: 30000", "bait, with: double", "bait, with: surround",
	}
)

func (d *drawnRun) some(count, of int) (ids []uint32) {
	for _, place := range d.Perm(of)[:count] {
		ids = append(ids, uint32(place+1))
	}
	return slices.Sorted(slices.Values(ids))
}

func (d *drawnRun) drawOptions(seed uint64) virtual.Options {
	d.size = []int{4, 4, 4, 7}[d.IntN(4)]
	f := cluster.Tolerated(d.size)
	d.liars = d.some(d.IntN(f+1), d.size)
	text := fmt.Sprintf("seed: %d\noperators: %d\ncommittee_sizes: {%d: 1}\nvalidators: 4\nslots_per_epoch: %d\nslots: %d\nevents:\n",
		seed, d.size+2, d.size, verdictEpoch, verdictSlots)
	for _, liar := range d.liars {
		text += fmt.Sprintf("- {at: 0, who: {ids: [%d]}, do: lie, how: %s}\n", liar, drawnLies[d.IntN(len(drawnLies))])
	}
	var lasts float64
	for at := 1 + 6*d.Float64(); at < verdictSlots-4*verdictEpoch; at += lasts + 1 + 8*d.Float64() {
		lasts = 2 + 16*d.Float64()
		for range 1 + d.IntN(2) {
			who := strings.ReplaceAll(fmt.Sprint(d.some(1+d.IntN(f+2), d.size+d.IntN(3))), " ", ", ")
			fault := drawnFaults[d.IntN(len(drawnFaults))]
			text += fmt.Sprintf("- {at: %.2f, for: %.2f, who: {ids: %s}, do: %s}\n", at, lasts, who, fault)
			if strings.HasPrefix(fault, "late_block") {
				d.late = append(d.late, episode{at, at + lasts})
			}
		}
		if d.IntN(6) == 0 {
			text += fmt.Sprintf("- {at: %.2f, for: %.2f, do: no_finality}\n", at, 2*lasts)
		}
	}
	// Over f members may be misled here, so the audit's rules on heads are no matter.
	return virtual.Options{Scenario: text, Committee: d.some(d.size, d.size), Allow: []audit.Rule{audit.Liveness, audit.WrongHead}}
}

func (d *drawnRun) play(n *virtual.Network) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for at := 0.8; at < verdictSlots-1; at += verdictEpoch / 2 {
			time.Sleep(time.Duration((at - n.Now()) * float64(n.Chain.SlotLength)))
			d.glances = append(d.glances, glanceAt(n, at))
		}
	}()
	for commands := d.IntN(4); commands > 0 && n.Now() < verdictSlots-30; commands-- {
		n.RunTo(n.Now() + 1 + 14*d.Float64())
		d.command(n)
	}
	<-done
}

func glanceAt(n *virtual.Network, at float64) glance {
	g := glance{at: at, operators: map[uint32]monitor.Overview{}}
	for _, o := range n.Operators() {
		if overview, err := o.Overview(time.Second / 10); err == nil {
			g.operators[o.ID] = overview
		}
	}
	ctx, cancel := context.WithTimeout(n.T.Context(), 3*n.Chain.SlotLength/2)
	defer cancel()
	pool, node := n.Pool.Onlooker()
	defer func() { _ = pool.Close() }()
	if roster, err := watch.ReadRoster(ctx, pool); err == nil {
		if report, err := watch.Look(ctx, roster, node, time.Second); err == nil {
			g.pool = report
		}
	}
	return g
}

// command may fail, but must prove no honest member a cheat.
func (d *drawnRun) command(n *virtual.Network) {
	what, command := "a refresh", virtual.Command(refreshAll)
	switch d.IntN(5) {
	case 0, 1, 2:
		var members []cluster.OperatorID
		for _, id := range d.some(d.size, d.size+2) {
			members = append(members, cluster.OperatorID(id))
		}
		keys := n.Pool.Keys()[:1+d.IntN(4)]
		what = fmt.Sprint("a move of ", len(keys), " to ", members)
		command = func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, keys, members)
		}
	case 3:
		what = "a resumption"
		command = func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) }
	}
	step, cutOff := []string{keyapi.ProveSwitch.Name, keyapi.Commit.Name}[d.IntN(2)], d.some(d.IntN(2)*d.IntN(d.size+3), d.size+2)
	outcome, err := n.Pool.Try(virtual.Before(step, func(id cluster.OperatorID) error {
		if slices.Contains(cutOff, uint32(id)) {
			return errors.New("it is cut off")
		}
		return nil
	}, func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		ctx, cancel := context.WithTimeout(ctx, 3*verdictEpoch*n.Chain.SlotLength)
		defer cancel()
		return command(ctx, p)
	}))
	if outcome != nil {
		err = errors.Join(err, outcome.Err())
		for _, blame := range outcome.Blamed {
			if blame.Evidence != "" && !slices.Contains(d.liars, uint32(blame.Operator.ID)) {
				n.T.Errorf("called a liar: %s has evidence against operator %d: %s", what, blame.Operator.ID, blame.Reason)
			}
		}
	}
	n.T.Logf("slot %.1f: %s, with %v cut off at %s: %.150v", n.Now(), what, cutOff, step, err)
}
