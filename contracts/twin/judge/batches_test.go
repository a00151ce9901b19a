package main

import (
	"context"
	"flag"
	"maps"
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient/simulated"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

var eip = flag.String("eip", "", "the `path` of eip-8483.md, to try batches of registrations too")

// batcher stands for a Safe. Its input is a list of calls, each an address, a value, a length and its data. All must succeed.
var batcher = []vm.OpCode{
	vm.PUSH0,
	vm.JUMPDEST, vm.DUP1, vm.CALLDATASIZE, vm.GT, vm.PUSH1, 9, vm.JUMPI, vm.STOP,
	vm.JUMPDEST, vm.DUP1, vm.PUSH1, 64, vm.ADD, vm.CALLDATALOAD,
	vm.DUP1, vm.DUP3, vm.PUSH1, 96, vm.ADD, vm.PUSH0, vm.CALLDATACOPY,
	vm.PUSH0, vm.PUSH0, vm.DUP3, vm.PUSH0, vm.DUP6, vm.PUSH1, 32, vm.ADD, vm.CALLDATALOAD, vm.DUP7, vm.CALLDATALOAD, vm.GAS, vm.CALL,
	vm.PUSH1, 39, vm.JUMPI, vm.INVALID,
	vm.JUMPDEST, vm.ADD, vm.PUSH1, 96, vm.ADD, vm.PUSH1, 1, vm.JUMP,
}

// Each chain is new, so that each request pays for fresh storage.
func TestTheLargestBatchesFitTheCapOnGas(t *testing.T) {
	name := request.Name(slices.Repeat([]byte{0xaa}, len(request.Name{})))
	full := func(call anchor.Call) []anchor.Call {
		return slices.Repeat([]anchor.Call{call}, request.MostBatchCalls)
	}
	batches := map[string][]anchor.Call{
		"withdrawals": full(request.Withdraw(name, 1e9, 1)), "consolidations": full(request.Consolidate(name, name, 1)),
	}
	contracts := types.GenesisAlloc{}
	if *eip != "" {
		deployed := must(deploy(*eip))
		for address := range salts {
			contracts[address] = types.Account{Code: deployed.state.GetCode(address), Balance: new(big.Int)}
		}
		key := must(xmss.NewKey([32]byte{1}, 2))
		r := &izar.Registration{Validator: [48]byte(name), Key: key.PublicKey(), BalanceCap: izar.MostCap}
		copy(r.VRFRoot[:], name[:])
		r.Possession = *must(key.Sign(0, r.PossessionMessage(ledger.ChainID)))
		own, source := must(request.Register(r, ledger.ChainID)), request.ConsolidateAtIzar(name, name)
		keys := (request.MostBatchBytes - request.MostBatchCalls*len(source.Data)) / (len(own.Data) - len(source.Data))
		batches["sources"], batches["keys"] = full(source), full(own)[:request.MostBatchBytes/len(own.Data)]
		batches["keys and sources"] = slices.Concat(full(own)[:keys], full(source)[keys:])
	}
	for kind, calls := range batches {
		t.Run(kind+" under Osaka", func(t *testing.T) { sendBatch(t, false, contracts, calls) })
		t.Run(kind+" under Amsterdam", func(t *testing.T) { sendBatch(t, true, contracts, calls) })
	}
}

// receiptReader needs no index of transactions, which geth builds in the background.
type receiptReader interface {
	BlockReceipts(context.Context, rpc.BlockNumberOrHash) ([]*types.Receipt, error)
}

func sendBatch(t *testing.T, amsterdam bool, contracts types.GenesisAlloc, calls []anchor.Call) {
	const safesOwnGas, blockGas = 1_000_000, 60_000_000
	gas := uint64(1<<24 - safesOwnGas)
	if amsterdam {
		gas = blockGas - safesOwnGas // geth then caps only what is not for new storage
	}
	var code, data []byte
	for _, op := range batcher {
		code = append(code, byte(op))
	}
	word := func(n uint64) []byte { return common.BigToHash(new(big.Int).SetUint64(n)).Bytes() }
	for _, call := range calls {
		data = slices.Concat(data, common.LeftPadBytes(call.To[:], 32), word(call.Value), word(uint64(len(call.Data))), call.Data)
	}
	owner, safe, funds := must(crypto.GenerateKey()), common.Address{0x5a}, new(big.Int).Lsh(big.NewInt(1), 100)
	accounts := types.GenesisAlloc{crypto.PubkeyToAddress(owner.PublicKey): {Balance: funds}, safe: {Code: code, Balance: funds}}
	maps.Copy(accounts, contracts)
	backend := simulated.NewBackend(accounts, simulated.WithBlockGasLimit(blockGas), func(_ *node.Config, e *ethconfig.Config) {
		rules := *e.Genesis.Config
		if rules.BogotaTime = nil; !amsterdam {
			rules.AmsterdamTime = nil
		}
		e.Genesis.Config = &rules
	})
	defer func() { _ = backend.Close() }()
	chainID, price := big.NewInt(ledger.ChainID), big.NewInt(1e10)
	signed := types.MustSignNewTx(owner, types.LatestSignerForChainID(chainID),
		&types.DynamicFeeTx{ChainID: chainID, GasTipCap: price, GasFeeCap: price, Gas: gas, To: &safe, Data: data})
	must(0, backend.Client().SendTransaction(t.Context(), signed))
	receipt := must(backend.Client().(receiptReader).BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithHash(backend.Commit(), true)))[0]
	if t.Logf("%d calls take %d gas", len(calls), receipt.GasUsed); receipt.Status != 1 || len(receipt.Logs) < len(calls) {
		t.Errorf("the batch has the status %d, and %d logs", receipt.Status, len(receipt.Logs))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
