// Package ifma does the arithmetic of BLS12-381 in the eight lanes of AVX-512 IFMA, for package tbls.
//
// Only the kernels compute on field elements. They keep those in vector registers, and so no branch and no address can
// depend on one. The Go code only copies them, and says which kernel comes next.
package ifma

import "golang.org/x/sys/cpu"

//go:generate sh -c "go run generate.go > kernels_amd64.s"

// Available says whether this processor can run the package. GODEBUG=cpu.avx512f=off makes it false.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512IFMA

// Lanes is how many values each step works on.
const Lanes = 8

const (
	limbs, words = 8, 6
	other        = Lanes // see shuffle
	mostFactor   = 1024  // times p
)

// These are laid out as blst's types are, in Montgomery form with R = 2^384.
type (
	// Fp is an element of the base field.
	Fp [words]uint64
	// Fp2 is a real part and an imaginary one.
	Fp2 [2]Fp
	// Fp12 has the coefficients of the even powers of w, and then those of the odd ones. w^6 is 1 + i.
	Fp12 [2][3]Fp2
	// G1 is a finite point of the curve.
	G1 struct{ X, Y Fp }
	// G2 is a finite point of the twisted curve.
	G2 struct{ X, Y Fp2 }
	// Jacobian is the point (X / Z^2, Y / Z^3) of the twisted curve.
	Jacobian struct{ X, Y, Z Fp2 }
)

type vector [Lanes]uint64

// fp is a value for each lane, in limbs of 52 bits, and in Montgomery form with R = 2^416.
//
// R is over 2^35 p, so no sum or difference is reduced. A product is under 2p, and a difference adds the multiple of p
// that its caller names as room. No bound depends on the data, so a test proves them all by following one run.
type fp [limbs]vector

type fp2 struct{ re, im fp }

func everyLane(x uint64) vector { return vector{x, x, x, x, x, x, x, x} }

func constant(values ...uint64) *fp {
	c := new(fp)
	for i, limb := range values {
		c[i] = everyLane(limb)
	}
	return c
}

var (
	twoTo448 = constant(0x7fde37dba9366, 0x4e27525bc342b, 0x1f5b1e9778489, 0xb872b2b91b9dc, 0xb206f497dfcaf, 0x4137cc89a9b0b, 0xd9d20d7e39959, 0x411c)
	twoTo384 = constant(0x900000002fffd, 0xbc40c0002760, 0x3c758baebf400, 0x57455f4898575, 0xd77ce58537052, 0x71a97a256ec6, 0xec3fa80e4935c, 0x15f65)
	one      = Fp2{{0x760900000002fffd, 0xebf4000bc40c0002, 0x5f48985753c758ba, 0x77ce585370525745, 0x5c071a97a256ec6d, 0x15f65ec3fa80e493}}
)

func (z *fp) load(source func(lane int) *Fp) {
	var w [words]vector
	for lane := range Lanes {
		for i, word := range source(lane) {
			w[i][lane] = word
		}
	}
	fromWords(z, &w)
	mul(z, z, twoTo448)
}

// unload uses z up.
func (z *fp) unload(target func(lane int) *Fp) {
	var w [words]vector
	mul(z, z, twoTo384)
	toWords(&w, z)
	for lane := range Lanes {
		*target(lane) = Fp{w[0][lane], w[1][lane], w[2][lane], w[3][lane], w[4][lane], w[5][lane]}
	}
}

func (z *fp2) load(source func(lane int) *Fp2) {
	z.re.load(func(lane int) *Fp { return &source(lane)[0] })
	z.im.load(func(lane int) *Fp { return &source(lane)[1] })
}

func (z *fp2) unload(target func(lane int) *Fp2) {
	z.re.unload(func(lane int) *Fp { return &target(lane)[0] })
	z.im.unload(func(lane int) *Fp { return &target(lane)[1] })
}

// mul sets z to a b + c d + ...
func (z *fp2) mul(factors ...*fp2) { dot(z, &factors[0], len(factors)/2) }

// square takes an a under 2p, which is not z.
func (z *fp2) square(a *fp2) {
	mix(&z.re, 1, &a.re, 1, &a.im, 0)
	mix(&z.im, 1, &a.re, -1, &a.im, 2)
	mul(&z.re, &z.re, &z.im)
	mix(&z.im, 1, &a.re, 1, &a.re, 0)
	mul(&z.im, &z.im, &a.im)
}

// mix sets z to j a + k b.
func (z *fp2) mix(j int, a *fp2, k int, b *fp2, room int) {
	mix(&z.re, j, &a.re, k, &b.re, room)
	mix(&z.im, j, &a.im, k, &b.im, room)
}

func (z *fp2) add(a, b *fp2)       { z.mix(1, a, 1, b, 0) }
func (z *fp2) scale(k int, a *fp2) { z.mix(k, a, 0, a, 0) }

// twist sets z to k (1 + i) a, for an a under 4p, which is not z.
func (z *fp2) twist(k int, a *fp2) {
	mix(&z.re, k, &a.re, -k, &a.im, 4*k)
	mix(&z.im, k, &a.re, k, &a.im, 0)
}
