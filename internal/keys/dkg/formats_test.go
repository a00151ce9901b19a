package dkg

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/samples"
)

func TestSamplesAreReadAndTheirSignaturesHold(t *testing.T) {
	session := samples.Check(t, sessionFormat, samples.Fill[Session]()).Digest()
	samples.CheckFilled(t, broadcastFormat)
	samples.CheckFilled(t, transcriptFormat)
	samples.CheckFilled(t, importTicketFormat)
	ticket := ImportTicket(tbls.PublicKey{1})
	samples.Same(t, "import-ticket.digest", ticket[:])

	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	signer, j := manifest.Member{ID: 1, Identity: manifest.KeyOf(key)}, samples.Fill[Justification]()
	j.Dealing.Signature = manifest.Sign(key, j.Dealing.sighting().statement(session))
	j.Complaint.Signature = manifest.Sign(key, j.Complaint.statement())
	j.Signature = manifest.Sign(key, j.statement())
	if !samples.Check(t, dealingFormat, j.Dealing).sighting().signedBy(signer, session) {
		t.Error("the dealing's signature does not hold")
	}
	if read := samples.Check(t, ComplaintFormat, j.Complaint); !signer.Identity.Signed(read.statement(), read.Signature) {
		t.Error("the complaint's signature does not hold")
	}
	if read := samples.Check(t, justificationFormat, j); !signer.Identity.Signed(read.statement(), read.Signature) {
		t.Error("the justification's signature does not hold")
	}
}
