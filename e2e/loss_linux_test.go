package e2e

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
)

// shortLossy is lossy.yaml in brief. Each operator has a region of its own, so every path loses packets.
// Operator 1 is behind NAT, and operator 2 is dead.
// The validators are few, since in dense traffic TCP repairs most losses with no timeout.
const shortLossy = `
validators: 64
operators: 7
committee_sizes: {4: 1}
slots: 24
slot_ms: 2000
slots_per_epoch: 4
deadline_ms: 1500
block_kb: 1
network:
  rtt_ms:
    - [0, 160, 160, 160, 160, 160, 160]
    - [160, 0, 160, 160, 160, 160, 160]
    - [160, 160, 0, 160, 160, 160, 160]
    - [160, 160, 160, 0, 160, 160, 160]
    - [160, 160, 160, 160, 0, 160, 160]
    - [160, 160, 160, 160, 160, 0, 160]
    - [160, 160, 160, 160, 160, 160, 0]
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
	const lateMS = 80 + 160 // the trip, and a round trip, which is the least that sending again on request takes
	partials := 0
	late := 0
	for _, file := range must(record.PartialsFiles(r.dir)) {
		r.must(file.Each(func(p record.Partial) {
			partials++
			if p.AtMS-p.SentMS >= lateMS {
				late++
			}
		}))
	}
	t.Logf("%d of %d partials took %d ms or more", late, partials, lateMS)
	if partials < 1000 || late > partials/100 {
		t.Error("want at least 1,000 partials, and at most 1 in 100 of them that late")
	}
}
