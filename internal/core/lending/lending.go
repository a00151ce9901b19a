// Package lending lets a member whose beacon nodes are silent lend its share to a block. It is a pure machine.
//
// Such a member needs two things that its node would have told it: which proposals are its own, and that the slot has just
// begun. It takes each from f+1 other members of the committee, of whom one is honest. It never votes first, and never attests.
//
// # The slot
//
// A node's answer does more than begin a slot: it shows a resumed snapshot, whose clocks stand in the past. The word that a
// slot has begun would not, since it stays true. So a [Lender] asks whether the slot has *only just* begun:
//
//  1. It asks [nodesSay] after the moment at which it would have asked its node, and each answer repeats the question's token.
//  2. A [Guarantor] answers only in a slot that its own nodes have confirmed, by the slot-begin rule.
//  3. The question must have come before [lastQuestion] by the guarantor's wall clock.
//  4. The guarantor then asks its nodes the time again, and none may be past the slot's first second.
//
// One of an honest guarantor's clocks is right. So by 3 or by 4, the question came within 1.25 s of the slot's true start,
// and the lender's own node would have been asked within the first second. A snapshot that passes here would have passed there.
// By 2, no lender acts before the slot either. model/lending.pml checks both.
//
// A process that gets no answer lends nothing, and its node starts it again as soon as that answers.
package lending

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// nodesSay makes up for a guarantor's node, which is right although it is this far behind. Our own gets that long to answer.
	nodesSay = recovery.LargestSkew / 2
	// lastQuestion makes up for a guarantor's wall clock in the same way.
	lastQuestion = time.Second + nodesSay - recovery.LargestSkew
)

// Serves reports whether a share is lent to a kind of duty. Nothing in those rests on what our own node has seen.
func Serves(k duty.Kind) bool {
	return slices.Contains([]duty.Kind{
		duty.KindEarlyReveal, duty.KindRandaoReveal, duty.KindProposal, duty.KindEnvelope,
		duty.KindProposerPreferences, duty.KindBuilderAuth,
	}, k)
}

// Knows reports whether a peer has announced a frame's tag.
type Knows func(peer cluster.OperatorID, tag byte) bool

// Lender is our own question about one slot, and its answers. A start must drop it.
type Lender struct {
	step       *instance.Stepper
	question   wire.SlotQuestion // its Token is 0 until we have asked
	asked      []cluster.OperatorID
	guarantors []cluster.OperatorID
}

// NewLender returns a lender that has asked nobody about a slot.
func NewLender(step *instance.Stepper, s duty.Slot) *Lender {
	return &Lender{step: step, question: wire.SlotQuestion{Slot: s}}
}

// Ask puts the question to those of some fellows that have not had it. expected is when our nodes should have reached the slot.
// If it is too early for that, Ask returns when to call it again.
func (l *Lender) Ask(fellows []cluster.OperatorID, expected time.Time, knows Knows) (again time.Time) {
	if due := expected.Add(nodesSay); !l.step.Reached(due) {
		return due
	}
	if l.question.Token == 0 {
		l.question.Token = uint64(max(1, l.step.Now.Mono))
	}
	for _, id := range fellows {
		if !slices.Contains(l.asked, id) && knows(id, wire.TagSlotQuestion) {
			l.asked = append(l.asked, id)
			l.step.Send(id, &l.question)
		}
	}
	return time.Time{}
}

// Hear takes an answer, and reports whether it is a new guarantor's.
func (l *Lender) Hear(from cluster.OperatorID, answer *wire.SlotAnswer) (isNew bool) {
	isNew = wire.SlotQuestion(*answer) == l.question && slices.Contains(l.asked, from) && !slices.Contains(l.guarantors, from)
	if isNew {
		l.guarantors = append(l.guarantors, from)
	}
	return isNew
}

// IsBorneOut reports whether f+1 members of a committee have answered.
func (l *Lender) IsBorneOut(c *cluster.Committee) bool { return hasHonest(c, l.guarantors) }

func hasHonest(c *cluster.Committee, peers []cluster.OperatorID) bool {
	members := 0
	for _, id := range peers {
		if c.Position(id) >= 0 {
			members++
		}
	}
	return members > c.F()
}
