package execution

import (
	"encoding/hex"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/rlp"
)

// Header is all that a block's hash covers, as JSON-RPC writes it. Only a proof needs most fields, so these stay text
// until then. A fork that adds a field must add it here, or no state after that fork can be proved.
type Header struct {
	Parent    *duty.Root `json:"parentHash"`
	Uncles    string     `json:"sha3Uncles"`
	Coinbase  string     `json:"miner"`
	State     duty.Root  `json:"stateRoot"`
	Contents  string     `json:"transactionsRoot"`
	Receipts  string     `json:"receiptsRoot"`
	Bloom     string     `json:"logsBloom"`
	Work      string     `json:"difficulty"`
	Number    *Quantity  `json:"number"`
	GasLimit  string     `json:"gasLimit"`
	GasUsed   string     `json:"gasUsed,omitempty"`
	Time      *Quantity  `json:"timestamp"`
	Extra     string     `json:"extraData"`
	Randao    string     `json:"mixHash"`
	Nonce     string     `json:"nonce"`
	BaseFee   Quantity   `json:"baseFeePerGas"`
	Withdrawn string     `json:"withdrawalsRoot"`
	BlobGas   string     `json:"blobGasUsed"`
	Excess    string     `json:"excessBlobGas"`
	Beacon    string     `json:"parentBeaconBlockRoot"`
	Requests  string     `json:"requestsHash"`

	// From Amsterdam on.
	AccessList string `json:"blockAccessListHash,omitempty"`
	Slot       string `json:"slotNumber,omitempty"`
}

// Hash needs the parent, the number and the time to be set. A field that is no hex gives a hash that fits no block.
func (h *Header) Hash() duty.Root {
	text := func(field string) []byte { return rlp.String(bytesOf(field)) }
	number := func(field string) []byte { return rlp.Number(bytesOf(field)) }
	fields := [][]byte{
		rlp.String(h.Parent[:]), text(h.Uncles), text(h.Coinbase), rlp.String(h.State[:]), text(h.Contents), text(h.Receipts),
		text(h.Bloom), number(h.Work), rlp.Uint(uint64(*h.Number)), number(h.GasLimit), number(h.GasUsed), rlp.Uint(uint64(*h.Time)),
		text(h.Extra), text(h.Randao), text(h.Nonce), rlp.Uint(uint64(h.BaseFee)),
		text(h.Withdrawn), number(h.BlobGas), number(h.Excess), text(h.Beacon), text(h.Requests),
	}
	if h.AccessList != "" {
		fields = append(fields, text(h.AccessList))
	}
	if h.Slot != "" {
		fields = append(fields, number(h.Slot))
	}
	return anchor.Keccak(rlp.List(fields...))
}

func bytesOf(field string) []byte {
	digits := strings.TrimPrefix(field, "0x")
	b, _ := hex.DecodeString(strings.Repeat("0", len(digits)%2) + digits)
	return b
}
