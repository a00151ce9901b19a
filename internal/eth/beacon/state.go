package beacon

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// idsAtOnce keeps an answer, at some 500 bytes a validator, well under maxAnswer.
const idsAtOnce = 500

// ValidatorStatus is the Beacon API's word for where a validator is in its life, such as pending_queued or active_ongoing.
type ValidatorStatus string

const ongoing ValidatorStatus = "active_ongoing"

// Leaving reports whether the validator has begun its exit, or finished it.
func (s ValidatorStatus) Leaving() bool {
	return s != "" && s != ongoing && !strings.HasPrefix(string(s), "pending")
}

// Active reports whether the validator has duties. One that is exiting or slashed still does.
func (s ValidatorStatus) Active() bool { return strings.HasPrefix(string(s), "active") }

// Exited reports whether the validator has left the active set.
func (s ValidatorStatus) Exited() bool { return s.Leaving() && !s.Active() }

// Slashed reports whether the validator is slashed, and its stake is not yet free.
func (s ValidatorStatus) Slashed() bool { return strings.HasSuffix(string(s), "_slashed") }

// Staked reports whether the validator has, or has had, a full stake.
func (s ValidatorStatus) Staked() bool { return s != "" && s != "pending_initialized" }

// ValidatorState is what the chain's registry says of a validator.
type ValidatorState struct {
	Index       duty.ValidatorIndex
	Status      ValidatorStatus
	Credentials deposit.Credentials
	Activation  duty.Epoch
}

// Validators looks keys up in the head state. Those that the chain does not know yet are left out.
func (c *Client) Validators(ctx context.Context, keys []tbls.PublicKey) (map[tbls.PublicKey]ValidatorState, error) {
	return c.lookUp(ctx, keys, object{})
}

func (c *Client) lookUp(
	ctx context.Context, keys []tbls.PublicKey, filter object,
) (map[tbls.PublicKey]ValidatorState, error) {
	known := map[tbls.PublicKey]ValidatorState{}
	for chunk := range slices.Chunk(keys, idsAtOnce) {
		found, err := askOfState(ctx, c, validatorsRequest("head"), func(ctx context.Context, n *node) (map[tbls.PublicKey]ValidatorState, error) {
			return c.lookUpAt(ctx, n, "head", chunk, filter)
		})
		if err != nil {
			return nil, err
		}
		maps.Copy(known, found)
	}
	return known, nil
}

// Justified returns the epoch of the head state's current justified checkpoint.
// That lies before the present epoch, or is 0. A node that names a later one has failed.
func (c *Client) Justified(ctx context.Context, present duty.Epoch) (duty.Epoch, error) {
	r := request{path: "/eth/v1/beacon/states/head/finality_checkpoints"}
	return askOfState(ctx, c, r, func(ctx context.Context, n *node) (duty.Epoch, error) {
		checkpoints, err := callForData[struct {
			Justified *duty.Checkpoint `json:"current_justified"`
		}](ctx, n, r)
		if err != nil {
			return 0, err
		}
		if checkpoints.Justified == nil {
			return 0, n.failed(r, errors.New("the answer has no justified checkpoint"))
		}
		justified := checkpoints.Justified.Epoch
		if justified >= max(present, 1) {
			return 0, n.failed(r, fmt.Errorf("epoch %d cannot be justified in epoch %d", justified, present))
		}
		return justified, nil
	})
}

// SubmitExit publishes a voluntary exit, signed over duty.Chain.ExitRoot.
func (c *Client) SubmitExit(
	ctx context.Context, epoch duty.Epoch, index duty.ValidatorIndex, signature tbls.Signature,
) error {
	exit := signed{object{"epoch": number(epoch), "validator_index": number(index)}, signature}
	r := request{path: "/eth/v1/beacon/pool/voluntary_exits", body: encode(exit)}
	return c.submitConfirmed(ctx, func(ctx context.Context, n *node) error {
		if err := n.post(ctx, r); !saysItHas(err) {
			return err
		}
		return nil
	})
}
