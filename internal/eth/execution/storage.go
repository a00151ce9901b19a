package execution

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// StorageReader is code that answers with the storage of the account that runs it. Its input is three words: the first
// slot, how many to read, and the step between them. A call puts it in a contract's place, and so reads thousands of slots.
var StorageReader = []byte{
	0x5f,                   // PUSH0: the answer's length
	0x5b,                   // JUMPDEST
	0x80, 0x60, 0x05, 0x1c, // DUP1 PUSH1 5 SHR: the words so far
	0x60, 0x40, 0x35, 0x02, // PUSH1 64 CALLDATALOAD MUL
	0x5f, 0x35, 0x01, 0x54, // PUSH0 CALLDATALOAD ADD SLOAD
	0x81, 0x52, // DUP2 MSTORE
	0x60, 0x20, 0x01, // PUSH1 32 ADD
	0x80, 0x60, 0x05, 0x1c, // DUP1 PUSH1 5 SHR
	0x60, 0x20, 0x35, 0x11, // PUSH1 32 CALLDATALOAD GT
	0x60, 0x01, 0x57, // PUSH1 1 JUMPI
	0x5f, 0xf3, // PUSH0 RETURN
}

// SlotsAtOnce keeps one call of the StorageReader under the gas that a transaction may have.
const SlotsAtOnce = 4096

// ReadStorage returns up to SlotsAtOnce slots of a contract as of a block: the first, and then each at a step from the last.
func (c *Client) ReadStorage(ctx context.Context, contract duty.Address, at duty.Root, first, count, step uint64) ([]duty.Root, error) {
	var input []byte
	for _, number := range []uint64{first, count, step} {
		input = binary.BigEndian.AppendUint64(append(input, make([]byte, 24)...), number)
	}
	var answer Data
	override := map[string]any{contract.String(): map[string]any{"code": Data(StorageReader)}}
	err := c.call(ctx, &answer, "eth_call", NewMessage(anchor.Call{To: contract, Data: input}), map[string]any{"blockHash": at}, override)
	if _, refused := errors.AsType[*Refusal](err); refused {
		return nil, fmt.Errorf("%w; the node must take an override of the state in that request", err)
	} else if err != nil {
		return nil, err
	}
	if uint64(len(answer)) != 32*count {
		return nil, c.failed("eth_call", fmt.Errorf("it gave %d bytes for %d slots of storage", len(answer), count))
	}
	words := make([]duty.Root, 0, count)
	for word := range slices.Chunk(answer, 32) {
		words = append(words, duty.Root(word))
	}
	return words, nil
}

// delegation begins the code of an account that has a key, and has named a contract to act for it (EIP-7702).
var delegation = []byte{0xef, 0x01, 0x00}

// IsContract reports whether an address is one for which no key can send a transaction.
func (c *Client) IsContract(ctx context.Context, address duty.Address) (bool, error) {
	var code Data
	err := c.call(ctx, &code, "eth_getCode", address, "latest")
	return len(code) > 0 && !bytes.HasPrefix(code, delegation), err
}
