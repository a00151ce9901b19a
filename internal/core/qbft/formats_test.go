package qbft

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/samples"
)

// The sample is the bytes that a report's signature covers, and then the signature.
func TestSampleReport(t *testing.T) {
	key, c := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)), Committee{Instance: []byte("instance")}
	r := c.Sign(key, RoundChangeReport{Signer: 5, Round: 4, Prepared: 2, Digest: Digest{6, 31: 7}, Voted: []Digest{{8}, {9}, {10}}})
	stored := samples.Same(t, "qbft-report.v1.bin", append(c.signed(r), r.Signature[:]...))
	if end := len(stored) - ed25519.SignatureSize; !ed25519.Verify(key.Public().(ed25519.PublicKey), stored[:end], stored[end:]) {
		t.Error("the sample's signature does not hold")
	}
}
