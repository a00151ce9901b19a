package virtual_test

import (
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// shortSlots is two epochs in which every slot has attestations.
const shortSlots = "{slots: 16, slots_per_epoch: 8, slot_ms: 4000, validators: 16}"

// cacheFor stands for a shared cache, which repeats a node's sync status with its old Date header, and says how old.
func cacheFor(lifetime time.Duration) virtual.Middleware {
	var mu sync.Mutex
	var kept *httptest.ResponseRecorder
	var keptAt time.Time
	return virtual.On("/node/syncing", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		mu.Lock()
		defer mu.Unlock()
		if kept == nil || time.Since(keptAt) >= lifetime {
			kept = httptest.NewRecorder()
			keptAt = time.Now()
			next.ServeHTTP(kept, r)
		}
		w.Header().Set("Date", keptAt.UTC().Format(http.TimeFormat))
		w.Header().Set("Age", strconv.Itoa(int(time.Since(keptAt)/time.Second)))
		_, _ = w.Write(kept.Body.Bytes())
	})
}

func expectLogToName(n *virtual.Network, o *virtual.Operator, node *virtual.Node, text string) {
	n.T.Helper()
	name := strings.TrimPrefix(node.URL, "http://")
	for line := range strings.Lines(o.Log()) {
		if strings.Contains(line, text) && strings.Contains(line, name) {
			return
		}
	}
	n.T.Errorf("operator %d's log has no line that names %s and says %q", o.ID, name, text)
}

func expectConcern(n *virtual.Network, concerns []monitor.Concern, name monitor.ConcernName, node *virtual.Node) {
	n.T.Helper()
	for _, c := range concerns {
		if c.Name == name && strings.Contains(c.Text, strings.TrimPrefix(node.URL, "http://")) {
			return
		}
	}
	n.T.Errorf("no concern %s names %s: %+v", name, node.URL, concerns)
}

func TestASpareBehindACacheCostsNothing(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: shortSlots, Nodes: 2}, func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[1].Use(cacheFor(5 * time.Second))
		}
		n.RunTo(8)
		expectConcern(n, n.Operator(1).Status().Warnings, "node_clock_unread", n.Operator(1).Nodes[1])
		n.ExpectAllLanded(0, 16)
	})
}

func TestASlowSpareIsNamed(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 4", Nodes: 2}, func(n *virtual.Network) {
		o := n.Operator(1)
		o.Nodes[1].SetClock(-1900 * time.Millisecond)
		n.RunTo(3.5)
		expectLogToName(n, o, o.Nodes[1], "holds up")
		expectConcern(n, o.Status().Warnings, "slow_node_clock", o.Nodes[1])
		if offset := o.Status().Clocks[1].OffsetMS; offset > -1900 || offset < -2000 {
			n.T.Errorf("the status puts the spare's clock at %d ms", offset)
		}
	})
}

func TestASparesVetoIsNamedAndCanBeTurnedOff(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: shortSlots, Nodes: 2, Allow: []audit.Rule{audit.Liveness}}
	virtual.Run(t, options, func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[1].SetClock(5 * time.Second)
		}
		n.ExpectNoneLanded(0, 4)
		for _, o := range n.Operators() {
			expectLogToName(n, o, o.Nodes[1], "signing has stopped")
			expectConcern(n, o.Status().Problems, "clock_wrong", o.Nodes[1])
			o.Configure(func(c *operator.Config) { c.Beacon[1] += "#clock=off" })
			o.Restart(time.Second)
		}
		n.RunTo(11.9)
		for _, o := range n.Operators() {
			o.Nodes[0].Stop() // the fallback node still serves
		}
		n.ExpectAllLanded(8, 16)
	})
}

// Two clocks are 40 ms ahead, and each block comes in the wait's last 30 ms. The audit judges the heads.
func TestClocksThatAreBarelyAheadWaitForTheBlock(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{File: repository + "scenarios/found/barely-ahead.yaml"}, nil)
}

// Each machine's clock is 1.9 s ahead, and so is the first node, which shares that clock. Only the fallback node's is right.
// The fallback node is further away, so one request for the time can still be under way when the slot's own is sent.
func TestASlotWaitsForTheRightClockThoughRequestsOverlap(t *testing.T) {
	t.Parallel()
	const ahead = 1900 * time.Millisecond
	const scenario = "{slots: 12, slots_per_epoch: 4, validators: 4, proposal_share: 1}"
	options := virtual.Options{Scenario: scenario, Nodes: 2, Allow: mayMissDuties} // the audit calls every member faulty
	for _, distance := range []time.Duration{90 * time.Millisecond, 150 * time.Millisecond, 210 * time.Millisecond} {
		virtual.Run(t, options, func(n *virtual.Network) {
			farAway := virtual.On("/node/syncing", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				time.Sleep(distance)
				next.ServeHTTP(w, r)
			})
			// A request for a block carries the committee's signature of the RANDAO reveal.
			inTime := virtual.On("/validator/blocks/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				slot, _ := strconv.ParseUint(path.Base(r.URL.Path), 10, 64)
				if early := time.Until(n.Chain.Start(duty.Slot(slot))); early > 0 {
					n.T.Errorf("with a spare %v away, the committee signed %v before slot %d", distance, early, slot)
				}
				next.ServeHTTP(w, r)
			})
			for _, o := range n.Operators() {
				o.SetClock(ahead)
				o.Nodes[0].SetClock(ahead)
				o.Nodes[0].Use(inTime)
				o.Nodes[1].Use(farAway)
			}
			n.ExpectAllLanded(4, 12)
		})
	}
}

// Varnish writes "Age: 0" even on an answer that it only passes through.
func TestAnOnlyNodeBehindACacheThatPassesAnswersThroughIsUsed(t *testing.T) {
	t.Parallel()
	passThrough := virtual.On("/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		w.Header().Set("Age", "0")
		next.ServeHTTP(w, r)
	})
	virtual.Run(t, virtual.Options{Scenario: shortSlots}, func(n *virtual.Network) {
		for _, o := range n.Operators() {
			o.Nodes[0].Use(passThrough)
		}
		n.ExpectAllLanded(0, 16)
		expectConcern(n, n.Operator(1).Status().Warnings, "node_clock_unread", n.Operator(1).Nodes[0])
	})
}

// Every clock is right, and no process stops. Two members' nodes are busy for 2.4 s as an epoch begins, and answer the
// requests of that time with the Date header from before, as eth/beacon/README.md says that Lodestar does.
func TestOneStaleDateHeaderCostsNoEpoch(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M10", `duties of slots \d+ to \d+ landed, want all`)
	const scenario = `
validators: 32
proposal_share: 0
block_ms: [1000, 3000]`
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		edge := n.Chain.Start(n.Slot(32))
		from, to := edge.Add(-2200*time.Millisecond), edge.Add(200*time.Millisecond)
		busy := virtual.On("/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if now := time.Now(); now.After(from) && now.Before(to) {
				time.Sleep(to.Sub(now))
				w.Header().Set("Date", from.UTC().Format(http.TimeFormat))
			}
			next.ServeHTTP(w, r)
		})
		for _, o := range n.Operators(1, 2) {
			o.Nodes[0].Use(busy)
		}
		n.ExpectAllLanded(33, 64)
	})
}

// A clock is ten minutes ahead for four seconds. The member soon does every duty again.
func TestAClockThatWasAheadLeavesNoMissOfASlotToCome(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 32, proposal_share: 0, slots: 24}"}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(2.75)
		o.SetClock(10 * time.Minute)
		n.RunFor(4 * time.Second)
		o.SetClock(0)
		n.RunTo(6)
		n.Operator(4).Kill() // from here on, every duty needs operator 1
		n.ExpectAllLanded(0, 20)

		missed := 0
		for _, d := range must(o.Monitor().Duties(n.T.Context(), "", "")) {
			if d.Outcome == tracker.Missed && d.Slot >= n.Slot(6) {
				missed++
			}
		}
		if missed > 0 {
			n.T.Errorf("operator 1 lists %d duties as missed, which it has signed or which are still to come", missed)
		}
		for _, c := range o.Status().Warnings {
			if c.Name == "duty_missed" {
				n.T.Errorf("in slot %d the status says: %s", n.Slot(20), c.Text)
			}
		}
	})
}
