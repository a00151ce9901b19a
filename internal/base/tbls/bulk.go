package tbls

// #include "comb.h"
//
// // From blst.h and blst_aux.h.
// void blst_fp_cneg(uint64_t *out, const uint64_t *a, bool negate);
// void blst_expand_message_xmd(void *out, size_t size, const void *message, size_t length, const void *domain, size_t domain_length);
import "C"

import (
	"bytes"
	"unsafe"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/ifma"
)

// This file reads keys, and hashes messages, eight at a time. What does not fill the lanes is left to blst.

func inLanes(count int) int {
	if !hasLanes {
		return 0
	}
	return count / ifma.Lanes * ifma.Lanes
}

// pointsOf is PublicKey.point for each key. It returns nil if that is nil for any.
func pointsOf(keys []PublicKey) []blst.P1Affine {
	points, lifted := make([]blst.P1Affine, len(keys)), inLanes(len(keys))
	for first := 0; first < lifted; first += ifma.Lanes {
		if !liftKeys((*[ifma.Lanes]blst.P1Affine)(points[first:]), keys[first:]) {
			return nil
		}
	}
	for i := lifted; i < len(keys); i++ {
		point := keys[i].point()
		if point == nil {
			return nil
		}
		points[i] = *point
	}
	return points
}

// liftKeys leaves the rules of the encoding to blst: a key counts only if it is what blst writes for its point.
func liftKeys(points *[ifma.Lanes]blst.P1Affine, keys []PublicKey) bool {
	const flags, sign = 0xe0, 0x20
	inGroup := ifma.LiftKeys(view[[ifma.Lanes]ifma.G1](points), func(lane int) *[ifma.KeyBytes]byte {
		x := [ifma.KeyBytes]byte(keys[lane])
		x[0] &^= flags // an x over p is read as its residue, and so is not what blst writes
		return &x
	})
	for lane := range points {
		point, written := &points[lane], points[lane].Compress()
		if (written[0]^keys[lane][0])&sign != 0 {
			C.blst_fp_cneg(view[C.uint64_t](&view[ifma.G1](point).Y), view[C.uint64_t](&view[ifma.G1](point).Y), true)
			written = point.Compress()
		}
		if !inGroup[lane] || !bytes.Equal(written, keys[lane][:]) {
			return false
		}
	}
	return true
}

// hashAll is HashIn for each message.
func hashAll(domain string, messages [][]byte) []blst.P2Affine {
	var points []blst.P2Affine
	if count := inLanes(len(messages)); count > 0 {
		points = clearCofactors(mapAll(domain, messages[:count]))
	}
	for _, message := range messages[len(points):] {
		points = append(points, HashIn(domain, message).point)
	}
	return points
}

// mapAll is hash_to_curve of RFC 9380, but for its last step. The messages must fill the lanes.
func mapAll(domain string, messages [][]byte) blst.P2s {
	sums := make(blst.P2s, len(messages))
	var uniform [ifma.Lanes][2][ifma.UniformBytes]byte
	var halves [2][ifma.Lanes]blst.P2
	for first := 0; first < len(messages); first += ifma.Lanes {
		for lane, message := range messages[first:][:ifma.Lanes] {
			C.blst_expand_message_xmd(unsafe.Pointer(&uniform[lane]), 2*ifma.UniformBytes,
				unsafe.Pointer(unsafe.SliceData(message)), C.size_t(len(message)),
				unsafe.Pointer(unsafe.StringData(domain)), C.size_t(len(domain)))
		}
		for i := range halves {
			ifma.MapToCurve(view[lanePoints](&halves[i]), func(lane int) *[ifma.UniformBytes]byte { return &uniform[lane][i] })
		}
		for lane := range ifma.Lanes {
			sums[first+lane] = *halves[0][lane].AddAssign(&halves[1][lane])
		}
	}
	return sums
}

// clearCofactors follows RFC 9380, appendix G.3. With T for comb_times_z, P becomes Z (Z P + P + T P) - P + T P + 2 T T P.
func clearCofactors(sums blst.P2s) []blst.P2Affine {
	p := sums.ToAffine()
	tp := make([]blst.P2Affine, len(p))
	timesZ(sums, p)
	for i := range p {
		C.comb_times_z(view[C.affine](&tp[i]), view[C.affine](&p[i]))
		sums[i].AddAssign(&p[i]).AddAssign(&tp[i])
	}
	timesZ(sums, sums.ToAffine())
	ttp := new(blst.P2Affine)
	for i := range p {
		C.comb_times_z(view[C.affine](ttp), view[C.affine](&tp[i]))
		sums[i].SubAssign(&p[i]).AddAssign(&tp[i]).AddAssign(ttp).AddAssign(ttp)
	}
	return sums.ToAffine()
}

func timesZ(products blst.P2s, points []blst.P2Affine) {
	var batch [ifma.Lanes]Candidate
	for first := 0; first < len(points); first += ifma.Lanes {
		for lane := range batch {
			batch[lane].signature = points[first+lane]
		}
		ifma.TimesZ(view[lanePoints](&products[first]), viewSigned(batch[:]))
	}
}
