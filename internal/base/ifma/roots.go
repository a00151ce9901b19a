package ifma

import (
	"math/big"
	"sync"
)

// This file has powers, inverses and square roots. All values are public, so a lane's own may choose what it gets.

var (
	prime, _ = new(big.Int).SetString("1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16)
	quarter  = new(big.Int).Rsh(prime, 2) // (p - 3) / 4
	rawOne   = constant(1)
)

// set puts a number, or its residue, into every lane.
func (z *fp) set(number *big.Int) {
	value := new(big.Int).Lsh(number, 52*limbs)
	var bytes [8 * words]byte
	value.Mod(value, prime).FillBytes(bytes[:])
	z.read(func(int) []byte { return bytes[:] })
}

// read takes a big-endian number under 2p for each lane, as it is. So that stands for itself divided by R.
func (z *fp) read(source func(lane int) []byte) {
	var w [words]vector
	for lane := range Lanes {
		bytes := source(lane)
		for i := range bytes {
			w[i/8][lane] |= uint64(bytes[len(bytes)-1-i]) << (i % 8 * 8)
		}
	}
	fromWords(z, &w)
}

func (z *fp2) set(re, im *big.Int) {
	z.re.set(re)
	z.im.set(im)
}

// numbers never change.
type numbers struct {
	r, rTimes256Bits      fp // these make numbers of what was read
	one, half, rootMinus5 fp
	unit, a, b, z, start  fp2 // of the map to the curve; start is -b / a
	kernel, v, w          fp2 // of the isogeny
}

var known = sync.OnceValue(func() *numbers {
	n, number := new(numbers), big.NewInt
	over := func(a, b int64) *big.Int {
		inverse := new(big.Int).ModInverse(number(b), prime)
		return inverse.Mul(inverse, number(a))
	}
	n.r.set(new(big.Int).Lsh(number(1), 52*limbs))
	n.rTimes256Bits.set(new(big.Int).Lsh(number(1), 52*limbs+256))
	n.one.set(number(1))
	n.half.set(over(1, 2))
	n.rootMinus5.set(new(big.Int).ModSqrt(new(big.Int).Sub(prime, number(5)), prime))
	n.unit.set(number(1), number(0))
	n.a.set(number(0), number(240))
	n.b.set(number(1012), number(1012))
	n.z.set(number(-2), number(-1))
	n.start.set(over(-1012, 240), over(1012, 240))
	n.kernel.set(number(-6), number(6))
	n.v.set(number(0), number(48))
	n.w.set(number(16), number(16))
	return n
})

// rooter has room for the work on one root.
type rooter struct {
	powers  [16]fp
	scratch fp
}

// inverseRoot sets z to a^((p - 3) / 4). So z^2 a is 1 for a square, and -1 for any other a but zero.
func (r *rooter) inverseRoot(z, a *fp) {
	r.powers[1] = *a
	for k := 2; k < len(r.powers); k++ {
		mul(&r.powers[k], &r.powers[k-1], &r.powers[1])
	}
	*z = known().one
	for bit := (quarter.BitLen() - 1) &^ 3; bit >= 0; bit -= 4 {
		var digit uint
		for k := 3; k >= 0; k-- {
			mul(z, z, z)
			digit |= quarter.Bit(bit+k) << k
		}
		if digit != 0 {
			mul(z, z, &r.powers[digit])
		}
	}
}

// norm sets z to a times its conjugate.
func (r *rooter) norm(z *fp, a *fp2) {
	mul(&r.scratch, &a.im, &a.im)
	mul(z, &a.re, &a.re)
	mix(z, 1, z, 1, &r.scratch, 0)
}

// plain returns each lane's number, reduced.
func (r *rooter) plain(a *fp) (w [words]vector) {
	mul(&r.scratch, a, rawOne)
	toWords(&w, &r.scratch)
	return w
}

// zeros says which lanes are zero.
func (r *rooter) zeros(a *fp) (isZero [Lanes]bool) {
	w := r.plain(a)
	for lane := range isZero {
		isZero[lane] = w[0][lane]|w[1][lane]|w[2][lane]|w[3][lane]|w[4][lane]|w[5][lane] == 0
	}
	return isZero
}

// odds is sgn0 of RFC 9380.
func (r *rooter) odds(a *fp2) (isOdd [Lanes]bool) {
	re, im, lacksRe := r.plain(&a.re), r.plain(&a.im), r.zeros(&a.re)
	for lane := range isOdd {
		isOdd[lane] = re[0][lane]&1 == 1 || lacksRe[lane] && im[0][lane]&1 == 1
	}
	return isOdd
}

// pick gives a lane a if its condition holds, and else b.
func (z *fp2) pick(conditions [Lanes]bool, a, b *fp2) {
	var from vector
	for lane, holds := range conditions {
		if from[lane] = uint64(lane); !holds {
			from[lane] += other
		}
	}
	shuffle(z, a, b, &from)
}
