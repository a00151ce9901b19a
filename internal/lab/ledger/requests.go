package ledger

import (
	"math"
	"math/big"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
	contracts "github.com/splitkey/splitkey/internal/eth/request"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

// This file is the twin of Ethereum's contracts for requests: EIP-7002, EIP-7251 and EIP-8483.

const (
	withdrawalBytes    = 56
	consolidationBytes = 96
	atIzarBytes        = 128
	feeFraction        = 17
	requestGas         = 5 * newSlotGas
)

// queueRules has each contract's limits for one block, in the order in which the beacon chain takes their requests.
var queueRules = [...]struct {
	contract     duty.Address
	most, target int
}{{contracts.Withdrawals, 16, 2}, {contracts.Consolidations, 2, 1}, {contracts.Registrations, contracts.DequeuedPerBlock, 0}}

// Request is a call that one of those contracts has taken.
type Request struct {
	anchor.Call
	Sender duty.Address
}

// queues is what the contracts hold after a block.
type queues [len(queueRules)]struct {
	waiting  []Request
	excess   int // raises the fee
	head     uint64
	isClosed bool // only the registration contract ever is
}

// next returns the queues after a block with these receipts, and the requests that the block hands on.
func (q queues) next(receipts []receipt, dequeuesRegistrations bool) (_ queues, handed []Request) {
	for i, rules := range queueRules {
		waiting := slices.Clip(q[i].waiting)
		for _, r := range receipts {
			if r.To == rules.contract && r.failure == nil && len(r.Data) > 0 {
				waiting = append(waiting, Request{r.Call, r.sender})
			}
		}
		q[i].excess = max(q[i].excess+len(waiting)-len(q[i].waiting)-rules.target, 0)
		taken := min(len(waiting), rules.most)
		if i == registrationQueue && !dequeuesRegistrations {
			taken = 0
		}
		handed, q[i].waiting = append(handed, waiting[:taken]...), waiting[taken:]
		if q[i].head += uint64(taken); len(q[i].waiting) == 0 {
			q[i].head = 0
		}
	}
	return q, handed
}

// fee is the contracts' fake_exponential, in wei.
func (q queues) fee(contract int) *big.Int {
	sum, term := new(big.Int), big.NewInt(feeFraction)
	for i := int64(1); term.Sign() > 0; i++ {
		sum.Add(sum, term)
		term.Div(term.Mul(term, big.NewInt(int64(q[contract].excess))), big.NewInt(feeFraction*i))
	}
	return sum.Div(sum, big.NewInt(feeFraction))
}

func runPaidRequest(call anchor.Call, size int, fee *big.Int) outcome {
	switch {
	case len(call.Data) == 0 && call.Value == 0 && fee.BitLen() <= 256:
		return outcome{answer: fee.FillBytes(make([]byte, 32))}
	case len(call.Data) != size || !fee.IsUint64() || call.Value < fee.Uint64():
		return outcome{failure: errReverted}
	}
	return outcome{gas: requestGas}
}

func runRegistration(env environment, call anchor.Call) outcome {
	if call.Value != 0 || len(call.Data) < atIzarBytes || env.queues[registrationQueue].isClosed {
		return outcome{failure: errReverted}
	}
	isConsolidation := duty.Root(call.Data[48:]) == duty.Root{}
	_, err := izar.ParseRegistration(call.Data, env.chainID)
	if isConsolidation && len(call.Data) == atIzarBytes || !isConsolidation && err == nil {
		return outcome{gas: requestGas}
	}
	return outcome{failure: errReverted}
}

// SubmitFrom stands in for the wallet of an account whose key nobody has. Its calls land in order.
func (l *Ledger) SubmitFrom(sender duty.Address, calls ...anchor.Call) {
	defer l.enter()()
	nonce := l.pendingNonce(sender)
	for i, call := range calls {
		unsigned := wallet.Transaction{
			Call: call, Nonce: nonce + uint64(i), Gas: leastGas(call.Data) + requestGas, Fees: wallet.Fees{Cap: math.MaxInt64},
		}
		l.waiting = append(l.waiting, &transaction{unsigned, sender, l.unique("submitted"), nil})
	}
	l.advance()
}

// EachRequest gives the requests of the canonical blocks from a number on, and returns the number to go on from.
// As under Gloas, the next block applies a block's requests, so that is the slot which apply is told.
func (l *Ledger) EachRequest(from int, apply func(Request, duty.Slot)) (next int) {
	leave := l.enter()
	blocks := l.chain
	leave()
	for next = from; next+1 < len(blocks); next++ {
		for _, r := range blocks[next].requests {
			apply(r, blocks[next+1].slot)
		}
	}
	return next
}
