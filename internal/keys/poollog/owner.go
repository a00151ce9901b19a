package poollog

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The proof in a stop names no mandate, since a dropped stop comes back with it. So the owner also signs the mandate
// itself, and a draft that has gone stale is of no use to anybody. Only the witnesses judge that signature.
//
// A mandate can gain no field, so it stands among the guardian's signatures, where every build passes over it. Its 96
// bytes are ownerTag, and then a proof for the sum of the keys that the mandate stops. Each of those keys has a proof of
// its own, so none can have been chosen to cancel another.
const ownerTag = "stopped by owner"

func (s GuardianSignature) isOwners() bool { return bytes.HasPrefix(s.Key[:], []byte(ownerTag)) }

// GuardianSignatures counts the signatures that are not the owner's.
func (m *Mandate) GuardianSignatures() int {
	return len(slices.DeleteFunc(slices.Clone(m.Signatures), GuardianSignature.isOwners))
}

func (m *Mandate) ownersStatement() []byte {
	digest := m.Digest()
	return append([]byte(ownerTag), digest[:]...)
}

// SignAsOwner adds the owner's signature to a draft that stops keys, given all of those by their tickets.
// It leaves any other mandate as it is.
func (m *Mandate) SignAsOwner(owned map[manifest.Digest]*tbls.SecretKey) error {
	var secrets []*tbls.SecretKey
	for _, stop := range m.Stop {
		secrets = append(secrets, owned[stop.Ticket])
	}
	if len(secrets) == 0 || slices.Contains(secrets, nil) {
		return nil
	}
	sum, err := tbls.SumSecrets(secrets)
	if err != nil {
		return err
	}
	proof, err := sum.Prove(m.ownersStatement(), rand.Reader)
	if err != nil {
		return err
	}
	both := append([]byte(ownerTag), proof[:]...)
	key := manifest.Key(both)
	m.Signatures = append(m.Signatures, GuardianSignature{key, manifest.Signature(both[len(key):])})
	return nil
}

func (m *Mandate) isSignedByOwner() bool {
	var keys []tbls.PublicKey
	for _, stop := range m.Stop {
		keys = append(keys, stop.PublicKey)
	}
	sum, err := tbls.SumPublicKeys(keys)
	return err == nil && slices.ContainsFunc(m.Signatures, func(s GuardianSignature) bool {
		proof := tbls.Proof(slices.Concat(s.Key[len(ownerTag):], s.Signature[:]))
		return s.isOwners() && proof.Holds(sum, m.ownersStatement())
	})
}

// checkOwnerAgrees needs no signature for stops that have been carried out before, since those are for good.
func (w Witness) checkOwnerAgrees(m *Mandate) error {
	if m == nil || len(m.Stop) == 0 || m.isSignedByOwner() {
		return nil
	}
	for _, stop := range m.Stop {
		if v := w.Log.state.Validators[stop.Ticket]; !v.Stopped() && !w.hasDroppedStop(v) {
			return errors.New("the owner of the keys has not signed this very mandate to stop them: " +
				"run `splitkey pool stop` with the keystores")
		}
	}
	return nil
}
