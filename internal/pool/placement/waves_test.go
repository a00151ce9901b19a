package placement

import (
	"fmt"
	"math/big"
	"math/bits"
	"slices"
	"testing"
)

// largestWave bounds how many operators can stop together. It is exact, but heeds only the committees of four.
func largestWave(operators int, committees []ids) int {
	apart := make([]*big.Int, operators)
	all := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), uint(operators)), big.NewInt(1))
	for o := range apart {
		apart[o] = new(big.Int).Set(all)
	}
	for _, members := range committees {
		for _, a := range members {
			for _, b := range members {
				if len(members) == 4 {
					apart[a-1].SetBit(apart[a-1], int(b-1), 0)
				}
			}
		}
	}
	best := 0
	var grow func(size int, candidates *big.Int)
	grow = func(size int, candidates *big.Int) {
		best = max(best, size)
		left := 0
		for _, word := range candidates.Bits() {
			left += bits.OnesCount(uint(word))
		}
		for ; left > 0 && size+left > best; left-- {
			o := candidates.BitLen() - 1
			candidates.SetBit(candidates, o, 0)
			grow(size+1, new(big.Int).And(candidates, apart[o]))
		}
	}
	grow(0, all)
	return best
}

var largePools = [][2]int{{600, 40_000}, {2000, 400_000}}

// The pools are placed as before colours, with no label that could stand for them. -benchtime 1x is enough.
func BenchmarkWavesOfAnOldPool(b *testing.B) {
	for _, size := range largePools {
		for seed := 11; seed <= 13; seed++ {
			b.Run(fmt.Sprint(size[0], "/", seed), func(b *testing.B) {
				p := oldPool(new(testing.T), seed, size[0], size[1])
				ops := admitted(p.ops, p.committees)
				var waves []Wave
				for b.Loop() {
					waves, _ = Waves(ops, p.committees)
				}
				checkWaves(b, len(ops), p.committees, waves)
				greedy := newSeating(ops, p.committees).blank(len(ops))
				greedy.fill(true)
				b.ReportMetric(float64(len(waves)), "waves")
				b.ReportMetric(float64(slices.Max(greedy.group)+1), "by-DSATUR")
				if len(ops) < 1000 { // beyond that the exact search takes minutes
					b.ReportMetric(float64((len(ops)-1)/largestWave(len(ops), p.committees)+1), "at-least")
				}
			})
		}
	}
}

func BenchmarkAnOldPoolGetsColours(b *testing.B) {
	for _, size := range largePools {
		b.Run(fmt.Sprint(size[0]), func(b *testing.B) {
			p, moved := oldPool(new(testing.T), 11, size[0], size[1]), 0
			old := p.committees
			for b.Loop() {
				p.committees = slices.Clone(old)
				moved = p.rebalance(true)
			}
			b.ReportMetric(float64(len(p.waves())), "waves")
			b.ReportMetric(float64(moved), "reshared")
			b.ReportMetric(float64(slices.Min(p.seats())), "fewest-seats")
			b.ReportMetric(float64(slices.Max(p.seats())), "most-seats")
		})
	}
}

// Each plan pays this.
func BenchmarkFindingTheColours(b *testing.B) {
	for _, size := range largePools {
		old, coloured := oldPool(new(testing.T), 11, size[0], size[1]), newPool(new(testing.T), 11, size[0], size[1])
		coloured.plan(mixed(size[1]))
		coloured.replace(2, coloured.admit(size[1]))
		for name, p := range map[string]*pool{"old": old, "coloured": coloured} {
			b.Run(fmt.Sprint(size[0], "/", name), func(b *testing.B) {
				ops := admitted(p.ops, p.committees)
				for b.Loop() {
					Paint(slices.Clone(ops), p.committees, false)
				}
			})
		}
	}
}
