package main

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/eth/ethconfig"
	"github.com/ethereum/go-ethereum/ethclient/simulated"
	"github.com/ethereum/go-ethereum/node"
	"github.com/ethereum/go-ethereum/params"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

var (
	ownersKey = must(crypto.GenerateKey())
	owner     = duty.Address(crypto.PubkeyToAddress(ownersKey.PublicKey))
)

// startGeth returns a chain under Amsterdam, on which Bogota, the execution layer's half of Heze, comes in an hour.
func startGeth(t *testing.T, accounts types.GenesisAlloc) (*simulated.Backend, *execution.Client) {
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	port := free.Addr().(*net.TCPAddr).Port
	_ = free.Close()
	accounts[common.Address(owner)] = types.Account{Balance: new(big.Int).Lsh(big.NewInt(1), 100)}
	backend := simulated.NewBackend(accounts, func(n *node.Config, e *ethconfig.Config) {
		n.HTTPHost, n.HTTPPort, n.HTTPModules = "127.0.0.1", port, []string{"eth"}
		rules := *e.Genesis.Config
		rules.BogotaTime = new(uint64(time.Now().Add(time.Hour).Unix()))
		e.Genesis.Config = &rules
	})
	t.Cleanup(func() { _ = backend.Close() })
	backend.Commit()
	chainID := func(context.Context, duty.Network) (uint64, error) { return ledger.ChainID, nil }
	return backend, must(execution.New(fmt.Sprintf("http://127.0.0.1:%d", port), execution.Config{ChainID: chainID}))
}

func TestGethRunsTheStorageReader(t *testing.T) {
	word := func(n uint64) common.Hash { return common.BigToHash(new(big.Int).SetUint64(n)) }
	storage := map[common.Hash]common.Hash{}
	for slot := range uint64(5 * execution.SlotsAtOnce) {
		storage[word(slot)] = word(slot + 7)
	}
	_, geth := startGeth(t, types.GenesisAlloc{registry: {Code: []byte{0xfe}, Storage: storage, Balance: new(big.Int)}})
	head := must(geth.Head(t.Context()))
	for _, c := range []struct{ first, count, step uint64 }{{0, 1, 1}, {3, 9, 1}, {4, execution.SlotsAtOnce, 5}} {
		for i, got := range must(geth.ReadStorage(t.Context(), request.Registrations, head.Hash, c.first, c.count, c.step)) {
			if common.Hash(got) != word(c.first+uint64(i)*c.step+7) {
				t.Fatalf("%+v: word %d is %v", c, i, got)
			}
		}
	}
	if *eip != "" {
		t.Run("a pool registers before Heze", registerBeforeHeze)
		t.Run("a pool is too late", registerTooLate)
	}
}

// noStrangers is a beacon node before Heze, which has only the pool's validators.
type noStrangers struct{ requests.Registry }

func (noStrangers) Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	return map[tbls.PublicKey]beacon.ValidatorState{}, nil
}

func (noStrangers) Accounts(context.Context, []duty.ValidatorIndex, ...beacon.ValidatorStatus) ([]beacon.Account, error) {
	return nil, nil
}

const poolSize = 5

// readPool returns a pool whose first validator has a leanXMSS key, with what a node has of the contract.
func readPool(t *testing.T, geth *execution.Client) *requests.Chain {
	c := &requests.Chain{Epoch: 1, Heze: 100, Izar: 5000}
	for i := range byte(poolSize) {
		s := &requests.Stake{Name: request.Name{0x80, 47: i}, Gwei: 32 * deposit.GweiPerEther}
		s.Index, s.Status, s.Credentials = duty.ValidatorIndex(i), "active_ongoing", must(deposit.NewCredentials(deposit.Execution, owner))
		s.Key, s.Members = tbls.PublicKey(s.Name), []cluster.OperatorID{1, 2, 3, 4}
		c.Stakes = append(c.Stakes, s)
	}
	key := must(xmss.NewKey([32]byte{1}, 2))
	r := &izar.Registration{Validator: [48]byte(c.Stakes[0].Name), Key: key.PublicKey(), VRFRoot: vrf.Node{1, 39: 2}}
	r.Possession = *must(key.Sign(0, r.PossessionMessage(ledger.ChainID)))
	c.Stakes[0].XMSS = r
	must(0, c.ReadQueue(t.Context(), geth))
	must(0, c.ReadRegistrations(t.Context(), noStrangers{}))
	return c
}

func due(c *requests.Chain) ([]requests.Request, error) {
	return c.Register(c.Plan(izar.MostCap), ledger.ChainID, requests.Timing{FirstOnly: true})
}

// contractsOf returns the EIP's two contracts, with the first slots that the registry has in a machine.
func contractsOf(m machine) types.GenesisAlloc {
	storage := map[common.Hash]common.Hash{}
	for slot := range int64(request.FirstSlotOf(poolSize)) {
		storage[common.BigToHash(big.NewInt(slot))] = m.state.GetState(registry, common.BigToHash(big.NewInt(slot)))
	}
	return types.GenesisAlloc{
		registry: {Code: m.state.GetCode(registry), Storage: storage, Balance: new(big.Int)},
		verifier: {Code: m.state.GetCode(verifier), Balance: new(big.Int)},
	}
}

func registerBeforeHeze(t *testing.T) {
	params.ValidatorPQRegistrationAddress = registry // geth has the address of an earlier draft
	contracts := contractsOf(must(deploy(*eip)))
	_, unverified := startGeth(t, types.GenesisAlloc{registry: contracts[registry]})
	if all := must(due(readPool(t, unverified))); requests.CheckContractTakes(t.Context(), unverified, all) == nil {
		t.Error("a key would be registered before the verifier is deployed")
	}

	backend, geth := startGeth(t, contracts)
	all := must(due(readPool(t, geth)))
	must(0, requests.CheckContractTakes(t.Context(), geth, all))
	twin := ledger.New(ledger.Config{})
	twin.SetCalendar(ledger.Calendar{Heze: 1})
	handed := []byte{0x05} // the request's type
	for nonce, r := range all {
		chainID, price := big.NewInt(ledger.ChainID), big.NewInt(1e10)
		must(0, backend.Client().SendTransaction(t.Context(), types.MustSignNewTx(ownersKey, types.LatestSignerForChainID(chainID),
			&types.DynamicFeeTx{ChainID: chainID, Nonce: uint64(nonce), GasTipCap: price, GasFeeCap: price, Gas: 5_000_000, To: &registry, Data: r.Data})))
		backend.Commit()
		twin.SubmitFrom(r.From, r.Call)
		capEther := append(slices.Clone(r.Data[128:]), 0, 0)
		handed = slices.Concat(handed, r.From[:], r.Data[:128], []byte{capEther[1], capEther[0]})
	}
	storage := func(node *execution.Client) []duty.Root {
		return must(node.ReadStorage(t.Context(), request.Registrations, must(node.Head(t.Context())).Hash, 0, request.FirstSlotOf(poolSize+1), 1))
	}
	if !slices.Equal(storage(geth), storage(twin.Connect(t.Context(), ledger.Faultless))) {
		t.Error("the contract and its twin store the queue differently")
	}
	queued := readPool(t, geth)
	for i, v := range queued.Forecast(izar.MostCap).Validators {
		if v.Fate != requests.Queued || *v.Place != uint64(i+1) {
			t.Errorf("before Heze: %+v", v)
		}
	}
	if again := must(queued.Register(queued.Plan(izar.MostCap), ledger.ChainID, requests.Timing{})); len(all) != poolSize || len(again) > 0 {
		t.Errorf("%d requests were written, and then %d more", len(all), len(again))
	}

	must(0, backend.AdjustTime(2*time.Hour))
	first := must(backend.Client().HeaderByNumber(t.Context(), nil))
	if *first.RequestsHash != types.CalcRequestsHash([][]byte{handed}) || readPool(t, geth).QueueLength > 0 {
		t.Error("Heze's first block does not hand the requests on as they were meant")
	}
}

func registerTooLate(t *testing.T) {
	m := must(deploy(*eip))
	_, open := startGeth(t, contractsOf(m))
	all := must(due(readPool(t, open)))
	must(m.call(common.Address(owner), registry, all[0].Data))
	must(m.call(params.SystemAddress, registry, []byte{0x01})) // as EIP-8588 does

	_, closed := startGeth(t, contractsOf(m))
	c := readPool(t, closed)
	if written, err := due(c); len(written) > 0 || !errors.Is(err, requests.ErrTooLate) {
		t.Errorf("%d requests, %v", len(written), err)
	}
	if f := c.Forecast(0); f.Fates[requests.Unregistered] != poolSize || f.Queue.Ours != 1 {
		t.Errorf("%+v, %+v", f.Count, f.Queue)
	}
	if requests.CheckContractTakes(t.Context(), closed, all[1:]) == nil {
		t.Error("the closed contract takes a request")
	}
}
