package beacon

import (
	"context"
	"errors"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// WithdrawnIn returns the gwei of a validator's withdrawals in a block's payload, as this node has that.
func (p Past) WithdrawnIn(ctx context.Context, block Header, index duty.ValidatorIndex) (gwei uint64, _ error) {
	type payload struct {
		Withdrawals []struct {
			Index duty.ValidatorIndex `json:"validator_index,string"`
			Gwei  uint64              `json:"amount,string"`
		}
	}
	r := request{path: "/eth/v2/beacon/blocks/" + block.Root.String(), limit: maxPastBlock}
	if p.Chain().RulesAt(block.Slot).SeparatePayload {
		r.path = "/eth/v1/beacon/execution_payload_envelopes/" + block.Root.String()
	}
	answer, _, err := p.node.call(ctx, r)
	if err != nil {
		return 0, markNoHistory(err)
	}
	signed, err := parseData[struct {
		Message struct {
			Payload payload
			Body    struct {
				Payload payload `json:"execution_payload"`
			}
		}
	}](answer)
	if err != nil {
		return 0, p.node.failed(r, err)
	}
	inBlock, inEnvelope := signed.Message.Body.Payload.Withdrawals, signed.Message.Payload.Withdrawals
	if inBlock == nil && inEnvelope == nil {
		return 0, p.node.failed(r, errors.New("the answer has no list of withdrawals"))
	}
	for _, w := range append(inBlock, inEnvelope...) {
		if w.Index == index {
			gwei += w.Gwei
		}
	}
	return gwei, nil
}
