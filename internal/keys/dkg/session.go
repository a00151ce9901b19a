// Package dkg has the cryptography that makes and remakes the shares of a key, with no goroutine, clock, socket or file.
//
// A new key comes from Pedersen's distributed key generation (DKG) with proofs of knowledge (Komlo and Goldberg, 2020):
// each member deals a secret of its own, and the shares are the sums. A resharing is the verifiable redistribution of
// Wong, Wang and Wing (2002): each former member deals its share, and the new shares are interpolated from a threshold
// of those deals. An import has one dealer, the staker.
//
// A [Participant] is one operator's side of a [Session], and a [Coordinator] is the pool's side. The comment of package
// pool/coordinator gives the order of the steps.
package dkg

import (
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// PoolDealer is the id of an import's one dealer. No operator has it.
const PoolDealer cluster.OperatorID = 0

// Session is one attempt at a DKG, a resharing or an import, for one validator.
type Session struct {
	manifest.ValidatorParameters `codec:"1,parameters"`
	Ticket                       manifest.Digest       `codec:"2,ticket"`
	Attempt                      manifest.Digest       `codec:"3,attempt"` // random, so that nothing said in one attempt counts in another
	Members                      manifest.Committee    `codec:"4,members"`
	Previous                     *manifest.Certificate `codec:"5,previous"` // the generation to reshare; nil for a new key or an import
	Unknown                      codec.Unknown
}

// Digest names the session in every message about it. So parties that were given different sessions reject each other's messages.
func (s *Session) Digest() manifest.Digest { return manifest.Hash(sessionFormat, *s) }

// Dealers returns the former members for a resharing, the staker for an import, and the members for a new key.
func (s *Session) Dealers() manifest.Committee {
	switch {
	case s.Previous != nil:
		return s.Previous.Members
	case s.Imported():
		return manifest.Committee{{ID: PoolDealer, Identity: s.Pool}}
	}
	return s.Members
}

// Parties returns the members, then the former members that leave.
func (s *Session) Parties() []manifest.Member {
	parties := slices.Clone(s.Members)
	if s.Previous != nil {
		for _, m := range s.Previous.Members {
			if !slices.Contains(s.Members, m) {
				parties = append(parties, m)
			}
		}
	}
	return parties
}

// needed returns how many dealers' deals go into the shares.
func (s *Session) needed() int {
	if s.Previous != nil {
		return s.Previous.Members.Threshold()
	}
	return len(s.Dealers())
}

// Check returns why a session is malformed, or is not one that this pool may ask for.
func (s *Session) Check(definition manifest.PoolDefinition) error {
	if !s.Imported() && !TicketFits(&manifest.Sharing{ValidatorParameters: s.ValidatorParameters, Ticket: s.Ticket}) {
		return errors.New("its ticket is an import's")
	}
	if err := cmp.Or(definition.Allows(s.ValidatorParameters), s.Members.Check()); err != nil || s.Previous == nil {
		return err
	}
	if s.Previous.ValidatorParameters != s.ValidatorParameters || s.Previous.Ticket != s.Ticket {
		return errors.New("a resharing cannot change a validator's parameters")
	}
	return s.Previous.Verify()
}

// ImportTicket derives an import's ticket from the key, so that two imports of one key count as the same validator.
func ImportTicket(key tbls.PublicKey) manifest.Digest {
	ticket := manifest.Hash(importTicketFormat, importedKey{key})
	copy(ticket[:], importMark)
	return ticket
}

const importMark = "imported"

// TicketFits reports whether a sharing's ticket suits its kind. An import must have its own key's ticket, and no
// generated key may have an import's ticket. So no sharing can pass for the import of another key.
func TicketFits(sharing *manifest.Sharing) bool {
	if sharing.Imported() {
		return sharing.Ticket == ImportTicket(sharing.PublicKey)
	}
	return string(sharing.Ticket[:len(importMark)]) != importMark
}

// canProduce reports whether a sharing can be this session's outcome. Without this check, a committee with more than f
// Byzantine members could return a sharing that harms other validators.
func (s *Session) canProduce(sharing *manifest.Sharing) bool {
	asked := s.sharing(append([]tbls.PublicKey{sharing.PublicKey}, sharing.Shares...), sharing.Transcript)
	switch {
	case asked.Digest() != sharing.Digest() || len(sharing.Shares) != len(s.Members):
		return false
	case s.Previous != nil:
		return sharing.PublicKey == s.Previous.PublicKey
	}
	return TicketFits(sharing)
}

// sharing returns the session's outcome. The keys are the validator's key and then the share keys.
func (s *Session) sharing(keys []tbls.PublicKey, transcript manifest.Digest) manifest.Sharing {
	result := manifest.Sharing{ValidatorParameters: s.ValidatorParameters, Ticket: s.Ticket, PublicKey: keys[0], Members: s.Members, Shares: keys[1:], Transcript: transcript}
	if s.Previous != nil {
		result.Generation, result.Former = s.Previous.Generation+1, s.Previous.Members
	}
	return result
}
