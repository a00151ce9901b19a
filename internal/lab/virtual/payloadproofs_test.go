package virtual_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Builders withhold a third of the payloads. The others come with their blocks, or are executed just as the log is read.
func TestWithheldAndSlowPayloadsKeepTheLogRead(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ client, payloadMS string }{
		{"grandine", "[1, 40]"}, {"grandine", "[7700, 8300]"}, {"nimbus", "[1, 8300]"},
		{"lighthouse", "[1, 8300]"}, {"prysm", "[1, 8300]"}, {"teku", "[1, 8300]"},
	} {
		t.Run(c.client+c.payloadMS, func(t *testing.T) {
			t.Parallel()
			scenario := fmt.Sprintf(`{slots: 32, slots_per_epoch: 4, validators: 8, ethereum_times: true, gloas_epoch: 0, proposal_share: 0,
block_ms: [400, 600], import_spread_ms: 300, withheld_share: 0.35, payload_ms: %s, dialects: [%s]}`, c.payloadMS, c.client)
			virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) { expectLogRead(n, 32) })
		})
	}
}

func TestANodeThatIsSlowToServeAnEnvelopeKeepsTheLogRead(t *testing.T) {
	t.Parallel()
	scenario := "{slots: 16, slots_per_epoch: 4, validators: 8, ethereum_times: true, gloas_epoch: 0, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		n.Operator(1).Nodes[0].Use(virtual.On("/execution_payload_envelopes/", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			time.Sleep(5 * time.Second)
			next.ServeHTTP(w, r)
		}))
		expectLogRead(n, 16)
	})
}

func expectLogRead(n *virtual.Network, end float64) {
	for slot := 1.1; slot < end-1; slot += 0.2 {
		n.RunTo(slot)
		status := n.Operator(1).Status()
		if lines := fmt.Sprint(status.ConcernLines()); !status.Ready || strings.Contains(lines, "pool_log_unread") {
			n.T.Fatalf("in slot %.1f: %s", slot, lines)
		}
	}
}
