package faults

import (
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// TapAnswers passes each answer to a lender to keep, before the operator sees it.
func TapAnswers(open Opener, keep func(...record.Word)) Opener {
	return func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
		return open(cfg, answerTap{handler, keep})
	}
}

type answerTap struct {
	p2p.Handler
	keep func(...record.Word)
}

func (t answerTap) Frame(from p2p.ID, frame []byte) {
	if len(frame) > 0 && frame[0] == wire.TagSlotQuestion+1 {
		decoded, _, _ := wire.Decode(frame)
		if answer, ok := decoded.(*wire.SlotAnswer); ok {
			t.keep(record.Word{AtMS: time.Now().UnixMilli(), From: uint32(from), Said: record.SlotBegun, Slot: answer.Slot})
		}
	}
	t.Handler.Frame(from, frame)
}

// TapLeafWords passes to keep what an operator says of the leaves of its lanes, before that leaves.
func TapLeafWords(open Opener, self uint32, keep func(...record.Word)) Opener {
	return beforeSending(open, func(_ p2p.ID, frame []byte) {
		say := func(said record.Said, s duty.Slot, v duty.ValidatorIndex, root duty.Root, leaves ...uint32) {
			if len(leaves) > 0 {
				keep(record.Word{AtMS: time.Now().UnixMilli(), From: self, Said: said, Slot: s, Validator: v, Leaves: leaves, Root: root})
			}
		}
		decoded, _, _ := wire.Decode(frame)
		switch f := decoded.(type) {
		case *wire.LeafWord:
			say(record.LeavesUnused, f.Slot, f.Validator, duty.Root{}, f.Unused...)
		case *wire.ReserveWord:
			say(record.LeavesUnused, f.Slot, f.Validator, duty.Root{}, append(f.Unused, f.Certified...)...)
		case *wire.Coins:
			for _, share := range f.Shares {
				if f.Instance.Kind != duty.KindAttestation { // its share leaves with a vote, and only the signer looks at the plan
					say(record.LeavesTossed, f.Instance.Slot, share.Validator, f.Root, share.Leaf)
				}
			}
		}
	})
}
