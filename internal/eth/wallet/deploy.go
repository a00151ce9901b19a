package wallet

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// deployCalls returns the calls that deploy those of our contracts that a chain lacks.
func deployCalls(ctx context.Context, node *execution.Client) (calls []anchor.Call, _ error) {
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

// Undeployed is deployCalls, once the account's earlier transactions have had their chance to deploy the contracts.
func (w *Wallet) Undeployed(ctx context.Context) (calls []anchor.Call, _ error) {
	if err := w.catchUpOnce(ctx); err != nil {
		return nil, err
	}
	err := w.onAnyNode(ctx, func() (err error) {
		calls, err = deployCalls(ctx, w.node)
		return err
	})
	return calls, err
}

// Deploy puts the contracts at their fixed addresses, unless they are there. It does not wait for finality.
func (w *Wallet) Deploy(ctx context.Context) ([]execution.Receipt, error) {
	calls, err := w.Undeployed(ctx)
	if err != nil {
		return nil, err
	}
	receipts, failure := w.Land(ctx, calls...)
	// A call fails if somebody else deployed its contract first, so only the result counts.
	missing, err := w.Undeployed(ctx)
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

// IsDeployedForGood reports whether any node has both contracts in its finalised block. If a node lacks that state, the block
// of a sighting must be final. The caller keeps the sighting between calls, and begins with none.
func (w *Wallet) IsDeployedForGood(ctx context.Context, sighting *execution.Block) bool {
	return slices.ContainsFunc(w.nodes(), func(node *execution.Client) bool { return isDeployedForGood(ctx, node, sighting) })
}

func isDeployedForGood(ctx context.Context, node *execution.Client, sighting *execution.Block) bool {
	final, err := node.Finalized(ctx)
	if err != nil || hasContracts(ctx, node, final) {
		return err == nil
	}
	if *sighting == (execution.Block{}) {
		if head, err := node.Head(ctx); err == nil && hasContracts(ctx, node, head) {
			*sighting = head
		}
		return false
	}
	onChain, err := node.BlockAt(ctx, sighting.Number)
	if err == nil && onChain != *sighting {
		*sighting = execution.Block{}
		return false
	}
	return err == nil && sighting.Number <= final.Number
}

func hasContracts(ctx context.Context, node *execution.Client, at execution.Block) bool {
	_, err := node.Claims(ctx, []duty.Address{{}}, at) // first, since Read makes do with a later block's state
	if err == nil {
		_, err = node.Read(ctx, anchor.Lane{}, at)
	}
	return err == nil
}
