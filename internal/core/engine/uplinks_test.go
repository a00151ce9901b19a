package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
)

var firstDraw = flag.Uint64("first-draw", 0, "BenchmarkLargeBlocks draws its committees from this seed on")

const (
	sixBlobs       = (200 + 6*134) << 10
	twentyOneBlobs = (200 + 21*134) << 10
)

// Round trips between regions, in milliseconds.
var (
	threeContinents = [][]int{{10, 90, 200}, {90, 10, 160}, {200, 160, 10}}
	fiveContinents  = [][]int{
		{10, 100, 200, 270, 140}, {100, 10, 160, 220, 200}, {200, 160, 10, 280, 280}, {270, 220, 280, 10, 280}, {140, 200, 280, 280, 10},
	}
)

// wire puts the members in regions, in the order in which they lead, behind uplinks that send in order.
// It comes after any hold that is set already.
func (p *proposal) wire(trips [][]int, regions []int, mbit func(turn int) int) {
	free := map[cluster.OperatorID]time.Time{}
	before := p.hold
	p.hold = func(m *member, action engine.Action) bool {
		if before != nil && before(m, action) {
			return true
		}
		send, sends := action.(engine.Send)
		if !sends {
			return false
		}
		from, to := slices.Index(p.leaders, m.Self), slices.Index(p.leaders, send.To)
		if free[m.Self].Before(p.now) {
			free[m.Self] = p.now
		}
		free[m.Self] = free[m.Self].Add(time.Duration(8*len(send.Frame)) * time.Microsecond / time.Duration(mbit(from)))
		way := time.Duration(trips[regions[from]][regions[to]]) * time.Millisecond / 2
		p.deliverAfter(max(step, (free[m.Self].Sub(p.now)+way).Round(step)), m.Self, send.To, send.Frame)
		return true
	}
}

func everyUplink(mbit int) func(int) int { return func(int) int { return mbit } }

// BenchmarkLargeBlocks gives the virtual time at which blocks land, after a build of 1.1 s. Run it with -benchtime 100x.
// Each draw places the members and the faulty ones anew.
func BenchmarkLargeBlocks(b *testing.B) {
	for _, c := range []struct {
		name       string
		trips      [][]int
		size, mbit int
	}{
		{"blobs", threeContinents, sixBlobs, 50},
		{"home", threeContinents, twentyOneBlobs, 20},
		{"far100", fiveContinents, twentyOneBlobs, 100},
		{"far1000", fiveContinents, twentyOneBlobs, 1000},
	} {
		for _, members := range []int{4, 7} {
			for _, fault := range []string{"none", "liars", "crashes"} {
				b.Run(fmt.Sprintf("%s/%d/%s", c.name, members, fault), func(b *testing.B) {
					var times []time.Duration
					seed := *firstDraw
					for ; b.Loop(); seed++ {
						if p := drawProposal(b, seed, members, c.size, c.mbit, c.trips, fault); len(p.submitted) > 0 {
							times = append(times, p.landedAt)
						}
					}
					slices.Sort(times)
					b.ReportMetric(float64(seed-*firstDraw)-float64(len(times)), "lost")
					if len(times) > 0 {
						b.ReportMetric(float64(times[len(times)/2].Milliseconds()), "p50-ms")
						b.ReportMetric(float64(times[len(times)-1].Milliseconds()), "slowest-ms")
					}
				})
			}
		}
	}
}

// drawProposal runs a proposal in which f drawn members are liars, or crash while the block bodies are sent, or are healthy.
func drawProposal(t testing.TB, seed uint64, members, size, mbit int, trips [][]int, fault string) *proposal {
	random := rand.New(rand.NewPCG(seed, 0))
	p := newProposal(t, members, size)
	p.build = 1100 * time.Millisecond
	var regions []int
	for range members {
		regions = append(regions, random.IntN(len(trips)))
	}
	var faulty []cluster.OperatorID
	for _, turn := range random.Perm(members)[:p.committee().F()] {
		faulty = append(faulty, p.leaders[turn])
	}
	if fault == "liars" {
		p.setLag(5 * step)
		p.stallAsLeaders(faulty, 0)
	}
	p.wire(trips, regions, everyUplink(mbit))
	if fault == "crashes" {
		p.runTo(proposalSlot, p.build+step*time.Duration(random.IntN(200)))
		for _, id := range faulty {
			p.kill(id)
		}
	}
	p.runTo(proposalSlot, chain.Deadline)
	return p
}
