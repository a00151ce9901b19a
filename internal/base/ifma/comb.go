package ifma

// The shape of the comb, which tbls/comb.c explains.
const (
	Parts, Teeth, Spacing = 4, 6, 11
	Entries               = 1 << (Teeth - 1)
)

// column is one coordinate of a block's entries, by real or imaginary part, limb and entry.
type column [2][limbs][Entries / Lanes]vector

// Comb is a table of multiples of one point.
type Comb [Parts]struct{ x, y column }

// NewComb converts the table of tbls/comb.c.
func NewComb(blocks *[Parts][Entries]G2) *Comb {
	c := new(Comb)
	for b := range c {
		c[b].x.fill(func(entry int) *Fp2 { return &blocks[b][entry].X })
		c[b].y.fill(func(entry int) *Fp2 { return &blocks[b][entry].Y })
	}
	return c
}

func (c *column) fill(source func(entry int) *Fp2) {
	var some fp2
	for k := range Entries / Lanes {
		some.load(func(lane int) *Fp2 { return source(k*Lanes + lane) })
		for i := range limbs {
			c[0][i][k], c[1][i][k] = some.re[i], some.im[i]
		}
	}
}

// choice is what each lane takes from one block in one step.
type choice struct {
	entry vector
	sign  vector // for a shuffle of the entry and its negative
}

// choose reads every Spacing-th bit of a part. With its top tooth added, a sum is the negative of the opposite entry.
// This is the only Go code that computes on a secret. A test holds its machine code to having no branch and no index.
//
//go:noinline
func choose(part uint64) (entry, top uint64) {
	teeth := part&1 | part>>(Spacing-1)&2 | part>>(2*Spacing-2)&4 | part>>(3*Spacing-3)&8 | part>>(4*Spacing-4)&16
	top = part >> (5 * Spacing) & 1
	return (teeth ^ -top) & (Entries - 1), top
}

//go:noinline
func (c *choice) wipe() { *c = choice{} }

// Multiply is comb_multiply for Lanes scalars, which are split into their parts. It takes constant time.
func (c *Comb) Multiply(out *[Lanes]Jacobian, scalars *[Lanes][Parts]uint64) {
	p := points.Get().(*point)
	defer points.Put(p)
	q, negative := &p.addend, &p.scratch[0]
	var chosen choice
	for step := Spacing - 1; step >= 0; step-- {
		for b := range c {
			for lane := range uint64(Lanes) {
				entry, top := choose(scalars[lane][b] >> step)
				chosen.entry[lane], chosen.sign[lane] = entry, lane+top*other
			}
			lookUp(&q.y, &c[b].y, &chosen.entry)
			lookUp(&q.x, &c[b].x, &chosen.entry)
			negative.mix(-1, &q.y, 0, &q.y, 2)
			shuffle(&q.y, &q.y, negative, &chosen.sign)
			if step == Spacing-1 && b == 0 {
				p.begin()
			} else {
				p.add()
			}
		}
		if step > 0 {
			p.double(nil)
		}
	}
	p.unload(out)
	chosen.wipe()
	*p = point{}
}
