package ifma

import "sync"

// Most collectors check one or two signatures at a time, so here the lanes are not those of eight checks.
// Lane k holds the coefficient of w^k of one element of Fp12, and the last two lanes are idle. All values are public.

const (
	degree = 6
	// Checks is how many Miller loops share the work on their lines.
	Checks = Lanes / 2
)

// tower has room for the arithmetic of Fp12.
type tower struct {
	terms   [degree]fp2 // each fills its lanes
	scratch [10]fp2
}

// pairs has a point of each group in each lane, on its way through a Miller loop.
type pairs struct {
	point     point
	line      line
	minusX, y fp
}

type miller struct {
	tower
	pairs
	products [Checks]fp2
}

var millers = sync.Pool{New: func() any { return new(miller) }}

// fromLane[k] fills all lanes from lane k. raised[k] multiplies by w^k, with the second source times 1 + i.
var fromLane, raised = func() (fromLane, raised [Lanes]vector) {
	for k := range uint64(Lanes) {
		fromLane[k] = everyLane(k)
		for lane := range uint64(degree) {
			if raised[k][lane] = lane - k; lane < k {
				raised[k][lane] += other + degree
			}
		}
	}
	return fromLane, raised
}()

func (z *fp2) spread(a *fp2, lane int) { shuffle(z, a, a, &fromLane[lane]) }

func (z *fp2) load12(f *Fp12) { z.load(func(k int) *Fp2 { return &f[k%2][k/2%3] }) }

func (z *fp2) unload12(f *Fp12) {
	var idle Fp2
	z.unload(func(k int) *Fp2 {
		if k >= degree {
			return &idle
		}
		return &f[k%2][k/2]
	})
}

// timesTerms multiplies f by the sum of each term times w to its power.
func (t *tower) timesTerms(f *fp2, powers ...int) {
	var factors [2 * degree]*fp2
	wrapped := &t.scratch[degree]
	wrapped.twist(1, f)
	for k, power := range powers {
		shuffle(&t.scratch[k], f, wrapped, &raised[power])
		factors[2*k], factors[2*k+1] = &t.scratch[k], &t.terms[k]
	}
	f.mul(factors[:2*len(powers)]...)
}

// squareFactors has four products for each coefficient of a square. A left factor from the second source is doubled,
// and a right one is times 1 + i, where the powers pass w^5.
var squareFactors = [4][2]vector{
	{{0, other + 0, other + 0, other + 0, other + 0, other + 0}, {0, 1, 2, 3, 4, 5}},
	{{other + 1, other + 2, 1, other + 1, other + 1, other + 1}, {other + 5, other + 5, 1, 2, 3, 4}},
	{{other + 2, 3, other + 3, 4, 2, 2}, {other + 4, other + 4, other + 5, other + 5, 2, 3}},
	{{3, 3, 4, 4, 5, 2}, {other + 3, other + 4, other + 4, other + 5, other + 5, 3}},
}

func (t *tower) square(f *fp2) {
	s := &t.scratch
	doubled, wrapped := &s[8], &s[9]
	doubled.scale(2, f)
	wrapped.twist(1, f)
	for k := range squareFactors {
		shuffle(&s[2*k], f, doubled, &squareFactors[k][0])
		shuffle(&s[2*k+1], f, wrapped, &squareFactors[k][1])
	}
	f.mul(&s[0], &s[1], &s[2], &s[3], &s[4], &s[5], &s[6], &s[7])
}

// The shuffles of squareCyclotomic.
var (
	swapHalves   = vector{3, 4, 5, 0, 1, 2}
	upperOther   = vector{0, 1, 2, other + 3, other + 4, other + 5}
	oddOther     = vector{0, other + 1, 2, other + 3, 4, other + 5}
	firstOther   = vector{0, other + 1, 2, 3, 4, 5}
	mixedProduct = vector{0, 0, 1, 0, 2, 0}
	plainProduct = vector{3, 5, 4, 3, 5, 4}
)

// squareCyclotomic follows Granger and Scott, "Faster squaring in the cyclotomic subgroup of sixth degree extensions"
// (2010). It squares a + b w^3 for the three pairs of coefficients a = f[k] and b = f[k + 3], with two products each.
func (t *tower) squareCyclotomic(f *fp2) {
	s := &t.scratch
	b, x, y, products, ab, twisted, even, odd := &s[0], &s[1], &s[2], &s[3], &s[4], &s[5], &s[6], &s[7]
	shuffle(b, f, f, &swapHalves)
	y.twist(1, b)
	x.add(f, b)
	y.add(y, f)
	shuffle(x, x, f, &upperOther)
	shuffle(y, y, b, &upperOther)
	products.mul(y, x) // (a + b) (a + (1 + i) b), and then a b

	// Lanes 0, 2 and 4 get 3 (a^2 + (1 + i) b^2) - 2f. Lanes 3, 5 and 1 get 6ab + 2f, the last with 1 + i.
	shuffle(ab, products, products, &plainProduct)
	shuffle(even, products, products, &mixedProduct)
	twisted.twist(1, ab)
	even.mix(3, even, -2, f, 4)
	x.add(ab, twisted)
	shuffle(odd, ab, twisted, &firstOther)
	even.mix(1, even, -3, x, 24)
	odd.mix(6, odd, 2, f, 0)
	shuffle(f, even, odd, &oddOther)
	shrink(&f.re)
	shrink(&f.im)
}

// PowerZ raises an element of the cyclotomic subgroup to Z.
func PowerZ(out, base *Fp12) {
	m := millers.Get().(*miller)
	defer millers.Put(m)
	f := &m.products[0]
	f.load12(base)
	for k := range m.terms {
		m.terms[k].spread(f, k)
	}
	for bit := 62; bit >= 0; bit-- {
		if m.squareCyclotomic(f); Z>>bit&1 == 1 {
			m.timesTerms(f, 0, 1, 2, 3, 4, 5)
		}
	}
	f.unload12(out)
}

func (m *pairs) begin(p func(lane int) *G1, q func(lane int) *G2) {
	m.point.beginAt(q)
	m.y.load(func(lane int) *Fp { return &p(lane).Y })
	m.minusX.load(func(lane int) *Fp { return &p(lane).X })
	mix(&m.minusX, -1, &m.minusX, 0, &m.minusX, 2)
}

// chord gives the line through the point and its addend.
func (m *pairs) chord() {
	p, q, l, minusY := &m.point, &m.point.addend, &m.line, &m.point.scratch[0]
	l.ofX.mul(&q.y, &p.z)
	l.ofY.mul(&q.x, &p.z)
	l.ofX.mix(1, &p.y, -1, &l.ofX, 2)
	l.ofY.mix(1, &p.x, -1, &l.ofY, 2)
	minusY.mix(-1, &q.y, 0, &q.y, 2)
	l.constant.mul(&l.ofX, &q.x, &l.ofY, minusY)
}

// evaluate puts the point of G1 into the line.
func (m *pairs) evaluate() {
	l := &m.line
	mul(&l.ofX.re, &l.ofX.re, &m.minusX)
	mul(&l.ofX.im, &l.ofX.im, &m.minusX)
	mul(&l.ofY.re, &l.ofY.re, &m.y)
	mul(&l.ofY.im, &l.ofY.im, &m.y)
}

// timesLines multiplies each product by the values of its two lines.
func (m *miller) timesLines(products []fp2) {
	m.evaluate()
	l := &m.line
	for k := range products {
		for lane := k; lane < Lanes; lane += Checks {
			m.terms[0].spread(&l.constant, lane)
			m.terms[1].spread(&l.ofX, lane)
			m.terms[2].spread(&l.ofY, lane)
			m.timesTerms(&products[k], 0, 2, 3)
		}
	}
}

// Miller gives e(generator, signature) e(key, digest) for each of up to Checks signatures, but for the final
// exponentiation and a conjugation. It also gives what TimesZ would, since the loop works that out on its way.
func Miller(out *[Checks]Fp12, timesZ *[Lanes]Jacobian, generator *G1, digest *G2, signed []Signed) {
	m := millers.Get().(*miller)
	defer millers.Put(m)
	var ps [Lanes]*G1
	var qs [Lanes]*G2
	for k := range Checks {
		s := &signed[k%len(signed)]
		ps[k], qs[k] = generator, &s.Signature
		ps[Checks+k], qs[Checks+k] = &s.Key, digest
	}
	m.begin(func(lane int) *G1 { return ps[lane] }, func(lane int) *G2 { return qs[lane] })

	products := m.products[:len(signed)]
	for k := range products {
		products[k].load12(&Fp12{{one}})
	}
	for bit := 62; bit >= 0; bit-- {
		for k := range products {
			m.square(&products[k])
		}
		m.point.double(&m.line)
		if m.timesLines(products); Z>>bit&1 == 1 {
			m.chord()
			m.point.add()
			m.timesLines(products)
		}
	}
	m.point.unload(timesZ)
	for k := range products {
		products[k].unload12(&out[k])
	}
}
