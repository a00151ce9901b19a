package virtual_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// This file has the runs that the cases of wrong fields play. Between them they have every kind of duty and every
// command of the pool that asks a beacon node, so that every request is made while the nodes lie.

// plot is what happens in a run, besides the lie.
type plot string

const (
	everyDuty plot = "every-duty" // with a refresh and an exit
	anImport  plot = "import"     // apart, since the audit cannot judge aggregates with an imported validator's votes
)

var plotScenarios = map[plot]string{
	everyDuty: `{validators: 2, slots: 48, slots_per_epoch: 4, block_ms: [500, 500], proposal_share: 0.5,
		aggregation: true, sync_committee: 2, preparation: true, builder_share: 0.5}`,
	anImport: `{validators: 2, slots: 60, slots_per_epoch: 4, block_ms: [500, 500], proposal_share: 0}`,
}

// The play's times, in slots.
const (
	epochSlots    = 4
	recoverySlots = 2 * epochSlots

	importAt  = 0
	refreshAt = 8    // so its handover is due in slot 20
	lieBegins = 17.9 // during the import's check, and in mid-epoch, so that a lost disk has had votes of this epoch
	exitAt    = 22
	lieEnds   = 26
	// From here on a member is dead, so that a duty lands only if each of the others has recovered.
	memberDiesAt = 43
)

// Two members' nodes make them take other paths. A third is the one that dies.
const (
	jsonBlocksMember = 2
	pollingMember    = 3
	dyingMember      = 4
)

// play is one run.
type play struct {
	lie
	rewriteFor func(n *virtual.Network, reader victim, spare bool) rewrite

	imported    *tbls.SecretKey
	importSigns int // the first slot of the epoch from which the import says that its key signs
	commands    []command

	result        *audit.Result
	refusals      int
	lastRefusal   error
	lastRefusedAt float64
	importScores  []chain.Score // the imported validator's, at the end of each slot
	importStopped bool          // a member has found the imported key live elsewhere
}

// command is one of the pool's. It is run in each slot from its own on, until it succeeds. The next one waits for that.
type command struct {
	from int
	run  virtual.Command
}

func (p *play) run(t *testing.T) {
	options := virtual.Options{Scenario: plotScenarios[p.plot], Nodes: 2, Before: p.setUpNodes, Allow: p.allowed()}
	// An operator whose only answers are of another network refuses to start, and is started again.
	options.Allow = append(options.Allow, audit.Crash)
	p.result = virtual.Run(t, options, p.script)
}

func (p *play) setUpNodes(n *virtual.Network) {
	for rank, node := range []*virtual.Node{n.Pool.Node, n.Pool.AddSpare()} {
		node.Use(rewriting(p.rewriteFor(n, thePool, rank > 0)))
	}
	for _, o := range n.Operators() {
		for rank, node := range o.Nodes {
			node.Use(rewriting(p.rewriteFor(n, victim(o.ID), rank > 0)))
			if rank == 0 {
				node.Use(slowEvents)
			}
			switch o.ID {
			case jsonBlocksMember:
				node.Use(virtual.On("/validator/blocks/", offerOnlyJSON))
			case pollingMember:
				node.Use(virtual.On("/events", holdBack))
			}
		}
	}
}

// slowEvents has a node announce each block a moment after the others, as any healthy node may.
func slowEvents(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/events") {
			w = slowWriter{w}
		}
		next.ServeHTTP(w, r)
	})
}

type slowWriter struct{ http.ResponseWriter }

func (w slowWriter) Write(b []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return w.ResponseWriter.Write(b)
}

func (w slowWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func offerOnlyJSON(w http.ResponseWriter, r *http.Request, next http.Handler) {
	r.Header.Set("Accept", "application/json")
	next.ServeHTTP(w, r)
}

func holdBack(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }

func (p *play) script(n *virtual.Network) {
	p.commands = refreshAndExit(n)
	if p.plot == anImport {
		p.commands = p.depositAndImport(n)
	}
	var commanding sync.WaitGroup
	defer commanding.Wait()
	commanding.Go(func() { p.runCommands(n) }) // a command waits for finality
	for slot := range n.Plan.Slots {
		n.RunTo(float64(slot) + 0.7)
		p.restartRefusers(n)
		n.RunTo(float64(slot) + 0.9)
		if slot == int(math.Floor(lieBegins)) {
			p.restartVictims(n)
		}
		if slot == memberDiesAt {
			n.Operator(dyingMember).Kill()
		}
		if p.plot == anImport {
			p.lookAtImport(n, slot)
		}
	}
}

func (p *play) depositAndImport(n *virtual.Network) []command {
	var err error
	p.imported, err = tbls.GenerateKey(rand.Reader)
	if err == nil {
		_, err = n.Lab.Add(n.T.Context(), []tbls.PublicKey{p.imported.PublicKey()})
	}
	if err != nil {
		n.T.Fatal(err)
	}
	importKey := func(ctx context.Context, pool *coordinator.Pool) (*report.Outcome, error) {
		outcome, err := pool.Import(ctx, []coordinator.WholeKey{{Secret: p.imported}}, 4, 0, planner.ValidatorOptions{})
		if err == nil && outcome.Err() == nil {
			p.importSigns = n.StartOf(outcome.Epoch)
		}
		return outcome, err
	}
	return []command{{importAt, importKey}}
}

func refreshAndExit(n *virtual.Network) []command {
	founders := n.Pool.Keys()
	refresh := func(ctx context.Context, pool *coordinator.Pool) (*report.Outcome, error) {
		return pool.Refresh(ctx, founders)
	}
	// A saved exit is kept for good, so it must be one that the chain will take.
	saveExit := func(ctx context.Context, pool *coordinator.Pool) (*report.Outcome, error) {
		const index = 1
		exits, outcome, err := pool.SignExits(ctx, founders[index:index+1])
		for _, exit := range exits {
			root := n.Chain.ExitRoot(exit.Message.Epoch, index)
			valid := tbls.Verify(founders[index], tbls.Hash(root[:]), exit.Signature)
			if !valid || exit.Message.Index != index || exit.Message.Epoch > n.Epoch()+1 {
				n.T.Errorf("the chain would refuse the exit %+v", exit.Message)
			}
		}
		return outcome, err
	}
	return []command{{refreshAt, refresh}, {exitAt, saveExit}}
}

func (p *play) runCommands(n *virtual.Network) {
	for _, c := range p.commands {
		for {
			begins := max(float64(c.from), math.Ceil(n.Now()-0.7)) + 0.7
			time.Sleep(time.Duration((begins - n.Now()) * float64(n.Chain.SlotLength)))
			outcome, err := n.Pool.Try(c.run)
			if err == nil && outcome.Err() != nil {
				err = fmt.Errorf("%w: %v", outcome.Err(), outcome)
			}
			if err == nil {
				break
			}
			p.refusals++
			p.lastRefusal = err
			p.lastRefusedAt = min(n.Now(), lieEnds)
			if begins >= lieEnds+recoverySlots {
				n.T.Errorf("two epochs after the last wrong answer, a command still refuses: %v", err)
				return
			}
			time.Sleep(n.Chain.SlotLength / 2)
		}
	}
}

func (p *play) restartVictims(n *virtual.Network) {
	if p.start != restarted && p.start != lostDisks {
		return
	}
	victims := n.Operators()
	if p.to != allMembers {
		victims = n.Operators(uint32(p.to))
	}
	for _, o := range victims {
		o.Kill()
		if p.start == lostDisks {
			o.EmptyStore()
		}
	}
	for _, o := range victims {
		o.Start()
	}
}

// restartRefusers runs `splitkey run` again where it has refused a network. Any other end of a process is a failure.
func (p *play) restartRefusers(n *virtual.Network) {
	for _, o := range n.Operators() {
		err := o.Err()
		if errors.Is(err, beacon.ErrWrongNetwork) {
			o.Start()
		} else if err != nil {
			n.T.Fatalf("operator %d has stopped: %v", o.ID, err)
		}
	}
}

func (p *play) lookAtImport(n *virtual.Network, slot int) {
	overview, err := n.Lab.Overview(n.T.Context())
	if err != nil {
		n.T.Fatal(err)
	}
	p.importScores = append(p.importScores, overview.Validators[len(overview.Validators)-1].Score)
	if slot == n.Plan.Slots-1 {
		p.importStopped = slices.ContainsFunc(n.Operators(), func(o *virtual.Operator) bool {
			return o.Shares().Count().DoppelgangerDetected > 0
		})
	}
}

// expectAllLanded fails the test if a duty of any kind was missed in a slot that began at a moment or later.
// Only the play's own restart excuses a duty, and only in that restart's epoch.
func (p *play) expectAllLanded(t *testing.T, from float64) {
	var missed []int
	for _, outcome := range slices.Concat(p.result.Outcomes, p.result.ExtraOutcomes) {
		slot := int(outcome.Slot - p.result.Cluster.FirstSlot)
		excused := !outcome.Eligible && p.excuses(slot)
		if outcome.Miss != nil && float64(slot) >= from && !excused {
			missed = append(missed, slot)
		}
	}
	if len(missed) > 0 {
		slices.Sort(missed)
		t.Errorf("every duty must land from slot %.2f on, but duties were missed in slots %v", from, missed)
	}
	if p.plot == anImport {
		p.expectImportToSign(t, from)
	}
}

func (p *play) expectImportToSign(t *testing.T, from float64) {
	if p.importStopped && p.part == "body.data[].is_live" {
		return // an imported key that a node reported as live stays stopped
	}
	// The imported key has never signed. Its doppelganger check may begin only now, and takes two whole epochs.
	checkBegins := max(from, lieBegins) // a restart begins it anew
	signsFrom := epochSlots * (int(math.Ceil(checkBegins/epochSlots)) + sharedb.DoppelgangerEpochs)
	signsFrom = max(signsFrom, p.importSigns+epochSlots)
	before := p.importScores[signsFrom-1].Attestations
	after := p.importScores[len(p.importScores)-1].Attestations
	owed := after.Owed - before.Owed
	landed := after.Landed - before.Landed
	if owed == 0 || landed < owed {
		t.Errorf("from slot %d on, the imported key landed %d of %d attestations", signsFrom, landed, owed)
	}
}

// excuses reports whether the play's restart can cost a duty of a slot.
func (p *play) excuses(slot int) bool {
	restartSlot := int(math.Floor(lieBegins))
	switch p.start {
	case restarted:
		return slot == restartSlot
	case lostDisks:
		return slot >= restartSlot && slot/epochSlots == restartSlot/epochSlots
	}
	return false
}
