package virtual_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/doctor"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// viewsScenario has a duty in every slot. Each operator has two beacon nodes.
const viewsScenario = "slots: %d\nslots_per_epoch: 4\nvalidators: 4\nproposal_share: 0\n%s"

// The addresses of operator 1's beacon nodes.
const firstNode, spareNode = "10.1.0.1:5052", "10.2.0.1:5052"

// viewedFault is a fault of operator 1, and what every view must then say.
type viewedFault struct {
	name   string
	keys   string                                    // more keys of the scenario
	before func(*virtual.Network, *virtual.Operator) // before the first start
	harm   func(*virtual.Network, *virtual.Operator) // from slot 0 on
	at     float64                                   // the slot in which the views are asked; 3.8 unless given

	concerns string // all of them, in order, with a "!" before each problem
	node     string // that one of them names
	says     string // in one's text or fix
	never    string // in any view
	stopped  bool   // the doctor must find the first concern with the operator stopped, too
}

// notInVirtualTime are the concerns that only monitor's own table brings about, and why.
var notInVirtualTime = map[monitor.ConcernName]string{
	"ceremony_stalled": "it takes an hour: see TestAStalledCeremonyIsAConcernUntilItIsAbandoned",
	"izar_key_lacking": "it needs a network under Izar: see TestIzarKeysWaitForTheNewcomersTable",
	"izar_key_at_risk": "it needs a leanXMSS key: see TestIzarKeysCrossOnlyWhileTheirMembersHoldThem",
	"izar_key_renewal": "it needs a network under Izar: see TestIzarKeysFollowTwoReplacements",

	"few_files":       "all operators share this process's limit",
	"twin_reported":   "it takes a peer that lies in the links' own signals",
	"doppelganger":    "it takes an imported keystore",
	"held_by_history": "it takes two imports; TestBothStatusesNameAHistoryWhoseImportAReorgHasDropped has it",
	"no_liveness":     "it takes an imported keystore",
	"nothing_signed":  "it takes epochs, and other concerns come and go beside it; see TestAnOperatorThatLandsNothingIsNotReady",
	"handover_open":   "it takes a switch of four epochs; handover_test.go has it",
	"slashed":         "the chain is asked only every 32 slots; see TestAnOperatorNamesASlashedValidatorAndCountsNoneThatHasLeft",
	"upgrade_due":     "it takes a build of the next release",
	"unmigrated":      "it takes a pool of v0.2.0; lab/released has it",
	"index_unknown":   "it takes a new key; status-of-unindexed-validators.sh has it with real processes",

	"izar_misregistered":  "it takes a registration; TestThePoolAndEachMemberSeeARegistrationWithAnotherVRFRoot has it",
	"izar_leaves_awaited": "it needs a network under Izar: see TestARestartUnderIzarIsWarnedOfForAnEpoch",
}

func event(text string) string { return "events: [{" + text + "}]" }

func spareClock(offset time.Duration) func(*virtual.Network, *virtual.Operator) {
	return func(_ *virtual.Network, o *virtual.Operator) { o.Nodes[1].SetClock(offset) }
}

// swingSpareClock puts the spare's clock a second ahead as slots 1 and 3 begin. That is too little for a veto.
func swingSpareClock(n *virtual.Network, o *virtual.Operator) {
	for _, slot := range []float64{1, 3} {
		n.RunTo(slot - 0.5)
		o.Nodes[1].SetClock(time.Second)
		n.RunTo(slot + 0.5)
		o.Nodes[1].SetClock(0)
	}
}

func noSpareExecution(_ *virtual.Network, o *virtual.Operator) {
	o.Configure(func(c *operator.Config) { c.Execution = c.Beacon[:1] })
}

// serveAPoolWithAFullLog gives an operator a second pool, whose records from a stranger fill a room of 1 MiB.
func serveAPoolWithAFullLog(n *virtual.Network, o *virtual.Operator) {
	o.Configure(func(c *operator.Config) { c.PoolLogMiB = 1 })
	second := must(manifest.LoadPoolDefinition(filepath.Join(n.Pool.Dir, folder.DefinitionFile)))
	second.Name = "second"
	second = must(second.Sign(testpool.HotKey))
	overwrite(n, filepath.Join(o.Dir, operator.PoolsDir, "second.json"), string(second.Text()))
	for range 2<<20/anchor.MaxSeal + 1 {
		n.Ledger.Submit(anchor.Append{Lane: lane.Of(second.ID()).ID, Seal: make([]byte, anchor.MaxSeal)}.Call())
	}
}

func stopNodes(operators ...*virtual.Operator) {
	for _, o := range operators {
		for _, node := range o.Nodes {
			node.Stop()
		}
	}
}

func kill(ids ...uint32) func(*virtual.Network, *virtual.Operator) {
	return func(n *virtual.Network, _ *virtual.Operator) {
		for _, o := range n.Operators(ids...) {
			o.Kill()
		}
	}
}

func killUntil(n *virtual.Network, slot float64, operators ...*virtual.Operator) {
	for _, o := range operators {
		o.Kill()
	}
	n.RunTo(slot)
	for _, o := range operators {
		o.Start()
	}
}

// awayOverAnEdge has operators 1 and 2 away as the epoch of slot 12 begins.
func awayOverAnEdge(n *virtual.Network, _ *virtual.Operator) {
	n.RunTo(11.5)
	killUntil(n, 13.1, n.Operators(1, 2)...)
}

// stuckEngine stands still in one step, from a moment on.
type stuckEngine struct {
	engine.Machine
	from, until time.Time
}

func (e stuckEngine) Step(now engine.Instant, event engine.Event) []engine.Action {
	if time.Now().After(e.from) {
		time.Sleep(time.Until(e.until))
	}
	return e.Machine.Step(now, event)
}

func overwrite(n *virtual.Network, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		n.T.Fatal(err)
	}
}

var viewedFaults = []viewedFault{
	{name: "none"},

	// Clocks.
	{
		name: "a spare 5 s ahead", harm: spareClock(5 * time.Second), stopped: true,
		concerns: "!clock_wrong", node: spareNode, never: "time service here",
		says: "Our clock agrees with " + firstNode + ". So set the clock of " + spareNode + " right",
	}, {
		name: "a spare 1.9 s slow", harm: spareClock(-1900 * time.Millisecond), stopped: true,
		concerns: "slow_node_clock", node: spareNode, never: "time service here",
		says: "So set the clock of " + spareNode + " right",
	}, {
		name: "a spare whose clock keeps jumping", harm: swingSpareClock, at: 7.8,
		concerns: "duty_missed node_clock_jumps", node: spareNode, says: "#clock=off",
	}, {
		name: "a spare behind a cache", stopped: true,
		harm:     func(_ *virtual.Network, o *virtual.Operator) { o.Nodes[1].Use(cacheFor(5 * time.Second)) },
		concerns: "node_clock_unread", node: spareNode, says: "Have the cache pass", never: "time service here",
	}, {
		name: "an nginx on this machine replaces Date", stopped: true,
		before: func(_ *virtual.Network, o *virtual.Operator) {
			local := o.AddLocalNode()
			local.Use(virtual.On("", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				w.Header().Set("Server", "nginx/1.26.3")
				next.ServeHTTP(w, r)
			}))
			o.Configure(func(c *operator.Config) { c.Beacon[1] = local.URL })
		},
		concerns: "node_clock_unread", node: "10.0.0.1:5052", says: "proxy_pass_header Date", never: "time service here",
	}, {
		name:     "our clock is 5 s slow",
		harm:     func(_ *virtual.Network, o *virtual.Operator) { o.SetClock(-5 * time.Second) },
		concerns: "!clock_wrong !clock_wrong peer_clocks", node: firstNode, never: "#clock=off",
		says: "this machine's clock is likely the wrong one",
	}, {
		name: "our clock and our nodes' are 3 s slow", at: 7.8,
		before: func(_ *virtual.Network, o *virtual.Operator) {
			o.SetClock(-3 * time.Second)
			o.Nodes[0].SetClock(-3 * time.Second)
			o.Nodes[1].SetClock(-3 * time.Second)
		},
		concerns: "!starting peer_clocks", says: "may share a wrong clock", never: "Wait",
	},

	// Beacon nodes and the chain.
	{
		name: "a start with no node",
		harm: func(_ *virtual.Network, o *virtual.Operator) {
			stopNodes(o)
			o.Restart(time.Second)
		},
		concerns: "!no_chain node_unusable node_unusable", node: firstNode,
	}, {
		name: "both nodes down", harm: func(_ *virtual.Network, o *virtual.Operator) { stopNodes(o) },
		concerns: "!no_beacon_node node_unusable node_unusable", node: spareNode,
	}, {
		name: "the spare down", harm: func(_ *virtual.Network, o *virtual.Operator) { o.Nodes[1].Stop() },
		concerns: "node_unusable", node: spareNode,
	}, {
		name: "no duties", at: 9.8,
		harm: func(_ *virtual.Network, o *virtual.Operator) {
			for _, node := range o.Nodes {
				node.Use(virtual.On("/duties/", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
					w.WriteHeader(http.StatusBadRequest)
				}))
			}
		},
		concerns: "!duties_unknown",
	}, {
		name: "a spare with another fork", stopped: true,
		before: func(_ *virtual.Network, o *virtual.Operator) {
			o.Nodes[1].Use(virtual.Edit("/config/fork_schedule", func(answer virtual.Object) {
				fork := virtual.Object{"previous_version": "0x00000000", "current_version": "0x77000000", "epoch": "900"}
				answer["data"] = append(answer["data"].([]any), fork)
			}))
		},
		concerns: "node_forks_differ", node: spareNode,
	}, {
		name: "a proxy that buffers", before: func(_ *virtual.Network, o *virtual.Operator) { o.Nodes[0].Use(nginx) },
		concerns: "late_events", node: firstNode, says: "proxy_buffering off",
	},
	{name: "a fork ahead", keys: "unknown_fork_epoch: 3", concerns: "fork_ahead", says: "Upgrade"},
	{name: "a fork next", keys: "unknown_fork_epoch: 1", concerns: "!unknown_fork", says: "Upgrade"},
	{name: "a fork now", keys: "unknown_fork_epoch: 1", at: 5.8, concerns: "!unknown_fork", says: "Upgrade"},
	{name: "no block for epochs", keys: "empty_share: 1", at: 9.8, concerns: "!old_head execution_behind"},
	{name: "no finality", keys: event("at: 0, do: no_finality"), at: 9.8, concerns: "no_finality"},

	// The fence.
	{
		name: "fenced with finality", harm: awayOverAnEdge, at: 14.8,
		concerns: "!fenced duty_missed", says: "Wait", never: "splitkey vouch",
	}, {
		name: "fenced with no finality", keys: event("at: 0, do: no_finality"), harm: awayOverAnEdge, at: 21.8,
		concerns: "!fenced duty_missed no_finality", says: "`splitkey vouch` ends the wait", never: "who is down",
	}, {
		name: "fenced with no finality, and a member down", keys: event("at: 0, do: no_finality"), at: 21.8,
		harm: func(n *virtual.Network, o *virtual.Operator) {
			n.RunTo(11.5)
			n.Operator(4).Kill()
			killUntil(n, 13.1, o)
		},
		concerns: "!fenced !validators_stopped duty_missed no_finality brink peers_failing",
		says:     "Ask these whether they still run: operator-4", never: "splitkey vouch",
	},

	// Members.
	{name: "a twin", keys: event("at: 1, for: 9, who: {ids: [1]}, do: twin"), concerns: "!runs_twice", says: "Stop one"},
	{name: "a peer's twin", keys: event("at: 1, for: 9, who: {ids: [2]}, do: twin"), concerns: "peer_runs_twice"},
	{
		name: "a node on another branch", at: 13.8, concerns: "!no_agreement duty_missed", says: "branch",
		harm: func(_ *virtual.Network, o *virtual.Operator) {
			for _, node := range o.Nodes {
				node.Use(otherBranch)
			}
		},
	},
	{
		name: "nothing gets out", keys: event("at: 1, for: 9, who: {ids: [1]}, do: isolate, direction: out"), at: 4.8,
		concerns: "!unheard !fenced duty_missed", says: "operator-2, operator-3, operator-4", // it plans no epoch that begins meanwhile
	},
	{
		name: "something gets out again", keys: event("at: 1, for: 3, who: {ids: [1]}, do: isolate, direction: out"), at: 4.8,
		concerns: "!starting",
	},
	{name: "nothing got out for a while", keys: event("at: 1, for: 3, who: {ids: [1]}, do: isolate, direction: out"), at: 5.8, concerns: "duty_missed"},
	{name: "one peer down", harm: kill(4), concerns: "brink peers_failing", says: "operator-4 is not linked"},
	{name: "two peers down", harm: kill(3, 4), concerns: "!validators_stopped duty_missed peers_failing"},
	{
		name: "behind NAT with one forwarder", before: func(_ *virtual.Network, o *virtual.Operator) { o.SetNAT(true) },
		harm: kill(3, 4), concerns: "!validators_stopped duty_missed few_relays peers_failing", says: "Forward our port",
	},
	{name: "all peers down", harm: kill(2, 3, 4), concerns: "!no_links"},
	{
		name: "no peer has a node", harm: func(n *virtual.Network, _ *virtual.Operator) { stopNodes(n.Operators(2, 3, 4)...) },
		concerns: "!alone",
	},

	// The process and its folder.
	{name: "a full disk", keys: event("at: 1, who: {ids: [1]}, do: full_disk"), concerns: "!store_failing"},
	{name: "a slow disk", keys: event("at: 1, who: {ids: [1]}, do: slow_disk, delay_ms: 9000"), concerns: "!store_slow"},
	{
		name: "a corrupt store", keys: event("at: 0.8, for: 0.1, who: {ids: [1]}, do: kill, disk: corrupt"), at: 7.8,
		concerns: "store_set_aside", says: "do not vouch",
	}, {
		name: "another machine's TPM", keys: "tpm_share: 1", harm: moveAwayFromTheTPM, at: 7.8,
		concerns: "!tpm_unreachable", says: "ask the pool to replace",
	}, {
		name: "a damaged pool file", stopped: true,
		harm: func(n *virtual.Network, o *virtual.Operator) {
			overwrite(n, filepath.Join(o.Dir, operator.PoolsDir, "torn.json"), "{")
			n.RunFor(time.Minute)
			if !strings.Contains(o.Log(), "torn.json") {
				n.T.Error("the log does not name the file")
			}
		},
		at: 5.8, concerns: "pool_file_damaged", says: "torn.json",
	}, {
		name: "no execution node", before: noSpareExecution, keys: event("at: 0, do: execution_down, who: {ids: [1]}"),
		concerns: "pool_log_unread", says: "Check that the execution node runs",
	}, {
		name: "an execution node that is behind", before: noSpareExecution, at: 9.8,
		harm: func(n *virtual.Network, o *virtual.Operator) {
			n.Ledger.SetFault(o.ID, ledger.Fault{StuckAt: n.Slot(0)})
		},
		concerns: "execution_behind", says: "is in sync",
	}, {
		name: "a log that cannot be saved", at: 5.8,
		harm: func(n *virtual.Network, o *virtual.Operator) {
			path := must(filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.final")))[0]
			if err := errors.Join(os.Remove(path), os.Mkdir(path, 0o700)); err != nil {
				n.T.Fatal(err)
			}
		},
		concerns: "pool_log_damaged", says: "cannot save",
	}, {
		name: "a full log", before: serveAPoolWithAFullLog, concerns: "pool_log_unread pool_log_large", says: "pool_log_mib",
	}, {
		name: "no backup",
		harm: func(n *virtual.Network, o *virtual.Operator) {
			overwrite(n, filepath.Join(o.Dir, operator.BackupNoteFile), "")
		},
		concerns: "needs_backup", says: "splitkey backup",
	}, {
		name: "a vault from before the first shares",
		before: func(_ *virtual.Network, o *virtual.Operator) {
			must(operator.BackUp(o.Dir, filepath.Join(o.Dir, "old.vault"), passwordOf(o)))
		},
		harm: func(n *virtual.Network, o *virtual.Operator) {
			o.Kill()
			restoreVault(n, o, filepath.Join(o.Dir, "old.vault"))
			o.Start()
		},
		concerns: "lacking_shares", says: "no share of 4 validators",
	}, {
		name: "a start with no log of the pool",
		harm: func(n *virtual.Network, o *virtual.Operator) {
			n.RunTo(0.9)
			o.Kill()
			if err := os.RemoveAll(filepath.Join(o.Dir, operator.PoolsDir)); err != nil {
				n.T.Fatal(err)
			}
			o.Start()
		},
		concerns: "!definition_lost uncleared", says: "splitkey serve", stopped: true,
	}, {
		name: "a definition that is lost while it runs",
		harm: func(n *virtual.Network, o *virtual.Operator) {
			n.RunTo(1.9)
			removeFromPools(n, o, "*.json")
		},
		concerns: "!definition_lost", says: "splitkey serve", stopped: true,
	}, {
		name: "a setting that needs a restart",
		harm: func(n *virtual.Network, o *virtual.Operator) {
			reload(n, o, func(c *operator.Config) { c.MaxClockSkew = 300 * time.Millisecond })
		},
		concerns: "stale_settings", says: "max_clock_skew",
	}, {
		name: "a peer that waits less for the block",
		harm: func(n *virtual.Network, _ *virtual.Operator) {
			reload(n, n.Operators(2)[0], func(c *operator.Config) { c.AttestationWait = time.Second })
		},
		concerns: "timing_differs", says: "attestation_wait",
	}, {
		name: "a restart", at: 1.3,
		harm: func(n *virtual.Network, o *virtual.Operator) {
			n.RunTo(1.01)
			o.Restart(0)
		},
		concerns: "!starting",
	}, {
		name: "an ordinary stop",
		harm: func(n *virtual.Network, o *virtual.Operator) {
			n.RunTo(3.7)
			o.AskToStop()
		},
		concerns: "stopping",
	}, {
		name: "an engine that stands still",
		before: func(n *virtual.Network, o *virtual.Operator) {
			o.CountAsFaulty()
			o.Seams = func(s *operator.Seams) {
				s.Machine = func(honest *engine.Engine, _ engine.Config) engine.Machine {
					return stuckEngine{honest, n.Chain.Start(n.Slot(2)).Add(time.Second), n.Chain.Start(n.Slot(5))}
				}
			}
		},
		concerns: "!engine_stuck",
	}, {
		name: "no node lists the sync committee", keys: "sync_committee: 1", at: 13.5,
		before: func(_ *virtual.Network, o *virtual.Operator) {
			o.CountAsFaulty()
			for _, node := range o.Nodes {
				node.Use(answerWith("/duties/sync", http.StatusInternalServerError, "state not found"))
			}
		},
		concerns: "!list_missing", says: "sync committee",
	}, {
		name: "a node with no builder", keys: "builder_share: 1", at: 10.5,
		before: func(_ *virtual.Network, o *virtual.Operator) {
			o.Nodes[0].Use(answerWith("/register_validator", http.StatusBadRequest, "builder endpoint not configured"))
		},
		concerns: "node_lacks_builders", node: firstNode,
	},
}

func TestEveryConcernHasAFault(t *testing.T) {
	tier.Quick(t)
	tier.RealTime(t)
	for _, name := range monitor.ConcernNames() {
		shows := func(f viewedFault) bool {
			return slices.Contains(strings.Fields(strings.ReplaceAll(f.concerns, "!", "")), string(name))
		}
		if slices.ContainsFunc(viewedFaults, shows) == (notInVirtualTime[name] != "") {
			t.Errorf("%s needs either a row in viewedFaults, or a reason in notInVirtualTime", name)
		}
	}
}

func TestEachFaultShowsInEachView(t *testing.T) {
	t.Parallel()
	for _, f := range viewedFaults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			if f.at == 0 {
				f.at = 3.8
			}
			options := virtual.Options{Scenario: fmt.Sprintf(viewsScenario, int(f.at)+2, f.keys), Nodes: 2}
			options.Allow = []audit.Rule{audit.Liveness}
			if f.before != nil {
				options.Before = func(n *virtual.Network) { f.before(n, n.Operator(1)) }
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				o := n.Operator(1)
				if f.harm != nil {
					f.harm(n, o)
				}
				n.RunTo(f.at)
				f.checkViews(n.T, o)
			})
		})
	}
}

func (f viewedFault) checkViews(t *testing.T, o *virtual.Operator) {
	status := o.Status()
	var names []string
	for _, c := range status.Problems {
		names = append(names, "!"+string(c.Name))
	}
	for _, c := range status.Warnings {
		names = append(names, string(c.Name))
	}
	lines := strings.Join(status.ConcernLines(), "\n") // which `splitkey status` prints
	ready := !strings.Contains(f.concerns, "!")
	if strings.Join(names, " ") != f.concerns || status.Ready != ready || (status.Verdict == "ready") != (names == nil) {
		t.Fatalf("want %q, but the verdict is %q, with:\n%s", f.concerns, status.Verdict, lines)
	}
	if !strings.Contains(lines, f.says) || !strings.Contains(lines, f.node) {
		t.Errorf("want %q and %q in:\n%s", f.says, f.node, lines)
	}

	code, probe := o.Get("/readyz")
	if (code == http.StatusOK) != ready || !strings.Contains(probe, lines) {
		t.Errorf("/readyz answers %d: %s", code, probe)
	}
	overview, err := o.Monitor().Overview(t.Context()) // which the page draws, and `status --json` prints
	if err != nil || !slices.Equal(overview.Concerns(), status.Concerns()) {
		t.Errorf("the overview has %+v, %v", overview.Concerns(), err)
	}
	f.checkMetrics(t, o.Metrics(), status)
	findings := o.Doctor()
	checkDoctor(t, findings, status)

	if f.stopped {
		o.Kill()
		want := status.Concerns()[0]
		whileStopped := o.Doctor()
		same := func(got doctor.Finding) bool {
			return got.Concern == want.Name && got.Fix == want.Fix && strings.Contains(got.Found, f.node)
		}
		if !slices.ContainsFunc(whileStopped, same) || (doctor.Failures(whileStopped) == 0) != ready {
			t.Errorf("with the operator stopped, the doctor finds %+v", whileStopped)
		}
		findings = append(findings, whileStopped...)
	}
	if all := fmt.Sprint(lines, findings); f.never != "" && strings.Contains(all, f.never) {
		t.Errorf("a view says %q: %s", f.never, all)
	}
}

func (f viewedFault) checkMetrics(t *testing.T, metrics string, status monitor.Status) {
	var want, got []string
	if status.Ready {
		want = append(want, "splitkey_ready 1")
	}
	for _, c := range status.Problems {
		want = append(want, fmt.Sprintf("splitkey_problem{problem=%q} 1", c.Name))
	}
	for _, c := range status.Warnings {
		want = append(want, fmt.Sprintf("splitkey_warning{warning=%q} 1", c.Name))
	}
	namesNode := false
	for _, line := range strings.Split(metrics, "\n") {
		family, _, _ := strings.Cut(strings.TrimSuffix(line, " 1"), "{")
		switch {
		case !strings.HasSuffix(line, " 1"):
		case family == "splitkey_ready" || family == "splitkey_problem" || family == "splitkey_warning":
			got = append(got, line)
		case family == "splitkey_beacon_node_concern" && strings.Contains(line, f.node):
			namesNode = true
		}
	}
	slices.Sort(want)
	slices.Sort(got)
	if !slices.Equal(got, slices.Compact(want)) || namesNode != (f.node != "") {
		t.Errorf("the metrics have %q, and name the node: %v", got, namesNode)
	}
}

func checkDoctor(t *testing.T, findings []doctor.Finding, status monitor.Status) {
	var want, got []doctor.Finding
	for i, c := range status.Concerns() {
		verdict := doctor.Warning
		if i < len(status.Problems) && !c.Passes {
			verdict = doctor.Failure
		}
		want = append(want, doctor.Finding{Check: "operator", Verdict: verdict, Found: c.Text, Fix: c.Fix, Concern: c.Name})
	}
	for _, finding := range findings {
		if finding.Concern != "" && finding.Check == "operator" {
			got = append(got, finding)
		}
		wrongClock := func(c monitor.Concern) bool {
			return strings.Contains(string(c.Name), "clock") && c.Node != "" && strings.Contains(finding.Found, c.Node)
		}
		if finding.Check == "clock" && finding.Verdict == doctor.Healthy && slices.ContainsFunc(status.Concerns(), wrongClock) {
			t.Errorf("the doctor says that %s", finding.Found)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the doctor repeats %+v\nwant %+v", got, want)
	}
	if (doctor.Failures(findings) == 0) != (doctor.Failures(want) == 0) {
		t.Errorf("the verdict is %q, but the doctor finds %+v", status.Verdict, findings)
	}
}

func TestAHungOperatorIsNotToldToStart(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 2"}, func(n *virtual.Network) {
		o := n.Operator(1)
		o.Pause()
		findings := o.Doctor()
		said := strings.ToLower(fmt.Sprint(findings))
		if doctor.Failures(findings) != 1 || !strings.Contains(said, "hangs") || strings.Contains(said, "start it with") {
			n.T.Errorf("the doctor finds %+v", findings)
		}
		o.Resume()
	})
}
