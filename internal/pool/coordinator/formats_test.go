package coordinator

import (
	"crypto/ed25519"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSamplesAreReadAndTheirSignaturesHold(t *testing.T) {
	samples.CheckText(t, evidenceFormat, samples.Fill[evidenceFile]())
	key := ed25519.NewKeyFromSeed(samples.Check(t, signingKeyFormat, samples.Fill[signingKey]()).Seed[:])

	r := samples.Fill[registry]()
	r.Validators = append(r.Validators[:1], &entry{InForce: true}, &entry{Recovered: true}, &entry{Found: true}) // no two flags can swap
	r.Pool = manifest.KeyOf(key)
	r.Signature = manifest.Sign(key, r.digest())
	if read := samples.CheckText(t, registryFormat, r); !read.Pool.Signed(read.digest(), read.Signature) {
		t.Error("the registry's signature does not hold")
	}
}
