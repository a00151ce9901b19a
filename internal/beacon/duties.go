package beacon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
)

// maxDutyBytes is the room in an answer for each validator: a few duties of some 260 bytes.
const maxDutyBytes = 1 << 10

// topic names one list of duties.
type topic struct {
	kind  duty.Kind
	epoch duty.Epoch
}

// roster is a list of duties, which holds for as long as the block it depends on stays in the chain.
type roster struct {
	dependentRoot duty.Root
	duties        []duty.Duty
}

// dutySource fetches the duties of one set of validators.
type dutySource struct {
	client *Client
	chain  *duty.Chain
	*validatorSet
}

func (s dutySource) fetch(ctx context.Context, t topic, patience time.Duration) (roster, error) {
	r := request{path: fmt.Sprintf("/eth/v1/validator/duties/proposer/%d", t.epoch), patience: patience}
	if t.kind == duty.KindAttestation {
		r.path = fmt.Sprintf("/eth/v1/validator/duties/attester/%d", t.epoch)
		r.body = s.indices
		r.limit = maxAnswer + maxDutyBytes*int64(len(s.validators))
	}
	body, _, err := s.client.call(ctx, r)
	if err != nil {
		return roster{}, err
	}
	list, err := s.parse(t, body)
	if err != nil {
		return roster{}, r.failed(err)
	}
	return list, nil
}

// parse returns our validators' duties, each once. A validator may have several: a reorg can ask it twice,
// and only the signer knows whether that is safe.
func (s dutySource) parse(t topic, body []byte) (roster, error) {
	var answer struct {
		DependentRoot duty.Root `json:"dependent_root"`
		Data          []struct {
			PublicKey bls.PublicKey       `json:"pubkey"`
			Validator duty.ValidatorIndex `json:"validator_index,string"`
			Committee uint64              `json:"committee_index,string"`
			Slot      duty.Slot           `json:"slot,string"`
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return roster{}, err
	}
	if answer.Data == nil {
		return roster{}, errors.New("the answer has no data")
	}
	list := roster{dependentRoot: answer.DependentRoot}
	seen := map[duty.Duty]bool{}
	for _, d := range answer.Data {
		v, ours := s.validators[d.Validator]
		owed := duty.Duty{Kind: t.kind, Slot: d.Slot, Validator: d.Validator}
		switch {
		case s.chain.EpochOf(d.Slot) != t.epoch:
			return roster{}, fmt.Errorf("slot %d is not in epoch %d", d.Slot, t.epoch)
		case !ours && t.kind == duty.KindAttestation:
			return roster{}, fmt.Errorf("validator %d was not asked for", d.Validator)
		case ours && v.PublicKey != d.PublicKey:
			return roster{}, fmt.Errorf("validator %d has key %v, but %v in the cluster file: check both for the right network", d.Validator, d.PublicKey, v.PublicKey)
		case ours && !seen[owed]:
			seen[owed] = true
			owed.CommitteeIndex = d.Committee
			list.duties = append(list.duties, owed)
		}
	}
	return list, nil
}
