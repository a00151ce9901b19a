package tbls

// #include "comb.h"
import "C"

import (
	"math/big"
	"unsafe"

	blst "github.com/supranational/blst/bindings/go"
)

// comb is a table of multiples of one digest.
type comb C.comb

// The build fails unless our C types are the size of blst's.
var (
	_ [C.sizeof_affine]byte   = [unsafe.Sizeof(blst.P2Affine{})]byte{}
	_ [C.sizeof_jacobian]byte = [unsafe.Sizeof(blst.P2{})]byte{}
)

// The comb reads each bit of each part as +1 or -1, so it takes the key k as (k + allOnes) / 2.
var (
	partBase = magnitude(new(big.Int).SetUint64(C.Z))
	half     = scalarOf(2).Inverse()
	allOnes  = func() *blst.Scalar {
		part, sum := new(blst.Scalar), new(blst.Scalar)
		for range C.DIGITS {
			part.AddAssign(part)
			part.AddAssign(scalarOf(1))
		}
		for range C.PARTS {
			sum.MulAssign(partBase)
			sum.AddAssign(part)
		}
		return sum
	}()
)

// Tabulate costs less than one signature, and makes each later one on d a third as dear. Nothing else may use d meanwhile.
func (d *Digest) Tabulate() {
	if d.comb == nil {
		d.comb = new(comb)
		C.comb_fill((*C.comb)(d.comb), (*C.affine)(unsafe.Pointer(&d.point)))
	}
}

func setDigits(digits, key *blst.Scalar) {
	*digits = *key
	digits.AddAssign(allOnes) // it reports only a result of zero, which is as good as any
	digits.MulAssign(half)
}

func (c *comb) times(key *blst.Scalar) *blst.P2 {
	digits := new(blst.Scalar)
	defer digits.Zeroize()
	setDigits(digits, key)
	product := new(blst.P2)
	C.comb_multiply((*C.jacobian)(unsafe.Pointer(product)), (*C.comb)(c), (*C.uint8_t)(unsafe.Pointer(digits)))
	return product
}
