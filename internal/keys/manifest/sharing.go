package manifest

import (
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var sharingFormat = codec.Define[Sharing]("sharing", 2) // a receipt is a signature on this, and a switch holds its digest

// These statements are never stored. Each is built again to check it, so its version can never rise.
var (
	importIDFormat   = codec.Define[importedKey]("import ticket", 1) // hashed
	shareProofFormat = codec.Define[shareProof]("share proof", 1)    // its digest is signed with a share
)

// ValidatorParameters are what stays the same through a validator's life, whoever holds its shares.
type ValidatorParameters struct {
	Network duty.Root `codec:"1,network"` // the genesis validators root
	Pool    Digest    `codec:"8,pool_id"` // the pool

	// The deposit. An imported validator has none.
	Credentials deposit.Credentials `codec:"6,withdrawal_credentials"`
	Gwei        uint64              `codec:"7,gwei"` // the deposit, or 0 for an imported key
	Unknown     codec.Unknown
}

// Imported reports whether the key was imported, and not made by a DKG.
func (p ValidatorParameters) Imported() bool { return p.Gwei == 0 }

// Sharing is the public outcome of one session. A member signs a sharing only once its own share is on disk.
type Sharing struct {
	ValidatorParameters `codec:"1,parameters"` // what never changes
	ValidatorID         Digest                 `codec:"2,ticket"`         // names the validator in its pool's log
	PublicKey           tbls.PublicKey         `codec:"3,pubkey"`         // the validator's key
	Generation          uint32                 `codec:"4,generation"`     // how often it has been reshared
	Members             Committee              `codec:"5,members"`        // the member at place k holds the share at x = k + 1
	Shares              []tbls.PublicKey       `codec:"6,share_pubkeys"`  // by place
	Former              Committee              `codec:"7,former_members"` // the members of the generation before
	Transcript          Digest                 `codec:"8,transcript"`     // the digest of the dealings that made the shares
	Unknown             codec.Unknown
	Original            codec.Original
}

// Digest names the sharing in the pool's log. A member's receipt signs it.
func (s *Sharing) Digest() Digest { return hashOf(sharingFormat, s) }

// Deposit returns the validator's deposit message. An imported validator has none.
func (s *Sharing) Deposit() deposit.Message {
	return deposit.Message{PublicKey: s.PublicKey, Credentials: s.Credentials, Gwei: s.Gwei}
}

// IsStop reports whether the sharing ends an imported key's time in its pool. Such a sharing has no members.
func (s *Sharing) IsStop() bool { return len(s.Members) == 0 && s.Generation > 0 && s.Imported() }

// Follows reports whether the sharing is of the generation after an earlier sharing's.
func (s *Sharing) Follows(earlier *Sharing) bool {
	return s.sameValidator(earlier) && s.Generation == earlier.Generation+1 && s.Former.Equal(earlier.Members)
}

// ComesFrom reports whether the sharing is of any later generation than an earlier sharing's, and was handed over by
// that sharing's members.
func (s *Sharing) ComesFrom(earlier *Sharing) bool {
	return s.sameValidator(earlier) && s.Generation > earlier.Generation && s.Former.Equal(earlier.Members)
}

func (s *Sharing) sameValidator(other *Sharing) bool {
	sameKey := s.PublicKey == other.PublicKey && s.ValidatorID == other.ValidatorID
	return sameKey && s.ValidatorParameters == other.ValidatorParameters
}

// CheckReceipts verifies the members' receipts, which are by place. It takes a threshold, so that a sharing can be
// finished after the log has listed a member that then dies. The log asks more of a new key: see MissingFirstReceipts.
// A stop has no shares, and so no receipts.
func (s *Sharing) CheckReceipts(receipts []Signature) error {
	if s.IsStop() && len(s.Shares)+len(receipts) == 0 {
		return nil
	}
	if err := s.Members.Check(); err != nil {
		return err
	}
	if len(s.Shares) != len(s.Members) || len(receipts) != len(s.Members) {
		return fmt.Errorf("it has %d share keys and %d receipts for %d members",
			len(s.Shares), len(receipts), len(s.Members))
	}
	digest := s.Digest()
	missing := 0
	for i, m := range s.Members {
		if receipts[i] == (Signature{}) {
			missing++
		} else if !m.Identity.Signed(digest, receipts[i]) {
			return fmt.Errorf("operator %d did not sign this sharing", m.ID)
		}
	}
	if missing > s.Members.F() {
		return fmt.Errorf("%d members have not signed that they hold a share", missing)
	}
	return nil
}

// shareProof is what a member signs with its share, to prove that it still holds that share.
type shareProof struct {
	Sharing Digest `codec:"1,sharing_digest"` // of the share that signs this
	// The lane's word just after the sharing's switch, or the entry of the old log that named the sharing.
	Entry Digest     `codec:"2,entry_digest"`
	Epoch duty.Epoch `codec:"3,epoch"` // the present one
}

// proofMessage cannot be a signing root of Ethereum's, which is the hash of 64 bytes: the record is longer.
func (s *Sharing) proofMessage(entry Digest, epoch duty.Epoch) *tbls.Digest {
	digest := Hash(shareProofFormat, shareProof{s.Digest(), entry, epoch})
	return tbls.Hash(digest[:])
}

// ProveShare returns a member's proof that it holds its share in an epoch.
func (s *Sharing) ProveShare(share *tbls.SecretKey, entry Digest, epoch duty.Epoch) tbls.Signature {
	return share.Sign(s.proofMessage(entry, epoch))
}

// ProvedPlaces returns the places of the members that have proved their shares in an epoch. The proofs are by place, and
// zero is none. True proofs take one pairing together.
func (s *Sharing) ProvedPlaces(proofs []tbls.Signature, entry Digest, epoch duty.Epoch) (proved []int) {
	if len(proofs) != len(s.Shares) {
		return nil
	}
	var places []int
	var claims []tbls.Claim
	for place, proof := range proofs {
		if proof != (tbls.Signature{}) {
			places, claims = append(places, place), append(claims, tbls.Claim{Key: s.Shares[place], Signature: proof})
		}
	}
	for i, holds := range tbls.VerifyBatch(s.proofMessage(entry, epoch), claims) {
		if holds {
			proved = append(proved, places[i])
		}
	}
	return proved
}

// CountProofs counts the ProvedPlaces.
func (s *Sharing) CountProofs(proofs []tbls.Signature, entry Digest, epoch duty.Epoch) int {
	return len(s.ProvedPlaces(proofs, entry, epoch))
}

// importedKey is what an import's validator id is made from.
type importedKey struct {
	// The imported key. The validator id is the digest, with `imported` over its first eight bytes.
	PublicKey tbls.PublicKey `codec:"1,pubkey"`
}

const importMark = "imported"

// ImportID derives an import's validator id from the key, so that two imports of one key count as the same validator.
func ImportID(key tbls.PublicKey) Digest {
	validatorID := Hash(importIDFormat, importedKey{key})
	copy(validatorID[:], importMark)
	return validatorID
}

// CheckValidatorID fails unless a validator id suits its validator. An import must have its own key's validator id, and no generated
// key may have an import's validator id. So no sharing can pass for the import of another key.
func CheckValidatorID(validatorID Digest, key tbls.PublicKey, imported bool) error {
	if imported && validatorID != ImportID(key) {
		return errors.New("its validator id is not the imported key's")
	}
	if !imported && string(validatorID[:len(importMark)]) == importMark {
		return errors.New("its validator id is an import's")
	}
	return nil
}
