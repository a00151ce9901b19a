package tbls

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// committee is a key dealt to 3f+1 members, who have all signed.
type committee struct {
	*testing.T
	f, n, threshold int
	public          PublicKey
	whole           Signature
	partials        []Partial
}

func newCommittee(t *testing.T, f int) committee {
	key := newKey(t, byte(f))
	partials, _ := deal(t, key, 3*f+1, 2*f+1)
	return committee{t, f, 3*f + 1, 2*f + 1, key.PublicKey(), key.Sign(digest), partials}
}

func eachCommittee(t *testing.T, test func(committee)) {
	for f := 1; 3*f+1 <= MaxReconciled; f++ {
		t.Run(fmt.Sprint(3*f+1), func(t *testing.T) {
			t.Parallel()
			test(newCommittee(t, f))
		})
	}
}

// shifted returns the partials with offset(x) added to those at xs.
func (c committee) shifted(xs []int, offset func(x int) *blst.P2) []Partial {
	partials := slices.Clone(c.partials)
	for _, x := range xs {
		partials[x-1].Point = Point(offset(x).Add(partials[x-1].Point.affine()).Serialize())
	}
	return partials
}

// others returns the positions that are not in xs.
func (c committee) others(xs []int) []int {
	return slices.DeleteFunc(subsets(c.n, c.n)[0], func(x int) bool { return slices.Contains(xs, x) })
}

// along gives the Byzantine members' best offsets: multiples of p on a polynomial that is 0 at as many honest positions as its degree allows.
func along(p *blst.P2, roots []int) func(x int) *blst.P2 {
	return func(x int) *blst.P2 {
		y := big.NewInt(1)
		for _, root := range roots {
			y.Mul(y, big.NewInt(int64(x-root)))
		}
		return times(p, y)
	}
}

// times doubles and adds, because blst's own multiplication takes short cuts that hold only inside the subgroup.
func times(p *blst.P2, k *big.Int) *blst.P2 {
	sum, size := new(blst.P2), new(big.Int).Abs(k)
	for i := size.BitLen() - 1; i >= 0; i-- {
		if sum = sum.Add(sum); size.Bit(i) == 1 {
			sum.AddAssign(p)
		}
	}
	if k.Sign() < 0 {
		return new(blst.P2).Sub(sum)
	}
	return sum
}

func isInfinity(p *blst.P2) bool { return Point(p.Serialize()) == infinity }

// curveOrder returns the cofactor of G2 and the number of points on its curve, from the parameter of BLS12-381.
func curveOrder() (cofactor, points *big.Int) {
	at := func(coefficients ...int64) *big.Int {
		y, z := new(big.Int), new(big.Int).Neg(new(big.Int).SetUint64(0xd201000000010000))
		for _, c := range coefficients {
			y.Mul(y, z).Add(y, big.NewInt(c))
		}
		return y
	}
	cofactor = new(big.Int).Div(at(1, -4, 5, 0, -4, 6, -4, -4, 13), big.NewInt(9))
	return cofactor, new(big.Int).Mul(cofactor, at(1, 0, -1, 0, 1))
}

var smallOrders = []int64{13, 23, 2713, 11953, 262069}

// pointOfOrder returns a point outside the subgroup whose order is this prime.
func pointOfOrder(t testing.TB, order int64) *blst.P2 {
	t.Helper()
	_, rest := curveOrder()
	prime := big.NewInt(order)
	for new(big.Int).Mod(rest, prime).Sign() == 0 {
		rest.Div(rest, prime)
	}
	stray := expand(outsideSubgroup())
	p := times(new(blst.P2).Add(stray.affine()), rest)
	if isInfinity(p) || !isInfinity(times(p, prime)) || p.ToAffine().InG2() {
		t.Fatalf("found no point of order %d", order)
	}
	return p
}

func TestSmallestOrderOutsideTheSubgroupIsMaxReconciled(t *testing.T) {
	rest, _ := curveOrder()
	var factors []int64
	for d := int64(2); d < 300_000; d++ {
		for new(big.Int).Mod(rest, big.NewInt(d)).Sign() == 0 {
			factors = append(factors, d)
			rest.Div(rest, big.NewInt(d))
		}
	}
	if !slices.Equal(slices.Compact(factors), smallOrders) || !rest.ProbablyPrime(8) || factors[0] < MaxReconciled {
		t.Errorf("the cofactor is %v times %v", factors, rest)
	}
}

func TestReconcileTakesTruePartialsInAnyOrder(t *testing.T) {
	eachCommittee(t, func(c committee) {
		for range c.n {
			c.partials = append(c.partials[1:], c.partials[0])
			if got, ok := reconcileAll(c.partials, c.threshold); !ok || got != c.whole {
				c.Fatalf("starting at x = %d: got %v, %v", c.partials[0].X, got, ok)
			}
		}
	})
}

func TestReconcileNeedsEachPositionOnce(t *testing.T) {
	c := newCommittee(t, 1)
	last := func(x int, p Point) []Partial { return append(c.partials[:3:3], Partial{x, p}) }
	for name, partials := range map[string][]Partial{
		"none":           nil,
		"none to spare":  c.partials[:3],
		"one twice":      last(3, c.partials[2].Point),
		"position 0":     last(0, c.partials[3].Point),
		"a gap":          last(5, c.partials[3].Point),
		"no curve point": last(4, Point{}),
	} {
		if _, ok := reconcileAll(partials, c.threshold); ok {
			t.Errorf("%s: accepted", name)
		}
	}
	for _, threshold := range []int{-1, 0, 2, 4} {
		if _, ok := reconcileAll(c.partials, threshold); ok {
			t.Errorf("threshold %d: accepted", threshold)
		}
	}
}

func TestReconcileRefusesUpToFFalsePartials(t *testing.T) {
	tier.Slow(t)
	strays := []*blst.P2{blst.P2Generator(), pointOfOrder(t, 13), pointOfOrder(t, 23), pointOfOrder(t, 2713)}
	eachCommittee(t, func(c committee) {
		for size := 1; size <= c.f; size++ {
			for _, byzantine := range subsets(c.n, size) {
				honest := c.others(byzantine)
				var lies [][]Partial
				for _, p := range strays {
					lies = append(lies,
						c.shifted(byzantine, along(p, nil)),
						c.shifted(byzantine, along(p, honest[:c.threshold-1])),
						c.shifted(byzantine, along(p, honest[len(honest)-c.threshold+1:])))
				}
				for _, p := range []Point{infinity, {}, expand(c.whole), c.partials[honest[0]-1].Point} {
					partials := slices.Clone(c.partials)
					for _, x := range byzantine {
						partials[x-1].Point = p
					}
					lies = append(lies, partials)
				}
				for i, partials := range lies {
					if _, ok := reconcileAll(partials, c.threshold); ok {
						c.Fatalf("lie %d at %v passed", i, byzantine)
					}
				}
			}
		}
	})
}

// The attack above is a real one: it works with one Byzantine member more.
func TestReconcileIsFooledByFPlusOne(t *testing.T) {
	p := pointOfOrder(t, 13)
	eachCommittee(t, func(c committee) {
		byzantine := c.others(subsets(c.threshold-1, c.threshold-1)[0])
		got, ok := reconcileAll(c.shifted(byzantine, along(p, c.others(byzantine))), c.threshold)
		if !ok || got == c.whole || Verify(c.public, digest, got) {
			c.Errorf("got %v, %v", got, ok)
		}
	})
}

// With 16 members, positions 14 to 16 are 1 to 3 again for a point of order 13. Three Byzantine members, fewer than f,
// then put every partial on one polynomial whose value at 0 is false. That is why Reconcile stops at 13.
func TestBeyondMaxReconciledFewerThanFLiarsWouldPass(t *testing.T) {
	c := newCommittee(t, 5)
	partials := c.shifted([]int{11, 12, 13}, along(pointOfOrder(t, 13), subsets(10, 10)[0]))
	row := make([]blst.P2, c.n)
	for i := range row {
		partials[i].read(&row[i])
	}
	for range c.threshold {
		for i := range len(row) - 1 {
			row[i].SubAssign(&row[i+1])
		}
		row = row[:len(row)-1]
	}
	if slices.ContainsFunc(row, func(p blst.P2) bool { return !isInfinity(&p) }) {
		t.Error("the equations caught them")
	}
	if _, ok := reconcileAll(partials, c.threshold); ok {
		t.Error("16 partials were reconciled")
	}
}

// A point of small order may drop out of the weighted sum, and then no harm is done. Otherwise the sum must not verify.
func TestCombineAndVerifyTakeNoSignatureButTheTrueOne(t *testing.T) {
	strays := []*blst.P2{pointOfOrder(t, 13), pointOfOrder(t, 23), pointOfOrder(t, 2713)}
	eachCommittee(t, func(c committee) {
		sets, refused := subsets(c.n, c.threshold), 0
		for i := 0; i < len(sets); i += 1 + len(sets)/20 {
			byzantine, honest := sets[i][:c.f], sets[i][c.f:]
			for _, p := range strays {
				for _, roots := range [][]int{nil, honest, append([]int{0}, honest...)} {
					got, err := Combine(pick(c.shifted(byzantine, along(p, roots)), sets[i]))
					valid, batch := Verify(c.public, digest, got), VerifyBatch(digest, []Claim{{c.public, got}, {c.public, c.whole}})
					if err != nil || valid != (got == c.whole) || batch[0] != valid {
						c.Fatalf("Byzantine members %v of %v: true %v, valid %v, in a batch %v, error %v", byzantine, sets[i], got == c.whole, valid, batch[0], err)
					}
					if !valid {
						refused++
					}
				}
			}
		}
		if refused == 0 {
			c.Error("no lie had any effect")
		}
	})
}

// FuzzPoint holds every reader of a Point to one verdict, and a partial to one encoding.
func FuzzPoint(f *testing.F) {
	shares, err := Split(newKey(f, 1), 4, 3, seeded(2))
	if err != nil {
		f.Fatal(err)
	}
	var partials []Partial
	for k, share := range shares {
		partials = append(partials, Partial{k + 1, share.SignPartial(digest)})
	}
	good, compressed := partials[3].Point, partials[3].Point.Compress()
	for _, seed := range [][]byte{nil, good[:], compressed[:], infinity[:], {0xc0}, {0x40, 191: 1}, {0x20}, pointOfOrder(f, 13).Serialize()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var p Point
		copy(p[:], b)
		all := append(partials[:3:3], Partial{4, p})
		if _, ok := reconcileAll(all, 3); ok != (p == good) {
			t.Errorf("reconciled: %v", ok)
		}
		_, err := Combine(all[1:])
		if s := p.Compress(); (err == nil) != (s != Signature{}) || err == nil && expand(s) != p {
			t.Errorf("compresses to %v, and combines with error %v", s, err)
		}
	})
}
