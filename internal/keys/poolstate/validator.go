package poolstate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Validator is all that the log says of one validator id.
type Validator struct {
	manifest.ValidatorParameters `codec:"1,parameters"` // what never changes

	ValidatorID manifest.Digest `codec:"2,ticket"`      // names it
	Position    int             `codec:"3,position"`    // orders the validators as their first mandates named them
	PublicKey   tbls.PublicKey  `codec:"4,pubkey"`      // zero until a new key has a switch
	Open        *OpenMove       `codec:"5,open_move"`   // nil unless a mandate waits to be carried out
	Generations []Generation    `codec:"6,generations"` // by number
	GivenUp     bool            `codec:"7,given_up"`    // it will get no deposit
	Freed       bool            `codec:"8,freed"`       // the guardian has said that the chain has paid it out

	TopUps      []mandate.TopUp   `codec:"9,top_ups"`       // oldest first
	OwnPolicies []OwnPolicyChange `codec:"10,own_policies"` // by epoch
	ReplacedTo  mandate.Moment    `codec:"11,mended_to"`    // each replacement moves this an epoch further

	// Halted says that the pool's migration could not rule out other holders. The key then signs only its exit.
	Halted bool `codec:"12,halted"`

	CreatedBy manifest.Key `codec:"100,created_by,critical"` // the delegated key that has ordered it, or zero
	ExitedBy  manifest.Key `codec:"101,exited_by,critical"`  // the last that has ordered its exit, or zero
}

// ByDelegate reports whether a delegated key has ordered the validator, so that no guardian has read its committee.
func (v *Validator) ByDelegate() bool { return v.CreatedBy != manifest.Key{} }

// ErrHalted refuses each move of a halted validator: its successors or its owner would sign beside the other holders.
var ErrHalted = errors.New("other members may hold it than the log names, so the migration has halted it: it can only exit")

// Kind says how a generation comes about. The numbers are stored.
type Kind uint8

// The kinds of move.
const (
	Create  Kind = 1 // by a DKG
	Import  Kind = 2 // by the whole key; after generation 0 this is a second import
	Reshare Kind = 3 // by the shares of any earlier generation
	Stop    Kind = 4 // it has no members, and no generation follows it
)

// OpenMove is a move to a validator's next generation that no switch has carried out yet.
type OpenMove struct {
	Mandate    manifest.Digest      `codec:"1,mandate_digest"` // or that of a replacement
	Kind       Kind                 `codec:"2,kind"`           // 1 create, 2 import, 3 reshare, 4 stop
	Generation uint32               `codec:"3,generation"`     // the next
	Members    []cluster.OperatorID `codec:"4,members"`        // none for a stop
	Leaver     cluster.OperatorID   `codec:"5,leaver"`         // zero unless the auto-replace policy has opened the move
}

// ByRule reports whether the auto-replace policy has opened the move. The move may be nil.
func (m *OpenMove) ByRule() bool { return m != nil && m.Leaver != 0 }

// Generation is what one switch has begun.
type Generation struct {
	Kind    Kind                 `codec:"1,kind"`           // as in its move
	Members []cluster.OperatorID `codec:"2,members"`        // likewise
	Leaver  cluster.OperatorID   `codec:"3,leaver"`         // zero unless the auto-replace policy has chosen the members
	Sharing manifest.Digest      `codec:"4,sharing_digest"` // its sharing
	// FirstEpoch is the earliest for which the generation before may be handed over: [Lead] epochs after the switch.
	// It is zero for a switch from before genesis, and where the old log cannot tell.
	FirstEpoch duty.Epoch `codec:"5,first_epoch"`
	// History lies over the history of each import up to this generation.
	History duty.Watermark `codec:"6,history"`
	// Record counts the lane's records up to the switch's, and Word is the lane's just after it.
	// A switch that the old log has left unfinished has Record 0 and the opening's Word. It keeps Old, since a
	// certificate of the earlier release may yet turn up.
	Record uint64      `codec:"7,record"`
	Word   anchor.Word `codec:"8,word"` // just after that record
	// Old is set in place of those two for a generation of the old log, which could be dealt more than once.
	// Sharing is then the last of these.
	Old []OldSharing `codec:"9,old_sharings"`
}

// OldSharing is a sharing that an entry of the old log has named.
type OldSharing struct {
	Digest     manifest.Digest  `codec:"1,sharing_digest"` // the sharing
	Entry      manifest.Digest  `codec:"2,entry_digest"`   // the entry that named it
	Watermarks []duty.Watermark `codec:"3,watermarks"`     // oldest first
}

// OfOldLog reports whether the generation is from before the pool's migration, and is not to be finished on the lane.
func (g *Generation) OfOldLog() bool { return len(g.Old) > 0 && g.Word == anchor.Word{} }

// Has reports whether a sharing is the generation's.
func (g *Generation) Has(sharing manifest.Digest) bool {
	return g.Sharing == sharing || g.old(sharing) != nil
}

// Entry returns what a proof of a share of one of the generation's sharings names: see [manifest.Sharing.ProveShare].
// Nobody can know it before the sharing is in the log.
func (g *Generation) Entry(sharing manifest.Digest) manifest.Digest {
	if old := g.old(sharing); old != nil {
		return old.Entry
	}
	return manifest.Digest(g.Word)
}

func (g *Generation) old(sharing manifest.Digest) *OldSharing {
	if at := slices.IndexFunc(g.Old, func(o OldSharing) bool { return o.Digest == sharing }); at >= 0 {
		return &g.Old[at]
	}
	return nil
}

// Generation returns the generation with this number, or nil. The validator may be nil.
func (v *Validator) Generation(number uint32) *Generation {
	if v == nil || uint64(number) >= uint64(len(v.Generations)) {
		return nil
	}
	return &v.Generations[number]
}

// NextGeneration returns the number that a move must name. The validator may be nil.
func (v *Validator) NextGeneration() uint32 {
	if v == nil {
		return 0
	}
	return uint32(len(v.Generations))
}

// Newest returns the newest generation, or nil. The validator may be nil.
func (v *Validator) Newest() *Generation { return v.Generation(v.NextGeneration() - 1) }

// Members returns those of the newest generation, if there is one. The validator may be nil.
func (v *Validator) Members() []cluster.OperatorID {
	if newest := v.Newest(); newest != nil {
		return newest.Members
	}
	return nil
}

// History returns a watermark over the history of each of the key's imports. The validator may be nil.
func (v *Validator) History() duty.Watermark {
	if newest := v.Newest(); newest != nil {
		return newest.History
	}
	return duty.Watermark{}
}

// Named returns the validator as an order names it.
func (v *Validator) Named() mandate.Named {
	return mandate.Named{ValidatorID: v.ValidatorID, Key: mandate.BLS(v.PublicKey)}
}

// MoveTo returns the move of the next generation to some members, or for a stop to none.
func (v *Validator) MoveTo(members []cluster.OperatorID) mandate.Move {
	return mandate.Move{ValidatorID: v.ValidatorID, Key: mandate.BLS(v.PublicKey), Generation: v.NextGeneration(), Members: members}
}

// Stopping reports whether a validator's open move is a stop. The guardian can still withdraw that move.
func (v *Validator) Stopping() bool { return v.Open != nil && v.Open.Kind == Stop }

// Stopped reports whether a validator's newest generation is a stop. That is for good.
// The last members may still sign until the stop has its certificate.
func (v *Validator) Stopped() bool { return v.Newest() != nil && v.Newest().Kind == Stop }

// StoppedUnused reports whether a stop has come before any import. Such a key never had members, so its stop gets no
// certificate. The validator may be nil.
func (v *Validator) StoppedUnused() bool { return v.Stopped() && len(v.Generations) == 1 }

// HasLeft reports whether a validator is stopped or freed, and so has no seats.
func (v *Validator) HasLeft() bool { return v.Stopped() || v.Freed }

// HasSeats reports whether a validator's newest members count as its holders.
func (v *Validator) HasSeats() bool { return v.Newest() != nil && !v.GivenUp && !v.HasLeft() }

// checkStays fails if a validator can take no move to any members.
func (v *Validator) checkStays() error {
	switch {
	case v.Stopped():
		return fmt.Errorf("validator %v was stopped, and this pool cannot take it back", v.PublicKey)
	case v.Freed:
		return fmt.Errorf("validator %v was freed, and has no seats", v.PublicKey)
	case v.Halted:
		return fmt.Errorf("validator %v: %w", v.PublicKey, ErrHalted)
	case v.Stopping():
		return fmt.Errorf("a mandate to stop validator %v is open: "+
			"run `splitkey pool stop`, or withdraw it with `splitkey pool discard`", v.PublicKey)
	}
	return nil
}

// CheckReplaceable fails unless the auto-replace policy may give a leaver's seat to a spare.
func (v *Validator) CheckReplaceable(leaver cluster.OperatorID) error {
	if !v.HasSeats() || !slices.Contains(v.Members(), leaver) {
		return errors.New("the leaver has no seat in it")
	}
	if v.Halted {
		return ErrHalted
	}
	if v.Open != nil && !v.Open.ByRule() {
		return ErrMandateOpen
	}
	// The rule fills at most f seats. So f Byzantine members and all the spares together stay under the threshold.
	filled := without(without(v.Members(), leaver), v.mandatedMembers()...)
	if len(filled) >= cluster.Tolerated(len(v.Members())) {
		return ErrReplacedOften
	}
	return nil
}

// mandatedMembers returns the members of the newest generation that a mandate has named.
func (v *Validator) mandatedMembers() []cluster.OperatorID {
	for _, generation := range slices.Backward(v.Generations) {
		if generation.Leaver == 0 {
			return generation.Members
		}
	}
	return nil
}

// without returns, in a new slice, the ids that are none of some others.
func without(ids []cluster.OperatorID, others ...cluster.OperatorID) []cluster.OperatorID {
	return slices.DeleteFunc(slices.Clone(ids), func(id cluster.OperatorID) bool { return slices.Contains(others, id) })
}

// CommitteesFrom returns each committee that signs or is to sign, if no generation before this one does any more:
// the outgoing ones, the newest, and that of an open move. It leaves out one that has the members of the one before.
func (v *Validator) CommitteesFrom(signing uint32) (committees [][]cluster.OperatorID) {
	for number := signing; number < v.NextGeneration(); number++ {
		committees = append(committees, v.Generations[number].Members)
	}
	if v.Open != nil {
		committees = append(committees, v.Open.Members)
	}
	isStop := func(members []cluster.OperatorID) bool { return len(members) == 0 }
	return slices.CompactFunc(slices.DeleteFunc(committees, isStop), slices.Equal)
}
