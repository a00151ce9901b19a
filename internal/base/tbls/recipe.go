package tbls

// #include "recipe.h"
import "C"

import (
	"math/big"
	"math/bits"
	"slices"
	"sync"

	blst "github.com/supranational/blst/bindings/go"
)

// recipe is the additions that check the partials at some positions against each other, and give their signature.
// Register i begins as the partial with the i-th lowest position.
type recipe struct {
	steps   []C.step
	inverse *blst.Scalar // by which the result is yet to be multiplied, or nil
}

// sumRegister holds no partial, and ends with the result.
const sumRegister = C.SUM

var _ [sumRegister]byte = [MaxReconciled]byte{}

// shape is all that a recipe depends on.
type shape struct {
	positions uint16 // bit x - 1 for each
	threshold int
}

func (s shape) size() int { return bits.OnesCount16(s.positions) }

// placeOf returns the register of the partial at x.
func (s shape) placeOf(x int) int { return bits.OnesCount16(s.positions & (1<<(x-1) - 1)) }

// recipes are by shape. The committees' sizes allow some hundreds of those.
var recipes sync.Map

func (s shape) recipe() *recipe {
	if known, found := recipes.Load(s); found {
		return known.(*recipe)
	}
	var xs []int
	for x := 1; x <= MaxReconciled; x++ {
		if s.positions>>(x-1)&1 == 1 {
			xs = append(xs, x)
		}
	}
	r := new(recipe)
	if xs[len(xs)-1] == len(xs) {
		r.byDifferences(len(xs), s.threshold)
	} else {
		r.byWeights(xs, s.threshold)
	}
	recipes.Store(s, r)
	return r
}

func (r *recipe) add(kind, to, from int) {
	r.steps = append(r.steps, C.step{kind: C.uint8_t(kind), to: C.uint8_t(to), from: C.uint8_t(from)})
}

// byDifferences is for the positions 1 to n. It takes differences of neighbours, until a polynomial of this degree would be
// constant. The rows' first entries add up to the value at 0 (Newton's formula).
func (r *recipe) byDifferences(n, threshold int) {
	r.add(C.SET, sumRegister, 0)
	for range threshold - 1 {
		n--
		for i := range n {
			r.add(C.ADD|C.MINUS, i, i+1)
		}
		r.add(C.ADD, sumRegister, 0)
	}
	for i := 1; i < n; i++ {
		r.add(C.COMPARE, 0, i)
	}
}

// byWeights is for any positions. It checks that each run of threshold + 1 points would be determined by one fewer.
// Their weights at 0, each times its position, give their polynomial's highest coefficient, times a number with no prime
// factor over 11.
func (r *recipe) byWeights(xs []int, threshold int) {
	first := 0
	for from := 1; from+threshold <= len(xs); from++ {
		run := xs[from-1 : from+threshold]
		weights, _ := workOutWeights(run)
		common := new(big.Int)
		for i, w := range weights {
			common.GCD(nil, nil, common, w.Mul(w, big.NewInt(int64(run[i]))))
		}
		for _, w := range weights {
			w.Quo(w, common)
		}
		r.addUp(weights, from-1)
		last := &r.steps[len(r.steps)-1] // some weight is odd, so this is an addition, which must give infinity
		last.kind = C.COMPARE | ^last.kind&C.MINUS
		if xs[from+threshold-1]-xs[from] < threshold {
			first = from // neighbours have whole weights, which spares the division
		}
	}
	weights, denominator := workOutWeights(xs[first : first+threshold])
	if r.addUp(weights, first); denominator.BitLen() > 1 {
		r.inverse = magnitude(denominator).Inverse()
	}
}

// addUp sets the sum to multiples of the registers from one on.
func (r *recipe) addUp(weights []*big.Int, from int) {
	digits, length := make([][]int64, len(weights)), 0
	for i, w := range weights {
		digits[i] = sparseDigits(w.Int64())
		length = max(length, len(digits[i]))
	}
	kind := C.SET
	for place := length - 1; place >= 0; place-- {
		if kind == C.ADD {
			r.add(C.DOUBLE, sumRegister, sumRegister)
		}
		for i := range digits {
			if place >= len(digits[i]) || digits[i][place] == 0 {
				continue
			}
			if digits[i][place] < 0 {
				kind |= C.MINUS
			}
			r.add(kind, sumRegister, from+i)
			kind = C.ADD
		}
	}
}

// sparseDigits writes a number in base 2 with the digits -1, 0 and 1, the lowest first, and as many zeros as can be.
func sparseDigits(n int64) (digits []int64) {
	for ; n != 0; n /= 2 {
		digit := n & 1 * (2 - n&3)
		digits, n = append(digits, digit), n-digit
	}
	return digits
}

// workbenches are kept for good, one for each caller at a time. Each has 340 KB, which a sync.Pool would take again after
// a collection.
var workbenches struct {
	sync.Mutex
	free []*C.workbench
}

func borrowWorkbench() *C.workbench {
	workbenches.Lock()
	defer workbenches.Unlock()
	if len(workbenches.free) == 0 {
		return new(C.workbench)
	}
	k := workbenches.free[len(workbenches.free)-1]
	workbenches.free = workbenches.free[:len(workbenches.free)-1]
	return k
}

func returnWorkbench(k *C.workbench) {
	workbenches.Lock()
	defer workbenches.Unlock()
	workbenches.free = append(workbenches.free, k)
}

// follow gives sets of one shape their signatures.
func (s shape) follow(sets []*Reconciliation) {
	r, k := s.recipe(), borrowWorkbench()
	defer returnWorkbench(k)
	for some := range slices.Chunk(sets, C.BATCH) {
		for i, set := range some {
			for p := range set.Partials {
				*view[Point](&k.partials[s.placeOf(set.Partials[p].X)][i]) = set.Partials[p].Point
			}
		}
		C.follow_recipe(k, C.int(len(some)), C.int(s.size()), &r.steps[0], C.int(len(r.steps)))
		for i, set := range some {
			if set.Fit = bool(k.fit[i]); set.Fit && r.inverse == nil {
				set.Signature = *view[Signature](&k.signatures[i])
			} else if set.Fit {
				var sum blst.P2
				sum.FromAffine(view[blst.P2Affine](&k.registers[sumRegister][i]))
				set.Signature = Signature(sum.MultAssign(r.inverse).Compress())
			}
		}
	}
}
