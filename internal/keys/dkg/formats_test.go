package dkg

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSamplesAreReadAndTheirSignaturesHold(t *testing.T) {
	samples.CheckFilled(t, sessionFormat)
	// The sample of a dealing was signed in this session.
	session := manifest.Digest(must(hex.DecodeString("249b7156357773e24a5071213562c74620c343a4834ccd7028c581c13156a495")))
	samples.CheckFilled(t, broadcastFormat)
	samples.CheckFilled(t, transcriptFormat)

	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	signer, j := manifest.Member{ID: 1, Identity: manifest.KeyOf(key)}, samples.Fill[SealedDeal]()
	j.Dealing.Signature = manifest.Sign(key, j.Dealing.sighting().statement(session))
	j.Request.Signature = manifest.Sign(key, j.Request.statement())
	j.Signature = manifest.Sign(key, j.statement())
	if !samples.Check(t, dealingFormat, j.Dealing).sighting().signedBy(signer, session) {
		t.Error("the dealing's signature does not hold")
	}
	if read := samples.Check(t, DealRequestFormat, j.Request); !signer.Identity.Signed(read.statement(), read.Signature) {
		t.Error("the request's signature does not hold")
	}
	if read := samples.Check(t, sealedDealFormat, j); !signer.Identity.Signed(read.statement(), read.Signature) {
		t.Error("the sealed deal's signature does not hold")
	}
}
