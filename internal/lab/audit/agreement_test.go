package audit

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The simulated chain and the audit share no code on blocks and imports. This holds each against the other.
func TestTheAuditAcceptsWhatTheChainRecords(t *testing.T) {
	const text = `{seed: %d, validators: 4, operators: 7, slots: 18, slots_per_epoch: 4, slot_ms: 1000,
		ethereum_times: true, block_ms: [300, 345], first_block_ms: [0, 500], import_spread_ms: %d, empty_share: 0.2,
		events: [
			{at: 0.3, for: 1, every: 2, who: {count: 3}, do: late_block, lag_ms: 1000},
			{at: 1, for: 3, every: 5, who: {count: 2}, do: late_block, lag_ms: 2010},
			{at: 2.31, for: 2.01, every: 3, who: {count: 2}, do: syncing},
			{at: 3, for: 2, every: 4, who: {count: 2}, do: fork}]}`
	orphans, behind := 0, 0
	for seed := range 60 {
		s, err := scenario.Parse(fmt.Appendf(nil, text, seed, 2*seed))
		if err != nil {
			t.Fatal(err)
		}
		r, world := recordOfWorld(t, s)
		r.checkSlots()
		r.checkImports()
		if len(r.result.Findings) > 0 {
			t.Fatalf("seed %d: %v", seed, r.result.Findings)
		}
		orphans += r.result.Report.OrphanedSlots
		behind += checkTargetsOfNodes(t, r, world)
	}
	if orphans < 100 || behind < 100 {
		t.Errorf("these seeds test too little: %d orphans, and %d times a node was behind", orphans, behind)
	}
}

func recordOfWorld(t *testing.T, s *scenario.Scenario) (*run, *chain.World) {
	plan, err := s.Plan()
	if err != nil {
		t.Fatal(err)
	}
	world := chain.NewWorld(plan)
	first := world.FirstSlot()
	end := first + duty.Slot(s.Slots)
	cluster := &record.Cluster{
		GenesisMS: world.Start(0).Milliseconds(), FirstSlot: first, Slots: s.Slots,
		SlotMS: s.SlotMS, SlotsPerEpoch: s.SlotsPerEpoch, DeadlineMS: s.DeadlineMS,
	}
	var slots []record.Slot
	for slot := first; slot < end; slot++ {
		slots = append(slots, world.Record(slot, 0))
	}
	r := &run{scenario: s, imports: world.Imports(end, 0), result: new(Result)}
	r.Timeline, err = NewTimeline(cluster, slots, r.imports, plan.Faults)
	if err != nil {
		t.Fatal(err)
	}
	return r, world
}

// checkTargetsOfNodes checks what "behind" is for: after an epoch's first slot, a node with no excuse names
// the canonical target when the wait ends. It returns how often a node was behind.
func checkTargetsOfNodes(t *testing.T, r *run, world *chain.World) (behind int) {
	for s, line := range r.slots {
		for _, id := range r.scenario.OperatorIDs() {
			if r.behind(id, s) {
				behind++
				continue
			}
			data, _ := world.View(id, world.Start(s)+r.chain.Deadline/2).Attestation(s)
			if s != r.firstOfEpoch(s) && !r.misled(id, s) && data.Target.Root != line.Target {
				t.Errorf("seed %d: node %d is not behind in slot %d, but names another target", r.scenario.Seed, id, s)
			}
		}
	}
	return behind
}
