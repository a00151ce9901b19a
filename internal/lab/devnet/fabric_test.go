package devnet

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func planWith(t *testing.T, keys string) *scenario.Plan {
	s, err := scenario.Parse([]byte("validators: 4\noperators: 7\n" + keys))
	if err != nil {
		t.Fatal(err)
	}
	plan, err := s.Plan()
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

func TestSeamsDoNotRepeatWhatRealPacketsDo(t *testing.T) {
	s := setup{NoPartials: true, Plan: planWith(t, `
network: {rtt_ms: [[90]], uplink_mbit: 20}
events:
  - {who: {ids: [1, 2]}, do: slow, delay_ms: 5}
  - {who: {ids: [2]}, do: slow_disk, delay_ms: 5}
`)}
	second := s.timetable(2)
	if s.needsSeams(1) || second.Network.MaxRTTMS() != 0 || len(second.Faults) != 1 {
		t.Errorf("want no seam for operator 1, and only the disk for operator 2: %+v", second)
	}
}

func TestSeveralMachinesRefuseWhatOnlyOneCanMake(t *testing.T) {
	for _, keys := range []string{
		"network: {loss_percent: 1}",
		"network: {uplink_mbit: 1}",
		"events: [{who: {ids: [1]}, do: nat}]",
		"events: [{who: {ids: [1]}, do: kill, for: 1, move: true}]",
	} {
		job := Job{Plan: planWith(t, keys), Dir: t.TempDir()}
		err := Prepare(t.Context(), job, "hub:1", []Placement{{"alpha", everyone(job.Plan)}}, 9000)
		if err == nil || !strings.Contains(err.Error(), "only `devnet run`") {
			t.Errorf("%s: got %v", keys, err)
		}
	}
}
