package virtual_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/doctor"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// rehearse returns the findings of operator 1's rehearsal, and the forks that the pool then sees it pass.
func rehearse(n *virtual.Network, builders duty.BuilderList) (findings []doctor.Finding, passed string) {
	findings = slices.DeleteFunc(n.Operator(1).Rehearse(builders), func(f doctor.Finding) bool {
		return !slices.Contains([]string{"rehearsal", "fee recipient", "builders", "beacon node"}, f.Check)
	})
	pool, node := n.Pool.Onlooker()
	defer func() { _ = pool.Close() }()
	for _, o := range must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second)).Operators {
		if o.ID == 1 {
			passed = strings.Join(o.Rehearsed, " ")
		}
	}
	return findings, passed
}

// Each member rehearses beside its running operator, on a node that may keep its first answers. No duty may suffer.
func TestTheRehearsalPassesOnEachClientBeforeAndUnderGloas(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 20, slots_per_epoch: 4, validators: 4, gloas_epoch: 2, heze_epoch: 9, own_blocks: true, proposal_share: 0.5,
aggregation: true, sync_committee: 2, blobs: 1, payload_committee: 1, block_ms: [500, 1500], payload_ms: [200, 800], dialects: [%s]}`
	for _, client := range []string{"distance", "zero", "caching", "lighthouse", "teku", "nimbus", "prysm", "grandine"} {
		t.Run(client, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: fmt.Sprintf(scenario, client)}, func(n *virtual.Network) {
				n.RunTo(0.5)
				n.Operator(4).Kill()
				for i, want := range []string{"fulu gloas", "gloas heze"} {
					n.RunTo(float64(1 + 10*i))
					findings, passed := rehearse(n, "")
					if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict != doctor.Healthy }) || passed != want {
						n.T.Errorf("the pool sees %q, want %q: %v", passed, want, findings)
					}
				}
				n.ExpectAllLanded(0, 19)
			})
		})
	}
}

func TestTheRehearsalNamesEachCause(t *testing.T) {
	t.Parallel()
	holding := func(path string, delay time.Duration) virtual.Middleware {
		return virtual.On(path, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			time.Sleep(delay)
			next.ServeHTTP(w, r)
		})
	}
	undated := virtual.Edit("/config/", func(answer virtual.Object) {
		switch data := answer["data"].(type) {
		case []any:
			answer["data"] = data[:len(data)-1]
		case virtual.Object:
			delete(data, "GLOAS_FORK_EPOCH")
		}
	})
	const gloas, izar = "gloas_epoch: 8", "gloas_epoch: 0, heze_epoch: 0, izar_epoch: 8"
	for name, c := range map[string]struct {
		keys         string
		fault        virtual.Middleware
		nodes        int
		builder      string
		verdict      doctor.Verdict
		says, passes string
	}{
		"slow blocks":               {gloas, holding("/validator/blocks", 3500*time.Millisecond), 1, "", doctor.Failure, "fulu: NODE is too slow", ""},
		"too slow for Gloas":        {gloas, holding("/attestation_data", 2500*time.Millisecond), 1, "", doctor.Failure, "gloas: NODE is too slow", "fulu"},
		"a hanging list":            {gloas, holding("/duties/sync", time.Minute), 1, "", doctor.Failure, "sync", ""},
		"a wrong answer":            {gloas, answerWith("/aggregate_attestation", http.StatusOK, "{}"), 1, "", doctor.Failure, "an aggregate fails", ""},
		"a route is missing":        {gloas, answerWith("/eth/v4/", http.StatusNotFound, ""), 1, "", doctor.Failure, "NODE lacks gloas", "fulu"},
		"no date":                   {gloas, undated, 1, "", doctor.Healthy, "no node has a date for gloas", "fulu"},
		"only the spare has a date": {gloas, undated, 2, "", doctor.Failure, "NODE has not scheduled gloas", "fulu"},
		"a wrong recipient":         {gloas + ", preparation: true", nil, 1, "", doctor.Warning, "0xdead0000", "fulu gloas"},
		"the same before Izar":      {izar + ", preparation: true", nil, 1, "", doctor.Failure, "which is no pool's", "heze"},
		"a silent builder":          {gloas, nil, 1, "http://10.99.0.1:18550", doctor.Warning, "10.99.0.1:18550 cannot be reached", "fulu"},
		"the pool's builders":       {gloas + ", builder_share: 0.5", nil, 1, "", doctor.Warning, "cannot be reached", "fulu"},
		"a builder that answers": {
			gloas, answerWith("/eth/v1/builder/status", http.StatusOK, ""), 1, "http://NODE", doctor.Healthy, "were not tried", "fulu gloas",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{
				Scenario: "{slots: 8, slots_per_epoch: 4, validators: 2, aggregation: true, sync_committee: 1, " + c.keys + "}", Nodes: c.nodes, Allow: []audit.Rule{audit.Liveness},
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(1.5)
				node := n.Operator(1).Nodes[0]
				if c.fault != nil {
					defer node.Use(c.fault)()
				}
				named := strings.NewReplacer("NODE", strings.TrimPrefix(node.URL, "http://")).Replace
				findings, passed := rehearse(n, duty.BuilderList(named(c.builder)))
				says := func(f doctor.Finding) bool { return f.Verdict == c.verdict && strings.Contains(f.Found, named(c.says)) }
				if !slices.ContainsFunc(findings, says) || passed != c.passes {
					n.T.Errorf("the pool sees %q, want %q; and want %q in %v", passed, c.passes, c.says, findings)
				}
			})
		})
	}
}

// The operator is stopped, so each request is the doctor's.
func TestTheRehearsalSendsNothingThatIsSigned(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots: 12, slots_per_epoch: 4, gloas_epoch: 1, proposal_share: 1}"}, func(n *virtual.Network) {
		n.RunTo(0.1)
		o := n.Operator(1)
		o.Stop()
		var blocks atomic.Int32
		o.Nodes[0].Use(virtual.On("/eth/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
			r.Body = io.NopCloser(bytes.NewReader(body))
			if reveal := r.URL.Query().Get("randao_reveal"); reveal != "" {
				if blocks.Add(1); strings.TrimRight(reveal, "0") != "0xc" {
					n.T.Errorf("%s has a reveal", r.URL)
				}
			}
			if len(bytes.Trim(body, "\x00")) > 96 { // no room for a signature; the large block is all zeros
				n.T.Errorf("%s was sent %.200s", r.URL, body)
			}
			next.ServeHTTP(w, r)
		}))
		o.Rehearse("")
		n.RunTo(6)
		if o.Rehearse(""); blocks.Load() < 3 {
			n.T.Errorf("%d blocks were asked for", blocks.Load())
		}
	})
}

func TestARunningOperatorsOwnSlotIsNeverRehearsed(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{slots: 12, proposal_share: 1}"}, func(n *virtual.Network) {
		n.RunTo(1.5)
		if findings, passed := rehearse(n, ""); passed != "" || !strings.Contains(fmt.Sprint(findings), "a block was not tried") {
			n.T.Errorf("the pool sees %q: %v", passed, findings)
		}
		n.Operator(1).Stop() // its node still knows whom to pay for our validators
		if said := fmt.Sprint(n.Operator(1).Rehearse("")); !strings.Contains(said, "gave a block") || !strings.Contains(said, "do not show its default") {
			n.T.Errorf("beside the stopped operator: %s", said)
		}
	})
}

// The node executes each payload for a second, and says that it is optimistic meanwhile.
func TestCommandsWaitForANodeThatIsOnlyExecuting(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 12, gloas_epoch: 0, proposal_share: 0, block_ms: [1000, 1000], payload_ms: [500, 500], dialects: [grandine], " +
		"events: [{at: 6, for: 6, who: {ids: [1]}, do: optimistic}]}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		const executing = 1.8 / 12
		n.RunTo(2 + executing)
		if findings := n.Operator(1).Doctor(); strings.Contains(fmt.Sprint(findings), "optimistic") {
			n.T.Errorf("the doctor finds %v", findings)
		}
		n.RunTo(4 + executing)
		if _, err := readStakes(n); err != nil {
			n.T.Error(err)
		}
		n.RunTo(7 + executing)
		if findings := n.Operator(1).Doctor(); !strings.Contains(fmt.Sprint(findings), "the node is optimistic") {
			n.T.Errorf("of a node that stays optimistic, the doctor finds %v", findings)
		}
	})
}
