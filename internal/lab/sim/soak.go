package sim

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
)

// From numbers the seeds from first on.
func From(first uint64) func(i uint64) uint64 { return func(i uint64) uint64 { return first + i } }

// EveryRange numbers seeds so that the ranges take turns. Each range begins at the offset, and wraps around.
func EveryRange(offset uint64) func(i uint64) uint64 {
	return func(i uint64) uint64 { return i%ranges*rangeLength + (offset+i/ranges)%rangeLength }
}

// FirstOfEveryRange numbers the first seeds of all the ranges, so many of each, and returns their total.
func FirstOfEveryRange(each uint64) (seed func(i uint64) uint64, count uint64) {
	return EveryRange(0), min(each, rangeLength) * ranges
}

// Soak runs seed(0), seed(1) and so on, side by side, until it has begun count of them or ctx ends. It yields
// the results in that order, so the first failure is the same on any machine.
func Soak(ctx context.Context, seed func(i uint64) uint64, count uint64, workers int) iter.Seq[Result] {
	return func(yield func(Result) bool) {
		ctx, stop := context.WithCancel(ctx)
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		// The long queue lets the other workers run on past a slow seed.
		results, busy := make(chan chan Result, 64*workers), make(chan struct{}, workers)
		running.Go(func() {
			defer close(results)
			for i := uint64(0); i < count && ctx.Err() == nil; i++ {
				result := make(chan Result, 1)
				select {
				case results <- result:
				case <-ctx.Done():
					return
				}
				busy <- struct{}{}
				running.Go(func() {
					result <- Run(seed(i), nil)
					<-busy
				})
			}
		})
		for result := range results {
			if !yield(<-result) {
				return
			}
		}
	}
}

// Counts say how much was tested, so that a toothless run shows.
type Counts struct {
	Seeds, ConsensusOff      int
	Duties, Landed           int
	WithConsensus            int     // of the duties
	Possible, PossibleLanded int     // on a timely network, with consensus on
	Required                 int     // duties that had to land: eligible, on a timely network
	Behind                   int     // possible duties that were excused by nodes that were behind
	HeadVotes, RightHead     int     // of the attestations that had to land
	PlainRightHead           float64 // as plain clients on the members' nodes would have had
	Handovers                int     // of validators
	RequiredOfSuccessors     int
	Baits                    int
	Extras                   Tally // the extra duties, which are not counted above
	Faults, Lies, Refusals   Tally // refusals are the signer's
}

// Add adds other counts to these.
func (c *Counts) Add(other Counts) {
	c.Seeds += other.Seeds
	c.ConsensusOff += other.ConsensusOff
	c.Duties += other.Duties
	c.Landed += other.Landed
	c.Possible += other.Possible
	c.PossibleLanded += other.PossibleLanded
	c.Required += other.Required
	c.WithConsensus += other.WithConsensus
	c.Behind += other.Behind
	c.HeadVotes += other.HeadVotes
	c.RightHead += other.RightHead
	c.PlainRightHead += other.PlainRightHead
	c.Baits += other.Baits
	c.RequiredOfSuccessors += other.RequiredOfSuccessors
	c.Handovers += other.Handovers
	c.Extras.merge(other.Extras)
	c.Faults.merge(other.Faults)
	c.Lies.merge(other.Lies)
	c.Refusals.merge(other.Refusals)
}

func (c Counts) String() string {
	return strings.Join([]string{
		fmt.Sprintf("seeds     %d, of which %d with consensus off", c.Seeds, c.ConsensusOff),
		fmt.Sprintf("duties    %d, of which %d had consensus on, %d landed and %d had to",
			c.Duties, c.WithConsensus, c.Landed, c.Required),
		fmt.Sprintf("possible  %d on a timely network, of which %d landed and %d were excused by nodes that were behind",
			c.Possible, c.PossibleLanded, c.Behind),
		fmt.Sprintf("heads     %d right of %d; plain clients would have had %.0f",
			c.RightHead, c.HeadVotes, c.PlainRightHead),
		fmt.Sprintf("later     %v", c.Extras),
		fmt.Sprintf("baits     %d", c.Baits),
		fmt.Sprintf("handovers %d, after which %d duties had to land", c.Handovers, c.RequiredOfSuccessors),
		fmt.Sprintf("faults    %v", c.Faults),
		fmt.Sprintf("lies      %v", c.Lies),
		fmt.Sprintf("refusals  %v", c.Refusals),
	}, "\n")
}

// Tally counts by kind.
type Tally map[string]int

func (t *Tally) add(kind string, n int) {
	if *t == nil {
		*t = Tally{}
	}
	(*t)[kind] += n
}

func (t *Tally) merge(other Tally) {
	for kind, n := range other {
		t.add(kind, n)
	}
}

func (t Tally) String() string {
	var parts []string
	for _, kind := range slices.Sorted(maps.Keys(t)) {
		parts = append(parts, fmt.Sprint(kind, " ", t[kind]))
	}
	return strings.Join(parts, ", ")
}
