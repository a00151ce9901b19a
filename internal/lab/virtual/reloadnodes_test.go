package virtual_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func TestAReloadKeepsTheOnlyWorkingNodeOfEachKind(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 6"}, func(n *virtual.Network) {
		o := n.Operator(1)
		own, sound, stuck, dead := o.Nodes[0], o.AddNode(), o.AddNode(), o.AddNode()
		dead.Stop()
		stuck.Use(virtual.On("/node/syncing", func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			fmt.Fprintf(w, `{"data":{"head_slot":"%d","sync_distance":"100","is_syncing":false,"is_optimistic":false}}`, n.Slot(2)-100)
		}))
		n.RunTo(2.5)
		for _, c := range []struct {
			beacon, execution *virtual.Node
			want              string
		}{{stuck, own, "has had no block since slot"}, {own, dead, "no execution node of the new list"}, {sound, sound, "<nil>"}} {
			o.Configure(func(config *operator.Config) {
				config.Beacon, config.Execution = operator.URLs{c.beacon.URL}, operator.URLs{c.execution.URL}
			})
			if _, err := o.Reload(); !strings.Contains(fmt.Sprint(err), c.want) {
				n.T.Errorf("the reload says %v, want %q", err, c.want)
			}
		}
	})
}

func TestAReloadTriesAnExecutionNodesNewHeaders(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 6"}, func(n *virtual.Network) {
		o, file := n.Operator(1), filepath.Join(n.T.TempDir(), "headers")
		node := o.AddNode()
		node.Use(virtual.On("", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Header.Get("Authorization") == "wrong" {
				http.Error(w, "no", http.StatusUnauthorized)
			} else {
				next.ServeHTTP(w, r)
			}
		}))
		n.RunTo(2.5)
		o.Configure(func(config *operator.Config) {
			config.Beacon, config.Execution = config.Beacon[:1], operator.URLs{node.URL + "#headers=" + file}
		})
		for _, token := range []string{"first", "wrong", "second"} {
			must(0, os.WriteFile(file, []byte("Authorization: "+token), 0o600))
			outcome, err := o.Reload()
			if isWrong := token == "wrong"; (err != nil) != isWrong || slices.Contains(outcome.Changed, "execution") == isWrong {
				n.T.Errorf("the %s token changes %v: %v", token, outcome.Changed, err)
			}
		}
	})
}

func TestAReloadAddsNodesOfBothKindsBesideADeadBeaconNode(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 6", Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		beacon, execution, spare, dead := o.Nodes[0], o.AddNode(), o.AddNode(), o.AddNode()
		dead.Stop()
		expect := func(beacons, executions operator.URLs, want string) {
			o.Configure(func(config *operator.Config) { config.Beacon, config.Execution = beacons, executions })
			if _, err := o.Reload(); !strings.Contains(fmt.Sprint(err), want) {
				n.T.Errorf("the reload to %v says %v, want %q", executions, err, want)
			}
		}
		n.RunTo(0.5)
		expect(operator.URLs{beacon.URL}, operator.URLs{execution.URL}, "<nil>")
		n.RunTo(3.5)
		beacon.Stop()
		expect(operator.URLs{beacon.URL, spare.URL}, operator.URLs{dead.URL}, "no execution node of the new list")
		expect(operator.URLs{beacon.URL, spare.URL}, operator.URLs{execution.URL, spare.URL}, "<nil>")
	})
}

func TestAReloadKeepsTheLastExecutionNodeWhileNoBeaconNodeAnswers(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 6", Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		healthy, dead := o.AddNode(), o.AddNode()
		dead.Stop()
		n.RunTo(0.5)
		reload(n, o, func(config *operator.Config) { config.Execution = operator.URLs{healthy.URL} })
		n.RunTo(3.5)
		o.Nodes[0].Stop()
		o.Configure(func(config *operator.Config) { config.Execution = operator.URLs{dead.URL} })
		if _, err := o.Reload(); err == nil {
			n.T.Error("the reload takes a dead execution node")
		}
	})
}
