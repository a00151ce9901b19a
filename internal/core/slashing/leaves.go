package slashing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the guard's rules for the leaves of a leanXMSS key. model/xmss searches them.
//
// A leaf that signs for two uses weakens its key for good. A record of uses cannot prevent that alone, since a restored
// disk forgets. So time decides the leaf, and only one process of a member may ever sign at it:
//
//   - An attestation's leaf is its epoch's. The plan binds that leaf to one slot, and no process signs in its start slot.
//   - Each other kind of duty has a lane, with leaves of its own in each period. Such a leaf is born in the period's first slot,
//     and signs only in a process that had started before then, or that has regained or kept it: see regain.go, reserve.go and notes.go.
//
// Within that one process, the record refuses a second use.

// Why a duty is not signed under Izar, beside the guard's other reasons.
var (
	ErrNoIzarKey = errors.New("we have no leanXMSS key of this validator for its present committee")
	ErrNoLeaf    = errors.New("every leaf for this kind of duty is used, or is older than our start and not regained; " +
		"the next is born within 8 epochs")
	ErrLeafUsed = errors.New("its leaf is used for something else")
)

var lanes = map[duty.Kind]txmss.Lane{
	duty.KindProposal:            txmss.BlockLane,
	duty.KindEnvelope:            txmss.EnvelopeLane,
	duty.KindProposerPreferences: txmss.PreferencesLane,
	duty.KindBuilderAuth:         txmss.BuilderRequestLane,
}

// MostLeaves is how many leaves a member offers for one message.
const MostLeaves = 8

// Leaves returns some leaves at which a validator may sign a message of some kind in slot s, the newest first, and no unused reserve.
// For a message that has been signed, they begin at its leaf, so that to sign it again spends no other.
// With mayMove, newer leaves come before that one. It is for a message that has yet to get its whole signature.
func (g *Guard) Leaves(v *cluster.Validator, s duty.Slot, kind duty.Kind, m xmss.Message, mayMove bool) (free []uint32, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	timely, err := g.timelyLeaves(v, s, kind, turnOf(m))
	if err != nil {
		return nil, err
	}
	barred := g.checkNotes(v, s, kind, false)
	mayTake := barred == nil
	for _, leaf := range timely {
		if use, used := g.store.leaves.find(v.Izar, leaf); !used && mayTake && !g.isReserve(v, s, leaf) {
			free = append(free, leaf)
		} else if used && use.Message == m && mayMove {
			free = append(free[:min(len(free), MostLeaves-1)], leaf)
		} else if used && use.Message == m {
			free = []uint32{leaf}
		}
	}
	if len(free) == 0 {
		return nil, cmp.Or(barred, ErrNoLeaf)
	}
	return free[:min(len(free), MostLeaves)], nil
}

// turnOf has each message begin elsewhere in a wide lane, so a member that has missed many duties still offers what the others do.
func turnOf(m xmss.Message) uint16 { return order.Uint16(m[:]) }

// timelyLeaves returns the leaves that this process may use for a kind of duty in slot s, used or not, the newest first.
func (g *Guard) timelyLeaves(v *cluster.Validator, s duty.Slot, kind duty.Kind, turn uint16) (leaves []uint32, _ error) {
	epoch := uint64(g.chain.EpochOf(s))
	lane, hasLane := lanes[kind]
	switch {
	case v.Izar == nil:
		return nil, ErrNoIzarKey
	case kind == duty.KindAttestation:
		leaf, err := v.Izar.Layout.AttestationLeaf(epoch)
		return []uint32{leaf}, err
	case !hasLane:
		return nil, fmt.Errorf("a leanXMSS key has no leaf for a %v", kind)
	case !g.cleared(v): // a plan does not stand in for that, as it does for a block under BLS
		return nil, ErrAwaitingPlan
	case s < g.lanesFrom:
		return nil, ErrClosed
	case s >= g.firstOpen && s < g.firstOpenFor(v.Operators):
		return nil, ErrAwaitingClocks
	}
	return g.ownLeaves(v, s, lane, turn)
}

// RecordUse checks a use of a leaf for a duty and, if it is allowed, rules out every other use of that leaf.
// The message must also pass Record. The partial may be made once Commit has succeeded.
func (g *Guard) RecordUse(v *cluster.Validator, s duty.Slot, kind duty.Kind, opening *Opening) error {
	use := opening.Use()
	g.mu.Lock()
	defer g.mu.Unlock()
	timely, err := g.timelyLeaves(v, s, kind, 0)
	if err != nil {
		return err
	}
	if use.Key != v.Izar.Key || !slices.Contains(timely, use.Leaf) {
		return ErrNoLeaf
	}
	earlier, used := g.store.leaves.find(v.Izar, use.Leaf)
	if used && earlier != use {
		return ErrLeafUsed
	}
	if !used {
		isReserve := g.isReserve(v, s, use.Leaf)
		if err := g.checkNotes(v, s, kind, isReserve); err != nil {
			return err
		}
		if isReserve && !opening.unanimous {
			return ErrReserve
		}
		g.notes.spend(v.Izar, s, kind)
		// An attestation needs no second fsync. Its durable record is the low watermark, which refuses the whole epoch.
		g.store.leaves.note(v.Izar.Layout, use, kind != duty.KindAttestation)
	}
	return nil
}
