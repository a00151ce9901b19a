package wallet

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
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
	return t.encode(rlpUint(uint64(s.V-evenV)), rlpNumber(s.R[:]), rlpNumber(s.S[:]))
}

func (t Transaction) encode(signature ...[]byte) []byte {
	fields := [][]byte{
		rlpUint(t.ChainID), rlpUint(t.Nonce), rlpUint(t.Tip), rlpUint(t.Cap), rlpUint(t.Gas),
		rlpString(t.To[:]), rlpUint(t.Value), rlpString(t.Data), rlpFrame(listBase, nil),
	}
	return append([]byte{dynamicFeeType}, rlpFrame(listBase, slices.Concat(append(fields, signature...)...))...)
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
	rest, _ := rlpNext(signed[min(1, len(signed)):])
	next := func() (item []byte) {
		item, rest = rlpNext(rest)
		return item
	}
	number := func() uint64 { return binary.BigEndian.Uint64(lastBytes(next(), 8)) }
	t.ChainID, t.Nonce, t.Tip, t.Cap, t.Gas = number(), number(), number(), number(), number()
	t.To, t.Value, t.Data = duty.Address(lastBytes(next(), len(t.To))), number(), bytes.Clone(next())
	next() // the access list
	return t, anchor.Signature{V: evenV + byte(number()), R: [32]byte(lastBytes(next(), 32)), S: [32]byte(lastBytes(next(), 32))}
}

// The rest is as much of RLP as a transaction needs.

const (
	stringBase = 0x80
	listBase   = 0xc0
	maxShort   = 55
)

func rlpUint(n uint64) []byte { return rlpNumber(binary.BigEndian.AppendUint64(nil, n)) }

func rlpNumber(bigEndian []byte) []byte { return rlpString(bytes.TrimLeft(bigEndian, "\x00")) }

func rlpString(b []byte) []byte {
	if len(b) == 1 && b[0] < stringBase {
		return b
	}
	return rlpFrame(stringBase, b)
}

func rlpFrame(base byte, content []byte) []byte {
	if len(content) <= maxShort {
		return append([]byte{base + byte(len(content))}, content...)
	}
	size := bytes.TrimLeft(binary.BigEndian.AppendUint64(nil, uint64(len(content))), "\x00")
	return slices.Concat([]byte{base + maxShort + byte(len(size))}, size, content)
}

// rlpNext returns the content of the first item, and what follows it. It cuts what is too long, so the caller must
// encode its result again, and compare.
func rlpNext(b []byte) (content, rest []byte) {
	take := func(n uint64) []byte {
		n = min(n, uint64(len(b)))
		taken := b[:n]
		b = b[n:]
		return taken
	}
	first := take(1)
	if len(first) == 0 || first[0] < stringBase {
		return first, b
	}
	size := uint64(first[0]) % (listBase - stringBase)
	if size > maxShort {
		size = binary.BigEndian.Uint64(lastBytes(take(size-maxShort), 8))
	}
	content = take(size)
	return content, b
}

// lastBytes returns the last n bytes of b, padded on the left.
func lastBytes(b []byte, n int) []byte {
	b = b[max(len(b)-n, 0):]
	return append(make([]byte, n-len(b), n), b...)
}
