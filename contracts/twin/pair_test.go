// Package twin holds the simulated execution chain, our encodings and our transactions to go-ethereum, which runs the
// contracts' bytecode.
package twin

import (
	"context"
	"fmt"
	"math/big"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/ethclient/simulated"
	"github.com/ethereum/go-ethereum/node"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

var payer = wallet.DeriveKey(nil, "payer")

// side is one of the two chains, through our client and through go-ethereum's.
type side struct {
	ours   *execution.Client
	theirs *ethclient.Client
}

// pair is geth and the twin, whose blocks have the same numbers and times. Neither has the contracts yet.
type pair struct {
	*testing.T
	began      duty.Slot // the last slot before any block
	backend    *simulated.Backend
	ledger     *ledger.Ledger
	geth, twin side
	slot       atomic.Uint64 // of the latest block. A slot is a second, and counts from the Unix epoch
}

func onEachFork(t *testing.T, test func(*pair)) {
	t.Run("Osaka", func(t *testing.T) { test(newPair(t, false)) })
	t.Run("Amsterdam", func(t *testing.T) { test(newPair(t, true)) })
}

func newPair(t *testing.T, amsterdam bool) *pair {
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	port := free.Addr().(*net.TCPAddr).Port
	_ = free.Close()
	funds := types.Account{Balance: new(big.Int).Lsh(big.NewInt(1), 100)}
	p := &pair{T: t, ledger: ledger.New(ledger.Config{Undeployed: true})}
	p.backend = simulated.NewBackend(types.GenesisAlloc{common.Address(payer.Address()): funds}, func(n *node.Config, e *ethconfig.Config) {
		n.HTTPHost, n.HTTPPort, n.HTTPModules = "127.0.0.1", port, []string{"eth"}
		rules := *e.Genesis.Config
		if rules.BogotaTime = nil; !amsterdam {
			rules.AmsterdamTime = nil
		}
		e.Genesis.Config = &rules
	})
	t.Cleanup(func() { _ = p.backend.Close() })
	// A slot is a second of geth's clock. The twin visits each, so it must not begin in 1970.
	p.began = duty.Slot(time.Now().Add(-time.Minute).Unix())
	p.slot.Store(uint64(p.began))
	p.ledger.Begin(duty.ChainSpec{SlotMS: 1000, SlotsPerEpoch: 1}, p)
	server := httptest.NewServer(p.ledger.Node(ledger.Faultless))
	t.Cleanup(server.Close)
	p.geth, p.twin = connect(fmt.Sprintf("http://127.0.0.1:%d", port)), connect(server.URL)
	return p
}

func connect(url string) side {
	chainID := func(context.Context, duty.Network) (uint64, error) { return ledger.ChainID, nil }
	return side{must(execution.New(url, execution.Config{ChainID: chainID})), must(ethclient.Dial(url))}
}

// The pair is the twin's consensus layer.

func (p *pair) Head(uint32) duty.Slot          { return duty.Slot(p.slot.Load()) }
func (p *pair) Block(s duty.Slot) (bool, bool) { return s == p.Head(0) && s > p.began, false }
func (p *pair) Final(duty.Slot) duty.Slot      { return 0 }
func (p *pair) Fork(uint32) (duty.Slot, bool)  { return 0, false }

// mine gives both chains a block.
func (p *pair) mine() {
	p.backend.Commit()
	head := must(p.geth.ours.Head(p.Context()))
	p.slot.Store(head.Time)
	if twin := must(p.twin.ours.Head(p.Context())); twin.Number != head.Number || twin.Time != head.Time {
		p.Fatalf("geth is at %+v, and the twin at %+v", head, twin)
	}
}

// keepMining gives geth alone a block every few milliseconds, until stop is called.
func (p *pair) keepMining() (stop func()) {
	ctx, cancel := context.WithCancel(p.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			p.backend.Commit()
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return func() {
		cancel()
		<-done
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
