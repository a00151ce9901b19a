// Package dkg has the cryptography that makes and remakes the shares of a key, with no goroutine, clock, socket or
// file.
//
// A new key comes from Pedersen's distributed key generation (DKG) with proofs of knowledge (Komlo and Goldberg,
// 2020): each member deals a secret of its own, and the shares are the sums. A resharing is the verifiable
// redistribution of Wong, Wang and Wing (2002): each former member deals its share, and the new shares are
// interpolated from a threshold of those deals. An import has one dealer, the staker.
//
// A [Participant] is one operator's side of a [Session], and a [Coordinator] is the pool's side. The comment of
// package pool/coordinator gives the order of the steps.
package dkg

import (
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// PoolDealer is the id of an import's one dealer. No operator has it.
const PoolDealer cluster.OperatorID = 0

// Session is one attempt at a DKG, a resharing or an import, for one validator.
type Session struct {
	manifest.ValidatorParameters `codec:"1,parameters"`
	Ticket                       manifest.Digest `codec:"2,ticket"`
	// Attempt is random, so that nothing said in one attempt counts in another.
	Attempt manifest.Digest    `codec:"3,attempt"`
	Members manifest.Committee `codec:"4,members"`
	// Previous is the generation to reshare. It is nil for a new key or an import.
	Previous *manifest.Certificate `codec:"5,previous"`
	Mandate  manifest.Digest       `codec:"6,mandate_digest"` // whose move the session carries out
	Importer manifest.Key          `codec:"7,importer"`       // signs an import's dealing
	Unknown  codec.Unknown
}

// Digest names the session in every message about it. So parties that were given different sessions reject each
// other's messages.
func (s *Session) Digest() manifest.Digest { return manifest.Hash(sessionFormat, *s) }

// Dealers returns the former members for a resharing, the staker for an import, and the members for a new key.
func (s *Session) Dealers() manifest.Committee {
	switch {
	case s.Previous != nil:
		return s.Previous.Members
	case s.Imported():
		return manifest.Committee{{ID: PoolDealer, Identity: s.Importer}}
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

// MakesKey reports whether the session makes a new key, and is neither an import nor a resharing.
func (s *Session) MakesKey() bool { return s.Previous == nil && !s.Imported() }

// Generation returns the generation that the session deals.
func (s *Session) Generation() uint32 {
	if s.Previous == nil {
		return 0
	}
	return s.Previous.Generation + 1
}

// Check fails unless the session carries out exactly a move that is open in the pool's log.
func (s *Session) Check(log *poollog.State) error {
	validator := log.Validators[s.Ticket]
	if validator == nil || validator.Open == nil || validator.Open.Mandate != s.Mandate {
		return errors.New("the pool's log has no open mandate for it")
	}
	move := validator.Open
	if move.Dropped != nil {
		return poollog.ErrOnlyForDropped
	}
	sameMove := s.Generation() == move.Generation && log.Lists(s.Members, move.Members)
	if !sameMove || s.ValidatorParameters != validator.ValidatorParameters {
		return errors.New("the session is not what the guardian has mandated")
	}
	if s.Previous == nil {
		return nil
	}
	if s.Previous.Ticket != s.Ticket {
		return errors.New("the session would deal the shares of another validator")
	}
	return cmp.Or(log.Backs(s.Previous), s.Previous.Verify())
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
	return manifest.CheckTicket(sharing.Ticket, sharing.PublicKey, sharing.Imported()) == nil
}

// sharing returns the session's outcome. The keys are the validator's key and then the share keys.
func (s *Session) sharing(keys []tbls.PublicKey, transcript manifest.Digest) manifest.Sharing {
	result := manifest.Sharing{
		ValidatorParameters: s.ValidatorParameters,
		Ticket:              s.Ticket,
		PublicKey:           keys[0],
		Generation:          s.Generation(),
		Members:             s.Members,
		Shares:              keys[1:],
		Transcript:          transcript,
	}
	if s.Previous != nil {
		result.Former = s.Previous.Members
	}
	return result
}
