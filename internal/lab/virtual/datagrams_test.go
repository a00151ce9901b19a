package virtual_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestDutiesLandWhileUDPComesAndGoes(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "slots: 16\nvalidators: 32\nevents: [{who: {ids: [4]}, do: kill}]"}
	virtual.Run(t, options, func(n *virtual.Network) {
		expectStreamOnly := func(peers string) {
			n.T.Helper()
			if !strings.Contains(n.Operator(1).Metrics(), "\nsplitkey_peers_stream_only "+peers+"\n") {
				n.T.Errorf("want %s peers with no datagrams: %+v", peers, n.Operator(1).Status().Links)
			}
		}
		n.RunTo(4)
		expectStreamOnly("0")
		n.DropDatagrams(func(_, _ netip.AddrPort) bool { return true })
		n.RunTo(9)
		expectStreamOnly("2")
		n.DropDatagrams(nil)
		n.RunTo(15)
		expectStreamOnly("0")
		n.ExpectAllLanded(0, 16)
	})
}

func TestNoDatagramSlipsPastAFault(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"isolate", "partition", "slow, delay_ms: 9000", "pause"} {
		events := "events: [{who: {ids: [4]}, do: kill}, {at: 3, for: 2, who: {ids: [3]}, do: " + fault + "}]"
		virtual.Run(t, virtual.Options{Scenario: "slots: 5\nvalidators: 64\n" + events}, func(n *virtual.Network) {
			n.RunTo(2.9)
			if links := n.Operator(3).Status().Links; links.StreamOnly != nil || links.Datagrams.Sent == 0 {
				n.T.Errorf("operator 3 uses no datagrams: %+v", links)
			}
			n.ExpectAllLanded(0, 3)
			n.ExpectNoneLanded(3, 5)
		})
	}
}
