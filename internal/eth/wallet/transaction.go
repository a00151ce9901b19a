package wallet

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/rlp"
)

const dynamicFeeType = 2

// Transaction is a call in a transaction of EIP-1559, with no access list.
type Transaction struct {
	anchor.Call
	ChainID uint64
	Nonce   uint64
	Gas     uint64
	Fees
}

// Fees are in wei for each gas.
type Fees struct {
	Tip uint64 // for the block's builder
	Cap uint64 // of the base fee and the tip together
}

// Sign returns a transaction as nodes take it. Its id is anchor.Keccak of those bytes.
func (k Key) Sign(t Transaction) []byte { return t.signed(k.sign(t.digest())) }

func (t Transaction) digest() duty.Root { return anchor.Keccak(t.encode()) }

func (t Transaction) signed(s anchor.Signature) []byte {
	return t.encode(rlp.Uint(uint64(s.V-evenV)), rlp.Number(s.R[:]), rlp.Number(s.S[:]))
}

func (t Transaction) encode(signature ...[]byte) []byte {
	fields := [][]byte{
		rlp.Uint(t.ChainID), rlp.Uint(t.Nonce), rlp.Uint(t.Tip), rlp.Uint(t.Cap), rlp.Uint(t.Gas),
		rlp.String(t.To[:]), rlp.Uint(t.Value), rlp.String(t.Data), rlp.List(),
	}
	return append([]byte{dynamicFeeType}, rlp.List(append(fields, signature...)...)...)
}

// Decode reads what Sign wrote, and recovers its sender.
func Decode(signed []byte) (Transaction, duty.Address, error) {
	t, s := decode(signed)
	if !bytes.Equal(signed, t.signed(s)) {
		return Transaction{}, duty.Address{}, errors.New("not a call in a transaction of EIP-1559 with no access list")
	}
	sender, err := Recover(t.digest(), s)
	return t, sender, err
}

// Show returns what Decode takes as a node shows it, less its sender.
func Show(signed []byte) execution.Transaction {
	type number = execution.Quantity
	t, s := decode(signed)
	return execution.Transaction{
		ChainID: number(t.ChainID), Nonce: number(t.Nonce), Tip: number(t.Tip), Cap: number(t.Cap), Gas: number(t.Gas),
		To: t.To, Value: number(t.Value), Input: t.Data, V: number(s.V - evenV), R: s.R, S: s.S,
	}
}

// encodeShown is the reverse of Show.
func encodeShown(t execution.Transaction) []byte {
	return Transaction{
		Call:    anchor.Call{To: t.To, Value: uint64(t.Value), Data: t.Input},
		ChainID: uint64(t.ChainID), Nonce: uint64(t.Nonce), Gas: uint64(t.Gas), Fees: Fees{Tip: uint64(t.Tip), Cap: uint64(t.Cap)},
	}.signed(anchor.Signature{V: evenV + byte(t.V), R: t.R, S: t.S})
}

func decode(signed []byte) (t Transaction, _ anchor.Signature) {
	rest, _ := rlp.Next(signed[min(1, len(signed)):])
	next := func() (item []byte) {
		item, rest = rlp.Next(rest)
		return item
	}
	number := func() uint64 { return binary.BigEndian.Uint64(rlp.Padded(next(), 8)) }
	t.ChainID, t.Nonce, t.Tip, t.Cap, t.Gas = number(), number(), number(), number(), number()
	t.To, t.Value, t.Data = duty.Address(rlp.Padded(next(), len(t.To))), number(), bytes.Clone(next())
	next() // the access list
	return t, anchor.Signature{V: evenV + byte(number()), R: [32]byte(rlp.Padded(next(), 32)), S: [32]byte(rlp.Padded(next(), 32))}
}
