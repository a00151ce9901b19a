// Package wallet signs and sends the transactions that carry a pool's records and claims. Operators do not link it.
//
// The log ignores who sends a record, and counts a record once however often it lands. So a wallet keeps nothing on
// disk: a command that was killed sends again whatever the lane lacks.
package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

const (
	// DefaultMaxGasPrice bounds what a lying node, or a rush for blocks, can make a wallet pay.
	DefaultMaxGasPrice = 100 * Gwei

	maxGas      = 1 << 24 // EIP-7825
	transferGas = 21_000

	// window is how many transactions of one account a node is sure to keep.
	window = 16

	// patience is how many blocks may pass over a transaction before it is sent again with higher fees.
	patience = 3
	// maxFailures is how many looks in a row may fail before Await gives up.
	maxFailures = 30
	// mostNonces is how many nonces one call may use. A node that lies about its blocks can make it pay for each.
	mostNonces = 4

	// With no receipt, a call is sought in mostSearched blocks, which outlast a record's expiry. They begin reorgDepth
	// blocks before its sending.
	mostSearched = 512
	reorgDepth   = 4
)

var (
	// ErrGasPrice means that gas costs more than Options.MaxGasPrice.
	ErrGasPrice = errors.New("the gas price is over the limit")
	// ErrReverted means that a transaction is in a block, and its call failed.
	ErrReverted = errors.New("the call failed")
)

// Options are a wallet's limits. Zero values mean the defaults.
type Options struct {
	MaxGasPrice uint64        // in wei
	Poll        time.Duration // between two looks at the chain; a second
}

// Wallet sends calls from one account through one node. It is not safe for concurrent use, but several wallets may
// share an account.
type Wallet struct {
	node    *execution.Client
	key     Key
	options Options
	last    *Pending // the call that was sent last, until a block has it
}

// New returns a wallet. It sends nothing yet.
func New(node *execution.Client, key Key, options Options) *Wallet {
	options.MaxGasPrice = min(cmp.Or(options.MaxGasPrice, DefaultMaxGasPrice), 1<<60) // so that sums of fees cannot overflow
	options.Poll = cmp.Or(options.Poll, time.Second)
	return &Wallet{node: node, key: key, options: options}
}

// Address returns the account that pays.
func (w *Wallet) Address() duty.Address { return w.key.Address() }

// Pending is a call that was sent, and may not be in a block yet.
type Pending struct {
	latest Transaction
	hashes []duty.Root // of every transaction that may carry the call
	sentAt uint64      // the head's number then

	firstSent  uint64 // the head's number when the first of them was sent
	lostNonces int    // how often it has failed in a block, or another transaction has taken its nonce
	passedAt   uint64 // the head's number when its present nonce was first seen used, or zero
}

// Hash returns the id of the latest transaction that carries the call.
func (p *Pending) Hash() duty.Root { return p.hashes[len(p.hashes)-1] }

// Land sends calls, and waits until a block has each. They land in order unless another sender uses the account.
// It does not wait for finality: after a reorg the caller sends again what the chain lacks.
func (w *Wallet) Land(ctx context.Context, calls ...anchor.Call) (receipts []execution.Receipt, _ error) {
	var waiting []*Pending
	for len(receipts) < len(calls) {
		if next := len(receipts) + len(waiting); next < len(calls) && len(waiting) < window {
			p, err := w.Send(ctx, calls[next])
			if err != nil {
				return receipts, err
			}
			waiting = append(waiting, p)
			continue
		}
		receipt, err := w.Await(ctx, waiting[0])
		if err != nil {
			return receipts, err
		}
		receipts, waiting = append(receipts, receipt), waiting[1:]
	}
	return receipts, nil
}

// Send hands a call to the node, behind the account's other transactions. Await each call in the order of sending.
func (w *Wallet) Send(ctx context.Context, call anchor.Call) (*Pending, error) {
	chainID, err := w.node.ChainID(ctx)
	if err != nil {
		return nil, err
	}
	gas, err := w.estimate(ctx, call)
	if err != nil {
		return nil, err
	}
	p := &Pending{latest: Transaction{Call: call, ChainID: chainID, Gas: gasLimit(gas)}}
	if err := w.enqueue(ctx, p); err != nil {
		return nil, err
	}
	return p, nil
}

// enqueue sends a call with the account's next free nonce.
func (w *Wallet) enqueue(ctx context.Context, p *Pending) error {
	fees, _, err := w.fees(ctx)
	if err != nil {
		return err
	}
	nonce, err := w.freeNonce(ctx)
	if err != nil {
		return err
	}
	for {
		failure := w.broadcast(ctx, p, nonce, fees)
		if !refused(failure) {
			if failure == nil {
				w.last = p
			}
			return failure
		}
		// Another sender may have taken the nonce meanwhile.
		next, err := w.node.PendingNonce(ctx, w.Address())
		if err != nil || next <= nonce {
			return failure
		}
		nonce = next
	}
}

// freeNonce does not wait for the node to count a transaction that it has just taken.
func (w *Wallet) freeNonce(ctx context.Context) (uint64, error) {
	nonce, err := w.node.PendingNonce(ctx, w.Address())
	if err != nil || w.last == nil || nonce > w.last.latest.Nonce {
		return nonce, err
	}
	head, err := w.node.Head(ctx)
	if head.Number < w.last.sentAt+patience {
		nonce = w.last.latest.Nonce + 1
	}
	return nonce, err
}

func (w *Wallet) broadcast(ctx context.Context, p *Pending, nonce uint64, fees Fees) error {
	head, err := w.node.Head(ctx)
	if err != nil {
		return err
	}
	t := p.latest
	t.Nonce, t.Fees = nonce, fees
	signed := w.key.Sign(t)
	if err = w.node.Broadcast(ctx, signed); refused(err) {
		return err
	}
	// If the answer was lost, the node may have the transaction all the same.
	p.latest, p.sentAt, p.passedAt = t, head.Number, 0
	if len(p.hashes) == 0 {
		p.firstSent = head.Number
	}
	if hash := anchor.Keccak(signed); len(p.hashes) == 0 || hash != p.Hash() {
		p.hashes = append(p.hashes, hash)
	}
	return err
}

// Await waits until a block has the call. It sends the call again if another transaction takes its nonce, or if it has
// failed and would now succeed, and with higher fees if blocks pass it over.
//
// If the node has no receipt, the result names only the transaction and its block. The caller must then look at the
// chain's state to see what the call has done.
func (w *Wallet) Await(ctx context.Context, p *Pending) (execution.Receipt, error) {
	for failures := 0; ; {
		receipt, landed, err := w.look(ctx, p)
		if landed && w.last == p {
			w.last = nil
		}
		switch {
		case landed:
			return receipt, err
		case err == nil:
			failures = 0
		default:
			failures++
		}
		if failures == maxFailures || !wait.Sleep(ctx, w.options.Poll) {
			return receipt, fmt.Errorf("transaction %v is in no block yet, and may still land: %w", p.Hash(), errors.Join(err, ctx.Err()))
		}
	}
}

func (w *Wallet) look(ctx context.Context, p *Pending) (_ execution.Receipt, landed bool, _ error) {
	// The nonce comes first: if it has passed and no receipt follows, another transaction took it.
	used, err := w.node.Nonce(ctx, w.Address())
	if err != nil {
		return execution.Receipt{}, false, err
	}
	for _, hash := range p.hashes {
		// While geth indexes old blocks, it refuses to say that it lacks a transaction.
		switch receipt, found, err := w.node.Receipt(ctx, hash); {
		case found && receipt.Status != 1:
			isOver, err := w.retry(ctx, p, hash)
			return receipt, isOver, err
		case found, err != nil && !refused(err):
			return receipt, found, err
		}
	}
	if used > p.latest.Nonce {
		return w.lookInBlocks(ctx, p)
	}
	return execution.Receipt{}, false, w.push(ctx, p, used)
}

// retry sends a call again that has failed in a block, unless the node says that it would fail again. Its gas was
// estimated on a state that a reorg may have undone: a lane's first record, or a key's first claim, takes far more.
func (w *Wallet) retry(ctx context.Context, p *Pending, failed duty.Root) (isOver bool, _ error) {
	if p.hasNonceLeft() {
		gas, err := w.estimate(ctx, p.latest.Call)
		if err == nil {
			p.latest.Gas = max(p.latest.Gas, gasLimit(gas))
			earlier := len(p.hashes)
			if err = w.requeue(ctx, p); len(p.hashes) > earlier {
				p.hashes = p.hashes[earlier:]
			}
		}
		if !refused(err) {
			return false, err
		}
	}
	return true, fmt.Errorf("transaction %v: %w", failed, ErrReverted)
}

// lookInBlocks is for a call whose nonce is used, and that has no receipt. That may come a block late, or never from a
// node that keeps no index of transactions. Only a call that no block lists is sent again.
func (w *Wallet) lookInBlocks(ctx context.Context, p *Pending) (none execution.Receipt, landed bool, _ error) {
	head, err := w.node.Head(ctx)
	if err != nil {
		return none, false, err
	}
	if p.passedAt = cmp.Or(p.passedAt, head.Number); head.Number <= p.passedAt {
		return none, false, nil
	}
	first := max(p.firstSent, reorgDepth) - reorgDepth
	for number := first; number <= head.Number && number-first < mostSearched; number++ {
		listed, err := w.node.Transactions(ctx, number)
		if err != nil {
			return none, false, err
		}
		for _, hash := range p.hashes {
			if slices.Contains(listed, hash) {
				return execution.Receipt{Transaction: hash, Block: execution.Quantity(number)}, true, nil
			}
		}
	}
	if !p.hasNonceLeft() {
		return none, false, fmt.Errorf("execution node %s shows %d of its nonces as used, and no receipt: name another node",
			w.node.Name(), mostNonces)
	}
	return none, false, w.requeue(ctx, p)
}

func (p *Pending) hasNonceLeft() bool { return p.lostNonces+1 < mostNonces }

// requeue gives a call a new nonce, since its own is used.
func (w *Wallet) requeue(ctx context.Context, p *Pending) error {
	before := p.Hash()
	err := w.enqueue(ctx, p)
	if p.Hash() != before {
		p.lostNonces++
	}
	return err
}

// push sends a call again, with higher fees, once blocks have passed it over. It also cancels the account's earlier
// transactions that are stuck, such as those of a killed command. A wallet that still awaits one sends that again.
func (w *Wallet) push(ctx context.Context, p *Pending, used uint64) error {
	head, err := w.node.Head(ctx)
	if err != nil || head.Number < p.sentAt+patience {
		return err
	}
	fees, _, err := w.fees(ctx)
	if err != nil {
		return err
	}
	balance, err := w.node.Balance(ctx, w.Address())
	if err != nil {
		return err
	}
	limit := affordable(balance, p.latest, w.options.MaxGasPrice)
	if limit <= head.BaseFee {
		return Quote{Account: w.Address(), Balance: balance, Needed: Cost(p.latest.Gas, fees.Cap, p.latest.Value)}.Check()
	}
	raised := func(offered, advised uint64) uint64 { // nodes want a tenth more for a replacement
		return min(max(offered+offered/8+1, advised), limit)
	}
	fees = Fees{Tip: raised(p.latest.Tip, fees.Tip), Cap: raised(p.latest.Cap, fees.Cap)}
	for nonce := used; nonce < min(p.latest.Nonce, used+window); nonce++ {
		cancel := Transaction{anchor.Call{To: w.Address()}, p.latest.ChainID, nonce, transferGas, fees}
		_ = w.node.Broadcast(ctx, w.key.Sign(cancel)) // if this fails, the next push offers more
	}
	if err = w.broadcast(ctx, p, p.latest.Nonce, fees); refused(err) {
		p.latest.Fees, p.sentAt = fees, head.Number // what holds the nonce has offered more, so go on from here
	}
	return err
}

func refused(err error) bool {
	_, ok := errors.AsType[*execution.Refusal](err)
	return ok
}
