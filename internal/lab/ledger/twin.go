package ledger

import (
	"bytes"
	"errors"
	"maps"
	"math/big"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	contracts "github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

// This file is the twin of contracts/Anchor.sol and contracts/Claims.sol. The module in contracts/twin holds it to their
// bytecode. The twin takes only the encoding that package anchor writes, where Solidity takes looser ones too.

var errReverted = errors.New("execution reverted")

// Gas is near to what geth charges under Osaka's rules. Nothing may depend on the exact figures.
const (
	transactionGas = 21_000
	byteGas        = 40 // the floor of EIP-7623, for a byte that is not zero
	newSlotGas     = 20_000
	appendGas      = 11_000
	claimGas       = 7_000
	deployByteGas  = 200
	deployGas      = 35_000
)

func leastGas(data []byte) uint64 {
	zeros := uint64(bytes.Count(data, []byte{0}))
	return transactionGas + byteGas*(uint64(len(data))-zeros) + byteGas/4*zeros
}

type state struct {
	deployed map[duty.Address]bool
	accounts map[duty.Address]account
	lanes    map[anchor.Lane]anchor.Tip
	claims   map[duty.Address]anchor.Claim
	tries    *tries // nil until the state is a block's
}

type account struct {
	nonce uint64
	spent *big.Int // nil is nothing
}

func newState(deployed bool) *state {
	return &state{
		deployed: map[duty.Address]bool{
			anchor.Factory: true, anchor.Anchor.Address: deployed, anchor.Claims.Address: deployed,
			contracts.Withdrawals: true, contracts.Consolidations: true, contracts.Registrations: true,
		},
		accounts: map[duty.Address]account{}, lanes: map[anchor.Lane]anchor.Tip{}, claims: map[duty.Address]anchor.Claim{},
	}
}

func (s *state) clone() *state {
	return &state{maps.Clone(s.deployed), maps.Clone(s.accounts), maps.Clone(s.lanes), maps.Clone(s.claims), nil}
}

// environment is what a contract sees of its block.
type environment struct {
	chainID, number, time uint64
	queues                queues
}

// outcome is what a call returns, and what it would change.
type outcome struct {
	gas     uint64
	failure error
	answer  []byte

	appended *appended
	claimed  map[duty.Address]anchor.Claim
	deployed *anchor.Contract
}

type appended struct {
	anchor.Append
	before anchor.Tip
	header anchor.Header
}

// run works a call out, and changes nothing.
func (s *state) run(env environment, call anchor.Call) (o outcome) {
	switch {
	case call.To == contracts.Withdrawals:
		o = runPaidRequest(call, withdrawalBytes, env.queues.fee(0))
	case call.To == contracts.Consolidations:
		o = runPaidRequest(call, consolidationBytes, env.queues.fee(1))
	case call.To == contracts.Registrations:
		o = runRegistration(env, call)
	case !s.deployed[call.To]:
	case call.To == anchor.Anchor.Address:
		o = s.runAnchor(env, call)
	case call.To == anchor.Claims.Address:
		o = s.runClaims(env, call)
	default:
		o = s.runFactory(call)
	}
	o.gas += leastGas(call.Data)
	return o
}

func (s *state) commit(o outcome) {
	if a := o.appended; a != nil {
		s.lanes[a.Lane] = a.before.Next(a.header)
	}
	maps.Copy(s.claims, o.claimed)
	if o.deployed != nil {
		s.deployed[o.deployed.Address] = true
	}
}

func (s *state) runAnchor(env environment, call anchor.Call) outcome {
	if lane, err := anchor.DecodeTipCall(call.Data); err == nil && call.Value == 0 {
		return outcome{answer: anchor.EncodeTip(s.lanes[lane])}
	}
	a, err := anchor.DecodeAppend(call.Data)
	if err != nil || len(a.Seal) > anchor.MaxSeal || call.Value != anchor.Fee(a.Seal) {
		return outcome{failure: errReverted}
	}
	o := outcome{gas: appendGas, appended: &appended{a, s.lanes[a.Lane], anchor.NewHeader(env.number, env.time, a.Seal, a.Body)}}
	if o.appended.before.Count == 0 {
		o.gas += 2 * newSlotGas
	}
	return o
}

func (s *state) runClaims(env environment, call anchor.Call) outcome {
	if keys, err := anchor.DecodeClaimsOfCall(call.Data); err == nil && call.Value == 0 {
		claims := make([]anchor.Claim, len(keys))
		for i, key := range keys {
			claims[i] = s.claims[key]
		}
		return outcome{answer: anchor.EncodeClaims(claims)}
	}
	batch, err := anchor.DecodeClaimCall(call.Data)
	if err != nil || call.Value != 0 {
		return outcome{failure: errReverted}
	}
	o := outcome{claimed: map[duty.Address]anchor.Claim{}}
	for _, c := range batch {
		signer, err := wallet.Recover(c.Digest(env.chainID), c.Signature)
		if err != nil || signer != c.Key || c.Held() != (c.Count%2 == 1) {
			return outcome{failure: errReverted}
		}
		before, again := o.claimed[c.Key]
		if !again {
			before = s.claims[c.Key]
		}
		if o.gas += claimGas; uint64(c.Count) == uint64(before.Count)+1 {
			o.claimed[c.Key] = c.Claim
			o.gas += newSlotGas
		}
	}
	return o
}

// runFactory deploys our two contracts, and no others.
func (s *state) runFactory(call anchor.Call) outcome {
	for _, contract := range []anchor.Contract{anchor.Anchor, anchor.Claims} {
		if bytes.Equal(call.Data, contract.DeployCall().Data) && call.Value == 0 && !s.deployed[contract.Address] {
			return outcome{gas: deployGas + deployByteGas*uint64(len(call.Data)), answer: contract.Address[:], deployed: &contract}
		}
	}
	return outcome{failure: errReverted}
}
