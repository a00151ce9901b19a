package slashing

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// lastDigest is the message that was last signed for one kind of duty. A slot's attestations mostly share one.
type lastDigest struct {
	message duty.Message
	digest  *tbls.Digest
}

// digest hashes and tabulates a message once for all its signatures. The table is repaid by the second.
func (s *Signer) digest(r SignRequest) *tbls.Digest {
	last := s.digests[r.Duty.Kind]
	if last.message != r.Message {
		root := s.chain.SigningRoot(r.Message)
		last = lastDigest{message: r.Message, digest: tbls.Hash(root[:])}
		last.digest.Tabulate()
		s.digests[r.Duty.Kind] = last
	}
	return last.digest
}
