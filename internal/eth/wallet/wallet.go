// Package wallet signs and sends the transactions that carry a pool's records and claims. Operators do not link it.
//
// Two rules keep a call from being paid for twice, although a wallet keeps nothing on disk:
//
//   - A call takes the nonce that was free in the block from which it was planned. So of a killed command's transaction
//     and its repeat's, a block can take only one.
//   - A call keeps that nonce until a block shows another transaction with it, under the account's own signature. No
//     refusal, lost answer or missing receipt counts as that.
package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

const (
	// DefaultMaxGasPrice bounds what a lying node, or a rush for blocks, can make a wallet pay.
	DefaultMaxGasPrice = 100 * Gwei
	// Window is how many transactions of one account a node is sure to keep.
	Window = 16

	maxGas      = 1 << 24 // EIP-7825
	transferGas = 21_000

	// patience is how many blocks may pass over a transaction before it is sent again with higher fees.
	patience = 3
	// lifetime is how many epochs, by our clock, a call may wait for a block.
	lifetime = 15
	// maxFailures is for how many polls every node may fail before a wait ends.
	maxFailures = 30
)

var (
	// ErrGasPrice means that gas costs more than Options.MaxGasPrice.
	ErrGasPrice = errors.New("the gas price is over the limit")
	// ErrReverted means that a transaction is in a block, and its call failed.
	ErrReverted = errors.New("the call failed")
	// ErrNonceUsed means that a call has not been carried out, and cannot be under its nonce. The transaction that has the
	// nonce may have done the call's work. So CatchUp, and look at the chain, before Resend.
	ErrNonceUsed = errors.New("another transaction of the account has come first")
	// ErrOneNode means that a second payment is due if the only execution node tells the truth.
	ErrOneNode = errors.New("nothing is paid for again on one node's word: check it elsewhere and run the command again, " +
		"or name a second node with --execution")
	// ErrOverdue means that a call has waited for too long. A block may still take it.
	ErrOverdue = fmt.Errorf("no block has taken it in %d epochs", lifetime)
)

// Options are a wallet's limits. Zero values mean the defaults.
type Options struct {
	MaxGasPrice uint64        // in wei
	Poll        time.Duration // between two looks at the chain; a second
	Epoch       time.Duration // an epoch's length; Ethereum's
	// Fallbacks get each transaction too, and are asked when the wallet's node fails. They may include that node.
	Fallbacks []*execution.Client
}

// Wallet sends calls from one account. It is not safe for concurrent use, but several wallets may share an account.
type Wallet struct {
	node    *execution.Client
	key     Key
	options Options
	nonces  nonces

	newestHead   uint64 // the highest number that a node has named
	newestHeadAt time.Time
}

// New returns a wallet. It sends nothing yet.
func New(node *execution.Client, key Key, options Options) *Wallet {
	options.MaxGasPrice = min(cmp.Or(options.MaxGasPrice, DefaultMaxGasPrice), 1<<60) // so that sums of fees cannot overflow
	options.Poll = cmp.Or(options.Poll, time.Second)
	options.Epoch = cmp.Or(options.Epoch, 32*12*time.Second)
	return &Wallet{node: node, key: key, options: options, nonces: nonces{held: map[uint64]*Pending{}}}
}

// Address returns the account that pays.
func (w *Wallet) Address() duty.Address { return w.key.Address() }

// Land sends calls, and waits until a block has each. They land in order unless another sender uses the account.
// It does not wait for finality: after a reorg the caller sends again what the chain lacks.
func (w *Wallet) Land(ctx context.Context, calls ...anchor.Call) ([]execution.Receipt, error) {
	return w.land(ctx, calls, w.resendUntilTaken)
}

// LandAsPlanned is Land for calls that another transaction of the account may make needless. It fails with ErrNonceUsed
// if one comes first.
func (w *Wallet) LandAsPlanned(ctx context.Context, calls ...anchor.Call) ([]execution.Receipt, error) {
	return w.land(ctx, calls, giveUp)
}

// remedy is what a wait does about ErrNonceUsed.
type remedy func(context.Context, *Pending) error

func giveUp(context.Context, *Pending) error { return ErrNonceUsed }

func (w *Wallet) resendUntilTaken(ctx context.Context, p *Pending) error {
	for {
		if err := w.CatchUpWithHead(ctx); err != nil {
			return err
		}
		if err := w.Resend(ctx, p); !errors.Is(err, ErrNonceUsed) {
			return err
		}
	}
}

func (w *Wallet) land(ctx context.Context, calls []anchor.Call, onNonceUsed remedy) (receipts []execution.Receipt, _ error) {
	var sent []*Pending
	defer func() { w.Release(sent...) }()
	for len(receipts) < len(calls) {
		if len(sent) < min(len(calls), len(receipts)+Window) {
			p, err := w.Send(ctx, calls[len(sent)])
			if sent = append(sent, p); errors.Is(err, ErrNonceUsed) {
				err = onNonceUsed(ctx, p)
			}
			if err != nil {
				return receipts, err
			}
			continue
		}
		receipt, err := w.await(ctx, sent[len(receipts)], onNonceUsed)
		if err != nil {
			return receipts, err
		}
		receipts = append(receipts, receipt)
	}
	return receipts, nil
}

// Await waits until a block has the call. It sends the call again if another transaction takes its nonce, or if two
// nodes show that it has failed and it would now succeed, and with higher fees if blocks pass it over.
//
// If the node has no receipt, the result names only the transaction and its block. The caller must then look at the
// chain's state to see what the call has done.
func (w *Wallet) Await(ctx context.Context, p *Pending) (execution.Receipt, error) {
	return w.await(ctx, p, w.resendUntilTaken)
}

func (w *Wallet) await(ctx context.Context, p *Pending, onNonceUsed remedy) (receipt execution.Receipt, _ error) {
	for {
		err := w.poll(ctx, p, func() (landed bool, err error) {
			receipt, landed, err = w.Look(ctx, p)
			return landed, err
		})
		if !errors.Is(err, ErrNonceUsed) {
			return receipt, err
		}
		if err := onNonceUsed(ctx, p); err != nil {
			return receipt, err
		}
	}
}

// poll repeats a step until that is done or has a verdict on the call, the nodes have failed for too long, or the call is overdue.
func (w *Wallet) poll(ctx context.Context, p *Pending, step func() (done bool, _ error)) error {
	for lastGood := time.Now(); ; {
		done, err := step()
		if done || isVerdict(err) {
			return err
		}
		if err == nil {
			lastGood = time.Now()
		}
		overdue := p.CheckDue()
		if overdue != nil || time.Since(lastGood) >= maxFailures*w.options.Poll || !wait.Sleep(ctx, w.options.Poll) {
			return fmt.Errorf("transaction %v is in no block yet, and may still land: %w",
				p.Hash(), errors.Join(cmp.Or(overdue, p.doubt), cmp.Or(err, p.tooDear), ctx.Err()))
		}
	}
}

// isVerdict tells what the chain has done with a call from a node's failure.
func isVerdict(err error) bool { return errors.Is(err, ErrNonceUsed) || errors.Is(err, ErrReverted) }

func refused(err error) bool {
	_, ok := errors.AsType[*execution.Refusal](err)
	return ok
}
