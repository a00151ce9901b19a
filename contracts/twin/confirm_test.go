package twin

import (
	"bytes"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestAConfirmationSucceedsOnlyForItsBlockAndItsAnswer(t *testing.T) {
	onEachFork(t, func(p *pair) {
		for nonce, call := range []anchor.Call{anchor.Anchor.DeployCall(), anchor.Claims.DeployCall()} {
			fees := wallet.Fees{Tip: wallet.Gwei, Cap: 10 * wallet.Gwei}
			signed := payer.Sign(wallet.Transaction{Call: call, ChainID: ledger.ChainID, Nonce: uint64(nonce), Gas: 8_000_000, Fees: fees})
			for _, s := range []side{p.geth, p.twin} {
				must(0, s.ours.Broadcast(p.Context(), signed))
			}
		}
		for range 3 {
			p.mine()
		}
		for _, s := range []side{p.geth, p.twin} {
			at := must(s.ours.BlockAt(p.Context(), 2))
			for name, test := range map[string]struct {
				runsIn   uint64
				change   func(*anchor.Confirmation)
				succeeds bool
			}{
				"in its block":        {2, func(*anchor.Confirmation) {}, true},
				"after it":            {3, func(*anchor.Confirmation) {}, true},
				"before it":           {1, func(*anchor.Confirmation) {}, false},
				"in a sibling":        {2, func(c *anchor.Confirmation) { c.Hash[0]++; c.Time++ }, false},
				"after a sibling":     {3, func(c *anchor.Confirmation) { c.Hash[0]++; c.Time-- }, false},
				"on another branch":   {2, func(c *anchor.Confirmation) { c.Hash[0]++; c.Parent[0]++ }, false},
				"with another answer": {2, func(c *anchor.Confirmation) { c.AnswerHash[0]++ }, false},
				"of a failing view":   {2, func(c *anchor.Confirmation) { c.View.Data, c.AnswerHash = nil, anchor.Keccak() }, false},
			} {
				c := anchor.Confirmation{
					Number: at.Number, Time: at.Time, Hash: at.Hash, Parent: at.Parent,
					View: anchor.TipCall(lanes[1]), AnswerHash: anchor.Keccak(anchor.EncodeTip(anchor.Tip{})),
				}
				test.change(&c)
				var result execution.Data
				block := map[string]any{"blockHash": must(s.ours.BlockAt(p.Context(), test.runsIn)).Hash}
				err := s.theirs.Client().CallContext(p.Context(), &result, "eth_call", execution.NewMessage(c.Call()), block)
				if (err == nil) != test.succeeds || bytes.Equal(result, c.Success()) != test.succeeds {
					p.Errorf("%s: got %x and %v", name, result, err)
				}
			}
			if claims, err := s.ours.Claims(p.Context(), make([]duty.Address, 2500), at); len(claims) != 2500 {
				p.Errorf("the largest views give %d claims and %v", len(claims), err)
			}
		}
	})
}
