package ifma

import "sync"

// A check of hundreds of keys wants only the product of their Miller loops. So here each lane has an element of Fp12 of
// its own, and no lane is idle. All values are public.

// Rounds is how many pairs share the squarings in one lane.
const Rounds = 4

// wide has the coefficients of the powers of w.
type wide [degree]fp2

type product struct {
	pairs            [Rounds]pairs
	values           [2]wide // the last and the next, in turns
	doubled, wrapped wide
}

var wides = sync.Pool{New: func() any { return new(product) }}

// square sets next to the square of f. A power past w^5 brings a factor of 1 + i.
func (m *product) square(next, f *wide) {
	for k := range f {
		m.doubled[k].scale(2, &f[k])
		m.wrapped[k].twist(1, &f[k])
	}
	for k := range next {
		var factors [8]*fp2
		count := 0
		for i := range degree {
			j := (k + degree - i) % degree
			if j < i {
				continue
			}
			left, right := &f[i], &f[j]
			if i < j {
				left = &m.doubled[i]
			}
			if i+j >= degree {
				right = &m.wrapped[j]
			}
			factors[count], factors[count+1], count = left, right, count+2
		}
		next[k].mul(factors[:count]...)
	}
}

// timesLine sets next to f times the value of a line.
func (m *product) timesLine(next, f *wide, l *line) {
	for k := degree - 3; k < degree; k++ {
		m.wrapped[k].twist(1, &f[k])
	}
	below := func(k, power int) *fp2 {
		if k < power {
			return &m.wrapped[k+degree-power]
		}
		return &f[k-power]
	}
	for k := range next {
		next[k].mul(&f[k], &l.constant, below(k, 2), &l.ofX, below(k, 3), &l.ofY)
	}
}

// MillerProduct gives factors whose product is that of each e(key, digest), but for the final exponentiation and a
// conjugation. It takes a multiple of Lanes pairs, and at most Rounds times as many.
func MillerProduct(out *[Lanes]Fp12, keys []G1, digests []G2) {
	m := wides.Get().(*product)
	defer wides.Put(m)
	all := m.pairs[:len(keys)/Lanes]
	for round := range all {
		first := round * Lanes
		all[round].begin(func(lane int) *G1 { return &keys[first+lane] }, func(lane int) *G2 { return &digests[first+lane] })
	}
	f, next := &m.values[0], &m.values[1]
	*f = wide{}
	f[0].load(func(int) *Fp2 { return &one })
	timesLine := func(p *pairs) {
		p.evaluate()
		m.timesLine(next, f, &p.line)
		f, next = next, f
	}
	for bit := 62; bit >= 0; bit-- {
		m.square(next, f)
		f, next = next, f
		for round := range all {
			p := &all[round]
			p.point.double(&p.line)
			if timesLine(p); Z>>bit&1 == 1 {
				p.chord()
				p.point.add()
				timesLine(p)
			}
		}
	}
	for k := range f {
		f[k].unload(func(lane int) *Fp2 { return &out[lane][k%2][k/2] })
	}
}
