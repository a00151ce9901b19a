package e2e

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
)

// shortLossy is lossy.yaml in brief. Each operator has a region of its own, so every path loses packets.
// Operator 1 is behind NAT, and operator 2 is dead.
const shortLossy = `
validators: 640
operators: 7
committee_sizes: {4: 1}
slots: 16
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 1
network:
  rtt_ms:
    - [0, 40, 40, 40, 40, 40, 40]
    - [40, 0, 40, 40, 40, 40, 40]
    - [40, 40, 0, 40, 40, 40, 40]
    - [40, 40, 40, 0, 40, 40, 40]
    - [40, 40, 40, 40, 0, 40, 40]
    - [40, 40, 40, 40, 40, 0, 40]
    - [40, 40, 40, 40, 40, 40, 0]
  loss_percent: 3
  uplink_mbit: 100
events:
  - {who: {ids: [1]}, do: nat}
  - {who: {ids: [2]}, do: kill}
`

// A partial's trip is judged, and not a duty's wait, since a busy machine adds far less to a trip.
func TestALostPacketCostsNoRetransmissionTimeout(t *testing.T) {
	t.Parallel()
	needNamespaces(t)
	r := play(t, shortLossy)
	r.held()
	const timeoutMS = 200 // the shortest that Linux allows TCP
	partials := 0
	late := 0
	for _, file := range must(record.PartialsFiles(r.dir)) {
		r.must(file.Each(func(p record.Partial) {
			partials++
			if p.AtMS-p.SentMS >= timeoutMS {
				late++
			}
		}))
	}
	t.Logf("%d of %d partials took %d ms or more", late, partials, timeoutMS)
	if partials < 1000 || late > partials/200 {
		t.Error("want at least 1,000 partials, and at most 1 in 200 of them that late")
	}
}
