package xmss

import (
	"cmp"
	"math/bits"
	"slices"
	"testing"
)

// This file searches who can compute a generation's coin keys. Its veil keys follow the same rules.
// A key is named by the seats that lack it, and a derived key is known to whoever knows all of its inputs.

const (
	seats     = 4
	allSeats  = 1<<seats - 1
	mostMoves = 5

	noMask      flaw = "a new key follows from the old one alone"
	leaversMask flaw = "a new key takes a mask key that the leaver has"
	noOldKey    flaw = "a new key follows from the mask key alone"
	secondSeat  flaw = "a leaver may come back to another seat"
)

// lineup has the operator in each seat. Operators are numbered as they first get one.
type lineup [seats]int

// history has the founders' lineup, and that after each move. A refresh changes no key, and is left out.
type history []lineup

// seatsOf returns the seats that some operators have in a lineup.
func (l lineup) seatsOf(operators uint) (held set) {
	for seat, operator := range l {
		held |= set(operators>>operator&1) << seat
	}
	return held
}

// keysOf returns the coin keys that the holders of some seats are given.
func keysOf(held set) set {
	if bits.OnesCount8(held) == 1 {
		return allSeats &^ held
	}
	return min(held, 1) * allSeats
}

// derive returns the new keys that follow from some old ones and from some seats' mask keys, when a seat has changed.
func (r rules) derive(old, masksOf set, changed int) (keys set) {
	for lacking := range seats {
		mask := set(1<<lacking | 1<<changed)
		if r.flaw == leaversMask {
			others := allSeats &^ mask
			mask = 1<<lacking | others&-others
		}
		hasOld := old>>lacking&1 == 1 || r.flaw == noOldKey && lacking != changed
		if hasOld && (lacking == changed || r.flaw == noMask || masksOf&^mask != 0) {
			keys |= 1 << lacking
		}
	}
	return keys
}

// known returns the newest coin keys that some operators can compute, if they have kept all that they were ever given.
func (r rules) known(h history, operators uint) (keys set) {
	var masksOf set
	for _, l := range h {
		masksOf |= l.seatsOf(operators)
	}
	for generation, l := range h {
		for seat := range seats {
			if generation > 0 && l[seat] != h[generation-1][seat] {
				keys = r.derive(keys, masksOf, seat)
			}
		}
		keys |= keysOf(l.seatsOf(operators))
	}
	return keys
}

// leaks reports whether one member and some leavers have every coin key, though they have come from two seats at most.
func (r rules) leaks(h history, firstSeats []int) bool {
	for operators := range uint(1) << len(firstSeats) {
		var from set
		for operator, seat := range firstSeats {
			from |= set(operators>>operator&1) << seat
		}
		if bits.OnesCount8(h[len(h)-1].seatsOf(operators)) <= 1 && bits.OnesCount8(from) <= 2 && r.known(h, operators) == allSeats {
			return true
		}
	}
	return false
}

// searchMoves gives each seat to a new operator, or to any leaver that may have it, and so on.
func (r rules) searchMoves(h history, firstSeats []int) (histories int, broken bool) {
	histories, broken = 1, r.leaks(h, firstSeats)
	for seat := 0; seat < seats && len(h) <= mostMoves && !broken; seat++ {
		withNew := append(slices.Clip(firstSeats), seat)
		for operator, first := range withNew {
			l := h[len(h)-1]
			if slices.Contains(l[:], operator) || first != seat && r.flaw != secondSeat {
				continue
			}
			l[seat] = operator
			more, leaks := r.searchMoves(append(slices.Clip(h), l), withNew[:max(len(firstSeats), operator+1)])
			histories, broken = histories+more, broken || leaks
		}
	}
	return histories, broken
}

func TestLeaversAndALiarLackACoinKey(t *testing.T) {
	for _, f := range []flaw{"", noMask, leaversMask, noOldKey, secondSeat} {
		t.Run(string(cmp.Or(f, "the rules")), func(t *testing.T) {
			histories, broken := rules{flaw: f}.searchMoves(history{{0, 1, 2, 3}}, []int{0, 1, 2, 3})
			if t.Logf("%d histories", histories); broken != (f != "") {
				t.Errorf("they have every key: %v", broken)
			}
		})
	}
}

func TestEachMemberThatStaysDerivesJustItsOwnKeys(t *testing.T) {
	for changed := range seats {
		for seat := range seats {
			if own := keysOf(1 << seat); seat != changed && (rules{}).derive(own, 1<<seat, changed) != own {
				t.Errorf("seat %d, after a change of seat %d", seat, changed)
			}
		}
	}
}
