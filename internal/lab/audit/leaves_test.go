package audit

import (
	"cmp"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// izarRun returns a run of one validator, with slots of ten seconds and epochs of two. Its key's periods begin in slots 0 and 16.
func izarRun(t *testing.T, faults ...scenario.Fault) (*run, *validator) {
	cluster := &record.Cluster{
		Slots: 32, SlotMS: 10_000, SlotsPerEpoch: 2, DeadlineMS: 4000, Forks: []record.Fork{{Fork: ethspec.IzarFrom(0), DeadlineMS: 3000}},
		Validators: []record.Validator{{Operators: []uint32{1, 2, 3, 4}, Shares: make([]tbls.PublicKey, 4)}},
	}
	var slots []record.Slot
	for s := range duty.Slot(cluster.Slots) {
		slots = append(slots, record.Slot{Slot: s, SourceEpoch: duty.Epoch(max(s/2, 1) - 1)})
	}
	timeline, err := NewTimeline(cluster, slots, nil, faults)
	r := &run{Timeline: timeline, network: cluster.Network(), result: &Result{Report: record.Report{Izar: new(record.IzarReport)}}}
	if err := cmp.Or(err, r.indexValidators()); err != nil {
		t.Fatal(err)
	}
	r.anchors, r.validators[0].xmss.Leaves = map[duty.ValidatorIndex]duty.Epoch{0: 0}, 32
	return r, r.validators[0]
}

func killed(operator uint32, backInSlot int64, disk string) scenario.Fault {
	f := scenario.Fault{Operator: operator, Do: scenario.Kill, FromMS: backInSlot*10_000 + 4000, ToMS: backInSlot*10_000 + 5000}
	f.Disk = disk
	return f
}

func TestEachMisuseOfALeafIsFound(t *testing.T) {
	const blockLeaf = 9
	signs := func(kind duty.Kind, slot duty.Slot, leaf uint32, message, randomizer byte, senders ...uint32) (uses []record.Use) {
		for _, from := range senders {
			uses = append(uses, record.Use{
				AtMS: int64(slot) * 10_000, From: from, Kind: kind.String(), Slot: slot, Leaf: leaf,
				Root: duty.Root{message}, Randomizer: record.Hex{randomizer}, Partial: duty.Root{message, randomizer},
			})
		}
		return uses
	}
	vote := func(slot duty.Slot, message, randomizer byte, senders ...uint32) []record.Use {
		return signs(duty.KindAttestation, slot, 1+uint32(slot/2), message, randomizer, senders...)
	}
	lies := scenario.Fault{Operator: 4, Do: scenario.Lie, ToMS: 1}
	restart := scenario.Faults{killed(1, 3, scenario.DiskIntact)}
	paused := func(toMS int64) scenario.Faults { // beside a dead member
		return scenario.Faults{{Operator: 1, Do: scenario.Pause, FromMS: 35_000, ToMS: toMS}, {Operator: 4, Do: scenario.Kill, ToMS: 200_000}}
	}
	for name, test := range map[string]struct {
		faults scenario.Faults
		uses   [][]record.Use
		want   []Rule
	}{
		"a partial that is sent again": {nil, [][]record.Use{vote(0, 1, 1, 1, 2, 3, 1), signs(duty.KindProposal, 17, blockLeaf, 2, 1, 1, 2)}, nil},
		"two halves":                   {nil, [][]record.Use{vote(0, 1, 1, 1, 2), vote(1, 2, 1, 3, 4)}, nil},
		"one member twice":             {nil, [][]record.Use{vote(0, 1, 1, 1, 2, 3), vote(1, 2, 1, 1)}, []Rule{DoublePartial}},
		"an old disk and a liar": {
			scenario.Faults{killed(1, 0, scenario.DiskStale), lies}, [][]record.Use{vote(0, 1, 1, 1, 2), vote(1, 2, 1, 1, 3)}, []Rule{ReusedLeaf},
		},
		"two randomizers, were one to lie": {
			scenario.Faults{killed(1, 0, scenario.DiskEmpty)}, [][]record.Use{vote(0, 1, 1, 1, 2), vote(1, 1, 2, 1, 3)}, []Rule{ReusedLeaf},
		},
		"the proof's leaf":                 {nil, [][]record.Use{signs(duty.KindAttestation, 0, 0, 1, 1, 1)}, []Rule{WrongLeaf}},
		"past the table":                   {nil, [][]record.Use{signs(duty.KindProposal, 0, 33, 1, 1, 1)}, []Rule{WrongLeaf}},
		"another epoch's":                  {nil, [][]record.Use{signs(duty.KindAttestation, 2, 1, 1, 1, 1)}, []Rule{WrongLeaf}},
		"another lane's":                   {nil, [][]record.Use{signs(duty.KindEnvelope, 2, blockLeaf, 1, 1, 1)}, []Rule{WrongLeaf}},
		"before its birth":                 {nil, [][]record.Use{signs(duty.KindProposal, 15, blockLeaf+12, 1, 1, 1)}, []Rule{WrongLeaf}},
		"older than a start, and regained": {restart, [][]record.Use{signs(duty.KindProposal, 17, blockLeaf, 1, 1, 1)}, nil},
		"older than a start beside a dead member": {
			append(restart, scenario.Fault{Operator: 4, Do: scenario.Kill, ToMS: 200_000}),
			[][]record.Use{signs(duty.KindProposal, 17, blockLeaf, 1, 1, 1)}, []Rule{WrongLeaf},
		},
		"older than a start beside a paused member": {
			append(restart, scenario.Fault{Operator: 4, Do: scenario.Pause, ToMS: 200_000}),
			[][]record.Use{signs(duty.KindProposal, 17, blockLeaf, 1, 1, 1)}, []Rule{WrongLeaf},
		},
		"older than a start beside an unheard member": {
			append(restart, scenario.Fault{Operator: 4, Do: scenario.Partition, Side: []uint32{4}, ToMS: 200_000}),
			[][]record.Use{signs(duty.KindProposal, 17, blockLeaf, 1, 1, 1)}, []Rule{WrongLeaf},
		},
		"older than two absences at once": {
			append(restart, scenario.Fault{Operator: 2, Do: scenario.Kill, FromMS: 30_000, ToMS: 40_000}),
			[][]record.Use{signs(duty.KindProposal, 17, blockLeaf, 1, 1, 1)}, []Rule{WrongLeaf},
		},
		"older than a start, and used by another": {
			restart, [][]record.Use{signs(duty.KindProposal, 2, blockLeaf, 2, 1, 2), signs(duty.KindProposal, 17, blockLeaf, 1, 1, 1)}, []Rule{WrongLeaf},
		},
		"in the slot after a start": {restart, [][]record.Use{signs(duty.KindProposal, 4, blockLeaf, 1, 1, 1)}, []Rule{WrongLeaf}},
		"kept through a pause that ends in the next slot": {
			paused(48_000), [][]record.Use{signs(duty.KindProposal, 17, blockLeaf, 1, 1, 1)}, nil,
		},
		"kept through a longer pause": {paused(52_000), [][]record.Use{signs(duty.KindProposal, 17, blockLeaf, 1, 1, 1)}, []Rule{WrongLeaf}},
		"kept through a pause into a slot with a duty": {
			paused(48_000), [][]record.Use{signs(duty.KindProposal, 4, blockLeaf, 1, 1, 2), signs(duty.KindProposal, 17, blockLeaf, 2, 1, 1)},
			[]Rule{WrongLeaf},
		},
		"older than a start, and regained too soon": {
			restart, [][]record.Use{signs(duty.KindProposerPreferences, 5, blockLeaf+2, 1, 1, 1)}, []Rule{WrongLeaf},
		},
	} {
		r, v := izarRun(t, test.faults...)
		v.uses = slices.Concat(test.uses...)
		r.checkLeaves()
		if found := r.result.Findings; !slices.EqualFunc(found, test.want, func(f Finding, rule Rule) bool { return f.Rule == rule }) {
			t.Errorf("%s: found %v, want %v", name, found, test.want)
		}
	}
}

// In lanes of six, the first period's leaves are reserves from slot 16 on.
func TestEachMisuseOfAReserveIsFound(t *testing.T) {
	down := func(operator uint32, toMS int64) scenario.Fault {
		return scenario.Fault{Operator: operator, Do: scenario.Kill, FromMS: 170_000, ToMS: toMS}
	}
	for name, test := range map[string]struct {
		faults   scenario.Faults
		findings int
	}{
		"regained after two absences at once": {scenario.Faults{down(1, 185_000), down(2, 185_000)}, 0},
		"regained after three":                {scenario.Faults{down(1, 185_000), down(2, 185_000), down(3, 185_000)}, 1},
		"signed beside a dead member":         {scenario.Faults{down(4, 300_000)}, 1},
	} {
		r, v := izarRun(t, test.faults...)
		v.xmss.Width, v.xmss.Leaves = 6, 128
		v.uses = []record.Use{{AtMS: 210_000, From: 1, Kind: duty.KindProposal.String(), Slot: 21, Leaf: 9}}
		if r.checkLeaves(); len(r.result.Findings) != test.findings {
			t.Errorf("%s: found %v", name, r.result.Findings)
		}
	}
}

func TestAPartialOfAnUnknownReleaseMustBreakTheRulesOfBoth(t *testing.T) {
	down := func(operator uint32, toMS int64) scenario.Fault {
		return scenario.Fault{Operator: operator, Do: scenario.Kill, FromMS: 170_000, ToMS: toMS}
	}
	for name, test := range map[string]struct {
		faults   scenario.Faults
		release  string
		findings int
	}{
		"a reserve that was regained":    {scenario.Faults{down(1, 185_000), down(2, 185_000)}, "", 0},
		"beside a dead member":           {scenario.Faults{down(4, 300_000)}, "", 0},
		"the same, by this release":      {scenario.Faults{down(4, 300_000)}, "v0.5.0", 1},
		"what neither release could get": {scenario.Faults{down(1, 185_000), down(2, 185_000), down(3, 185_000)}, "", 1},
	} {
		r, v := izarRun(t, test.faults...)
		r.launcher.OtherPrograms, v.xmss.Width, v.xmss.Leaves = true, 6, 128
		v.uses = []record.Use{{AtMS: 210_000, From: 1, Kind: duty.KindProposal.String(), Slot: 21, Leaf: 9, Release: test.release}}
		if r.checkLeaves(); len(r.result.Findings) != test.findings {
			t.Errorf("%s: found %v", name, r.result.Findings)
		}
	}
}

func TestUnderIzarOnlyLeavesThatCannotBeRegainedExcuseBlocks(t *testing.T) {
	r, v := izarRun(t, killed(1, 2, scenario.DiskIntact), killed(2, 8, scenario.DiskIntact),
		killed(1, 24, scenario.DiskIntact), killed(2, 24, scenario.DiskIntact))
	r.takeovers = map[duty.ValidatorIndex][]takeover{0: {{9, v.Operators}, {10, []uint32{1, 2, 3, 5}}}}
	for slot, want := range map[duty.Slot]Class{
		1:  {Possible: true, Eligible: true},
		6:  {Possible: true, Eligible: true, Stressed: true},
		15: {Possible: true, Eligible: true},
		16: {Possible: true, Eligible: true},
		18: {Possible: true, Eligible: true},
		20: {Possible: true, Eligible: true, Stressed: true},
		31: {Possible: true, Excuse: StillRecovering},
	} {
		if got := r.Classify(record.Duty{Kind: record.Proposal, Slot: slot}, v.Operators); got != want {
			t.Errorf("the proposal of slot %d is %+v, want %+v", slot, got, want)
		}
	}
}

// Member 4 joins in slot 2, and member 1 restarts in slot 8.
func TestUnderIzarANewcomerExcusesNoBlockOnceItCanHaveItsLeaves(t *testing.T) {
	for name, test := range map[string]struct {
		former []uint32
		want   Class
	}{
		"alone":                   {[]uint32{1, 2, 3, 5}, Class{Possible: true, Eligible: true, Stressed: true}},
		"beside another newcomer": {[]uint32{1, 2, 5, 6}, Class{Possible: true, Excuse: StillRecovering}},
	} {
		r, v := izarRun(t, killed(1, 8, scenario.DiskIntact))
		r.takeovers = map[duty.ValidatorIndex][]takeover{0: {{1, test.former}}}
		if got := r.Classify(record.Duty{Kind: record.Proposal, Slot: 9}, v.Operators); got != test.want {
			t.Errorf("%s: the proposal is %+v, want %+v", name, got, test.want)
		}
	}
}

func TestStakeThatIzarExitsIsAFinding(t *testing.T) {
	for crossing, findings := range map[record.Crossing]int{{}: 0, {Exited: true}: 0, {Exited: true, Gwei: 1}: 1, {Key: heze.Bytes40{1}}: 1} {
		r, _ := izarRun(t)
		r.crossings = []record.Crossing{crossing}
		if r.checkCrossings(); len(r.result.Findings) != findings {
			t.Errorf("%+v: %v", crossing, r.result.Findings)
		}
	}
}
