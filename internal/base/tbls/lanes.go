package tbls

// #include "comb.h"
//
// // From blst.h, for what its Go package leaves out.
// void blst_fp12_conjugate(void *a);
// void blst_fp12_inverse(void *out, const void *a);
// void blst_fp12_frobenius_map(void *out, const void *a, size_t times);
import "C"

import (
	"unsafe"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/ifma"
)

// hasLanes says that the processor multiplies eight field elements at once. If not, blst and the comb give the same results.
var hasLanes = ifma.Available

// The build fails unless the types that view converts are of one size, and the two combs of one shape.
var (
	_ [unsafe.Sizeof(ifma.Signed{})]byte         = [unsafe.Sizeof(Candidate{})]byte{}
	_ [unsafe.Sizeof(ifma.G1{})]byte             = [unsafe.Sizeof(blst.P1Affine{})]byte{}
	_ [unsafe.Sizeof(ifma.G2{})]byte             = [unsafe.Sizeof(blst.P2Affine{})]byte{}
	_ [unsafe.Sizeof(ifma.Jacobian{})]byte       = [unsafe.Sizeof(blst.P2{})]byte{}
	_ [unsafe.Sizeof(ifma.Fp12{})]byte           = [unsafe.Sizeof(blst.Fp12{})]byte{}
	_ [ifma.Parts][ifma.Teeth][ifma.Spacing]byte = [C.PARTS][C.TEETH][C.SPACING]byte{}
)

func view[To, From any](p *From) *To { return (*To)(unsafe.Pointer(p)) }

func viewSigned(candidates []Candidate) []ifma.Signed {
	return unsafe.Slice(view[ifma.Signed](&candidates[0]), len(candidates))
}

type lanePoints = [ifma.Lanes]ifma.Jacobian

func (d *Digest) multiplyInLanes(s *signingRoom, count int) {
	if d.laneComb == nil {
		d.laneComb = ifma.NewComb(view[[ifma.Parts][ifma.Entries]ifma.G2](d.comb))
	}
	for from := 0; from < count; from += ifma.Lanes {
		for i := range min(ifma.Lanes, count-from) {
			C.comb_split(view[C.uint64_t](&s.parts[i]), view[C.uint8_t](&s.digits[from+i]))
		}
		d.laneComb.Multiply(view[lanePoints](&s.products[from]), &s.parts)
	}
}

// inGroup takes Z times a point of the curve. Just the points of G2 have that equal to what comb_times_z makes of them:
// Scott, "A note on group membership tests for G1, G2 and GT on BLS pairing-friendly curves" (2021).
func inGroup(point *blst.P2Affine, timesZ *blst.P2) bool {
	var want struct {
		affine blst.P2Affine
		point  blst.P2
	}
	C.comb_times_z(view[C.affine](&want.affine), view[C.affine](point))
	want.point.FromAffine(&want.affine)
	return want.point.Equals(timesZ)
}

// signaturesInGroup takes finite points.
func signaturesInGroup(candidates []Candidate) []bool {
	in := make([]bool, len(candidates))
	var timesZ [ifma.Lanes]blst.P2
	for i := range candidates {
		if !hasLanes {
			in[i] = candidates[i].signature.InG2()
			continue
		}
		if i%ifma.Lanes == 0 {
			ifma.TimesZ(view[lanePoints](&timesZ), viewSigned(candidates[i:min(i+ifma.Lanes, len(candidates))]))
		}
		in[i] = inGroup(&candidates[i].signature, &timesZ[i%ifma.Lanes])
	}
	return in
}

// checkInLanes checks the subgroup too.
func checkInLanes(valid []bool, d *Digest, candidates []Candidate) {
	var products [ifma.Checks]blst.Fp12
	var timesZ [ifma.Lanes]blst.P2
	for i := range candidates {
		k := i % ifma.Checks
		if k == 0 {
			ifma.Miller(view[[ifma.Checks]ifma.Fp12](&products), view[lanePoints](&timesZ), view[ifma.G1](minusGenerator),
				view[ifma.G2](&d.point), viewSigned(candidates[i:min(i+ifma.Checks, len(candidates))]))
		}
		valid[i] = candidates[i].isFinite() && inGroup(&candidates[i].signature, &timesZ[k]) && endsInOne(&products[k])
	}
}

// endsInOne raises f, which it uses up, to (p^6 - 1) (p^2 + 1), and then to (z - 1)^2 (z + p) (z^2 + p^2 - 1) + 3, for z = -Z.
// Together that is three times the pairing's final exponent. After the first part, the conjugate is the inverse.
func endsInOne(f *blst.Fp12) bool {
	room := new([3]blst.Fp12)
	a, b, c := &room[0], &room[1], &room[2]
	toZ := func(out, x *blst.Fp12) *blst.Fp12 {
		ifma.PowerZ(view[ifma.Fp12](out), view[ifma.Fp12](x))
		return conjugate(out)
	}
	toP := func(out, x *blst.Fp12, times C.size_t) *blst.Fp12 {
		C.blst_fp12_frobenius_map(unsafe.Pointer(out), unsafe.Pointer(x), times)
		return out
	}

	C.blst_fp12_inverse(unsafe.Pointer(a), unsafe.Pointer(f))
	conjugate(f).MulAssign(a)
	f.MulAssign(toP(a, f, 2))

	*a = *f
	for range 2 { // z - 1
		toZ(b, a)
		conjugate(a).MulAssign(b)
	}
	toZ(b, a).MulAssign(toP(c, a, 1))
	toZ(a, toZ(a, b)).MulAssign(toP(c, b, 2))
	a.MulAssign(conjugate(b))
	for range 3 {
		a.MulAssign(f)
	}
	*b = blst.Fp12One()
	return a.Equals(b)
}

func conjugate(x *blst.Fp12) *blst.Fp12 {
	C.blst_fp12_conjugate(unsafe.Pointer(x))
	return x
}
