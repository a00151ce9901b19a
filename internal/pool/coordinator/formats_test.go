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

	b := samples.Fill[registry]()
	b.Validators = append(b.Validators[:1], &entry{InForce: true}, &entry{Recovered: true}, &entry{Found: true}) // no two flags can swap
	b.Pool = manifest.KeyOf(key)
	b.Signature = manifest.Sign(key, b.digest())
	if read := samples.CheckText(t, registryFormat, b); !read.Pool.Signed(read.digest(), read.Signature) {
		t.Error("the registry's signature does not hold")
	}
}
