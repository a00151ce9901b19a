package tbls

// #include "lanes.h"
import "C"

import (
	"unsafe"

	blst "github.com/supranational/blst/bindings/go"
	"golang.org/x/sys/cpu"
)

// hasLanes says that the processor has AVX-512 IFMA, and so multiplies eight field elements at once.
// Without it, blst and the comb give the same results. GODEBUG=cpu.avx512f=off hides it.
var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

const (
	lanes         = C.LANES
	checksAtOnce  = C.CHECKS
	fewestInLanes = 2 // one signature from the comb costs less than eight lanes
)

// SignedAtOnce is how many partials SignPartials can make for the cost of two.
const SignedAtOnce = lanes

type laneComb C.lane_comb

var _ [C.sizeof_candidate]byte = [unsafe.Sizeof(Candidate{})]byte{}

// SignPartials is SignPartial for each of some keys. With a table, it makes eight at once where it can.
// Nothing else may use d meanwhile.
func (d *Digest) SignPartials(keys []*SecretKey) []Point {
	points := make([]Point, len(keys))
	done := 0
	for hasLanes && d.comb != nil && len(keys)-done >= fewestInLanes {
		end := min(done+lanes, len(keys))
		d.signInLanes(points[done:end], keys[done:end])
		done = end
	}
	for ; done < len(keys); done++ {
		points[done] = keys[done].SignPartial(d)
	}
	return points
}

func (d *Digest) signInLanes(points []Point, keys []*SecretKey) {
	if d.laneComb == nil {
		d.laneComb = new(laneComb)
		C.lanes_fill((*C.lane_comb)(d.laneComb), (*C.comb)(d.comb))
	}
	digits := make([]blst.Scalar, len(keys))
	defer clear(digits)
	for i, key := range keys {
		setDigits(&digits[i], key.scalar)
	}
	C.lanes_sign((*C.uint8_t)(&points[0][0]), (*C.lane_comb)(d.laneComb), (*C.uint8_t)(unsafe.Pointer(&digits[0])), C.int(len(keys)))
}

// checkInLanes checks the subgroup too.
func checkInLanes(valid []bool, d *Digest, candidates []Candidate) {
	for i := 0; i < len(candidates); i += checksAtOnce {
		C.lanes_check((*C.bool)(&valid[i]), (*C.affine)(unsafe.Pointer(&d.point)),
			(*C.candidate)(unsafe.Pointer(&candidates[i])), C.int(min(checksAtOnce, len(candidates)-i)))
	}
}

// signaturesInGroup takes finite points.
func signaturesInGroup(candidates []Candidate) []bool {
	in := make([]bool, len(candidates))
	for i := range candidates {
		if !hasLanes {
			in[i] = candidates[i].signature.InG2()
		} else if i%lanes == 0 {
			C.lanes_in_group((*C.bool)(&in[i]), (*C.candidate)(unsafe.Pointer(&candidates[i])), C.int(min(lanes, len(candidates)-i)))
		}
	}
	return in
}
