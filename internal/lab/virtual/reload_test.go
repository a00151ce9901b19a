package virtual_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// reload edits an operator's configuration, and has the operator take it up.
func reload(n *virtual.Network, o *virtual.Operator, edit func(*operator.Config)) monitor.Reloaded {
	n.T.Helper()
	o.Configure(edit)
	outcome, err := o.Reload()
	if err != nil {
		n.T.Fatalf("operator %d: %v", o.ID, err)
	}
	return outcome
}

func useNodes(nodes ...*virtual.Node) func(*operator.Config) {
	return func(c *operator.Config) {
		c.Beacon = nil
		for _, node := range nodes {
			c.Beacon = append(c.Beacon, node.URL)
		}
	}
}

func warnings(o *virtual.Operator) string {
	var texts []string
	for _, c := range o.Status().Warnings {
		texts = append(texts, c.Text)
	}
	return strings.Join(texts, "\n")
}

// All four members make each change at the same moment. A node that is no longer listed is stopped at once.
func TestAddingAndRemovingNodesLosesNoDuty(t *testing.T) {
	t.Parallel()
	for finality, text := range map[string]string{"finality": busyChain, "no finality": stalledChain} {
		t.Run(finality, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: text}, func(n *virtual.Network) {
				listed := map[*virtual.Operator][]*virtual.Node{}
				for _, o := range n.Operators() {
					listed[o] = o.Nodes
				}
				change := func(at float64, add, remove int) {
					n.RunTo(at)
					for _, o := range n.Operators() {
						for range add {
							listed[o] = append(listed[o], o.AddNode())
						}
						removed := listed[o][:remove]
						listed[o] = listed[o][remove:]
						reload(n, o, useNodes(listed[o]...))
						for _, node := range removed {
							node.Stop()
						}
					}
				}
				for i, at := range []float64{10.001, 20.3, 31.925, 40.66, 63.999} {
					change(at, 1, 0)
					change(at+0.02+float64(i), 0, 1)
				}
				for _, at := range []float64{70.001, 72.05, 74.34, 95.999, 96.02} {
					change(at, 1, 1) // the only node is replaced
				}
				n.ExpectAllLanded(0, 100)
				for _, o := range n.Operators() {
					if missed := o.Status().Total.Missed; missed > 0 {
						n.T.Errorf("operator %d did not do its part in %d duties", o.ID, missed)
					}
				}
			})
		})
	}
}

func TestABadFileChangesNothingAndSaysSo(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "validators: 32\nslots: 12"}, func(n *virtual.Network) {
		n.RunTo(0.9)
		n.Operator(4).Kill() // from here on, every signature needs operator 1
		o := n.Operator(1)
		foreign, wrongClock, stopped := o.AddNode(), o.AddNode(), o.AddNode()
		foreign.Use(virtual.Edit("/beacon/genesis", func(answer virtual.Object) {
			answer["data"].(virtual.Object)["genesis_validators_root"] = "0x" + strings.Repeat("ab", 32)
		}))
		wrongClock.SetClock(time.Minute)
		stopped.Stop()

		path := filepath.Join(o.Dir, operator.ConfigFile)
		good, err := os.ReadFile(path)
		if err != nil {
			n.T.Fatal(err)
		}
		write := func(text string) {
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				n.T.Fatal(err)
			}
		}
		ours := o.Nodes[0].URL
		withNodes := func(urls ...string) string {
			return strings.Replace(string(good), ours, "["+strings.Join(urls, ", ")+"]", 1)
		}
		for want, text := range map[string]string{
			"yaml":                   string(good) + "[",
			"beacons not found":      string(good) + "beacons: x\n",
			"must be a URL":          withNodes(ours, "localhost"),
			"no beacon node":         withNodes(),
			"wrong network":          withNodes(ours, foreign.URL),
			"check the time service": withNodes(ours, wrongClock.URL),
			"no node of the new":     withNodes(stopped.URL),
		} {
			write("log_format: json\n" + text)
			if _, err := o.Reload(); err == nil || !strings.Contains(err.Error(), want) {
				n.T.Errorf("want a refusal with %q, got %v", want, err)
			}
			status := o.Status()
			if len(status.Beacons) != 1 || !strings.Contains(warnings(o), want) || strings.Contains(o.Log(), `{"time"`) {
				n.T.Errorf("after %q the nodes are %v, and the warnings %q", want, status.Beacons, warnings(o))
			}
			n.RunFor(n.Chain.SlotLength)
		}

		write(withNodes(ours, stopped.URL)) // a fallback node may be listed before it runs
		outcome, err := o.Reload()
		aboutOperator4 := func(c monitor.Concern) bool { return c.Name == "brink" || c.Name == "peers_failing" }
		left := slices.DeleteFunc(o.Status().Warnings, aboutOperator4) // which is down throughout
		onlyTheSpare := len(left) == 1 && left[0].Name == "node_unusable" && "http://"+left[0].Node == stopped.URL
		if err != nil || len(outcome.Notes) != 1 || len(o.Status().Beacons) != 2 || !onlyTheSpare {
			n.T.Errorf("got %+v, %v, and the warnings %q", outcome, err, warnings(o))
		}
		n.ExpectAllLanded(0, 12)
	})
}

func TestSettingsChangeWithNoRestartOrSayThatTheyNeedOne(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	options := virtual.Options{Scenario: "validators: 32\nslots: 8\nproposal_share: 1\nblock_ms: [3000, 3000]"}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		var graffiti, askedAt atomic.Value
		o.Nodes[0].Use(virtual.On("/validator/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if strings.Contains(r.URL.Path, "/blocks/") {
				graffiti.Store(r.FormValue("graffiti"))
			}
			if strings.Contains(r.URL.Path, "attestation_data") {
				slot, _ := n.Chain.SlotAt(time.Now())
				askedAt.Store(time.Since(n.Chain.Start(slot)).Round(time.Second))
			}
			next.ServeHTTP(w, r)
		}))
		n.RunTo(2.5)
		formerURL := o.Monitor().URL()
		text := duty.Graffiti{'h', 'i'}
		outcome := reload(n, o, func(c *operator.Config) {
			c.Graffiti = &text
			c.AttestationWait = time.Second
			c.LogFormat = "json"
			c.StatusListen = ":7070"
			c.StatusHosts = []string{"splitkey.example"}
			c.Listen = ":1"
			c.MaxClockSkew = 400 * time.Millisecond
		})
		changed := []string{"attestation_wait", "graffiti", "log_format", "status_hosts", "status_listen"}
		needRestart := []string{"listen", "max_clock_skew"}
		if !slices.Equal(outcome.Changed, changed) || !slices.Equal(outcome.NeedRestart, needRestart) {
			n.T.Errorf("got %+v", outcome)
		}
		n.RunTo(3.9)
		if graffiti.Load() != duty.Root(text).String() || askedAt.Load() != time.Second {
			n.T.Errorf("the block's graffiti was %v, and the wait ended after %v", graffiti.Load(), askedAt.Load())
		}
		url := o.Monitor().URL()
		if url == formerURL || !strings.Contains(warnings(o), "need a restart: listen, max_clock_skew") {
			n.T.Errorf("the status is at %s, with the warnings %q", url, warnings(o))
		}
		if !strings.Contains(o.Log(), `"msg":"the settings were reloaded"`) {
			n.T.Error("the log is not JSON")
		}

		o.Configure(func(c *operator.Config) { c.AttestationWait = 9 * time.Second })
		if _, err := o.Reload(); err == nil || !strings.Contains(err.Error(), "attestations are due after 8") {
			n.T.Errorf("a wait past the deadline: %v", err)
		}
		n.ExpectAllLanded(0, 8)
	})
}

func TestRemovingASpareWithAWrongClockLetsTheSigningResume(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "validators: 32\nslots: 16", Nodes: 2}, func(n *virtual.Network) {
		n.RunTo(3.9)
		n.Operator(4).Kill() // from here on, every signature needs operator 1
		o := n.Operator(1)
		mended := o.CountAsFaulty()
		o.Nodes[1].SetClock(-time.Minute)
		n.ExpectNoneLanded(5, 8)
		n.RunTo(8.9)
		reload(n, o, useNodes(o.Nodes[0]))
		mended()
		n.ExpectAllLanded(10, 16)
	})
}
