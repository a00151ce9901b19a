package interop

import (
	"context"
	"crypto/rand"
	"fmt"
	"math/big"

	"golang.org/x/crypto/sha3"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/rlp"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// An account's key is a small number. geth keeps one sender's transactions in one pool, so blobs need their own.
type account struct {
	key     int64
	address string
}

var (
	payer     = account{1, "0x7e5f4552091a69125d5dfcb7b8c2659029395bdf"}
	blobPayer = account{2, "0x2b5ad5c4795c026514f8317c7a215e218dccd6cf"}
)

const (
	blobSize  = 128 << 10
	blobEvery = 8 // slots

	gasLimit = 21_000
	tip      = 1e9
	feeCap   = 1e11
)

// sendTraffic sends a transfer in each slot, and now and then two blobs. Only the operators' node hears of them.
func sendTraffic(ctx context.Context, net *network, slots duty.Slot) error {
	for slot := range slots {
		err := net.reach(ctx, slot)
		if err == nil {
			err = payer.send(ctx, net.home, uint64(slot), nil)
		}
		if err == nil && slot%blobEvery == blobEvery/2 {
			err = blobPayer.send(ctx, net.home, uint64(slot/blobEvery), []record.Hex{randomBlob(), randomBlob()})
		}
		if err != nil {
			return fmt.Errorf("sending transactions in slot %d: %w", slot, err)
		}
	}
	return nil
}

func randomBlob() record.Hex {
	blob := make(record.Hex, blobSize)
	_, _ = rand.Read(blob) // never fails
	for i := 0; i < blobSize; i += 32 {
		blob[i] = 0 // each word must be an element of the field
	}
	return blob
}

// send pays one wei to the account itself: in a transaction of EIP-1559, or with blobs, of EIP-4844 and EIP-7594.
func (a account) send(ctx context.Context, at node, nonce uint64, blobs []record.Hex) error {
	var to record.Hex
	if err := to.UnmarshalText([]byte(a.address)); err != nil {
		return err
	}
	fields := transactionFields(nonce, gasLimit, to, big.NewInt(1), nil)
	if blobs == nil {
		return at.call(ctx, new(string), "eth_sendRawTransaction", append(record.Hex{2}, a.sign(2, fields)...))
	}
	// geth does the KZG arithmetic for a transaction that it is asked to complete.
	var filled struct {
		Tx struct{ BlobVersionedHashes, Commitments, Proofs []record.Hex }
	}
	if err := at.call(ctx, &filled, "eth_fillTransaction", map[string]any{"from": to, "to": to, "blobs": blobs}); err != nil {
		return err
	}
	signed := a.sign(3, append(fields, rlp.Uint(feeCap), rlpStrings(filled.Tx.BlobVersionedHashes)))
	wrapped := rlp.List(signed, rlp.Uint(1), rlpStrings(blobs), rlpStrings(filled.Tx.Commitments), rlpStrings(filled.Tx.Proofs))
	return at.call(ctx, new(string), "eth_sendRawTransaction", append(record.Hex{3}, wrapped...))
}

func transactionFields(nonce, gas uint64, to []byte, wei *big.Int, data []byte) [][]byte {
	return [][]byte{
		rlp.Uint(chainID), rlp.Uint(nonce), rlp.Uint(tip), rlp.Uint(feeCap), rlp.Uint(gas), rlp.String(to), rlp.String(wei.Bytes()), rlp.String(data), rlp.List(),
	}
}

// The order of secp256k1, and the x of its generator, whose y is even.
var (
	curveOrder, _ = new(big.Int).SetString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141", 16)
	generatorX, _ = new(big.Int).SetString("79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798", 16)
)

// sign returns the list of fields with their signature. Its ECDSA nonce is always 1, which needs no
// arithmetic on the curve. That gives the key away, but the key is no secret.
func (a account) sign(txType byte, fields [][]byte) []byte {
	hash := sha3.NewLegacyKeccak256()
	hash.Write(append([]byte{txType}, rlp.List(fields...)...))
	s := new(big.Int).Mul(generatorX, big.NewInt(a.key))
	s.Add(s, new(big.Int).SetBytes(hash.Sum(nil))).Mod(s, curveOrder)
	var parity uint64
	if low := new(big.Int).Sub(curveOrder, s); low.Cmp(s) < 0 {
		s, parity = low, 1
	}
	return rlp.List(append(fields, rlp.Uint(parity), rlp.String(generatorX.Bytes()), rlp.String(s.Bytes()))...)
}

func rlpStrings(all []record.Hex) []byte {
	var items [][]byte
	for _, b := range all {
		items = append(items, rlp.String(b))
	}
	return rlp.List(items...)
}
