package monitor

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/absences"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

type id = cluster.OperatorID

type fixed struct{ Snapshot }

func (f *fixed) Observe() Snapshot { return f.Snapshot }

func (*fixed) Upcoming(context.Context) (engine.Upcoming, error) { return engine.Upcoming{}, nil }

func (*fixed) Absences() *absences.Book { return nil }

func (*fixed) Restart(context.Context) error { return nil }

func (*fixed) CheckReach(context.Context) forwarder.Reach { return forwarder.Reach{} }

func (*fixed) Vouch(context.Context) error { return nil }

func (*fixed) Reload(context.Context) (Reloaded, error) { return Reloaded{}, nil }

func (f *fixed) get(path string) (int, string) {
	w := httptest.NewRecorder()
	routes(f).ServeHTTP(w, httptest.NewRequestWithContext(context.Background(), http.MethodGet, path, nil))
	return w.Code, w.Body.String()
}

// seated returns operator 1 after 70 slots, with so many seats. Validator v sits with 2+v%599 and the next two.
func seated(t testing.TB, seats int) *fixed {
	chain := &duty.Chain{Genesis: time.Unix(0, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 32, Deadline: 4 * time.Second}
	f := &fixed{Snapshot{Chain: chain, Now: chain.Start(70), Tracker: tracker.New(1, chain), Seats: map[id]int{}, Store: t.TempDir()}}
	f.Operator, f.Running, f.Placed, f.Slot, f.Beacons = 1, true, true, 70, []beacon.Health{{Address: "host:1", Head: 70}, {Address: "host:1", Problem: "down"}}
	var operators []cluster.Operator
	for i := range id(603) {
		operators = append(operators, cluster.Operator{ID: i + 1})
	}
	validators, traces := make([]cluster.Validator, seats), make([][]engine.DutyTrace, 32)
	for i := range validators {
		first, index := id(2+i%599), duty.ValidatorIndex(i)
		v := cluster.Validator{Index: index, Operators: []id{1, first, first + 1, first + 2}}
		v.PublicKey = tbls.PublicKey{1, byte(i), byte(i >> 8)}
		v.Shares = []tbls.PublicKey{{2}, {3}, {4}, {5}}
		trace := &engine.TaskTrace{Round: 1, Opened: 1, Fetched: 2, Decided: time.Duration(3 + i*7919%1000)}
		for _, member := range v.Operators {
			f.Seats[member]++
			trace.Members = append(trace.Members, engine.MemberTrace{ID: member, Heard: 1})
		}
		validators[i] = v
		traces[i%32] = append(traces[i%32], engine.DutyTrace{Duty: duty.Duty{Kind: duty.KindAttestation, Validator: index}, Trace: trace, Done: true, Released: time.Second})
	}
	var err error
	if f.Cluster, _, err = cluster.Sift(duty.Network{}, operators, validators); err != nil {
		t.Fatal(err)
	}
	for s := range duty.Slot(70) {
		for i := range traces[s%32] {
			traces[s%32][i].Duty.Slot = s
		}
		f.Tracker.Settle(traces[s%32])
	}
	return f
}

func TestPromtoolAcceptsTheMetrics(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed; Debian has it in the package prometheus")
	}
	odd := seated(t, 40)
	odd.Beacons[0].Address = "a\"\\\n"
	for _, f := range []*fixed{odd, {Snapshot{Tracker: tracker.New(1, nil)}}} {
		_, text := f.get("/metrics")
		check := exec.CommandContext(t.Context(), "promtool", "check", "metrics")
		check.Stdin = strings.NewReader(text)
		if output, err := check.CombinedOutput(); err != nil || !strings.Contains(text, "splitkey_phase_seconds_count") {
			t.Errorf("%v\n%s\n%s", err, output, text)
		}
	}
}

func TestNoAnswerGrowsWithTheSeats(t *testing.T) {
	_, few := seated(t, 4).get("/metrics")
	whale := seated(t, 30_000)
	whale.ClockWrong = true // which stops every validator here
	if _, many := whale.get("/metrics"); strings.Count(many, "\n") != strings.Count(few, "\n") {
		t.Errorf("the metrics grew to:\n%s", many)
	}
	for _, path := range []string{overviewPath, dutiesPath} {
		if _, text := whale.get(path); len(text) > 200<<10 || !json.Valid([]byte(text)) {
			t.Errorf("%s: %d bytes", path, len(text))
		}
	}
}

func TestRiskListsTheWorstFirst(t *testing.T) {
	f := seated(t, 400)
	f.Links.Unlinked, f.Waiting = []p2p.ID{302, 303}, []duty.ValidatorIndex{7}
	risk := f.overview().Risk
	var order []duty.ValidatorIndex
	for _, v := range risk.Validators {
		order = append(order, v.Index)
	}
	if risk.Stopped != 3 || risk.StoppedHere != 1 || risk.Brink != 2 || !slices.Equal(order, []duty.ValidatorIndex{299, 300, 7, 298, 301}) {
		t.Fatalf("%+v", risk)
	}
	if fenced := risk.Validators[2]; !fenced.Fenced || !slices.Equal(fenced.Failing, []id{1}) {
		t.Errorf("%+v", fenced)
	}
	f.StoreFailing = true
	if risk = f.overview().Risk; risk.Stopped != 400 || risk.StoppedHere != 396 || risk.Brink != 0 || len(risk.Validators) != mostValidators || risk.Validators[0].Index != 299 {
		t.Errorf("with our own store failing: %d stopped, %d on the brink, first %+v", risk.Stopped, risk.Brink, risk.Validators[0])
	}
}

func TestProbesAndQueries(t *testing.T) {
	for _, c := range []struct {
		harm func(*fixed)
		path string
		code int
		want string
	}{
		{nil, "/readyz", 200, "ok"},
		{func(f *fixed) { f.Running = false }, "/readyz", 503, "chain"},
		{func(f *fixed) { f.Beacons[0].Problem = "syncing" }, "/readyz", 503, "beacon node"},
		{func(f *fixed) { f.ClockWrong = true }, "/readyz", 503, "clock"},
		{func(f *fixed) { f.StoreFailing = true }, "/readyz", 503, "store"},
		{func(f *fixed) { f.Fenced = 3 }, "/readyz", 503, "epoch plan"},
		{func(f *fixed) { f.Links.Peers = 3 }, "/readyz", 503, "no link"},
		{func(f *fixed) { f.Fenced = 3 }, "/healthz", 200, "ok"},
		{func(f *fixed) { f.Slot -= 10 }, "/healthz", 503, "restart"},
		{nil, "/v1/duties?validator=3&slot=67", 200, `[{"slot":67,"kind":"attestation","validator":3,"outcome":"signed"`},
		{nil, "/v1/duties?validator=3&slot=68", 200, "[]"},
		{nil, "/v1/duties?slot=-1", 400, "whole numbers"},
		{nil, "/v1/reasons", 200, "disk_slow"},
	} {
		f := seated(t, 8)
		if c.harm != nil {
			c.harm(f)
		}
		if code, text := f.get(c.path); code != c.code || !strings.Contains(text, c.want) {
			t.Errorf("%s: %d %q, want %d and %q", c.path, code, text, c.code, c.want)
		}
	}
}

func BenchmarkAnswersAt30000Seats(b *testing.B) {
	f := seated(b, 30_000)
	f.Links.Unlinked = []p2p.ID{10, 11, 300}
	for _, path := range []string{overviewPath, "/metrics", dutiesPath + "?slot=69"} {
		b.Run(path[1:], func(b *testing.B) {
			for b.Loop() {
				_, text := f.get(path)
				b.ReportMetric(float64(len(text)), "bytes")
			}
		})
	}
}

// On a busy machine, each of two nodes can answer some question later than the other.
func TestNodesThatOvertakeEachOtherHaltNothing(t *testing.T) {
	f := seated(t, 4)
	f.Beacons = slices.Repeat([]beacon.Health{{Head: 70, Problem: "another node answered sooner", Overtaken: true}}, 2)
	if halts := f.Condition().Halts; len(halts) > 0 {
		t.Errorf("the pool is told %v", halts)
	}
	f.NodesSilent = true
	if halts := f.Condition().Halts; !slices.Equal(halts, []string{"no_beacon_node"}) {
		t.Errorf("once both hang, the pool is told %v", halts)
	}
}

func TestNoRouteIgnoresAParameter(t *testing.T) {
	f := seated(t, 4)
	for _, path := range []string{statusPath + "?", overviewPath + "?", dutiesPath + "?slot=1&", canStopPath + "?for=1s&", "/metrics?", healthPath + "?"} {
		if code, text := f.get(path + "kind=block"); code != http.StatusBadRequest || !strings.Contains(text, `"kind"`) {
			t.Errorf("%s: %d, %s", path, code, text)
		}
	}
}
