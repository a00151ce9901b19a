package beacon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/duty"
)

// keysAtOnce keeps an answer, at some 500 bytes a validator, well under maxAnswer.
const keysAtOnce = 500

// Validator is one whose duties we do.
type Validator struct {
	Index        duty.ValidatorIndex
	PublicKey    bls.PublicKey
	FeeRecipient duty.Address
}

// validatorSet never changes.
type validatorSet struct {
	validators map[duty.ValidatorIndex]Validator
	indices    []byte // the body of a request for their duties
}

func newValidatorSet(validators []Validator) *validatorSet {
	s := &validatorSet{validators: make(map[duty.ValidatorIndex]Validator, len(validators))}
	for _, v := range validators {
		s.validators[v.Index] = v
	}
	s.indices = indexList(slices.Sorted(maps.Keys(s.validators)))
	return s
}

func indexList(indices []duty.ValidatorIndex) []byte {
	list := []byte{'['}
	for i, index := range indices {
		if i > 0 {
			list = append(list, ',')
		}
		list = fmt.Appendf(list, `"%d"`, index)
	}
	return append(list, ']')
}

// SetValidators says whose duties Follow reports, before it starts or while it runs. It does not wait.
// After a change every list is fetched again, and until then the listener's lists stand.
func (c *Client) SetValidators(validators []Validator) {
	set := newValidatorSet(validators)
	if maps.Equal(set.validators, c.validators.Load().validators) {
		return
	}
	c.validators.Store(set)
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// Status is the Beacon API's word for where a validator is in its life, such as pending_queued or active_ongoing.
type Status string

// Active reports whether the validator has duties. One that is exiting or slashed still does.
func (s Status) Active() bool { return strings.HasPrefix(string(s), "active") }

// Standing is what the chain's registry says of a validator.
type Standing struct {
	Index  duty.ValidatorIndex
	Status Status
}

// Validators looks keys up in the head state. Those that the chain does not know yet are left out.
func (c *Client) Validators(ctx context.Context, keys []bls.PublicKey) (map[bls.PublicKey]Standing, error) {
	known := make(map[bls.PublicKey]Standing, len(keys))
	for chunk := range slices.Chunk(keys, keysAtOnce) {
		body, err := json.Marshal(map[string]any{"ids": chunk})
		if err != nil {
			return nil, err
		}
		r := request{path: "/eth/v1/beacon/states/head/validators", body: body}
		entries, err := get[[]struct {
			Index     duty.ValidatorIndex `json:"index,string"`
			Status    Status
			Validator struct{ Pubkey bls.PublicKey }
		}](ctx, c, r)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if !slices.Contains(chunk, e.Validator.Pubkey) {
				return nil, r.failed(fmt.Errorf("validator %d was not asked for", e.Index))
			}
			known[e.Validator.Pubkey] = Standing{e.Index, e.Status}
		}
	}
	return known, nil
}

// Liveness says of every one of the validators whether it was seen at work in an epoch: the current one, or the one before.
func (c *Client) Liveness(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error) {
	live := make(map[duty.ValidatorIndex]bool, len(indices))
	for chunk := range slices.Chunk(indices, keysAtOnce) {
		r := request{path: fmt.Sprintf("/eth/v1/validator/liveness/%d", epoch), body: indexList(chunk)}
		entries, err := get[[]struct {
			Index duty.ValidatorIndex `json:"index,string"`
			Live  *bool               `json:"is_live"`
		}](ctx, c, r)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			if e.Live != nil && slices.Contains(chunk, e.Index) {
				live[e.Index] = live[e.Index] || *e.Live
			}
		}
		for _, index := range chunk {
			if _, told := live[index]; !told { // silence must not pass for absence
				return nil, r.failed(fmt.Errorf("the answer says nothing of validator %d", index))
			}
		}
	}
	return live, nil
}

// Justified returns the epoch of the head state's current justified checkpoint.
func (c *Client) Justified(ctx context.Context) (duty.Epoch, error) {
	r := request{path: "/eth/v1/beacon/states/head/finality_checkpoints"}
	checkpoints, err := get[struct {
		Justified *duty.Checkpoint `json:"current_justified"`
	}](ctx, c, r)
	if err != nil {
		return 0, err
	}
	if checkpoints.Justified == nil || checkpoints.Justified.Epoch > maxSlot {
		return 0, r.failed(errors.New("the answer has no justified checkpoint in range"))
	}
	return checkpoints.Justified.Epoch, nil
}

// SubmitExit publishes a voluntary exit, signed over duty.Chain.ExitRoot.
func (c *Client) SubmitExit(ctx context.Context, epoch duty.Epoch, index duty.ValidatorIndex, signature bls.Signature) error {
	return c.postJSON(ctx, "/eth/v1/beacon/pool/voluntary_exits", map[string]any{
		"message":   map[string]string{"epoch": fmt.Sprint(epoch), "validator_index": fmt.Sprint(index)},
		"signature": signature,
	})
}
