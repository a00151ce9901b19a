package keeper

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
)

// move describes a step. One with no name is the beginning of a slot.
type move struct {
	name      string
	who, slot int8
	p         plan
}

const writes = "writes"

func (r *rules) tell(trace []move) string {
	var story strings.Builder
	for _, v := range trace {
		fmt.Fprintf(&story, "\nepoch %d, slot %d", v.slot/r.slots, v.slot%r.slots)
		if v.name == "" {
			continue
		}
		fmt.Fprintf(&story, ": %c %s", 'A'+v.who, v.name)
		if v.p != none {
			fmt.Fprintf(&story, " (slot %d, source %d)", v.p.slot(), v.p.source())
		}
	}
	return story.String()
}

var seed = maphash.MakeSeed()

// fingerprint is a sum, so the members' order does not matter.
func (r *rules) fingerprint(s *state) uint64 {
	sum := maphash.Comparable(seed, [3]int16{int16(s.t), int16(s.closed), int16(s.past)})
	for i := range r.honest() {
		sum += maphash.Comparable(seed, s.m[i])
	}
	return sum
}

func (r *rules) next(s *state, emit func(*state, move)) {
	n, ok := r.tick(s)
	if ok {
		emit(&n, move{slot: n.t})
	}
	for i := range r.honest() {
		for c := s.m[i].acted; c <= s.t; c++ {
			r.steps(s, i, c, func(m *member, v move) {
				n = *s
				n.m[i] = *m
				r.settle(&n)
				emit(&n, v)
			})
		}
	}
}

// exhaust searches breadth first, so a trace is a shortest one.
func (r *rules) exhaust() (verdict string, states int, trace []move) {
	root := r.first()
	parents := map[uint64]uint64{r.fingerprint(&root): 0}
	var last uint64
	for queue := []state{root}; len(queue) > 0 && verdict == safe; queue = queue[1:] {
		from := queue[0]
		parent := r.fingerprint(&from)
		r.next(&from, func(n *state, _ move) {
			key := r.fingerprint(n)
			if _, seen := parents[key]; !seen && verdict == safe {
				parents[key], queue = parent, append(queue, *n)
				verdict, last = r.verdict(n), key
			}
		})
	}
	var path []uint64
	for ; verdict != safe && parents[last] != 0; last = parents[last] {
		path = append(path, last)
	}
	for _, key := range slices.Backward(path) {
		from, taken := root, false
		r.next(&from, func(n *state, v move) {
			if !taken && r.fingerprint(n) == key {
				root, trace, taken = *n, append(trace, v), true
			}
		})
	}
	return verdict, len(parents), trace
}

// walk draws its own weights for the kinds of step, so that rare mixes are tried too.
func (r *rules) walk(draws *rand.Rand) (s state, trace []move) {
	weights := map[string]float64{}
	plans := slices.Collect(r.plans)
	favourite := plans[0]
	weigh := func(v move) float64 {
		if weights[v.name] == 0 {
			weights[v.name] = float64(int(1) << draws.IntN(5))
			if strings.HasPrefix(v.name, "starts") || strings.HasPrefix(v.name, "gives") {
				weights[v.name] /= 16
			}
		}
		if v.name == writes && v.p != favourite {
			return weights[v.name] / float64(len(plans))
		}
		return weights[v.name]
	}
	pace := r.honest() * (2 + draws.IntN(6))
	for s = r.first(); r.verdict(&s) == safe; {
		if draws.IntN(pace) == 0 {
			n, ok := r.tick(&s)
			if !ok {
				break
			}
			if n.t%r.slots == 0 && draws.IntN(2) == 0 || draws.IntN(8) == 0 {
				favourite = plans[draws.IntN(len(plans))]
			}
			s, trace = n, append(trace, move{slot: n.t})
			continue
		}
		i, sum := draws.IntN(r.honest()), 1.0 // 1 is the weight of doing nothing
		picked, pick := s.m[i], move{}
		r.steps(&s, i, picked.acted+int8(draws.IntN(int(s.t-picked.acted)+1)), func(m *member, v move) {
			weight := weigh(v)
			if sum += weight; draws.Float64()*sum < weight {
				picked, pick = *m, v
			}
		})
		s.m[i] = picked
		if r.settle(&s); pick.name != "" {
			trace = append(trace, pick)
		}
	}
	return s, trace
}
