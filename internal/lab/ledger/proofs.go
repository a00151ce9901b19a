package ledger

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/rlp"
	"github.com/splitkey/splitkey/internal/eth/trie"
)

// This file has all that ties a lane to the beacon chain: the state's tries, the header, and a beacon node's word.

// tries are a state's. They have the contracts and their storage, and no balance.
type tries struct {
	accounts Trie
	storage  map[duty.Address]Trie
}

func (s *state) grown() *tries {
	if s.tries != nil {
		return s.tries
	}
	storage, accounts, code := map[duty.Address]Trie{}, map[duty.Root][]byte{}, anchor.Keccak(twinCode)
	for address, isDeployed := range s.deployed {
		if !isDeployed {
			continue
		}
		slots := map[duty.Root][]byte{}
		for slot, held := range s.slotsOf(address) {
			slots[anchor.Keccak(slot[:])] = rlp.Number(held[:])
		}
		storage[address] = NewTrie(slots)
		root := storage[address].Root
		accounts[anchor.Keccak(address[:])] = rlp.List(rlp.Uint(1), rlp.Uint(0), rlp.String(root[:]), rlp.String(code[:]))
	}
	s.tries = &tries{NewTrie(accounts), storage}
	return s.tries
}

var noBloom = "0x" + strings.Repeat("00", 256)

// header has a block's true parent, number, time, base fee and state root. The rest is made up.
func (b *block) header() execution.Header {
	none := trie.Empty.String()
	return execution.Header{
		Parent: &b.parent, Number: new(quantity(b.number)), Time: new(quantity(b.time)), BaseFee: quantity(b.baseFee),
		State: b.state.grown().accounts.Root, Coinbase: b.coinbase.String(), Randao: b.randao.String(),
		Uncles: none, Contents: none, Receipts: none, Withdrawn: none, Beacon: none, Requests: none, Bloom: noBloom,
		GasLimit: fmt.Sprintf("%#x", blockGas), Work: "0x0", Extra: "0x", Nonce: "0x0000000000000000", BlobGas: "0x0", Excess: "0x0",
	}
}

func getProof(r *request) (any, error) {
	var (
		address duty.Address
		slots   []duty.Root
	)
	b, _, err := r.readAtBlock(&address, &slots)
	if err != nil {
		return nil, err
	}
	if r.view.fault.NoProofs {
		return nil, errors.New("distance to target block exceeds maximum proof window")
	}
	listed := func(t Trie, key []byte) []data {
		nodes := []data{}
		for _, node := range t.Prove(anchor.Keccak(key)) {
			nodes = append(nodes, node)
		}
		return nodes
	}
	tries, storage := r.stateFor(b).state.grown(), []object{}
	for _, slot := range slots {
		storage = append(storage, object{"key": slot, "proof": listed(tries.storage[address], slot[:])})
	}
	return object{"address": address, "accountProof": listed(tries.accounts, address[:]), "storageProof": storage}, nil
}

// PayloadOn returns the hash of the latest block up to a slot, on the branch of a node's beacon node. No Fault bears on it.
func (l *Ledger) PayloadOn(node uint32, s duty.Slot) (hash duty.Root, found bool) {
	defer l.enter()()
	return l.viewWith(node, Fault{}).latest(s).hash, s >= l.firstSlot
}

// Witnesses stands in for a beacon node, in tests that have no simulated beacon chain. That node is on the same branch as
// one of the ledger's, whatever Fault says of branches and of finality. So only Faultless gives an honest one.
func (l *Ledger) Witnesses(node uint32) func(duty.ChainSpec) []beacon.Witness {
	return func(duty.ChainSpec) []beacon.Witness { return []beacon.Witness{witness{l, node}} }
}

type witness struct {
	*Ledger
	node uint32
}

func (w witness) FinalSlot(context.Context) (duty.Slot, error) {
	defer w.enter()()
	if w.consensus == nil {
		return 0, beacon.ErrNoGenesis
	}
	return w.view(w.node).final.slot, nil
}

func (w witness) ValidPayload(_ context.Context, slot duty.Slot) (beacon.ValidPayload, error) {
	defer w.enter()()
	if w.consensus == nil {
		return beacon.ValidPayload{}, beacon.ErrNoGenesis
	}
	b := w.view(w.node).latest(slot)
	if slot == beacon.AtFinal {
		b = w.view(w.node).final
	} else if slot != beacon.AtHead && b.slot != slot {
		return beacon.ValidPayload{}, fmt.Errorf("the beacon node has no block of slot %d", slot)
	}
	return beacon.ValidPayload{Slot: b.slot, Hash: b.hash}, nil
}

// HasValidated is never true, since this witness's blocks have no bids.
func (witness) HasValidated(context.Context, beacon.ValidPayload) bool { return false }
