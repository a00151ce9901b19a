//go:build !amd64

package ifma

const unavailable = "ifma: only x86-64 has the lanes"

func mul(_, _, _ *fp)                  { panic(unavailable) }
func dot(*fp2, **fp2, int)             { panic(unavailable) }
func mix(*fp, int, *fp, int, *fp, int) { panic(unavailable) }
func shrink(*fp)                       { panic(unavailable) }
func shuffle(_, _, _ *fp2, _ *vector)  { panic(unavailable) }
func lookUp(*fp2, *column, *vector)    { panic(unavailable) }
func fromWords(*fp, *[words]vector)    { panic(unavailable) }
func toWords(*[words]vector, *fp)      { panic(unavailable) }
