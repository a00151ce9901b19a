package tbls

import (
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math/big"
	"slices"
	"sync/atomic"

	blst "github.com/supranational/blst/bindings/go"
)

// maxShares keeps a product of positions within 64 bits.
const maxShares = 20

// Split deals n shares of key, any threshold of which can sign for it. Share k is the
// value at x = k+1 of a random polynomial whose value at 0 is the key.
func Split(key *SecretKey, n, threshold int, random io.Reader) ([]*SecretKey, error) {
	if threshold < 1 || threshold > n {
		return nil, fmt.Errorf("a threshold of %d is not between 1 and the %d shares", threshold, n)
	}
	polynomial := []*blst.Scalar{key.scalar}
	for len(polynomial) < threshold {
		coefficient, err := GenerateKey(random)
		if err != nil {
			return nil, err
		}
		defer coefficient.scalar.Zeroize()
		polynomial = append(polynomial, coefficient.scalar)
	}
	shares := make([]*SecretKey, n)
	for k := range shares {
		x, y := scalarOf(k+1), new(blst.Scalar)
		for _, coefficient := range slices.Backward(polynomial) {
			y.MulAssign(x)
			y.AddAssign(coefficient)
		}
		if !y.Valid() {
			return nil, errors.New("a share came out as zero: the source of randomness is broken")
		}
		shares[k] = &SecretKey{y}
	}
	return shares, nil
}

// Partial is the signature of the share at X.
type Partial struct {
	X     int
	Point Point
}

// read returns false if the bytes are no point of the curve.
func (p *Partial) read(into *blst.P2) bool {
	affine := p.Point.affine()
	if affine != nil {
		into.FromAffine(affine)
	}
	return affine != nil
}

// Combine interpolates partials at 0. With too few of them, or one that is false, it
// returns a signature that does not verify: the caller must check the result.
func Combine(partials []Partial) (Signature, error) {
	sum, err := combine(partials)
	if err != nil {
		return Signature{}, err
	}
	return Signature(sum.Compress()), nil
}

func combine(partials []Partial) (*blst.P2, error) {
	xs, points := make([]int, len(partials)), make([]blst.P2, len(partials))
	for i, p := range partials {
		if xs[i] = p.X; !p.read(&points[i]) {
			return nil, fmt.Errorf("the partial at x = %d is not a curve point", p.X)
		}
	}
	return interpolate(xs, points)
}

// CombineKeys interpolates the public keys of the shares at xs, at 0.
func CombineKeys(xs []int, keys []PublicKey) (PublicKey, error) {
	if len(xs) != len(keys) {
		return PublicKey{}, fmt.Errorf("%d positions for %d share keys", len(xs), len(keys))
	}
	points, err := readKeys(keys)
	if err != nil {
		return PublicKey{}, err
	}
	sum, err := interpolate(xs, points)
	if err != nil {
		return PublicKey{}, err
	}
	return PublicKey(sum.Compress()), nil
}

// group is blst's P1 or P2.
type group[P any] interface {
	*P
	AddAssign(any) *P
	SubAssign(any) *P
	MultAssign(any, ...int) *P
}

// interpolate takes a polynomial's values at xs to its value at 0. Shares sit at small x,
// so the weights are small fractions: that leaves one full multiplication, by their denominator's inverse, or none.
func interpolate[P any, G group[P]](xs []int, points []P) (G, error) {
	weights, denominator, err := lagrange(xs)
	if err != nil {
		return nil, err
	}
	sum := smallSum[P, G](weights, points)
	if denominator.BitLen() > 1 {
		sum.MultAssign(magnitude(denominator).Inverse())
	}
	return sum, nil
}

// smallSum adds up small multiples of some points, which need not lie in the subgroup.
func smallSum[P any, G group[P]](weights []*big.Int, points []P) G {
	sum, sizes, bits := G(new(P)), make([]big.Int, len(weights)), 0
	for i, w := range weights {
		bits = max(bits, sizes[i].Abs(w).BitLen())
	}
	for bit := bits - 1; bit >= 0; bit-- { // blst's own multiplication would first make a table of each point
		for i, w := range weights {
			if sizes[i].Bit(bit) == 1 && w.Sign() > 0 {
				sum.AddAssign(&points[i])
			} else if sizes[i].Bit(bit) == 1 {
				sum.SubAssign(&points[i])
			}
		}
		if bit > 0 {
			sum.AddAssign((*P)(sum))
		}
	}
	return sum
}

// lagrange returns the weights that take a polynomial's values at xs to its value at 0, over one denominator.
// They must not be changed.
func lagrange(xs []int) (weights []*big.Int, denominator *big.Int, err error) {
	if len(xs) == 0 {
		return nil, nil, errors.New("no shares to combine")
	}
	for i, x := range xs {
		if x < 1 || x > maxShares || slices.Contains(xs[:i], x) {
			return nil, nil, fmt.Errorf("shares must be at distinct positions from 1 to %d, not at %v", maxShares, xs)
		}
	}
	var name [maxShares]byte
	for i, x := range xs {
		name[i] = byte(x)
	}
	place := &lateWeights[maphash.Comparable(weightsSeed, name)%uint64(len(lateWeights))]
	late := place.Load()
	if late == nil || late.xs != name {
		late = &weighting{xs: name}
		late.weights, late.denominator = workOutWeights(xs)
		place.Store(late)
	}
	return late.weights, late.denominator, nil
}

// lateWeights has the weights that were needed lately. Few sets of positions ever occur.
var (
	lateWeights [256]atomic.Pointer[weighting]
	weightsSeed = maphash.MakeSeed()
)

type weighting struct {
	xs          [maxShares]byte
	weights     []*big.Int
	denominator *big.Int
}

func workOutWeights(xs []int) (weights []*big.Int, denominator *big.Int) {
	fractions, denominator := make([]*big.Rat, len(xs)), big.NewInt(1)
	for i, own := range xs {
		above, below := int64(1), int64(1)
		for _, other := range xs {
			if other != own {
				above, below = above*int64(other), below*int64(other-own)
			}
		}
		fractions[i] = big.NewRat(above, below)
		denominator.Mul(denominator, new(big.Rat).SetFrac(denominator, fractions[i].Denom()).Denom())
	}
	for _, f := range fractions {
		weights = append(weights, f.Mul(f, new(big.Rat).SetInt(denominator)).Num())
	}
	return weights, denominator
}

// scalarOf converts a positive number.
func scalarOf(x int) *blst.Scalar { return magnitude(big.NewInt(int64(x))) }

// magnitude converts a number other than zero, less its sign.
func magnitude(n *big.Int) *blst.Scalar {
	return new(blst.Scalar).Deserialize(n.FillBytes(make([]byte, SecretKeySize)))
}
