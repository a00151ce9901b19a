package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Each payload comes at 7 s, a second late. Nimbus calls it present from then on.
func TestACommitteeOnNimbusVotesALatePayloadAbsent(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M150", "late payloads were voted present")
	var sent func() map[string]int
	options := virtual.Options{Scenario: fmt.Sprintf(payloadsFor, 0), Before: func(n *virtual.Network) {
		sent = votesSent(n)
		for _, o := range n.Operators() {
			o.Nodes[0].Use(virtual.Edit("payload_attestation_data", func(answer virtual.Object) {
				imported := intoSlot(n) >= 7*time.Second
				dataOf(answer)["payload_present"], dataOf(answer)["blob_data_available"] = imported, imported
			}))
		}
	}}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(4)
		if votes := sent()["present=true,blobs=true"]; votes > 0 {
			n.T.Errorf("late payloads were voted present %d times", votes)
		}
	})
}
