package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// spoiled is one way for a record to disagree with its scenario, or nearly to, and a part of the finding, or "".
type spoiled struct {
	name    string
	plant   func(*fixture)
	finding string
}

func trySpoiled(t *testing.T, prepare func(*fixture), cases []spoiled) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 4, 4, 8)
			prepare(f)
			c.plant(f)
			result, err := Judge(f.write())
			f.must(err)
			found := slices.ContainsFunc(result.Findings, func(finding Finding) bool {
				return finding.Rule == KeysAndRecord && strings.Contains(finding.Sentence, c.finding)
			})
			if found != (c.finding != "") {
				t.Errorf("want the finding %q:\n%s", c.finding, result.Summary())
			}
		})
	}
}

func TestTheTimesAreTheScenarios(t *testing.T) {
	trySpoiled(t, (*fixture).useEthereumTimes, []spoiled{
		{"as planned", func(*fixture) {}, ""},
		{"deadline", func(f *fixture) { f.cluster.DeadlineMS++ }, "deadline_ms"},
		{"a fork's deadline", func(f *fixture) { f.cluster.Forks = []record.Fork{{DeadlineMS: 1}} }, "deadline_ms under"},
		{"proposals' deadline", func(f *fixture) { f.cluster.EthereumTimes = false }, "ethereum_times"},
		{"slot", func(f *fixture) { f.scenario.SlotMS = 12000 }, "slot_ms"},
		{"epoch", func(f *fixture) { f.scenario.SlotsPerEpoch = 8 }, "slots_per_epoch"},
		{"round trip", func(f *fixture) { f.cluster.MaxRTTMS++ }, "max_rtt_ms"},
		{"block size", func(f *fixture) { f.cluster.BlockKB = 999 }, "block_kb"},
	})
}

func TestTheFaultsAreTheScenarios(t *testing.T) {
	// Operator 5 is in no committee. Its faults are a kill, a graceful kill and two pauses.
	prepare := func(f *fixture) {
		s, err := scenario.Parse([]byte(`events: [
			{at: 1, for: 1, who: {ids: [5]}, do: kill}, {at: 3, for: 1, who: {ids: [5]}, do: kill, graceful: true},
			{at: 5, for: 0.2, who: {ids: [5]}, do: pause}, {at: 5.05, for: 0.2, who: {ids: [5]}, do: pause}]`))
		f.must(err)
		f.scenario.Events = s.Events
		plan, err := f.scenario.Plan()
		f.must(err)
		for _, planned := range plan.Faults {
			planned.FromMS += at(0, 0)
			planned.ToMS += at(0, 0)
			f.faults = append(f.faults, planned)
		}
	}
	const kill, graceful, pause = 0, 1, 2
	shift := func(i int, fromMS, toMS int64) func(*fixture) {
		return func(f *fixture) {
			f.faults[i].FromMS += fromMS
			f.faults[i].ToMS += toMS
		}
	}
	const unexplained, lacking = "No event explains operator", "The record lacks operator 5's"
	trySpoiled(t, prepare, []spoiled{
		{"within a second", shift(kill, 1000, -1000), ""},
		{"a kill ends later", shift(kill, 0, 5000), ""},
		{"a graceful kill begins later", shift(graceful, 5000, 5000), ""},
		{"a pause that only the first event explains", shift(pause+1, -1500, -1500), ""},
		{"a kill begins later", shift(kill, 1001, 0), unexplained},
		{"a kill ends sooner", shift(kill, 0, -1001), unexplained},
		{"a graceful kill begins sooner", shift(graceful, -1001, 0), unexplained},
		{"a pause ends later", shift(pause+1, 0, 1001), unexplained},
		{"another operator", func(f *fixture) { f.faults[kill].Operator = 6 }, unexplained},
		{"another disk", func(f *fixture) { f.faults[kill].Disk = scenario.DiskEmpty }, unexplained},
		{"one more", func(f *fixture) { f.faults = append(f.faults, f.faults[kill]) }, unexplained},
		{"one fewer", func(f *fixture) { f.faults = f.faults[:pause+1] }, lacking},
	})
}

func TestTheSlotsAreTheScenarios(t *testing.T) {
	const lastInTime = waitMS - spreadMS/5
	orphanedAt := func(slot int, ms int64) func(*fixture) {
		return func(f *fixture) {
			f.comes(slot, ms)
			f.passOver(slot)
		}
	}
	trySpoiled(t, (*fixture).useEthereumTimes, []spoiled{
		{"an orphan", orphanedAt(2, lastInTime+1), ""},
		{"an orphan in the last slot", orphanedAt(7, lastInTime+1), ""},
		{"an orphan that was not late", orphanedAt(2, lastInTime), "Slot 42's head"},
		{"a late block that stays", func(f *fixture) { f.comes(2, lastInTime+1) }, "Slot 42's head"},
		{"a late block before a late one", func(f *fixture) { f.comes(2, waitMS); f.orphan(3) }, ""},
		{"an orphan before a late block", func(f *fixture) { f.orphan(2); f.orphan(3) }, "Slot 42's head"},
		{"an orphan before an empty slot", func(f *fixture) { f.orphan(2); f.leaveEmpty(3) }, "Slot 42's head"},
		{"no head", func(f *fixture) { f.slots[2].Head = nil }, "Slot 42's head"},
		{"another parent", func(f *fixture) { f.slots[2].Parent = duty.Root{9} }, "Slot 42's parent"},
		{"another target", func(f *fixture) { f.slots[2].Target = duty.Root{9} }, "Slot 42's target"},
		{"a later opening", func(f *fixture) { f.slots[2].BlockAtMS++ }, "Slot 42's block_at_ms"},
		{"no empty_share", func(f *fixture) { f.leaveEmpty(2); f.scenario.EmptyShare = 0 }, "empty_share"},
		{"outside first_block_ms", func(f *fixture) { f.scenario.FirstBlockMS = &[2]int64{101, 200} }, "101 to 200"},
	})
	trySpoiled(t, (*fixture).ownBlocks, []spoiled{
		{"our own blocks", func(f *fixture) { f.landOwnBlock(2, deadlineMS) }, ""},
		{"no head, though ours had landed", func(f *fixture) { f.slots[2].Head = nil }, "Slot 42's head"},
		{"ours is said to be late", func(f *fixture) { f.comes(2, deadlineMS) }, "landed at its came_ms"},
		{"ours was too late", func(f *fixture) { f.landOwnBlock(2, deadlineMS+1) }, "landed at its came_ms"},
		{"ours is left out", func(f *fixture) { f.leaveEmpty(2) }, "validator 0's landed"},
	})
}

func TestTheImportsAreTheScenarios(t *testing.T) {
	add := func(i record.Import) func(*fixture) {
		return func(f *fixture) { f.imports = append(importsOf(f.slots, f.faults), i) }
	}
	drop := func(f *fixture, slot int) {
		f.imports = slices.DeleteFunc(importsOf(f.slots, f.faults), func(i record.Import) bool {
			return i.Operator == 5 && i.Slot == vote(slot).Slot
		})
	}
	trySpoiled(t, (*fixture).useEthereumTimes, []spoiled{
		{"the longest draw", func(f *fixture) { f.importAt(2, blockMS+spreadMS, 5) }, ""},
		{"longer", func(f *fixture) { f.importAt(2, blockMS+spreadMS+1, 5) }, "not 0 to 1000"},
		{"before the block came", func(f *fixture) { f.importAt(2, blockMS-1, 5) }, "not 0 to 1000"},
		{"without its lag", func(f *fixture) { f.lag(2, 7, 5); f.importAt(2, blockMS, 5) }, "not 7 to 1007"},
		{"while syncing", func(f *fixture) {
			f.fault(5, scenario.Syncing, at(2, 0), at(2, 5100))
			f.importAt(2, blockMS, 5)
		}, "not 5000 to 5000"},
		{"with its child", func(f *fixture) { f.lag(2, 3*slotMS, 5) }, ""},
		{"after its child", func(f *fixture) {
			f.lag(2, slotMS, 5)
			f.importAt(2, slotMS+blockMS+1, 5)
		}, "after a later block"},
		{"none", func(f *fixture) { drop(f, 2) }, "lacks operator 5's import of slot 42"},
		{"no file", func(f *fixture) { f.imports = []record.Import{} }, "lacks operator"},
		{"none before the run ended", func(f *fixture) { f.lag(7, slotMS, 5) }, ""},
		{"an orphan that was overtaken", func(f *fixture) { f.orphan(2); f.lag(2, slotMS, 5) }, ""},
		{"an orphan that was not", func(f *fixture) { f.orphan(2); drop(f, 2) }, "lacks operator 5's import of slot 42"},
		{"an orphan after a later block", func(f *fixture) {
			f.orphan(2)
			f.lag(2, slotMS, 5)
			add(record.Import{Slot: 42, Operator: 5, AtMS: *f.slots[2].CameMS + slotMS})(f)
		}, "after a later block"},
		{"of an empty slot", func(f *fixture) {
			f.leaveEmpty(2)
			add(record.Import{Slot: 42, Operator: 5, AtMS: at(2, 0)})(f)
		}, "of no node or no block"},
		{"twice", add(record.Import{Slot: 42, Operator: 5, AtMS: at(2, blockMS+1)}), "listed twice"},
	})
}
