// Package dkg has the cryptography that makes and remakes the shares of a key, with no goroutine, clock, socket or
// file.
//
// A new key comes from Pedersen's distributed key generation (DKG) with proofs of knowledge (Komlo and Goldberg,
// 2020): each member deals a secret of its own, and the shares are the sums. A resharing is the verifiable
// redistribution of Wong, Wang and Wing (2002): each member of an earlier generation deals its share, and the new shares are
// interpolated from a threshold of those deals. An import has one dealer, the staker.
//
// A [Participant] is one operator's side of a [Session], and a [Coordinator] is the pool's side. The comment of
// package pool/coordinator gives the order of the steps.
package dkg

import (
	"cmp"
	"crypto/rand"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// PoolDealer is the id of an import's one dealer. No operator has it.
const PoolDealer cluster.OperatorID = 0

// Session is one attempt at a DKG, a resharing or an import, for one validator.
type Session struct {
	manifest.ValidatorParameters `codec:"1,parameters"` // what never changes
	ValidatorID                  manifest.Digest        `codec:"2,ticket"` // the same in every attempt
	// Attempt is random, so that nothing said in one attempt counts in another.
	Attempt manifest.Digest    `codec:"3,attempt"`
	Members manifest.Committee `codec:"4,members"` // who receives shares
	// Previous is the generation whose shares are dealt, which need not be the newest. It is nil for a new key or an import.
	Previous *manifest.Certificate `codec:"5,previous"`
	Mandate  manifest.Digest       `codec:"6,mandate_digest"` // whose move the session carries out
	Importer manifest.Key          `codec:"7,importer"`       // signs an import's dealing

	Generation uint32             `codec:"8,generation"`     // the one that is dealt
	Former     manifest.Committee `codec:"9,former_members"` // of the generation that is to end
	// Expiry is that of the switch's record. The members prove no other, and drop their shares if no block up to that
	// epoch has the switch.
	Expiry  duty.Epoch `codec:"10,expiry"`
	Unknown codec.Unknown
}

// NewSession returns an attempt at a validator's open move. An import's Importer is left to the caller.
func NewSession(log *poolstate.State, v *poolstate.Validator, previous *manifest.Certificate, expiry duty.Epoch) Session {
	s := Session{
		ValidatorParameters: v.ValidatorParameters, ValidatorID: v.ValidatorID, Previous: previous, Expiry: expiry,
		Mandate: v.Open.Mandate, Generation: v.Open.Generation,
		Members: log.Committee(v.Open.Members), Former: log.Committee(v.Members()),
	}
	_, _ = rand.Read(s.Attempt[:]) // it never fails
	return s
}

// Digest names the session in every message about it. So parties that were given different sessions reject each
// other's messages.
func (s *Session) Digest() manifest.Digest { return manifest.Hash(sessionFormat, *s) }

// Dealers returns the members of Previous for a resharing, the staker for an import, and the members for a new key.
func (s *Session) Dealers() manifest.Committee {
	switch {
	case s.Previous != nil:
		return s.Previous.Members
	case s.Imported():
		return manifest.Committee{{ID: PoolDealer, Identity: s.Importer}}
	}
	return s.Members
}

// Parties returns the members, then the other dealers of a resharing.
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

// MakesKey reports whether the session makes a new key, and is neither an import nor a resharing.
func (s *Session) MakesKey() bool { return s.Previous == nil && !s.Imported() }

// IsImport reports whether the whole key is dealt.
func (s *Session) IsImport() bool { return s.Previous == nil && s.Imported() }

// Check fails unless the session carries out exactly a move that is open in the pool's log, and may be dealt now.
func (s *Session) Check(log poolstate.Tips) error {
	v, err := log.ToDeal(s.ValidatorID)
	if err != nil {
		return err
	}
	move := v.Open
	if move.Mandate != s.Mandate {
		return errors.New("the pool's log has no open mandate for it")
	}
	sameMove := s.Generation == move.Generation && (s.Previous != nil) == (move.Kind == poolstate.Reshare)
	sameMembers := log.Head.Lists(s.Members, move.Members) && log.Head.Lists(s.Former, v.Members())
	if !sameMove || !sameMembers || s.ValidatorParameters != v.ValidatorParameters {
		return errors.New("the session is not what the guardian has mandated")
	}
	switch {
	case s.Previous == nil:
		return nil
	case s.Previous.ValidatorID != s.ValidatorID:
		return errors.New("the session would deal the shares of another validator")
	case s.Previous.Generation < v.LastImportUpTo(s.Generation):
		// The new shares would skip the later import's doppelganger check.
		return errors.New("the session would deal shares from before a later import")
	}
	return cmp.Or(log.Final.Backs(s.Previous), s.Previous.Verify())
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
	return manifest.CheckValidatorID(sharing.ValidatorID, sharing.PublicKey, sharing.Imported()) == nil
}

// sharing returns the session's outcome. The keys are the validator's key and then the share keys.
func (s *Session) sharing(keys []tbls.PublicKey, transcript manifest.Digest) manifest.Sharing {
	return manifest.Sharing{
		ValidatorParameters: s.ValidatorParameters,
		ValidatorID:         s.ValidatorID,
		PublicKey:           keys[0],
		Generation:          s.Generation,
		Members:             s.Members,
		Shares:              keys[1:],
		Former:              s.Former,
		Transcript:          transcript,
	}
}
