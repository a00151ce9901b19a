package placement

import (
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// A soft label has the limit of a hard one, plus as little slack as will do. So with three regions, a committee of 4
// has at most 2 members in one, and a committee of 7 at most 3. A soft label never makes a request fail.

func (r *roster) isSoft(key string) bool {
	_, soft := r.slack[key]
	return soft
}

// ClientKey is that of an operator's beacon client, which counts as the last of the soft labels. No label has a space.
const ClientKey = "beacon client"

// softKeys returns the most important first.
func (r *roster) softKeys() []string {
	keys := slices.Sorted(maps.Keys(r.slack))
	if at := slices.Index(keys, ClientKey); at >= 0 {
		keys = append(slices.Delete(keys, at, at+1), ClientKey)
	}
	return keys
}

// mostLoadForAClient is twice the mean load, once some more seats are given. No operator gets more for its client's sake.
// Otherwise the only one with a rare client, or one that lies about its client, would sit in every committee.
func (r *roster) mostLoadForAClient(more int) int {
	serving := 0
	for _, o := range r.ops {
		if more += o.Seats; o.Seats > 0 || o.Capacity > 0 {
			serving++
		}
	}
	return 2*more/max(serving, 1) + 1
}

// loadedOver returns the members of some new committees that would have more than so many seats with those.
func loadedOver(most int, ops []Operator, committees [][]cluster.OperatorID) (over []cluster.OperatorID) {
	gained := map[cluster.OperatorID]int{}
	for _, id := range slices.Concat(committees...) {
		gained[id]++
	}
	for _, o := range ops {
		if gained[o.ID] > 0 && o.Seats+gained[o.ID] > most {
			over = append(over, o.ID)
		}
	}
	return over
}

func withoutClients(ops []Operator) []Operator {
	ops = slices.Clone(ops)
	for o := range ops {
		ops[o].Client = ""
	}
	return ops
}

// limits reports whether a soft label still narrows the choice of any of these committees.
func (r *roster) limits(key string, sizes []int) bool {
	return r.isSoft(key) && slices.ContainsFunc(sizes, func(size int) bool { return r.mostSharing(key, size) < size })
}

// loosenToFit gives each soft label the least slack with which, by counting alone, the committees can be seated.
func (r *roster) loosenToFit(sizes []int) {
	requests := [][]int{sizes}
	largest := 0
	for _, size := range slices.Compact(slices.Sorted(slices.Values(sizes))) {
		requests, largest = append(requests, []int{size}), size
	}
	for _, key := range r.softKeys() {
		for _, request := range requests {
			free, _ := r.usableSeats("", request)
			for r.slack[key] < largest {
				usable, _ := r.usableSeats(key, request)
				if usable >= min(sum(request), free) {
					break
				}
				r.slack[key]++
			}
		}
	}
}

// loosenAll gives the clients more slack, or else every soft label. It returns false if none limits a committee any more.
func (r *roster) loosenAll(sizes []int) (loosened bool) {
	for _, key := range slices.Backward(r.softKeys()) {
		if r.limits(key, sizes) {
			if r.slack[key]++; key == ClientKey {
				return true
			}
			loosened = true
		}
	}
	return loosened
}

// ignoreSoft lets any number of members share a soft label.
func (r *roster) ignoreSoft(size int) {
	for key := range r.slack {
		r.slack[key] = size
	}
}

// completeThinly is complete, with the least slack that it finds for each soft label in turn.
func (r *roster) completeThinly(members []int, size int, candidates []int, rng *rand.Rand) []int {
	r.ignoreSoft(size)
	best := r.complete(members, size, candidates, rng)
	if best == nil {
		return nil
	}
	for _, key := range r.softKeys() {
		if key == ClientKey {
			most := r.mostLoadForAClient(0)
			candidates = slices.DeleteFunc(slices.Clone(candidates), func(o int) bool { return r.ops[o].Seats >= most && !slices.Contains(best, o) })
		}
		for slack := range size + 1 {
			r.slack[key] = slack
			steps := searchSteps
			found := r.search(slices.Grow(slices.Clone(members), size), size, candidates, &steps)
			if found != nil {
				best = found
				break
			}
		}
	}
	return best
}
