package ifma

import (
	"math/big"
	"sync"
)

// KeyBytes is the length of a compressed point of G1.
const KeyBytes = 48

// keyPoint is (x / z, y / z) on the curve y^2 = x^3 + 4, which has an odd number of points too. See point.
type keyPoint struct{ x, y, z fp }

type keyReader struct {
	rooter
	key, addend, sum keyPoint
	terms            [9]fp
}

var keyReaders = sync.Pool{New: func() any { return new(keyReader) }}

// cubeRoot is the root of 1 for which -Z^2 (x, y) is (cubeRoot x, y) in G1.
var cubeRoot = sync.OnceValue(func() *fp {
	root, z := new(fp), new(big.Int)
	root.set(z.Exp(big.NewInt(2), z.Div(prime, big.NewInt(3)), prime))
	return root
})

// LiftKeys finds a point with each of some x, which are big-endian and under 2p. inGroup says whether there is one, and
// that lies in G1. The test is Scott's, as for signatures. Either of the two values of y may come.
func LiftKeys(out *[Lanes]G1, x func(lane int) *[KeyBytes]byte) (inGroup [Lanes]bool) {
	r := keyReaders.Get().(*keyReader)
	defer keyReaders.Put(r)
	p, g, t := &r.key, &r.terms[0], &r.terms[1]
	p.x.read(func(lane int) []byte { return x(lane)[:] })
	mul(&p.x, &p.x, &known().r)
	p.z = known().one
	mul(g, &p.x, &p.x)
	mul(g, g, &p.x)
	mix(g, 1, g, 4, &p.z, 0)
	r.inverseRoot(&p.y, g)
	mul(&p.y, &p.y, g)
	mul(t, &p.y, &p.y)
	mix(t, 1, t, -1, g, 6)
	isOnCurve := r.zeros(t)

	r.sum = *p
	for range 2 {
		r.addend = r.sum
		for bit := 62; bit >= 0; bit-- {
			if r.double(); Z>>bit&1 == 1 {
				r.add()
			}
		}
	}
	mul(t, &p.x, cubeRoot())
	mul(t, t, &r.sum.z)
	mix(t, 1, &r.sum.x, -1, t, 2)
	mul(g, &p.y, &r.sum.z)
	mix(g, 1, &r.sum.y, 1, g, 0)
	hasX, hasMinusY := r.zeros(t), r.zeros(g) // at infinity, z is zero and y is not
	for lane := range inGroup {
		inGroup[lane] = isOnCurve[lane] && hasX[lane] && hasMinusY[lane]
	}
	p.x.unload(func(lane int) *Fp { return &out[lane].X })
	p.y.unload(func(lane int) *Fp { return &out[lane].Y })
	return inGroup
}

func (r *keyReader) double() {
	p, s := &r.sum, &r.terms
	yy, zz, yz, xy, below, above := &s[0], &s[1], &s[2], &s[3], &s[4], &s[5]
	mul(zz, &p.z, &p.z)
	mul(yy, &p.y, &p.y)
	mul(yz, &p.y, &p.z)
	mul(xy, &p.x, &p.y)
	mix(below, 1, yy, -3*threeB, zz, 6*threeB)
	mix(above, 1, yy, threeB, zz, 0)
	mix(xy, 2, xy, 0, xy, 0)
	mix(yy, 8, yy, 0, yy, 0)
	mul(&p.z, yy, yz)
	mul(&p.x, xy, below)
	mul(zz, zz, yy)
	mul(&p.y, below, above)
	mix(&p.y, 1, &p.y, threeB, zz, 0)
}

// add adds the addend.
func (r *keyReader) add() {
	p, q, s := &r.sum, &r.addend, &r.terms
	xx, yy, zz, xy, yz, xz, below, above, t := &s[0], &s[1], &s[2], &s[3], &s[4], &s[5], &s[6], &s[7], &s[8]
	sum := func(out, a, b *fp, k int, c, d *fp) { // a b + k c d
		mul(out, a, b)
		mul(t, c, d)
		mix(out, 1, out, k, t, 2*max(0, -k))
	}
	mul(xx, &p.x, &q.x)
	mul(yy, &p.y, &q.y)
	mul(zz, &p.z, &q.z)
	sum(xy, &p.x, &q.y, 1, &p.y, &q.x)
	sum(yz, &p.y, &q.z, 1, &p.z, &q.y)
	sum(xz, &p.x, &q.z, 1, &p.z, &q.x)
	mix(below, 1, yy, -threeB, zz, 2*threeB)
	mix(above, 1, yy, threeB, zz, 0)
	sum(&p.x, xy, below, -threeB, yz, xz)
	sum(&p.y, above, below, 3*threeB, xx, xz)
	sum(&p.z, yz, above, 3, xx, xy)
}
