package heads

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

type payload struct {
	block   duty.Root
	present bool
}

// HearPayload takes the node's word on whether it has a block's payload.
func (log *Log) HearPayload(block duty.Root, present bool) {
	log.payloads = slices.DeleteFunc(log.payloads, func(p payload) bool { return p.block == block })
	kept := int(log.chain.SlotsPerEpoch) + keptHeads // back to the epoch's target
	log.payloads = append(log.payloads[max(0, len(log.payloads)-kept):], payload{block, present})
}

// PayloadOf returns our node's latest word on a block's payload.
func (log *Log) PayloadOf(block duty.Root) (present, known bool) {
	i := slices.IndexFunc(log.payloads, func(p payload) bool { return p.block == block })
	return i >= 0 && log.payloads[i].present, i >= 0
}

// WithFullBlocks adds to an attestation's view what our node has said of the payloads of the blocks in it.
func (log *Log) WithFullBlocks(view duty.View) duty.View {
	own, attests := view.Own.(duty.Attestation)
	if !attests || !view.SeparatePayload {
		return view
	}
	status := func(block duty.Root) (full, unheard bool) {
		present, known := log.PayloadOf(block)
		return present, !known
	}
	view.Full.Target = own.Index == 1
	if own.Head != own.Target.Root {
		view.Full.Target, view.Unheard.Target = status(own.Target.Root)
	}
	view.Full.Parent, view.Unheard.Parent = status(view.Parent)
	view.Full.BeforeParent, view.Unheard.BeforeParent = status(view.BeforeParent)
	return view
}

// WithPayloadStatus gives attestation data for an older head the index that our node would give it now.
// The node's last answer may not have that index: a vote for the slot's own block always has 0.
func (log *Log) WithPayloadStatus(data duty.Attestation) duty.Attestation {
	present, known := log.PayloadOf(data.Head)
	if !log.chain.RulesAt(data.Slot).SeparatePayload || !known {
		return data
	}
	data.Index = 0
	if present {
		data.Index = 1
	}
	return data
}
