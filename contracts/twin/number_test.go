package twin

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"

	"github.com/splitkey/splitkey/internal/eth/execution"
)

func TestNumberCodeReturnsTheNumberOfTheBlockAskedFor(t *testing.T) {
	onEachFork(t, func(p *pair) {
		p.mine()
		for _, s := range []side{p.geth, p.twin} {
			at := must(s.ours.Head(p.Context()))
			p.mine()
			answer := must(s.theirs.CallContractAtHash(p.Context(), ethereum.CallMsg{Data: []byte(execution.NumberCode)}, common.Hash(at.Hash)))
			if len(answer) != 32 || new(big.Int).SetBytes(answer).Uint64() != at.Number {
				p.Errorf("got %x for block %d", answer, at.Number)
			}
		}
	})
}
