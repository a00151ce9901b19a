package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// A soft label has the limit of a hard one, plus as little slack as will do. So with three regions, a committee of 4
// has at most 2 members in one, and a committee of 7 at most 3. A soft label never makes a request fail.

func (r *roster) isSoft(key string) bool {
	_, soft := r.slack[key]
	return soft
}

func (r *roster) softKeys() []string { return slices.Sorted(maps.Keys(r.slack)) }

// loosenToFit gives each soft label the least slack with which, by counting alone, the committees can be seated.
func (r *roster) loosenToFit(sizes []int) {
	requests := [][]int{sizes}
	for _, size := range slices.Compact(slices.Sorted(slices.Values(sizes))) {
		requests = append(requests, []int{size})
	}
	for _, key := range r.softKeys() {
		for _, request := range requests {
			free, _ := r.usableSeats("", request)
			for {
				usable, _ := r.usableSeats(key, request)
				if usable >= min(sum(request), free) {
					break
				}
				r.slack[key]++
			}
		}
	}
}

// loosenAll gives every soft label more slack. It returns false if none of them limits a committee any more.
func (r *roster) loosenAll(sizes []int) (loosened bool) {
	for _, key := range r.softKeys() {
		if slices.ContainsFunc(sizes, func(size int) bool { return r.mostSharing(key, size) < size }) {
			r.slack[key]++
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
