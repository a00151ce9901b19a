package audit

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestClassify(t *testing.T) {
	lie := func(operator uint32, how string, fromMS, toMS int64) scenario.Faults {
		f := fault(operator, scenario.Lie, fromMS, toMS)
		f.How = how
		return scenario.Faults{f}
	}
	lying := func(how string) scenario.Faults { return lie(1, how, at(2, 0), at(4, 0)) }
	two := func(do scenario.Action) scenario.Faults {
		return scenario.Faults{fault(1, do, at(0, 0), at(0, 1)), fault(2, do, at(0, 0), at(0, 1))}
	}
	reshuffle := func(ms int64) scenario.Faults {
		return scenario.Faults{fault(theChain, scenario.Reshuffle, ms, at(8, 0))}
	}
	for _, c := range []struct {
		name    string
		kind    record.Kind
		blockKB int
		faults  scenario.Faults
		want    string // in each slot: not possible (-), only possible (p), eligible (e) or stressed (s)
	}{
		{"two faulty", record.Attestation, 0, two(scenario.Isolate), "--eeeeee"},
		{"two recovering", record.Attestation, 0, two(scenario.Kill), "--ppeeee"},
		{"a reshuffle", record.Attestation, 0, reshuffle(at(1, 0)), "eeppeeee"},
		{"a reshuffle as the epoch begins", record.Attestation, 0, reshuffle(at(4, 0)), "eeeeeppp"},
		{"a reshuffle in the last slot", record.Attestation, 0, reshuffle(at(4, -1)), "eeeeeeee"},
		{"proposals after a reshuffle", record.Proposal, 0, reshuffle(at(1, 0)), "eeeeeeee"},
		{"a large block, withheld", record.Proposal, 257, lying("withhold"), "eeppseee"},
		{"stalled", record.Proposal, 257, lying("stall"), "eeppseee"},
		{"equivocated", record.Proposal, 257, lying("equivocate"), "eeppseee"},
		{"under mixed lies", record.Proposal, 257, lying("mixed"), "eeppseee"},
		{"under another lie", record.Proposal, 257, lying("silent"), "eessseee"},
		{"with the liar in another committee", record.Proposal, 257, lie(5, "withhold", at(2, 0), at(4, 0)), "eeeeeeee"},
		{"a block of 256 KiB", record.Proposal, 256, lying("withhold"), "eessseee"},
		{"attestations beside large blocks", record.Attestation, 257, lying("withhold"), "eessseee"},
	} {
		cluster := clock(8)
		cluster.BlockKB = c.blockKB
		line, err := NewTimeline(&cluster, finalisingSlots(8), importsOf(finalisingSlots(8), c.faults), c.faults)
		if err != nil {
			t.Fatal(err)
		}
		letters := map[Class]byte{{}: '-', {Possible: true}: 'p', {Possible: true, Eligible: true}: 'e', {Possible: true, Eligible: true, Stressed: true}: 's'}
		var got strings.Builder
		for s := range 8 {
			class := line.Classify(record.Duty{Kind: c.kind, Validator: duty.ValidatorIndex(s), Slot: vote(s).Slot}, []uint32{1, 2, 3, 4})
			if class.Eligible != (class.Excuse == "") {
				t.Errorf("%s: slot %d is %+v", c.name, s, class)
			}
			class.Excuse = ""
			got.WriteByte(letters[class])
		}
		if got.String() != c.want {
			t.Errorf("%s: got %s, want %s", c.name, &got, c.want)
		}
	}
}

func TestPossibleDutiesComeFirstAndExcuseNoRecovery(t *testing.T) {
	f := newFixture(t, 4, 4, 8)
	f.fault(1, scenario.Kill, at(0, 5000), at(0, 5001))
	f.fault(2, scenario.Kill, at(0, 5000), at(0, 5001))
	f.miss(2, vote(2))
	f.miss(3, vote(3))
	result := f.expect()
	if r := result.Report; r.Eligible != 10 || !strings.HasPrefix(result.Summary(), "Possible    12 of 14 landed") {
		t.Errorf("%d are eligible\n%s", r.Eligible, result.Summary())
	}
}
