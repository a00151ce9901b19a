package poollog

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file has the two ways in which a validator leaves a pool: its owner stops it, or the chain has paid it out.

// A stop's statement is built again to check its proof, so its version can never rise.
var stopFormat = codec.Define[stopStatement]("stop proof", 1) // of the old log: its digest is the context of a stop's `owner_proof`

type stopStatement struct {
	// So that the proof counts in no other pool. After a takeover that begins a new chain of mandates, that takeover's digest
	// instead.
	Chain      manifest.Digest `codec:"1,pool_id"`
	PublicKey  tbls.PublicKey  `codec:"2,pubkey"`     // the validator's key
	Generation uint32          `codec:"3,generation"` // as in the order
}

// Stop gives one generation of an imported key to no members. The key's last members hand that generation over as they
// would any other, and the watermark of their handover is the history with which the key's owner leaves.
type Stop struct {
	ValidatorID manifest.Digest `codec:"1,ticket"`     // of an imported key
	PublicKey   tbls.PublicKey  `codec:"2,pubkey"`     // the validator's key
	Generation  uint32          `codec:"3,generation"` // the one that has no members. Its sharing has no share keys, and a transcript of zero
	// Owner proves that somebody still has the whole key. The members erase their shares after a stop.
	Owner tbls.Proof `codec:"4,owner_proof"` // its context is the digest of a `stop proof`
}

// NewStop returns the stop of an imported key, with its owner's proof for a chain of mandates: see [State.ChainStart].
func NewStop(chain manifest.Digest, whole *tbls.SecretKey, generation uint32) (Stop, error) {
	key := whole.PublicKey()
	stop := Stop{ValidatorID: manifest.ImportID(key), PublicKey: key, Generation: generation}
	var err error
	stop.Owner, err = whole.Prove(stop.statement(chain), rand.Reader)
	return stop, err
}

func (stop Stop) statement(chain manifest.Digest) []byte {
	digest := manifest.Hash(stopFormat, stopStatement{chain, stop.PublicKey, stop.Generation})
	return digest[:]
}

func (stop Stop) isProvedFor(chain manifest.Digest) bool {
	return stop.Owner.Holds(stop.PublicKey, stop.statement(chain))
}

func movesOf(stops []Stop) (moves []Move) {
	for _, stop := range stops {
		moves = append(moves, Move{ValidatorID: stop.ValidatorID, PublicKey: stop.PublicKey, Generation: stop.Generation})
	}
	return moves
}

// openStop opens a move to no members. A stopped validator can be stopped again in the same generation, because a
// thief of the hot key can log a false digest for a stop.
func (s *State) openStop(stop Stop) error {
	v, err := s.edit(stop.ValidatorID, stop.PublicKey)
	if err != nil {
		return err
	}
	if !v.Imported() || len(v.Generations) == 0 || v.Freed {
		return fmt.Errorf("validator %v is no imported key that has members, so it cannot be stopped", v.PublicKey)
	}
	if stop.Generation != v.GenerationToStop() {
		return fmt.Errorf("validator %v can be stopped in generation %d, and not in %d",
			v.PublicKey, v.GenerationToStop(), stop.Generation)
	}
	// The witnesses have judged a proof for an earlier chain.
	if !slices.ContainsFunc(s.chains, stop.isProvedFor) {
		return fmt.Errorf("the stop of validator %v lacks the proof that its owner has the whole key: "+
			"run `splitkey pool stop` with the keystore", v.PublicKey)
	}
	// Anybody can read the proof of a withdrawn stop in the log, and its owner may have destroyed the key since.
	if !v.Stopped() && slices.Contains(v.spent, stop.Owner) {
		return fmt.Errorf("the proof in the stop of validator %v has served an earlier mandate: "+
			"run `splitkey pool stop` with the keystore", v.PublicKey)
	}
	v.spent = append(slices.Clip(v.spent), stop.Owner)
	v.Open = &OpenMove{Mandate: s.LastMandate, Generation: stop.Generation}
	v.Postponed = nil
	return nil
}

// GenerationToStop returns the generation that a stop must name. The validator must have a generation.
func (v *Validator) GenerationToStop() uint32 {
	if v.Stopped() {
		return uint32(len(v.Generations) - 1)
	}
	return uint32(len(v.Generations))
}

// Stopping reports whether a validator's open move is a stop. The guardian can still withdraw that move.
func (v *Validator) Stopping() bool { return v.Open != nil && len(v.Open.Members) == 0 }

// Stopped reports whether a validator's newest generation has no members. That is for good.
// The last members may still sign until the stop has its certificate.
func (v *Validator) Stopped() bool { return v.Newest() != nil && len(v.Newest().Members) == 0 }

// HasLeft reports whether a validator is stopped or freed, and so has no seats.
func (v *Validator) HasLeft() bool { return v.Stopped() || v.Freed }

// checkStays fails if a validator can take no move to any members.
func (v *Validator) checkStays() error {
	switch {
	case v.Stopped():
		return fmt.Errorf("validator %v was stopped, and this pool cannot take it back", v.PublicKey)
	case v.Freed:
		return fmt.Errorf("validator %v was freed, and has no seats", v.PublicKey)
	case v.Stopping():
		return fmt.Errorf("a mandate to stop validator %v is open: "+
			"run `splitkey pool stop`, or withdraw it with `splitkey pool discard`", v.PublicKey)
	}
	return nil
}

// StopSharing returns the one sharing that carries out a validator's stop. It has no members, and so no shares.
func (s *State) StopSharing(v *Validator) (manifest.Sharing, error) {
	generation := v.GenerationToStop()
	former, err := s.Operators.Committee(v.Generations[generation-1].Members)
	return manifest.Sharing{
		ValidatorParameters: v.ValidatorParameters,
		ValidatorID:         v.ValidatorID,
		PublicKey:           v.PublicKey,
		Generation:          generation,
		Former:              former,
	}, err
}

// free ends a validator's seats in the log. Each member goes on signing, exits too, until its own beacon nodes have
// finalised the validator's withdrawal. So the order alone erases no share.
func (s *State) free(named Named) error {
	v, err := s.edit(named.ValidatorID, named.PublicKey)
	if err != nil {
		return err
	}
	if len(v.Generations) == 0 || v.HasLeft() {
		return errors.New("only a validator that has seats can be freed")
	}
	v.Freed = true
	v.Open = nil
	v.Postponed = nil
	return nil
}
