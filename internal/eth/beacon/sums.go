package beacon

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// CheckSum verifies the signature in another member's aggregate or contribution, by the keys that a node names.
// It returns duty.ErrFalseSum if that fails. Any other error means that no node has named the keys.
func (c *Client) CheckSum(ctx context.Context, sum duty.Sum) error {
	chain, err := c.Chain(ctx)
	if err != nil {
		return err
	}
	keys, err := c.keysOfVoters(ctx, chain, sum)
	if err != nil {
		return err
	}
	root := chain.SigningRoot(sum.Message)
	if !tbls.VerifySum(keys, tbls.Hash(root[:]), sum.Signature) {
		return duty.ErrFalseSum
	}
	return nil
}

// keysOfVoters asks one node after another. A healthy node may be slow over these requests, and any leader can
// cause them. So the end of their time is not held against a node, as it would be by ask.
func (c *Client) keysOfVoters(limit context.Context, chain *duty.Chain, sum duty.Sum) (keys []tbls.PublicKey, err error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(limit))
	defer cancel()
	defer context.AfterFunc(limit, cancel)()
	for _, n := range c.ranked() {
		var voters []string
		if err = c.admit(ctx, n); err == nil {
			voters, err = n.votersOf(ctx, chain, sum)
		}
		if err == nil {
			keys, err = n.keysOf(ctx, voters)
		}
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return keys, err
}

// votersOf returns the indices of the validators at a sum's positions. A subnet can have a validator twice.
func (n *node) votersOf(ctx context.Context, chain *duty.Chain, sum duty.Sum) (voters []string, err error) {
	type committee struct{ Validators []string }
	var r request
	var members []string
	if sum.Message.Kind() == duty.KindAttestation {
		r.path = fmt.Sprintf(committeesPath+"?epoch=%d&slot=%d&index=%d",
			chain.EpochOf(sum.Slot), sum.Slot, sum.Committee)
		var listed []committee
		if listed, err = callForData[[]committee](ctx, n, r); len(listed) == 1 {
			members = listed[0].Validators
		}
	} else {
		// A slot's messages go into the next slot's block, and so are its committee's.
		r.path = fmt.Sprintf(syncCommitteesPath+"?epoch=%d", chain.EpochOf(sum.Slot+1))
		var all committee
		if all, err = callForData[committee](ctx, n, r); len(all.Validators) == duty.SyncSubnets*sum.Length {
			members = all.Validators[int(sum.Committee%duty.SyncSubnets)*sum.Length:][:sum.Length]
		}
	}
	if err != nil {
		return nil, err
	}
	if len(members) != sum.Length {
		return nil, n.failed(r, fmt.Errorf("the answer has no committee of %d", sum.Length))
	}
	for _, position := range sum.Positions {
		voters = append(voters, members[position])
	}
	return voters, nil
}

// keysOf returns a key for each index. One that the chain does not know gets the zero key, which has signed nothing.
func (n *node) keysOf(ctx context.Context, indices []string) (keys []tbls.PublicKey, _ error) {
	type entry struct {
		Index     string
		Validator struct{ Pubkey tbls.PublicKey }
	}
	known := map[string]tbls.PublicKey{}
	for chunk := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(indices))), idsAtOnce) {
		r := request{path: "/eth/v1/beacon/states/head/validators", body: encode(object{"ids": chunk})}
		entries, err := callForData[[]entry](ctx, n, r)
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			known[e.Index] = e.Validator.Pubkey
		}
	}
	for _, index := range indices {
		keys = append(keys, known[index])
	}
	return keys, nil
}
