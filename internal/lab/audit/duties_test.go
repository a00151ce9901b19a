package audit

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestReport(t *testing.T) {
	f := newFixture(t, 4, 4, 8)
	f.run = record.Run{LiesTold: 5, OperatorCPUS: 0.034, UnitMS: 0.5, Stalls: []string{"It stood still."}}
	f.fault(1, scenario.Slow, at(2, 0), at(2, 1))    // slots 2 and 3 are stressed
	f.fault(1, scenario.Isolate, at(7, 0), at(8, 0)) // slot 7 is not eligible
	f.fault(2, scenario.Isolate, at(7, 0), at(8, 0))
	f.miss(3, vote(7))
	f.owe(0, vote(1)) // nor is a second attestation in an epoch
	f.duties = append(f.duties, f.duties[0])
	f.miss(2, vote(2))
	f.land(2, vote(2), deadlineMS)
	f.submit(2, vote(2), deadlineMS+1)

	result := f.expect()
	got, err := json.Marshal(result.Report)
	f.must(err)
	for _, want := range []string{
		`"verdict":"held","reasons":[]`,
		`"duties":17,"possible":14,"eligible":14,"stressed":4,"landed":15,"landed_possible":14,"landed_eligible":14,"landed_stressed":4,"proposals":8,"landed_proposals":8`,
		`"latency_ms":{"p50":300,"p99":3900,"p999":3900,"max":3900}`, `"stressed_latency_ms":{"p50":300,`,
		`"lies_told":5`, `"cpu_ms_per_duty":2,`, `"units_per_duty":4,`, `"machine_stalls":["It stood still."]`,
		`"eligible_proposals":7,"landed_eligible_proposals":7`, `"proposal_latency_ms":{"p50":`,
		`"busiest_latency_ms":{"p50":300,"p99":3900,`, `{"per_mille":900,"ms":300},{"per_mille":950,"ms":3900}`,
	} {
		if !strings.Contains(string(got), want) {
			t.Errorf("the report lacks %s:\n%s", want, got)
		}
	}
	if !strings.HasSuffix(result.Summary(), "Verdict: the promises held.\n") {
		t.Error(result.Summary())
	}
}

func TestHeadsOfStressedAttestationsAreCounted(t *testing.T) {
	f := newFixture(t, 4, 4, 4)
	f.fault(1, scenario.Slow, at(1, 0), at(4, 0))
	f.miss(2, vote(2))
	f.miss(3, vote(3))
	f.land(3, otherVote(3), 300)
	f.run.NoPartials, f.partials = true, nil
	// Slot 0's deadline is over before the fault begins.
	if r := f.expect().Report; r.LandedStressedAttestations != 2 || r.StressedRightHeads != 1 {
		t.Errorf("%d of %d name the slot's block", r.StressedRightHeads, r.LandedStressedAttestations)
	}
}

func TestOnlyValidAndTimelySignaturesLand(t *testing.T) {
	for name, plant := range map[string]func(*fixture){
		"late":                func(f *fixture) { f.land(1, vote(1), deadlineMS+1) },
		"forged":              func(f *fixture) { f.submit(1, vote(1), 300).Signature = f.sign(1, 1, vote(1)) },
		"another validator's": func(f *fixture) { f.submit(1, vote(1), 300).Signature = f.sign(2, theChain, vote(1)) },
		"on another message":  func(f *fixture) { f.submit(1, vote(1), 300).Signature = f.sign(1, theChain, otherVote(1)) },
		"for another slot":    func(f *fixture) { f.land(1, vote(0), 300) },
		"forged, then late": func(f *fixture) {
			f.submit(1, vote(1), 300).Signature = make(record.Hex, 96)
			f.land(1, vote(1), deadlineMS+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4, 4, 4)
			f.fault(3, scenario.Lie, at(0, 0), at(4, 0)).How = "silent"
			f.miss(1, vote(1))
			plant(f)
			result := f.expect()
			if r := result.Report; r.Landed != 7 || r.Latency.Max != nil || r.Latency.P50 == nil {
				t.Errorf("want one miss:\n%s", result.Summary())
			}
			if len(result.Missed) != 1 || !strings.Contains(result.Missed[0], "Validator 1's attestation of slot 41") ||
				!strings.Contains(result.Missed[0], "3 (lie silent)") {
				t.Errorf("missed %q", result.Missed)
			}
		})
	}
}

// With 196 attestations and 4 proposals, 1% of the duties is 2, and 1% of the attestations under 2.
func TestOnePercent(t *testing.T) {
	tier.Slow(t)
	flawless := newFixture(t, 196, 4, 4)
	missing := func(validators ...int) func(*fixture) {
		return func(f *fixture) {
			for _, v := range validators {
				f.miss(v, vote(v%4))
			}
		}
	}
	astray := func(validators ...int) func(*fixture) {
		return func(f *fixture) {
			missing(validators...)(f)
			for _, v := range validators {
				f.land(v, otherVote(v%4), 300)
			}
		}
	}
	inSlot3 := func(do scenario.Action, plant func(*fixture), operators ...uint32) func(*fixture) {
		return func(f *fixture) {
			plant(f)
			for _, id := range operators {
				f.fault(id, do, at(3, 0), at(4, 0))
			}
		}
	}
	for _, c := range []planted{
		{"1% missed", missing(1, 2), nil},
		{"over 1% missed", missing(1, 2, 3), []Rule{Liveness}},
		{"one stressed miss", inSlot3(scenario.Slow, missing(3), 1), nil},
		{"two stressed misses", inSlot3(scenario.Slow, missing(3, 7), 1), []Rule{Liveness}},
		{"misses beyond f", inSlot3(scenario.Slow, missing(3, 7, 11), 1, 2), nil},
		{"one proposal missed", func(f *fixture) { f.miss(0, block(1, 1)) }, nil},
		{"two proposals missed", func(f *fixture) { f.miss(0, block(1, 1)); f.miss(0, block(2, 1)) }, []Rule{Liveness}},
		{"nothing eligible", func(f *fixture) {
			f.fault(1, scenario.Slow, at(0, 0), at(4, 0))
			f.fault(2, scenario.Slow, at(0, 0), at(4, 0))
		}, []Rule{Liveness}},
		{"one wrong head", astray(3), nil},
		{"two wrong heads", astray(3, 7), []Rule{WrongHead}},
		{"wrong heads under a late block", inSlot3(scenario.LateBlock, astray(3, 7), 1), nil},
		{"wrong heads under a fork", inSlot3(scenario.Fork, astray(3, 7), 1), nil},
		{"wrong heads under a healthy clock", inSlot3(scenario.Clock, astray(3, 7), 1), []Rule{WrongHead}},
		{"wrong heads where our own block had not landed", func(f *fixture) {
			astray(3, 7)(f)
			f.slots = slices.Clone(f.slots)
			f.slots[3].Head = nil
		}, []Rule{KeysAndRecord}}, // and no wrong head; but this scenario has no own_blocks
		{"wrong heads on a pinned operator", inSlot3(scenario.Pin, astray(3, 7), 1), []Rule{WrongHead}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			f := *flawless
			f.t, f.submissions, f.partials, f.run.NoPartials = t, slices.Clone(f.submissions), nil, true
			c.plant(&f)
			f.expect(c.want...)
		})
	}
}

func TestPercentilesAreByNearestRank(t *testing.T) {
	g := group{never}
	for ms := int64(1); ms < 1001; ms++ {
		g = append(g, ms)
	}
	if l := g.latency(); *l.P50 != 501 || *l.P99 != 991 || *l.P999 != 1000 || l.Max != nil {
		t.Errorf("got %d, %d, %d and %v", *l.P50, *l.P99, *l.P999, l.Max)
	}
}

func TestUnreadableRecord(t *testing.T) {
	f := newFixture(t, 4, 4, 4)
	for _, c := range [][2]string{
		{"cluster.json", `{}`},
		{"cluster.json", `{"first_slot":40,"slots":4,"slot_ms":1,"slots_per_epoch":4,"deadline_ms":1,"validators":[{"operators":[1,2,3,4]}]}`},
		{"scenario.yaml", "slot: 3"},
		{"slots.jsonl", `{"slot":40}`},
		{"slots.jsonl", `{"slot":40}` + "\n" + `{"slot":41}` + "\n" + `{"slot":42}` + "\n" + `{"slot":43}` + "\n"}, // with no target
		{"duties.jsonl", `{"kind":"attestation","validator":77,"slot":40}`},
		{"faults.jsonl", `{"operator":1,"do":"melt"}`},
		{"submissions.jsonl", `{"at_ms":`},
		{"stores.jsonl", `[]`},
		{"partials/1.jsonl", "nonsense\n"},
	} {
		dir := f.write()
		f.must(os.WriteFile(filepath.Join(dir, c[0]), []byte(c[1]), 0o644))
		if _, err := Judge(dir); err == nil || !strings.Contains(err.Error(), c[0]) {
			t.Errorf("%s holding %s: got %v", c[0], c[1], err)
		}
	}
}

func TestRecordWithOnlyTheFormatsFiles(t *testing.T) {
	f := newFixture(t, 4, 4, 3)
	dir := f.write()
	f.must(os.Remove(filepath.Join(dir, string(record.RunFile))))
	f.must(os.Remove(filepath.Join(dir, string(record.Stores))))
	if result, err := Judge(dir); err != nil || !result.Held() {
		t.Fatalf("got %+v, %v", result, err)
	}
}
