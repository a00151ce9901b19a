package signer

import (
	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
)

// lastDigest is the message that was last signed for one kind of duty. A slot's attestations mostly share one.
type lastDigest struct {
	message duty.Message
	digest  *bls.Digest
	uses    int
}

// digest hashes a message once for all its signatures, and tabulates it if they will be many.
// Requests trickle in as committees decide, so the best guess is that it will be used as often as the one before.
func (s *Signer) digest(r Request) *bls.Digest {
	last := s.digests[r.Duty.Kind]
	expected := last.uses
	if last.message != r.Message {
		root := s.chain.SigningRoot(r.Message)
		last = lastDigest{message: r.Message, digest: bls.Hash(root[:])}
	}
	if expected >= bls.WorthTabulating {
		last.digest.Tabulate()
	}
	last.uses++
	s.digests[r.Duty.Kind] = last
	return last.digest
}
