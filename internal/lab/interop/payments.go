package interop

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math/big"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/record"
)

const depositContract = "0x4242424242424242424242424242424242424242"

// pay sends whole ether with a call, and waits until that has succeeded in a block.
func (a account) pay(ctx context.Context, net *network, address string, ether int64, data []byte) error {
	const callGas = 200_000
	var (
		to    record.Hex
		nonce execution.Quantity
		hash  string
	)
	if err := errors.Join(to.UnmarshalText([]byte(address)), net.home.call(ctx, &nonce, "eth_getTransactionCount", a.address, "latest")); err != nil {
		return err
	}
	wei := new(big.Int).Mul(big.NewInt(ether), big.NewInt(1e18))
	signed := a.sign(2, transactionFields(uint64(nonce), callGas, to, wei, data))
	if err := net.home.call(ctx, &hash, "eth_sendRawTransaction", append(record.Hex{2}, signed...)); err != nil {
		return err
	}
	return await(ctx, time.Now().Add(slotsPerEpoch*net.slot), "transaction "+hash, func() error {
		var receipt struct{ Status string }
		err := net.home.call(ctx, &receipt, "eth_getTransactionReceipt", hash)
		if err == nil && receipt.Status != "0x1" {
			err = errors.New("it is in no block, or has failed")
		}
		return err
	})
}

// sendDeposits stands in for the launchpad.
func sendDeposits(ctx context.Context, net *network, path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var deposits []struct {
		Pubkey, Signature string
		Credentials       string `json:"withdrawal_credentials"`
		Root              string `json:"deposit_data_root"`
		Amount            int64
	}
	if err := json.Unmarshal(text, &deposits); err != nil {
		return err
	}
	number := func(n int64) string { return hex.EncodeToString(big.NewInt(n).FillBytes(make([]byte, 32))) }
	selector := anchor.Keccak([]byte("deposit(bytes,bytes,bytes,bytes32)"))
	for _, d := range deposits {
		// Three offsets and the root, and then each string with its length, padded to 32 bytes.
		arguments, err := hex.DecodeString(number(128) + number(224) + number(288) + d.Root +
			number(48) + d.Pubkey + number(0)[:32] + number(32) + d.Credentials + number(96) + d.Signature)
		if err == nil {
			err = payer.pay(ctx, net, depositContract, d.Amount/1e9, slices.Concat(selector[:4], arguments))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
