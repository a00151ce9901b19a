package ledger

import (
	"fmt"
	"math/big"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

// Traffic is what a block holds besides the transactions that were sent to the ledger. It changes no state, and
// shows in a balance only if that is asked for by a block's hash, as the accounts do.
type Traffic struct {
	Coinbase    duty.Address
	Transfers   []Transfer // they come last
	Withdrawals []execution.Withdrawal
}

// Transfer is somebody else's transaction.
type Transfer struct {
	From, To duty.Address
	Wei      *big.Int
	Gas, Tip uint64 // the tip is in wei for each gas
}

// Market is a Consensus that knows its blocks' traffic.
type Market interface {
	Traffic(s duty.Slot) Traffic
}

// Payload returns the hash of a slot's canonical block, and the priority fees of the transactions that were sent to
// the ledger, in wei.
func (l *Ledger) Payload(s duty.Slot) (hash duty.Root, tips *big.Int, found bool) {
	defer l.enter()()
	blocks, tips := through(l.chain, s), new(big.Int)
	b := blocks[len(blocks)-1]
	if b.slot != s {
		return hash, tips, false
	}
	for _, r := range b.receipts {
		tips.Add(tips, wallet.Cost(r.gas, min(r.Tip, r.Cap-b.baseFee), 0))
	}
	return b.hash, tips, true
}

func (l *Ledger) trafficOf(b *block) Traffic {
	if market, ok := l.consensus.(Market); ok && b.slot > 0 {
		return market.Traffic(b.slot)
	}
	return Traffic{}
}

// entry is one of a block's transactions, of either origin.
type entry struct {
	receipt
	wei *big.Int
}

// after returns a block's own transactions, and then the traffic's.
func (t Traffic) after(b *block) (all []entry) {
	for _, r := range b.receipts {
		all = append(all, entry{r, new(big.Int).SetUint64(r.Value)})
	}
	for i, transfer := range t.Transfers {
		sent := &transaction{sender: transfer.From, hash: anchor.Keccak(b.hash[:], []byte{byte(i)})}
		sent.To = transfer.To
		all = append(all, entry{receipt{sent, outcome{gas: transfer.Gas}, b.baseFee + transfer.Tip}, transfer.Wei})
	}
	return all
}

// withTraffic adds to a balance the fees, transfers and withdrawals of all blocks up to one.
func (r *request) withTraffic(balance *big.Int, account duty.Address, last *block) *big.Int {
	wei := new(big.Int).Set(balance)
	for number := range last.number + 1 {
		b := r.view.at(number)
		traffic := r.ledger.trafficOf(b)
		for i, e := range traffic.after(b) {
			if traffic.Coinbase == account {
				wei.Add(wei, wallet.Cost(e.gas, e.price-b.baseFee, 0))
			}
			if e.To == account && e.failure == nil {
				wei.Add(wei, e.wei)
			}
			if e.sender == account && i >= len(b.receipts) {
				wei.Sub(wei, e.wei).Sub(wei, wallet.Cost(e.gas, e.price, 0))
			}
		}
		for _, withdrawal := range traffic.Withdrawals {
			if withdrawal.Address == account {
				wei.Add(wei, wallet.Cost(uint64(withdrawal.Gwei), 1e9, 0))
			}
		}
	}
	if wei.Sign() < 0 {
		return new(big.Int)
	}
	return wei
}

func getBlockReceipts(r *request) (any, error) {
	var name blockName
	if err := r.read(&name); err != nil {
		return nil, err
	}
	b := r.block(name)
	if b == nil || r.view.fault.NoHistory {
		return nil, nil
	}
	outcomes := []execution.Outcome{}
	for _, e := range r.ledger.trafficOf(b).after(b) {
		outcomes = append(outcomes, execution.Outcome{Receipt: e.in(b), From: e.sender, To: e.To})
	}
	return outcomes, nil
}

func getTransactionInBlock(r *request) (any, error) {
	var (
		name     blockName
		position quantity
	)
	if err := r.read(&name, &position); err != nil {
		return nil, err
	}
	if b := r.block(name); b != nil {
		if all := r.ledger.trafficOf(b).after(b); position < quantity(len(all)) {
			e := all[position]
			return object{"hash": e.hash, "from": e.sender, "to": e.To, "value": fmt.Sprintf("%#x", e.wei)}, nil
		}
	}
	return nil, nil
}
