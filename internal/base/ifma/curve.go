package ifma

import "sync"

// The formulas are those of Renes, Costello and Batina, "Complete addition formulas for prime order elliptic curves"
// (2016). The twisted curve y^2 = x^3 + b has an odd number of points, so they hold for every pair of points.

// Z is the size of the curve's parameter, which is negative.
const Z uint64 = 0xd201000000010000

const threeB = 12 // times 1 + i

type affine struct{ x, y fp2 }

// line has the value constant - ofX x w^2 + ofY y w^3 at the point (x, y).
type line struct{ constant, ofX, ofY fp2 }

// point is (x / z, y / z), with each coordinate under 2p.
type point struct {
	x, y, z fp2
	addend  affine
	scratch [8]fp2
}

// Values live on the heap, which aligns each vector to a cache line. The stack would not.
var points = sync.Pool{New: func() any { return new(point) }}

// begin sets p to its addend.
func (p *point) begin() {
	p.x, p.y = p.addend.x, p.addend.y
	p.z.load(func(int) *Fp2 { return &one })
}

func (p *point) beginAt(source func(lane int) *G2) {
	p.addend.x.load(func(lane int) *Fp2 { return &source(lane).X })
	p.addend.y.load(func(lane int) *Fp2 { return &source(lane).Y })
	p.begin()
}

// double also gives the tangent at p, unless that is nil.
func (p *point) double(tangent *line) {
	s := &p.scratch
	yy, zz, yz, xy, u, below, above := &s[0], &s[1], &s[2], &s[3], &s[4], &s[5], &s[6]
	zz.square(&p.z)
	yy.square(&p.y)
	u.twist(threeB, zz)
	yz.mul(&p.y, &p.z)
	xy.mul(&p.x, &p.y)
	if tangent != nil {
		tangent.ofX.square(&p.x)
		tangent.constant.mix(1, yy, -1, u, 72)
		tangent.ofY.scale(2, yz)
		tangent.ofX.scale(3, &tangent.ofX)
	}
	below.mix(1, yy, -3, u, 216)
	above.add(yy, u)
	xy.scale(2, xy)
	yy.scale(8, yy)
	p.z.mul(yy, yz)
	p.y.mul(below, above, yy, u)
	p.x.mul(xy, below)
}

// add adds the addend.
func (p *point) add() {
	q, s := &p.addend, &p.scratch
	xx, yy, xy, yz, xz, u, below, above := &s[0], &s[1], &s[2], &s[3], &s[4], &s[5], &s[6], &s[7] // xy is x1 y2 + x2 y1
	xy.mul(&p.x, &q.y, &p.y, &q.x)
	xz.mul(&p.z, &q.x)
	yz.mul(&p.z, &q.y)
	yy.mul(&p.y, &q.y)
	xx.mul(&p.x, &q.x)
	u.twist(threeB, &p.z)
	xz.add(xz, &p.x)
	yz.add(yz, &p.y)
	below.mix(1, yy, -1, u, 72)
	above.add(yy, u)
	u.twist(threeB, xz)
	xx.scale(3, xx)
	minusYZ := xz
	minusYZ.mix(-1, yz, 0, yz, 4)
	p.x.mul(xy, below, minusYZ, u)
	p.y.mul(above, below, xx, u)
	p.z.mul(yz, above, xx, xy)
}

// unload uses p up.
func (p *point) unload(out *[Lanes]Jacobian) {
	p.x.mul(&p.x, &p.z)
	p.y.mul(&p.y, &p.z)
	p.y.mul(&p.y, &p.z)
	p.x.unload(func(lane int) *Fp2 { return &out[lane].X })
	p.y.unload(func(lane int) *Fp2 { return &out[lane].Y })
	p.z.unload(func(lane int) *Fp2 { return &out[lane].Z })
}

// Signed is a key, and what is said to be its signature.
type Signed struct {
	Key       G1
	Signature G2
}

// TimesZ multiplies each of up to Lanes signatures by Z.
func TimesZ(out *[Lanes]Jacobian, signed []Signed) {
	p := points.Get().(*point)
	defer points.Put(p)
	p.beginAt(func(lane int) *G2 { return &signed[lane%len(signed)].Signature })
	for bit := 62; bit >= 0; bit-- {
		if p.double(nil); Z>>bit&1 == 1 {
			p.add()
		}
	}
	p.unload(out)
}
