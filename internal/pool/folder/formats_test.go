package folder

import (
	"crypto/ed25519"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSamplesAreReadAndTheirSignaturesHold(t *testing.T) {
	samples.CheckText(t, evidenceFormat, samples.Fill[evidenceFile]())
	samples.CheckText(t, dealtHereFormat, samples.Fill[dealtHere]())
	samples.CheckText(t, dealtImportsFormat, samples.Fill[dealtImports]())
	samples.CheckText(t, orderedFormat, samples.Fill[orderedHere]())
	samples.CheckText(t, receiptsFormat, samples.Fill[keptReceipts]())
	samples.CheckText(t, noticesFormat, samples.Fill[sentNotices]())
	samples.CheckFilled(t, sealFormat)
	samples.CheckFilled(t, ordersFormat)
	samples.CheckFilled(t, customersFormat)
	samples.CheckFilled(t, tenuresFormat)
	samples.CheckFilled(t, openClaimsFormat)
	key := ed25519.NewKeyFromSeed(samples.Check(t, signingKeyFormat, samples.Fill[signingKey]()).Seed[:])

	old := samples.Fill[oldPlan]()
	old.Signature = manifest.Sign(key, manifest.SignedDigest(oldPlanFormat, old))
	samples.Check(t, oldPlanFormat, old)

	p := samples.Fill[plan]()
	p.Signature = manifest.Sign(key, manifest.SignedDigest(planFormat, p))
	read := samples.Check(t, planFormat, p)
	if !manifest.KeyOf(key).Signed(manifest.SignedDigest(planFormat, *read), read.Signature) {
		t.Error("the plan's signature does not hold")
	}
}
