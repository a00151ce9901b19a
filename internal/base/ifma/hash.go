package ifma

import "sync"

// UniformBytes is how many bytes of a hash make one point.
const UniformBytes = 128

type mapper struct {
	rooter
	u, zuu, x, y, g, s, t fp2
	m, n                  fp
}

var mappers = sync.Pool{New: func() any { return new(mapper) }}

// MapToCurve is hash_to_field's reduction and then map_to_curve, of RFC 9380, for G2.
//
// The bytes must come from a hash. A few of all 2^761 elements would divide by zero here, and nobody can find a message
// that gives one.
func MapToCurve(out *[Lanes]Jacobian, uniform func(lane int) *[UniformBytes]byte) {
	m := mappers.Get().(*mapper)
	defer mappers.Put(m)
	for i, part := range []*fp{&m.u.re, &m.u.im} {
		m.m.read(func(lane int) []byte { return uniform(lane)[64*i:][:32] })
		m.n.read(func(lane int) []byte { return uniform(lane)[64*i+32:][:32] })
		mul(&m.m, &m.m, &known().rTimes256Bits)
		mul(&m.n, &m.n, &known().r)
		mix(part, 1, &m.m, 1, &m.n, 0)
	}
	m.findX()
	m.findY()
	m.unload(out)
}

// curve sets g to x^3 + a x + b.
func (m *mapper) curve() {
	m.g.mul(&m.x, &m.x)
	m.g.add(&m.g, &known().a)
	m.g.mul(&m.g, &m.x)
	m.g.add(&m.g, &known().b)
}

// findX takes the one of the simplified SWU map's two candidates whose g is a square. It leaves a root of g's norm in s.re.
func (m *mapper) findX() {
	k := known()
	m.zuu.mul(&m.u, &m.u)
	m.zuu.mul(&m.zuu, &k.z)
	m.t.add(&m.zuu, &k.unit)
	m.t.mul(&m.t, &m.zuu)
	m.norm(&m.n, &m.t)
	m.inverseRoot(&m.m, &m.n)
	mul(&m.m, &m.m, &m.m)
	mul(&m.m, &m.m, &m.m)
	mul(&m.m, &m.m, &m.n) // the norm's inverse
	mix(&m.t.im, -1, &m.t.im, 0, &m.t.im, 2)
	mul(&m.t.re, &m.t.re, &m.m)
	mul(&m.t.im, &m.t.im, &m.m)
	m.t.add(&m.t, &k.unit)
	m.x.mul(&m.t, &k.start)

	// An element is a square just if its norm is.
	m.curve()
	m.norm(&m.n, &m.g)
	m.inverseRoot(&m.s.re, &m.n)
	mul(&m.s.re, &m.s.re, &m.n)
	mul(&m.m, &m.s.re, &m.s.re)
	mix(&m.m, 1, &m.m, -1, &m.n, 4)
	isSquare := m.zeros(&m.m)

	// The other candidate is zuu x, and its g is zuu^3 times ours. The norm of z is 5, and s^2 was minus that of our g.
	m.norm(&m.m, &m.zuu)
	m.norm(&m.n, &m.u)
	mul(&m.m, &m.m, &m.n)
	mul(&m.m, &m.m, &k.rootMinus5)
	mul(&m.t.re, &m.m, &m.s.re)
	m.s.pick(isSquare, &m.s, &m.t)
	m.t.mul(&m.x, &m.zuu)
	m.x.pick(isSquare, &m.x, &m.t)
	m.curve()
}

// findY sets y to the root of g that has u's sign. One of its two parts is a root of h or of -h, for h = (g.re + s.re) / 2.
func (m *mapper) findY() {
	h, inverse := &m.n, &m.m
	mix(h, 1, &m.g.re, 1, &m.s.re, 0)
	mul(h, h, &known().half)
	m.inverseRoot(inverse, h)
	mul(&m.y.re, h, inverse)
	mul(&m.y.im, &m.g.im, inverse)
	mul(&m.y.im, &m.y.im, &known().half)
	m.t.re = m.y.im
	mix(&m.t.im, -1, &m.y.re, 0, &m.y.re, 2)
	mul(&m.m, &m.y.re, &m.y.re)
	mix(&m.m, 1, &m.m, -1, h, 2)
	m.y.pick(m.zeros(&m.m), &m.y, &m.t)

	ofU, agrees := m.odds(&m.u), m.odds(&m.y)
	for lane := range agrees {
		agrees[lane] = agrees[lane] == ofU[lane]
	}
	m.t.mix(-1, &m.y, 0, &m.y, 2)
	m.y.pick(agrees, &m.y, &m.t)
}

// unload takes the point through the isogeny, by Vélu's formulas. With d = x - kernel, that gives
// ((x d^2 + v d + w) / (3d)^2, -y (d^3 - v d - 2w) / (3d)^3).
func (m *mapper) unload(out *[Lanes]Jacobian) {
	k, d, dd, vd := known(), &m.u, &m.s, &m.t
	d.mix(1, &m.x, -1, &k.kernel, 1)
	dd.mul(d, d)
	vd.mul(d, &k.v)
	vd.add(vd, &k.w)
	m.x.mul(&m.x, dd)
	m.x.add(&m.x, vd)
	m.g.mul(dd, d)
	vd.add(vd, &k.w)
	m.g.mix(1, vd, -1, &m.g, 2)
	m.y.mul(&m.y, &m.g)
	d.scale(3, d)
	m.x.unload(func(lane int) *Fp2 { return &out[lane].X })
	m.y.unload(func(lane int) *Fp2 { return &out[lane].Y })
	d.unload(func(lane int) *Fp2 { return &out[lane].Z })
}
