package twin

import (
	"bytes"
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

func TestOnlyALaterStateHasABlocksHash(t *testing.T) {
	onEachFork(t, func(p *pair) {
		p.mine()
		for _, s := range []side{p.geth, p.twin} {
			parent := must(s.ours.Head(p.Context()))
			p.mine()
			message := execution.Message{To: execution.BlockHashes, Data: new(big.Int).SetUint64(parent.Number).FillBytes(make([]byte, 32))}
			for at, want := range map[execution.Block][]byte{must(s.ours.Head(p.Context())): parent.Hash[:], parent: nil} {
				var answer execution.Data
				err := s.theirs.Client().CallContext(p.Context(), &answer, "eth_call", message, map[string]any{"blockHash": at.Hash})
				if !bytes.Equal(answer, want) || (err == nil) != (want != nil) {
					p.Errorf("block %d gives %x and %v for block %d", at.Number, answer, err, parent.Number)
				}
			}
		}
	})
}
