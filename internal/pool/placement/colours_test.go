package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// pool keeps only what a log does: operators in the order of their admission, and committees.
type pool struct {
	*testing.T
	rng        *rand.Rand
	ops        []Operator
	committees []ids
}

func newPool(t *testing.T, seed, operators, capacity int, values ...int) *pool {
	return &pool{T: t, rng: seeded(seed), ops: market(seeded(seed), operators, capacity, values...)}
}

func admitted(ops []Operator, committees []ids) []Operator {
	ops = slices.Clone(ops)
	for o := range ops {
		ops[o].Colour = ColourAt(o)
	}
	for _, id := range slices.Concat(committees...) {
		ops[id-1].Seats++
	}
	return ops
}

func (p *pool) candidates(insist bool) []Operator {
	ops := admitted(p.ops, p.committees)
	Paint(ops, p.committees, insist)
	return ops
}

func (p *pool) plan(sizes []int) {
	p.Helper()
	committees, uncoloured, err := ChooseInColours(p.candidates(false), sizes, p.rng)
	if err != nil || uncoloured != nil {
		p.Fatal(err, uncoloured)
	}
	p.committees = append(p.committees, committees...)
}

func (p *pool) admit(capacity int) cluster.OperatorID {
	p.ops = append(p.ops, Operator{ID: cluster.OperatorID(len(p.ops) + 1), Capacity: capacity})
	return p.ops[len(p.ops)-1].ID
}

// replace gives a leaver's seats to some operators, or with none named to any.
func (p *pool) replace(leaver cluster.OperatorID, with ...cluster.OperatorID) {
	p.Helper()
	p.ops[leaver-1].Capacity = 0
	ops := admitted(p.ops, p.committees)
	for o := range ops {
		if len(with) > 0 && !slices.Contains(with, ops[o].ID) {
			ops[o].Capacity = 0
		}
	}
	Paint(ops, p.committees, false)
	Numbered(ops)
	for c, members := range p.committees {
		if at := slices.Index(members, leaver); at >= 0 {
			var err error
			if p.committees[c], err = Refit(ops, slices.Delete(slices.Clone(members), at, at+1), len(members), nil, p.rng); err != nil {
				p.Fatal(err)
			}
		}
	}
}

func (p *pool) rebalance(insist bool) int {
	moves := Rebalance(p.candidates(insist), p.committees, func(id cluster.OperatorID) bool { return p.ops[id-1].Capacity > 0 }, p.rng)
	for c, members := range moves {
		p.committees[c] = members
	}
	return len(moves)
}

// seats holds the committees to the labels and capacities.
func (p *pool) seats() []int {
	p.Helper()
	var sizes []int
	for _, members := range p.committees {
		sizes = append(sizes, len(members))
	}
	return check(p, p.ops, sizes, p.committees)
}

func (p *pool) waves() []Wave {
	p.Helper()
	waves, _ := Waves(admitted(p.ops, p.committees), p.committees)
	checkWaves(p, len(p.ops), p.committees, waves)
	return waves
}

func (p *pool) expectColours(when string) {
	p.Helper()
	if waves := p.waves(); len(waves) != 4 || waves[0].Colour == "" {
		p.Fatalf("%s: %d waves", when, len(waves))
	}
	p.seats()
}

// checkWaves uses none of the package's code.
func checkWaves(t testing.TB, operators int, committees []ids, waves []Wave) {
	t.Helper()
	waveOf, listed := map[cluster.OperatorID]int{}, 0
	for w, wave := range waves {
		for _, id := range wave.Operators {
			waveOf[id] = w
			listed++
		}
	}
	if listed != operators || len(waveOf) != operators {
		t.Fatalf("the waves list %d of %d operators, %d times", len(waveOf), operators, listed)
	}
	for _, members := range committees {
		away := map[int]int{}
		for _, id := range members {
			if away[waveOf[id]]++; 3*away[waveOf[id]] >= len(members) {
				t.Fatalf("wave %d stops %v", waveOf[id], members)
			}
		}
	}
}

func TestANewPoolHasFourWavesAndEvenLoads(t *testing.T) {
	p := newPool(t, 1, 600, 400, 12)
	p.plan(mixed(40_000))
	p.expectColours("a new pool")
	if seats := p.seats(); slices.Max(seats)-slices.Min(seats) > 2 {
		t.Errorf("operators have from %d to %d seats", slices.Min(seats), slices.Max(seats))
	}
	if !reflect.DeepEqual(p.waves(), p.waves()) {
		t.Error("the same pool has other waves")
	}
}

// Each step finds the colours anew, from the committees alone. Half of the operators are replaced.
func TestColoursOutlastAPoolsLife(t *testing.T) {
	for _, sizes := range [][]int{{4}, {7}, {4, 4, 7}, {4, 13}} {
		for _, seatsEach := range []int{1, 3, 8, 40} {
			t.Run(fmt.Sprint(sizes, seatsEach), func(t *testing.T) {
				p := newPool(t, seatsEach, 48, 1000)
				p.plan(slices.Repeat(sizes, 1+48*seatsEach/sum(sizes)))
				for step := range 24 {
					switch leaver := cluster.OperatorID(1 + 2*step); step % 4 {
					case 0:
						p.replace(leaver)
					case 1:
						p.admit(1000)
						p.replace(leaver)
					default:
						p.replace(leaver, p.admit(1000))
					}
					if step%8 == 7 {
						p.admit(1000)
						p.plan(sizes)
						p.rebalance(false)
					}
					p.expectColours(fmt.Sprint("step ", step))
				}
			})
		}
	}
}

func TestASpareTakesTheLeaversColourAndNobodyElseChanges(t *testing.T) {
	for leaver := range cluster.OperatorID(4) {
		p := newPool(t, 1, 20, 100)
		p.plan(mixed(200))
		want := p.waves()
		p.replace(leaver+1, p.admit(100))
		for w, wave := range p.waves() {
			had := slices.Contains(want[w].Operators, leaver+1)
			if slices.Contains(wave.Operators, 21) != had || slices.ContainsFunc(want[w].Operators, func(id cluster.OperatorID) bool {
				return id != leaver+1 && !slices.Contains(wave.Operators, id)
			}) {
				t.Errorf("after %d has left, %v has become %v", leaver+1, want[w], wave)
			}
		}
	}
}

func TestAResizedCommitteeKeepsToTheColours(t *testing.T) {
	p := newPool(t, 1, 20, 100)
	p.plan(mixed(100))
	ops := p.candidates(false)
	for c, members := range p.committees {
		var err error
		if p.committees[c], err = Refit(ops, members, 11-len(members), nil, p.rng); err != nil {
			t.Fatal(err)
		}
	}
	p.expectColours("after the resizing")
}

func TestColoursEvenOutUnevenCapacities(t *testing.T) {
	p := newPool(t, 1, 24, 20)
	for o := 0; o < 24; o += 4 { // by their admission, all the large ones would be red
		p.ops[o].Capacity = 200
	}
	p.plan(slices.Repeat([]int{4}, 250))
	p.expectColours("uneven capacities")
}

func TestAPlanWithNoRoomForColoursIsMadeAndSaysWhy(t *testing.T) {
	for want, narrow := range map[string]func(o *Operator, place int){
		"the red operators can take only 0 more": func(o *Operator, place int) {
			if place%4 == 0 {
				o.Capacity = o.Seats
			}
		},
		"only 1 are red": func(o *Operator, place int) {
			if place%4 == 0 && place > 0 {
				o.Capacity = o.Seats
			}
		},
		"the hard labels and the capacities": func(o *Operator, place int) {
			if place%4 < 2 {
				o.Labels = map[string]string{"provider": "acme"}
			}
		},
		"would share region=eu": func(o *Operator, place int) {
			if place%4 < 3 {
				o.Soft = map[string]string{"region": "eu"}
			}
		},
	} {
		p := newPool(t, 1, 20, 100)
		p.plan(mixed(100))
		ops := p.candidates(false)
		for o := range ops {
			narrow(&ops[o], o)
		}
		committees, uncoloured, err := ChooseInColours(ops, []int{4, 4, 4}, p.rng)
		if err != nil || uncoloured == nil || !strings.Contains(uncoloured.Error(), want) {
			t.Fatalf("want %q, got %v, %v", want, uncoloured, err)
		}
		check(t, ops, []int{4, 4, 4}, committees)
	}
}

func TestASmallPoolHasNoColoursAndStillItsWaves(t *testing.T) {
	for operators := range FewestForColours {
		p := newPool(t, 1, operators, 1000)
		if operators >= 4 {
			p.plan(slices.Repeat([]int{4}, 10*operators))
			if seats := p.seats(); slices.Min(seats) != 40 || slices.Max(seats) != 40 {
				t.Errorf("%d operators have %v seats", operators, seats)
			}
		}
		if p.waves(); !Paint(p.candidates(false), p.committees, true).TooFew {
			t.Errorf("%d operators have colours", operators)
		}
	}
}

func TestAReplacementOfTheWrongColourIsMadeAndLaterMended(t *testing.T) {
	p := newPool(t, 1, 20, 200)
	p.plan(mixed(200))
	spare := p.admit(200)
	p.replace(1, spare)
	p.replace(2, spare, p.admit(0), 3, 7, 11, 15, 19) // none of them is green
	if colouring := Paint(admitted(p.ops, nil), p.committees, false); !colouring.Kept || colouring.Clashes == 0 || len(p.waves()) <= 4 {
		t.Fatalf("%+v, with %d waves", colouring, len(p.waves()))
	}
	p.rebalance(false)
	p.expectColours("after a rebalance")
}

func TestAnOperatorOverItsCapacityLosesSeatsWhateverTheColours(t *testing.T) {
	p := newPool(t, 1, 20, 200)
	p.plan(slices.Repeat([]int{4}, 200))
	for o := 0; o < 20; o += 4 {
		p.ops[o].Capacity = 39
	}
	p.rebalance(false)
	p.seats()
}

func oldPool(t *testing.T, seed, operators, validators int, values ...int) *pool {
	p := newPool(t, seed, operators, 6*validators/operators, values...)
	var err error
	if p.committees, err = ChooseCommittees(p.ops, mixed(validators), p.rng); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestAnOldPoolGetsColoursOnlyWhenItAsks(t *testing.T) {
	p := oldPool(t, 1, 60, 2000, 12)
	if moved := p.rebalance(false); moved > 0 || hasColours(p.candidates(false)) || len(p.waves()) <= 4 {
		t.Fatalf("%d committees have changed unasked", moved)
	}
	p.rebalance(true)
	p.expectColours("after the rebalance")
	if seats := p.seats(); 4*slices.Max(seats) > 5*slices.Min(seats) {
		t.Errorf("operators have from %d to %d seats", slices.Min(seats), slices.Max(seats))
	}
	if moved := p.rebalance(true); moved > 0 {
		t.Errorf("a second rebalance changes %d committees", moved)
	}
}

func TestHiddenWavesAreFound(t *testing.T) {
	for _, hidden := range []int{4, 5, 9} {
		p := newPool(t, hidden, 90, 1000)
		order := p.rng.Perm(90)
		for range 900 {
			var members ids
			for _, wave := range p.rng.Perm(hidden)[:4] {
				members = append(members, cluster.OperatorID(1+order[wave+hidden*p.rng.IntN(90/hidden)]))
			}
			p.committees = append(p.committees, members)
		}
		if got := len(p.waves()); got != hidden {
			t.Errorf("found %d waves, and %d would do", got, hidden)
		}
	}
}
