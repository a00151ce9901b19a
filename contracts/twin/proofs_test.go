package twin

import (
	"bytes"
	"errors"
	"testing"
	"time"

	gethtrie "github.com/ethereum/go-ethereum/trie"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestGethsProofsGiveWhatItsCallsDo(t *testing.T) {
	onEachFork(t, func(p *pair) {
		node := p.geth.ours
		p.backend.Commit()
		if _, err := node.ProveTip(p.Context(), anchor.Lane{}, must(node.Head(p.Context()))); !errors.Is(err, execution.ErrNotDeployed) {
			p.Errorf("before the contract: %v", err)
		}
		defer p.keepMining()()
		w := wallet.New(node, payer, wallet.Options{Poll: 10 * time.Millisecond})
		must(w.Deploy(p.Context()))
		for _, written := range []int{0, 1, 40} {
			var calls []anchor.Call
			for i := range written {
				calls = append(calls, anchor.Append{Lane: anchor.Lane{byte(i)}, Body: []byte{byte(i)}}.Call())
			}
			must(w.Land(p.Context(), calls...))
			for i := range 60 {
				lane, head := anchor.Lane{byte(i)}, must(node.Head(p.Context()))
				got, want := must(node.ProveTip(p.Context(), lane, head)), must(node.Read(p.Context(), lane, head)).Tip
				if got != want || (got.Count > 0) != (i < written) {
					p.Errorf("lane %d of %d: got %+v, want %+v", i, written, got, want)
				}
			}
		}
	})
}

func TestTheLedgersTrieIsGeths(t *testing.T) {
	values, theirs := map[duty.Root][]byte{}, gethtrie.NewEmpty(nil)
	for i := range 256 {
		if ours := ledger.NewTrie(values).Root; ours != duty.Root(theirs.Hash()) {
			t.Fatalf("with %d values the roots differ", len(values))
		}
		var path duty.Root
		path[[]int{0, 1, 30, 31}[i%4]] = byte(i * 37)
		values[path] = bytes.Repeat([]byte{byte(i)}, 1+i%3*20)
		theirs.MustUpdate(path[:], values[path])
	}
}
