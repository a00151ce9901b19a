package calls

import (
	"errors"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Signing collects the members' partial signatures on one message.
type Signing struct {
	Sharing *manifest.Sharing
	Faults  []dkg.Fault

	partials []tbls.Partial
}

// AskMembers queues a question for each member of a signing's sharing, whose answer is a partial signature.
func AskMembers[Q any, A ~[]byte](s *Signing, ask Asker[Q, A], question Q) {
	for place, m := range s.Sharing.Members {
		ask(m.ID, question, func(partial A, err error) {
			if err == nil && len(partial) != len(tbls.Point{}) {
				err = errFalsePartial
			}
			if err != nil {
				s.Faults = append(s.Faults, dkg.Fault{Operator: m.ID, Err: err})
				return
			}
			s.partials = append(s.partials, tbls.Partial{X: place + 1, Point: tbls.Point(partial)})
		})
	}
}

var errFalsePartial = errors.New("its partial signature is false")

// Combine makes the validator's signature, and verifies it. If the first try fails, it blames the members whose
// partials are false.
func (s *Signing) Combine(message *tbls.Digest) (tbls.Signature, error) {
	members := s.Sharing.Members
	shares := tbls.PublicShares{Key: s.Sharing.PublicKey, Shares: s.Sharing.Shares, Threshold: members.Threshold()}
	if signature, _ := shares.Recover(message, s.partials, nil); signature != nil {
		return *signature, nil
	}
	// Checking each partial costs a pairing, so it is done only after the combination has failed.
	signature, bad := shares.Recover(message, nil, s.partials)
	for _, x := range bad {
		s.Faults = append(s.Faults, dkg.Fault{Operator: members[x-1].ID, Err: errFalsePartial})
	}
	if signature == nil {
		return tbls.Signature{}, errors.New("too few of its members signed")
	}
	return *signature, nil
}

// Reconcile is Combine with no pairing, if all members have signed and their partials agree. The signature is then
// valid unless over f members are Byzantine, so the caller must still verify it, with many others at once.
func (s *Signing) Reconcile() (_ tbls.Signature, agree bool) {
	if len(s.partials) < len(s.Sharing.Members) {
		return tbls.Signature{}, false
	}
	all := []tbls.Reconciliation{{Partials: s.partials, Threshold: s.Sharing.Members.Threshold()}}
	tbls.Reconcile(all)
	return all[0].Signature, all[0].Fit
}
