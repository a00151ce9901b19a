package coordinator

import (
	"context"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// registryLimit is the specification's VALIDATOR_REGISTRY_LIMIT.
const registryLimit = 1 << 40

// SignEarlyExits is SignExits for keys that the chain need not know yet, as StakeWise asks before it deposits.
// The first key gets the index first, and each later key the next one. The exits name Capella's first epoch, since
// StakeWise's oracles are given only the signature, and assume that epoch. Nil mandates are drafted here.
//
// If a key ends up with another index, its exit is void: the chain checks the signature by the key at the index.
func (p *Pool) SignEarlyExits(
	ctx context.Context, keys []tbls.PublicKey, first duty.ValidatorIndex, mandates []mandate.Mandate,
) ([]deposits.Exit, *report.Outcome, error) {
	if len(keys) == 0 || len(placesOf(keys)) < len(keys) {
		return nil, nil, errors.New("name each key once, in the order of the deposits")
	}
	if first >= registryLimit {
		return nil, nil, fmt.Errorf("no validator can get the index %d", first)
	}
	return p.signExits(ctx, keys, mandates, &first)
}

// expectedStates numbers some keys from an index on. It fails if the chain shows already that an exit would be void.
func (c *command) expectedStates(
	keys []tbls.PublicKey, first duty.ValidatorIndex, onChain map[tbls.PublicKey]beacon.ValidatorState,
) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	expected := map[tbls.PublicKey]beacon.ValidatorState{}
	var mustBeFree []duty.ValidatorIndex
	for i, key := range keys {
		index := first + duty.ValidatorIndex(i)
		expected[key] = beacon.ValidatorState{Index: index}
		if state, known := onChain[key]; !known {
			mustBeFree = append(mustBeFree, index)
		} else if state.Index != index {
			return nil, fmt.Errorf("nothing was signed, since the chain has %v at index %d, and not at %d", key, state.Index, index)
		}
	}
	taken, err := c.Beacon.Accounts(c.ctx, mustBeFree)
	if err != nil {
		return nil, fmt.Errorf("the beacon node: %w", err)
	}
	if len(taken) > 0 {
		return nil, fmt.Errorf("nothing was signed, since another validator has the index %d already", taken[0].Index)
	}
	return expected, nil
}
