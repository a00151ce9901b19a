package wallet

import (
	"context"
	"fmt"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// DeployCalls returns the calls that deploy those of our contracts that a chain lacks.
func DeployCalls(ctx context.Context, node *execution.Client) (calls []anchor.Call, _ error) {
	for _, contract := range []anchor.Contract{anchor.Anchor, anchor.Claims} {
		if deployed, err := node.HasCode(ctx, contract.Address); err != nil {
			return nil, err
		} else if !deployed {
			calls = append(calls, contract.DeployCall())
		}
	}
	if len(calls) == 0 {
		return nil, nil
	}
	if found, err := node.HasCode(ctx, anchor.Factory); err != nil {
		return nil, err
	} else if !found {
		return nil, fmt.Errorf("this chain lacks the deterministic deployment proxy at %v: deploy that first, or put it in the genesis", anchor.Factory)
	}
	return calls, nil
}

// Deploy puts the contracts at their fixed addresses, unless they are there. It does not wait for finality.
func (w *Wallet) Deploy(ctx context.Context) ([]execution.Receipt, error) {
	calls, err := DeployCalls(ctx, w.node)
	if err != nil {
		return nil, err
	}
	receipts, failure := w.Land(ctx, calls...)
	// A call fails if somebody else deployed its contract first, so only the result counts.
	missing, err := DeployCalls(ctx, w.node)
	switch {
	case err == nil && len(missing) == 0:
		return receipts, nil
	case failure != nil:
		return receipts, failure
	case err != nil:
		return receipts, err
	}
	return receipts, fmt.Errorf("%w, although the transactions landed: try again", execution.ErrNotDeployed)
}
