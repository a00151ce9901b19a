package wire

import "github.com/splitkey/splitkey/internal/eth/duty"

// The tags of the frames by which a member whose node is silent lends its share. A peer must have announced them.
const (
	TagSlotQuestion     byte = 32
	tagSlotAnswer       byte = 33
	TagProposalsRequest byte = 34
	tagProposals        byte = 35
)

// MaxProposals is how many proposals go in one frame: those of two of Ethereum's epochs.
const MaxProposals = 64

// LendingFrame is a *SlotQuestion, a *SlotAnswer, a *ProposalsRequest or *Proposals.
type LendingFrame interface {
	Frame
	isAboutLending()
}

// SlotQuestion asks a member whether a slot has just begun.
type SlotQuestion struct {
	Slot  duty.Slot
	Token uint64 // the sender's monotonic clock in nanoseconds, so that no answer to another image of it fits
}

// SlotAnswer says yes to a SlotQuestion. There is no other answer.
type SlotAnswer SlotQuestion

// ProposalsRequest asks for Proposals.
type ProposalsRequest struct{}

// Proposals are the coming proposals that the sender's node has listed, of the validators that it shares with the receiver.
type Proposals struct{ Duties []duty.Duty }

func (*SlotQuestion) tag() byte     { return TagSlotQuestion }
func (*SlotAnswer) tag() byte       { return tagSlotAnswer }
func (*ProposalsRequest) tag() byte { return TagProposalsRequest }
func (*Proposals) tag() byte        { return tagProposals }

func (*SlotQuestion) isAboutLending()     {}
func (*SlotAnswer) isAboutLending()       {}
func (*ProposalsRequest) isAboutLending() {}
func (*Proposals) isAboutLending()        {}

func (f *SlotQuestion) code(c *coder) {
	number(c, &f.Slot)
	number(c, &f.Token)
}

func (f *SlotAnswer) code(c *coder) { (*SlotQuestion)(f).code(c) }

func (*ProposalsRequest) code(*coder) {}

func (f *Proposals) code(c *coder) {
	list(c, &f.Duties, MaxProposals, func(c *coder, d *duty.Duty) {
		d.Kind = duty.KindProposal
		number(c, &d.Slot)
		number(c, &d.Validator)
		c.fixed(d.DependentRoot[:])
	})
}
