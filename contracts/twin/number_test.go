package twin

import (
	"math/big"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/execution"
)

func TestNumberCodeReturnsTheNumberOfTheBlockAskedFor(t *testing.T) {
	onEachFork(t, func(p *pair) {
		p.mine()
		for _, s := range []side{p.geth, p.twin} {
			at := must(s.ours.Head(p.Context()))
			p.mine()
			var answer execution.Data
			message := map[string]any{"to": nil, "data": execution.Data(execution.NumberCode)} // as we send it
			must(0, s.theirs.Client().CallContext(p.Context(), &answer, "eth_call", message, map[string]any{"blockHash": at.Hash}))
			if len(answer) != 32 || new(big.Int).SetBytes(answer).Uint64() != at.Number {
				p.Errorf("got %x for block %d", answer, at.Number)
			}
		}
	})
}
