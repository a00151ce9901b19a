package virtual_test

import (
	"fmt"
	"net/http"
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
