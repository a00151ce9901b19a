package execution

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strconv"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Quantity is a number, as JSON-RPC writes it.
type Quantity uint64

// MarshalText writes 0x hex with no leading zero.
func (q Quantity) MarshalText() ([]byte, error) {
	return strconv.AppendUint([]byte("0x"), uint64(q), 16), nil
}

// UnmarshalText reads 0x hex.
func (q *Quantity) UnmarshalText(text []byte) error {
	digits, prefixed := bytes.CutPrefix(text, []byte("0x"))
	n, err := strconv.ParseUint(string(digits), 16, 64)
	if !prefixed || err != nil {
		return fmt.Errorf("%.40q is no 64-bit number in 0x hex", text)
	}
	*q = Quantity(n)
	return nil
}

// Data is a byte string, as JSON-RPC writes it.
type Data []byte

// MarshalText writes 0x hex.
func (d Data) MarshalText() ([]byte, error) { return hextext.Encode(d), nil }

// UnmarshalText reads 0x hex.
func (d *Data) UnmarshalText(text []byte) error {
	digits, prefixed := bytes.CutPrefix(text, []byte("0x"))
	b, err := hex.AppendDecode(nil, digits)
	if !prefixed || err != nil {
		return fmt.Errorf("%.40q is not 0x hex", text)
	}
	*d = b
	return nil
}

// Message is a call, as JSON-RPC and wallets write it.
type Message struct {
	ChainID Quantity     `json:"chainId,omitzero"`
	From    duty.Address `json:"from,omitzero"`
	To      duty.Address `json:"to"`
	Value   Quantity     `json:"value"`
	Data    Data         `json:"data"`
}

// NewMessage returns a call with no sender.
func NewMessage(call anchor.Call) Message {
	return Message{To: call.To, Value: Quantity(call.Value), Data: call.Data}
}

// Call returns the message less its chain and its sender.
func (m Message) Call() anchor.Call {
	return anchor.Call{To: m.To, Value: uint64(m.Value), Data: m.Data}
}
