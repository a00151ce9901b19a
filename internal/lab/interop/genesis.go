package interop

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// factoryCode is that of the deterministic deployment proxy, from EIP-7997. Public networks have it.
const factoryCode = "0x7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe0" +
	"3601600081602082378035828234f58015156039578182fd5b8082525050506014600cf3"

// requestQueues are the contracts of EIP-7002 and EIP-7251. prysmctl leaves them out, and geth builds no block unless
// they have code. Nobody makes such a request here, so one STOP will do.
var requestQueues = []string{"0x00000961Ef480Eb55e80D19ad83579A64c007002", "0x0000BBdDc7CE488642fb579F8B00f3a590007251"}

// openDepositQueue sets the genesis state's deposit_requests_start_index to 0. prysmctl leaves it unset, no block
// sets it under Fulu, and Prysm takes no deposit from the queue meanwhile. It is the state's first field of all ones.
func (s *site) openDepositQueue() error {
	state, err := os.ReadFile(s.path("genesis.ssz"))
	if err != nil {
		return err
	}
	return s.write("genesis.ssz", bytes.Replace(state, bytes.Repeat([]byte{0xff}, 8), make([]byte, 8), 1))
}

// beforeGenesis has a pool's validators sign from slot 0.
//
// A chain takes no transaction before it begins. So setUp, which must form the pool, runs on the simulated ledger.
// The nodes then start again from a genesis whose contracts hold what that ledger's do, and the operators start again on geth.
func (o *operators) beforeGenesis(ctx context.Context, setUp func() error) error {
	simulated, at := ledger.New(ledger.Config{ChainID: chainID}), o.site.nextPort()
	listener, err := net.Listen("tcp", at.address())
	if err != nil {
		return err
	}
	server := &http.Server{Handler: simulated.Node(ledger.Faultless), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	defer func() { _ = server.Close() }()

	o.standIn = []string{"--execution=" + at.url()}
	if err := setUp(); err != nil {
		return err
	}
	o.standIn = nil
	o.killAll()

	accounts := map[string]any{}
	for _, contract := range []anchor.Contract{anchor.Anchor, anchor.Claims} {
		const saltSize = 32
		var code string // a call with no address runs a constructor, and returns the contract
		creation := record.Hex(contract.DeployCall().Data[saltSize:])
		if err := o.home.call(ctx, &code, "eth_call", map[string]any{"data": creation}, "latest"); err != nil {
			return err
		}
		accounts[contract.Address.String()] = map[string]any{"balance": "0x0", "code": code, "storage": simulated.Storage(contract)}
	}
	if err := o.beginAgain(ctx, accounts); err != nil {
		return fmt.Errorf("starting the nodes with the pool's log in their genesis: %w", err)
	}
	var starting errgroup.Group
	for i := range o.running {
		starting.Go(func() error { return o.launchAndAwait(ctx, i) })
	}
	return starting.Wait()
}

// beginAgain starts all nodes anew, from a genesis with further accounts. Its time and its validators stay.
func (n *network) beginAgain(ctx context.Context, accounts map[string]any) error {
	for _, running := range n.nodes {
		running.beacon.stop(syscall.SIGKILL)
		running.geth.stop(syscall.SIGKILL)
		if err := os.RemoveAll(n.site.path(running.name)); err != nil {
			return err
		}
	}
	if err := n.writeGenesis(ctx, accounts); err != nil {
		return err
	}
	for _, stopped := range n.nodes {
		if err := n.launchNode(ctx, stopped); err != nil {
			return err
		}
	}
	return nil
}
