package scenario

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
)

func plan(t *testing.T, text string) *Plan {
	t.Helper()
	p, err := parse(t, text).Plan()
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func operators(faults Faults) (ids []uint32) {
	for _, f := range faults {
		ids = append(ids, f.Operator)
	}
	return ids
}

func seats(p *Plan) map[uint32]float64 {
	seats := map[uint32]float64{}
	for _, id := range slices.Concat(p.Committees...) {
		seats[id]++
	}
	return seats
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got/want-1) > 0.1 {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func TestPlanFollowsFromTheSeed(t *testing.T) {
	p, other := plan(t, everything), plan(t, everything+"seed: 2")
	if !reflect.DeepEqual(p, plan(t, everything)) {
		t.Error("one seed gave two plans")
	}
	if reflect.DeepEqual(p.Committees, other.Committees) || reflect.DeepEqual(p.Faults, other.Faults) {
		t.Error("another seed gave the same draws")
	}
	again := new(Plan)
	text, err := json.Marshal(p)
	if err := errors.Join(err, json.Unmarshal(text, again)); err != nil || !reflect.DeepEqual(again, p) {
		t.Errorf("JSON changed the plan: %v", err)
	}
}

func TestCommittees(t *testing.T) {
	for _, skew := range []float64{0, 1.5, 40, 1000} {
		p := plan(t, fmt.Sprintf("{validators: 2000, operators: 13, committee_sizes: {4: 3, 7: 0, 13: 1}, operator_skew: %v}", skew))
		for _, members := range p.Committees {
			n := len(members)
			if n != 4 && n != 13 || !slices.IsSorted(members) || len(slices.Compact(slices.Clone(members))) != n || members[0] < 1 || members[n-1] > 13 {
				t.Fatalf("skew %v gave %v", skew, members)
			}
		}
		near(t, "the mean size", float64(len(slices.Concat(p.Committees...)))/2000, 6.25)
	}
}

func TestSkews(t *testing.T) {
	even := seats(plan(t, "{validators: 10000, operators: 20}"))
	for id := uint32(1); id <= 20; id++ {
		near(t, "an even share of the seats", even[id], 2250)
	}
	skewed := seats(plan(t, "{operator_skew: 0.5, validators: 100000}"))
	near(t, "the ratio of ranks 4 and 16", skewed[4]/skewed[16], 2)

	sets := map[string]float64{}
	for _, members := range plan(t, "{committees: 4, committee_skew: 1, validators: 10000}").Committees {
		sets[fmt.Sprint(members)]++
	}
	var sizes []float64
	for _, n := range sets {
		sizes = append(sizes, n)
	}
	if slices.Sort(sizes); len(sizes) != 4 {
		t.Fatalf("%d sets, want 4", len(sizes))
	}
	near(t, "the ratio of the largest set to the smallest", sizes[3]/sizes[0], 4)
}

func TestWho(t *testing.T) {
	pick := func(who string) []uint32 {
		return operators(plan(t, `{validators: 500, operators: 8, operator_skew: 2, network: {rtt_ms: [[0, 0, 0], [0, 0, 0], [0, 0, 0]]},
			events: [{do: pause, who: `+who+`}]}`).Faults)
	}
	for who, want := range map[string][]uint32{
		"{ids: [7, 3]}": {3, 7}, "{busiest: 2}": {1, 2}, "{region: 1}": {1, 4, 7}, "{region: 0}": {3, 6}, "all": {1, 2, 3, 4, 5, 6, 7, 8},
	} {
		if got := pick(who); !slices.Equal(got, want) {
			t.Errorf("%s picks %v, want %v", who, got, want)
		}
	}
	for who, want := range map[string]int{"{count: 5}": 5, "{share: 0.35}": 3, "{count: 0}": 0} {
		if got := slices.Compact(pick(who)); len(got) != want {
			t.Errorf("%s picks %v, want %d", who, got, want)
		}
	}
}

func TestTimes(t *testing.T) {
	p := plan(t, `{validators: 1, slots: 20, events: [
		{at: 8.01, for: 4.5, every: 4, who: {count: 2}, do: partition}, {at: 2, do: no_finality}]}`)
	var spans [][2]int64
	for _, f := range p.Faults {
		spans = append(spans, [2]int64{f.FromMS, f.ToMS})
	}
	if want := [][2]int64{{24000, 240000}, {96120, 150120}, {144120, 198120}, {192120, 240000}}; !slices.Equal(slices.Compact(spans), want) {
		t.Errorf("got %v, want %v", spans, want)
	}
	first, second := p.Faults.Doing(Partition).At(96120), p.Faults.Doing(Partition).At(150120)
	if len(first) != 2 || len(second) != 2 || !slices.Equal(first[1].Side, operators(first)) || slices.Equal(first[0].Side, second[0].Side) {
		t.Errorf("each repeat must draw its own side: %v, %v", first, second)
	}
	if len(p.Faults.Of(0)) != 1 {
		t.Errorf("the chain's faults are %v", p.Faults.Of(0))
	}
}

func TestEventPastTheEndNeverHappens(t *testing.T) {
	p := plan(t, `{validators: 1, slots: 20, events: [
		{at: 20, who: all, do: lie, how: silent}, {at: 21, for: 1, every: 2, who: all, do: kill}]}`)
	if len(p.Faults) > 0 {
		t.Errorf("the faults are %v", p.Faults)
	}
}

func TestToleratedCannotGrow(t *testing.T) {
	for _, lying := range []string{"{count: 2}", "tolerated"} {
		for seed := range 20 {
			p := plan(t, fmt.Sprintf(`{seed: %d, validators: 30, operators: 60, slots: 4, events: [
				{at: 0, for: 1, every: 1, who: tolerated, do: kill}, {at: 3, every: 0.5, who: %s, do: lie, how: silent}]}`, seed, lying))
			byzantine := p.Byzantine()
			for slot := range 4 {
				killed := operators(p.Faults.Doing(Kill).At(p.MS(float64(slot))))
				in := func(id uint32) bool { return byzantine[id] || slices.Contains(killed, id) }
				overfills := func(id uint32) bool {
					return slices.ContainsFunc(p.Committees, func(members []uint32) bool {
						others := slices.DeleteFunc(slices.Clone(members), func(m uint32) bool { return m == id || !in(m) })
						return slices.Contains(members, id) && len(others)+1 > (len(members)-1)/3
					})
				}
				for id := uint32(1); id <= 60; id++ {
					drawn := in(id) && (!byzantine[id] || lying == "tolerated")
					if drawn && overfills(id) || !in(id) && !overfills(id) {
						t.Fatalf("Byzantine operators %s, seed %d, slot %d: operator %d is wrongly in or out of %v", lying, seed, slot, id, killed)
					}
				}
				if spared := !slices.ContainsFunc(killed, func(id uint32) bool { return byzantine[id] }); spared == (lying == "tolerated") {
					t.Fatalf("Byzantine operators %s: they must be killed only if nobody else can be", lying)
				}
			}
		}
	}
}

func TestByzantine(t *testing.T) {
	p := plan(t, `{validators: 1, slot_ms: 12500, events: [
		{at: 9, who: {ids: [1]}, do: lie, how: silent}, {at: 9, who: {ids: [2]}, do: twin},
		{at: 1, for: 2, who: {ids: [3, 4, 5]}, do: clock, offset_ms: 900},
		{at: 1, for: 2, who: {ids: [6]}, do: clock, offset_ms: 499},
		{at: 2, for: 2, who: {ids: [3, 6]}, do: kill, disk: empty},
		{at: 2, for: 2, who: {ids: [4]}, do: kill, disk: power_loss},
		{at: 3, for: 2, who: {ids: [5]}, do: kill, disk: empty}]}`)
	if got := p.Byzantine(); !reflect.DeepEqual(got, map[uint32]bool{1: true, 2: true, 3: true}) {
		t.Errorf("got %v", got)
	}
	if got := p.Faults.Byzantine(12000); !reflect.DeepEqual(got, map[uint32]bool{1: true, 2: true}) {
		t.Errorf("with slots of whole seconds, got %v", got)
	}
}

func TestHealthyClocks(t *testing.T) {
	clock := func(operator uint32, offsetMS, fromMS, toMS int64) Fault {
		return Fault{Operator: operator, Do: Clock, FromMS: fromMS, ToMS: toMS, Details: Details{OffsetMS: offsetMS}}
	}
	for _, c := range []struct {
		name    string
		slotMS  int64
		faults  Faults
		healthy int
	}{
		{"under 500 ms", 12000, Faults{clock(1, -499, 0, 9), {Operator: 1, Do: Kill, ToMS: 9}}, 1},
		{"500 ms", 12000, Faults{clock(1, -500, 0, 9)}, 0},
		{"under an eighth of a slot", 2001, Faults{clock(1, 250, 0, 9)}, 1},
		{"an eighth of a slot", 2000, Faults{clock(1, 250, 0, 9)}, 0},
		{"opposite offsets overlap", 12000, Faults{clock(1, 300, 0, 9), clock(1, -300, 2, 3)}, 0},
		{"offsets meet", 12000, Faults{clock(1, 300, 0, 9), clock(1, 300, 9, 20)}, 0},
		{"offsets do not meet", 12000, Faults{clock(1, 300, 0, 9), clock(1, 300, 10, 20)}, 2},
		{"two operators", 12000, Faults{clock(1, 300, 0, 9), clock(2, 300, 0, 9)}, 2},
	} {
		if healthy, others := c.faults.SplitHealthyClocks(c.slotMS); len(healthy) != c.healthy || len(healthy)+len(others) != len(c.faults) {
			t.Errorf("%s: %v are healthy, and %v are not", c.name, healthy, others)
		}
	}
}

func TestNATLeavesTwoOperatorsFree(t *testing.T) {
	for event, allowed := range map[string]bool{
		"{who: {ids: [1]}, do: pause}":                        true,
		"{who: all, do: late_block, lag_ms: 5}":               true,
		"{who: all, do: clock, offset_ms: 5}":                 true,
		"{who: {ids: [3]}, do: nat}":                          false,
		"{who: {ids: [3]}, do: pause}":                        false,
		"{who: {ids: [3]}, do: kill, for: 1, move: true}":     false,
		"{who: {ids: [3]}, do: lie, how: silent, at: 63.999}": false,
	} {
		const shape = "validators: 4\noperators: 4\ncommittee_sizes: {4: 1}\n"
		_, err := parse(t, shape+"events: [{who: {ids: [1, 2]}, do: nat}, "+event+"]").Plan()
		if allowed != (err == nil) {
			t.Errorf("%s: got %v", event, err)
		}
	}
}
