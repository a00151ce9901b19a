package ifma

// Any output may be an input too.

// mul is Montgomery's product.
//
//go:noescape
func mul(out, a, b *fp)

// dot adds up the products of some pairs of factors, with one reduction. The second of each pair is at most mostFactor.
//
//go:noescape
func dot(out *fp2, factors **fp2, pairs int)

// mix gives j a + k b + room p, which must not be negative.
//
//go:noescape
func mix(out *fp, j int, a *fp, k int, b *fp, room int)

// shrink brings a value of at most mostFactor under 2p, for a tenth of the cost of a product.
//
//go:noescape
func shrink(a *fp)

// shuffle fills each lane from the lane of a that from names, or with other added to that, from the lane of b.
//
//go:noescape
func shuffle(out, a, b *fp2, from *vector)

// lookUp gives each lane its own entry.
//
//go:noescape
func lookUp(out *fp2, entries *column, which *vector)

//go:noescape
func fromWords(out *fp, in *[words]vector)

// toWords takes a value under 2p, and reduces it.
//
//go:noescape
func toWords(out *[words]vector, in *fp)
