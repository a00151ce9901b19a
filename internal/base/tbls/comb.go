package tbls

// #include "comb.h"
import "C"

import (
	"math/big"
	"sync"
	"unsafe"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/ifma"
)

// comb is a table of multiples of one digest.
type comb C.comb

// wideComb has a comb for each step, in 270 KB. It spares a processor without lanes half of each signature in a batch.
type wideComb C.wide_comb

// The build fails unless our C types are the size of blst's.
var (
	_ [C.sizeof_affine]byte   = [unsafe.Sizeof(blst.P2Affine{})]byte{}
	_ [32]byte                = [unsafe.Sizeof(blst.Scalar{})]byte{}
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

// SignedAtOnce is where a larger batch stops making each partial cheaper.
const SignedAtOnce = C.BATCH

const (
	worthAWideComb = 32 // so many partials pay for making it
	worthABatch    = 8  // with fewer, a wide comb's inversions cost what it saves
)

// signingRoom holds what would give the keys of a batch away.
type signingRoom struct {
	digits   [SignedAtOnce]blst.Scalar
	parts    [ifma.Lanes][ifma.Parts]uint64
	products [SignedAtOnce]blst.P2
}

var signingRooms = sync.Pool{New: func() any { return new(signingRoom) }}

// SignPartials is SignPartial for each of some keys. With a table, it makes many at once. Nothing else may use d meanwhile.
func (d *Digest) SignPartials(keys []*SecretKey) []Point {
	points := make([]Point, len(keys))
	for from := 0; from < len(keys); from += SignedAtOnce {
		some := keys[from:min(from+SignedAtOnce, len(keys))]
		if multiply := d.multiplierFor(len(some)); multiply != nil {
			signTogether(points[from:], some, multiply)
			continue
		}
		for i, key := range some {
			points[from+i] = key.SignPartial(d)
		}
	}
	return points
}

// multiplierFor returns nil if so many partials are best made one by one.
func (d *Digest) multiplierFor(count int) func(*signingRoom, int) {
	switch {
	case d.comb == nil || count < 2:
		return nil
	case hasLanes:
		return d.multiplyInLanes
	case count >= worthAWideComb, count >= worthABatch && d.wideComb != nil:
		return d.multiplyByWideComb
	}
	return nil
}

func (d *Digest) multiplyByWideComb(s *signingRoom, count int) {
	if d.wideComb == nil {
		d.wideComb = new(wideComb)
		C.comb_widen((*C.wide_comb)(d.wideComb), (*C.comb)(d.comb))
	}
	C.comb_multiply_each(view[C.jacobian](&s.products), (*C.wide_comb)(d.wideComb), view[[32]C.uint8_t](&s.digits), C.int(count))
}

func signTogether(points []Point, keys []*SecretKey, multiply func(*signingRoom, int)) {
	s := signingRooms.Get().(*signingRoom)
	defer func() {
		clear(s.digits[:len(keys)])
		clear(s.parts[:])
		clear(s.products[:min(len(keys)+ifma.Lanes, SignedAtOnce)])
		signingRooms.Put(s)
	}()
	for i, key := range keys {
		setDigits(&s.digits[i], key.scalar)
	}
	multiply(s, len(keys))
	C.encode_each(view[C.encoded_point](&points[0]), view[C.jacobian](&s.products), C.int(len(keys)))
}
