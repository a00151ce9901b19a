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
	signer, s := manifest.Member{ID: 1, Identity: manifest.KeyOf(key)}, samples.Fill[Justification]()
	s.Dealing.Signature = manifest.Sign(key, s.Dealing.sighting().statement(session))
	s.Complaint.Signature = manifest.Sign(key, s.Complaint.statement())
	s.Signature = manifest.Sign(key, s.statement())
	if !samples.Check(t, dealingFormat, s.Dealing).sighting().signedBy(signer, session) {
		t.Error("the dealing's signature does not hold")
	}
	if read := samples.Check(t, ComplaintFormat, s.Complaint); !signer.Identity.Signed(read.statement(), read.Signature) {
		t.Error("the complaint's signature does not hold")
	}
	if read := samples.Check(t, justificationFormat, s); !signer.Identity.Signed(read.statement(), read.Signature) {
		t.Error("the justification's signature does not hold")
	}
}
