package ifma

// These stand in for the kernels. Each value is only the most that the real one could be, in multiples of p.

func most(a *fp) int {
	if a == twoTo448 || a == twoTo384 {
		return 1
	}
	return int(a[0][0])
}

func set(a *fp, most int) { a[0][0] = uint64(most) }

func need(holds bool) {
	if !holds {
		panic("a bound does not hold")
	}
}

func mul(out, a, b *fp) {
	need(most(a)*most(b) <= 1<<35)
	set(out, 2)
}

func dot(out *fp2, factors []*fp2, _ int) {
	sum := 0
	for i := 0; i < len(factors); i += 2 {
		a, b := factors[i], factors[i+1]
		need(max(most(&b.re), most(&b.im)) <= mostFactor)
		sum += (most(&a.re) + most(&a.im)) * mostFactor
	}
	need(sum <= 1<<35 && len(factors) < 100)
	set(&out.re, 2)
	set(&out.im, 2)
}

func mix(out *fp, j int, a *fp, k int, b *fp, room int) {
	need(min(j, 0)*most(a)+min(k, 0)*most(b)+room >= 0)
	need(max(j, -j)+max(k, -k)+room < 1<<10) // or a limb could overflow
	set(out, max(j, 0)*most(a)+max(k, 0)*most(b)+room)
}

func shrink(a *fp) {
	need(most(a) <= mostFactor)
	set(a, 2)
}

func shuffle(out, a, b *fp2, _ *vector) {
	set(&out.re, max(most(&a.re), most(&b.re)))
	set(&out.im, max(most(&a.im), most(&b.im)))
}

func lookUp(out *fp2, entries *column, _ *vector) {
	set(&out.re, int(entries[0][0][0][0]))
	set(&out.im, int(entries[1][0][0][0]))
}

func fromWords(out *fp, _ *[words]vector) { set(out, 1) }
func toWords(_ *[words]vector, in *fp)    { need(most(in) <= 2) }

func init() {
	var products [Lanes]Jacobian
	NewComb(new([Parts][Entries]G2)).Multiply(&products, new([Lanes][Parts]uint64))
	TimesZ(&products, make([]Signed, 1))
	Miller(new([Checks]Fp12), &products, new(G1), new(G2), make([]Signed, Checks))
	PowerZ(new(Fp12), new(Fp12))
	println("all bounds hold")
}

func main() {}
