// Judge has the bytecode that EIP-8483 publishes judge a devnet's record, in go-ethereum's EVM.
// The bytecode is not ours, so it is read from the EIP's text.
//
//	go run ./judge PATH/TO/eip-8483.md RECORD
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/record"
)

var (
	verifier = common.HexToAddress("0xF6CC809047689a1aDf3cee4F53D6F1aA980c8483")
	registry = common.Address(request.Registrations)
	salts    = map[common.Address]int64{verifier: 8465200, registry: 2027595}
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: judge EIP-8483.md RECORD")
	}
	evm, err := deploy(os.Args[1])
	if err == nil {
		err = errors.Join(evm.judgeSignatures(os.Args[2]), evm.judgeRequests(os.Args[2]))
	}
	if err != nil {
		log.Fatal(err)
	}
}

type machine struct{ state *state.StateDB }

// deploy runs each piece of code in the EIP's text that gives one of the two addresses under CREATE2.
func deploy(eipPath string) (machine, error) {
	text, err := os.ReadFile(eipPath)
	if err != nil {
		return machine{}, err
	}
	db, err := state.New(types.EmptyRootHash, state.NewDatabaseForTesting())
	if err != nil {
		return machine{}, err
	}
	for address, salt := range salts {
		for _, hex := range regexp.MustCompile(`0x[0-9a-f]{500,}`).FindAllString(string(text), -1) {
			initCode := common.FromHex(hex)
			if crypto.CreateAddress2(common.Address(anchor.Factory), common.BigToHash(big.NewInt(salt)), crypto.Keccak256(initCode)) == address {
				code, _, _, _ := runtime.Create(initCode, nil) // a failure leaves no code
				db.SetCode(address, code, tracing.CodeChangeUnspecified)
			}
		}
		if db.GetCodeSize(address) == 0 {
			return machine{}, fmt.Errorf("the EIP has no code for %v: it may have changed its contracts", address)
		}
	}
	return machine{db}, nil
}

func (m machine) call(from, to common.Address, data []byte) ([]byte, error) {
	rules := *params.MergedTestChainConfig
	rules.ChainID = big.NewInt(ledger.ChainID)
	answer, _, err := runtime.Call(to, data, &runtime.Config{ChainConfig: &rules, State: m.state, Origin: from, GasLimit: 30_000_000})
	return answer, err
}

// verifies calls verify(bytes,bytes,bytes).
func (m machine) verifies(key []byte, root duty.Root, signature []byte) bool {
	word := func(n int) []byte { return common.BigToHash(big.NewInt(int64(n))).Bytes() }
	head, tail := crypto.Keccak256([]byte("verify(bytes,bytes,bytes)"))[:4], []byte{}
	for _, argument := range [][]byte{key, common.RightPadBytes(root[:], 40), signature} {
		head = append(head, word(3*32+len(tail))...)
		tail = slices.Concat(tail, word(len(argument)), common.RightPadBytes(argument, (len(argument)+31)/32*32))
	}
	answer, err := m.call(common.Address{1}, verifier, append(head, tail...))
	return err == nil && bytes.Equal(answer, word(1))
}

func flipped(data []byte, turn int) []byte {
	data = slices.Clone(data)
	data[turn*331%len(data)] ^= 1
	return data
}

// judgeSignatures tries each attestation and block that the chain accepted under Izar, and each with one bit flipped.
func (m machine) judgeSignatures(dir string) error {
	cluster, err := record.ClusterFile.Load(dir)
	if err != nil {
		return err
	}
	network, keys := cluster.Network(), map[duty.ValidatorIndex][]byte{}
	var tried, accepted, refused int
	err = errors.Join(
		record.Crossings.Each(dir, func(c record.Crossing) { keys[c.Validator] = c.Key[:] }),
		record.Submissions.Each(dir, func(s record.Submission) {
			if s.Verdict != "accepted" || !network.UnderIzar(ethspec.SlotOf(s.Message)) {
				return
			}
			tried++
			if m.verifies(keys[s.Validator], network.Slashable(s.Message), s.Signature) {
				accepted++
			}
			if !m.verifies(keys[s.Validator], network.Slashable(s.Message), flipped(s.Signature, tried)) {
				refused++
			}
		}))
	fmt.Printf("The verifier accepts %d of %d signatures, and refuses %d with one bit flipped.\n", accepted, tried, refused)
	if err == nil && (tried == 0 || min(accepted, refused) < tried) {
		err = errors.New("the verifier does not bear the record out")
	}
	return err
}

// judgeRequests sends each transaction that `splitkey pool izar register` wrote, and reads it back as the beacon chain would.
// With one bit flipped, the contract and the simulated execution chain must both take it, or both refuse it.
func (m machine) judgeRequests(dir string) error {
	paths, _ := filepath.Glob(filepath.Join(dir, "pool", "requests", "izar-*", "transactions.json"))
	if len(paths) == 0 {
		return errors.New("the record has no registrations: run a scenario with izar_cap_eth")
	}
	var transactions []execution.Message
	text, err := os.ReadFile(paths[0])
	if err := errors.Join(err, json.Unmarshal(text, &transactions)); err != nil {
		return err
	}
	twin := ledger.New(ledger.Config{}).Connect(context.Background(), ledger.Faultless)
	var keys, refused int
	for i, t := range transactions {
		from, to := common.Address(t.From), common.Address(t.To)
		want := slices.Concat(from[:], t.Data[:128], []byte{0, 0})
		if len(t.Data) > 128 {
			keys, want[148], want[149] = keys+1, t.Data[129], t.Data[128] // the cap comes back little-endian
		}
		_, err := m.call(from, to, t.Data)
		if queued, _ := m.call(params.SystemAddress, registry, nil); err != nil || !bytes.Equal(queued, want) {
			return errors.Join(fmt.Errorf("the contract does not hand transaction %d on as it was meant", i+1), err)
		}
		t.Data = flipped(t.Data, i+1)
		_, err = m.call(from, to, t.Data)
		if _, twins := twin.EstimateGas(context.Background(), t.From, t.Call()); (err == nil) != (twins == nil) {
			return fmt.Errorf("the contract and its twin differ on transaction %d with one bit flipped", i+1)
		} else if err != nil {
			refused++
		}
		_, _ = m.call(params.SystemAddress, registry, nil)
	}
	fmt.Printf("The contract takes and hands on all %d registrations of keys and %d consolidations. "+
		"With one bit flipped it refuses %d, as its twin does.\n", keys, len(transactions)-keys, refused)
	return nil
}
