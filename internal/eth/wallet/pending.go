package wallet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

const (
	// mostTries is how often a call may find its nonce used. That costs no gas.
	mostTries = 32
	// searchedBefore is how many blocks before a call's sending may have used its nonce, as a node that lags shows them.
	searchedBefore = 32
	// reorgDepth is how many blocks are searched again when the head has moved.
	reorgDepth = 4
)

// Pending is a call on its way to a block. It holds one nonce at a time.
type Pending struct {
	latest   Transaction
	hashes   []duty.Root // of every transaction that carries the call under its present nonce
	sentAt   uint64      // the head's number when the latest was offered
	lifetime time.Duration
	due      time.Time

	searchFrom uint64    // the first block that may have used the nonce
	searched   duty.Root // the head up to which no block has shown who did
	doubt      error     // what the nodes fail to explain, if anything

	tooDear error // why the last look could not raise the fees

	tries  int
	failed duty.Root // a transaction that has carried the call, and has failed in a block
}

// WasOffered reports whether a node may have a transaction that carries the call.
func (p *Pending) WasOffered() bool { return p != nil && len(p.hashes) > 0 }

// Hash returns the id of the latest transaction that carries a call which WasOffered.
func (p *Pending) Hash() duty.Root { return p.hashes[len(p.hashes)-1] }

// TooDear returns why a call waits, if blocks cost more than the limit or the account's balance allows.
func (p *Pending) TooDear() error {
	if p == nil {
		return nil
	}
	return p.tooDear
}

// CheckDue fails with ErrOverdue once the call has gone without a block for too long.
func (p *Pending) CheckDue() error {
	if time.Now().After(p.due) {
		return errors.Join(ErrOverdue, p.doubt)
	}
	return nil
}

// Renew begins that time anew. It is for a call that a block has, and that a reorg may yet drop.
func (p *Pending) Renew() { p.due = time.Now().Add(p.lifetime) }

func (w *Wallet) newPending(t Transaction) *Pending {
	p := &Pending{latest: t, lifetime: lifetime * w.options.Epoch}
	p.Renew()
	return p
}

// Send returns once a node has a call, behind the wallet's other calls. Await each in the order of sending.
// It returns the call even if it fails, since a node may have it all the same.
func (w *Wallet) Send(ctx context.Context, call anchor.Call) (*Pending, error) {
	p := w.newPending(Transaction{Call: call})
	if err := w.catchUpOnce(ctx); err != nil {
		return p, err
	}
	return p, w.Resend(ctx, p)
}

// Resend is Send for a call that has met ErrNonceUsed.
func (w *Wallet) Resend(ctx context.Context, p *Pending) error {
	if p.tries++; p.tries > mostTries {
		return fmt.Errorf("other transactions of account %v have come first %d times: use it for nothing else", w.Address(), mostTries)
	}
	var head execution.Block
	err := w.onAnyNode(ctx, func() (err error) {
		if head, err = w.head(ctx); err != nil {
			return err
		}
		return w.prepare(ctx, p, head)
	})
	if err != nil {
		return err
	}
	return w.launch(ctx, p, head)
}

// prepare fills in all of a call's transaction that depends on the chain.
func (w *Wallet) prepare(ctx context.Context, p *Pending, head execution.Block) (err error) {
	t := &p.latest
	if t.ChainID, err = w.node.ChainID(ctx); err != nil {
		return err
	}
	gas, err := w.estimate(ctx, t.Call)
	if refused(err) && p.failed != (duty.Root{}) {
		return fmt.Errorf("transaction %v: %w", p.failed, ErrReverted)
	} else if err != nil {
		return err
	}
	t.Gas = max(t.Gas, gasLimit(gas))
	if t.Fees, _, err = w.fees(ctx); err != nil {
		return err
	}
	t.Nonce, err = w.freeNonce(ctx, head)
	return err
}

// launch has a call hold its transaction's nonce, and offers it until a node or a block is known to have it.
//
// A refusal does not show that no node has it: a request may arrive twice, and clients word "already known" in many
// ways. So a refusal is believed only once blocks have passed, and nothing waits under the nonce.
func (w *Wallet) launch(ctx context.Context, p *Pending, first execution.Block) error {
	w.nonces.held[p.latest.Nonce] = p
	p.searchFrom, p.searched = max(first.Number, searchedBefore)-searchedBefore, duty.Root{}
	p.sentAt = first.Number
	return w.poll(ctx, p, func() (done bool, _ error) {
		failure := w.offer(ctx, p)
		if failure == nil {
			return true, nil
		}
		if has, _ := w.node.HasTransaction(ctx, p.Hash()); has { // if the node cannot say, the blocks will
			return true, nil
		}
		if _, landed, err := w.Look(ctx, p); landed || isVerdict(err) {
			return true, err
		}
		head, noHead := w.node.Head(ctx)
		pending, noNonce := w.node.PendingNonce(ctx, w.Address())
		if noNonce == nil && pending > p.latest.Nonce {
			return false, nil
		}
		return noHead == nil && noNonce == nil && refused(failure) && head.Number > first.Number+1, failure
	})
}

// offer notes a transaction's id before any node sees it, since no answer shows that a node lacks it.
func (w *Wallet) offer(ctx context.Context, p *Pending) error {
	signed := w.key.Sign(p.latest)
	if hash := anchor.Keccak(signed); !slices.Contains(p.hashes, hash) {
		p.hashes = append(p.hashes, hash)
	}
	return w.broadcast(ctx, signed)
}

// Look asks once whether a block has a call that WasOffered, and raises its fees if blocks pass it over.
// ErrNonceUsed and ErrReverted end the wait for it. Any other error is a node's, unless TooDear has it.
func (w *Wallet) Look(ctx context.Context, p *Pending) (receipt execution.Receipt, landed bool, _ error) {
	err := w.onAnyNode(ctx, func() (err error) {
		receipt, landed, err = w.look(ctx, p)
		return err
	})
	if isVerdict(err) {
		w.letGo(p)
		p.hashes, p.doubt = nil, nil
	}
	if p.tooDear = nil; errors.Is(err, ErrGasPrice) || errors.Is(err, errShort) {
		p.tooDear = err
	}
	if errors.Is(err, ErrGasPrice) { // the owner has chosen to wait at that price
		err = nil
	}
	return receipt, landed, err
}

func (w *Wallet) look(ctx context.Context, p *Pending) (none execution.Receipt, landed bool, _ error) {
	head, err := w.head(ctx)
	if err != nil {
		return none, false, err
	}
	used, err := w.node.Nonce(ctx, w.Address())
	if err != nil {
		return none, false, err
	}
	if used <= p.latest.Nonce {
		return none, false, w.push(ctx, p, head, used)
	}
	if receipt, found, err := w.receiptOf(ctx, p, p.latest.Gas, p.hashes...); found || err != nil {
		return receipt, err == nil, err
	}
	user, block, err := w.findUser(ctx, p, head)
	if user == nil {
		return none, false, err
	}
	// A killed command's transaction, at other fees, may carry the same call.
	if user.To != p.latest.To || user.Value != p.latest.Value || !bytes.Equal(user.Data, p.latest.Data) {
		return none, false, ErrNonceUsed
	}
	if receipt, found, err := w.receiptOf(ctx, p, user.Gas, user.hash); found || err != nil {
		return receipt, err == nil, err
	}
	// A receipt may come a block late, or never from a node that keeps no index of transactions.
	return execution.Receipt{Transaction: user.hash, Block: execution.Quantity(block)}, head.Number > block, nil
}

// receiptOf returns the receipt of whichever of a call's transactions has one.
//
// A call that two nodes show out of gas in a block gets one more nonce. Its gas was estimated on a state that a reorg may
// have undone: a lane's first record, or a key's first claim, takes far more. No other failure is worth a second payment.
func (w *Wallet) receiptOf(ctx context.Context, p *Pending, gas uint64, hashes ...duty.Root) (_ execution.Receipt, found bool, _ error) {
	nearlyAll := gas - gas/16 // a contract keeps a little back from the calls that it makes
	for _, hash := range slices.Backward(hashes) {
		switch receipt, found, err := w.receipt(ctx, hash); {
		case found && receipt.Status == 1:
			return receipt, true, nil
		case found && p.failed == (duty.Root{}) && uint64(receipt.GasUsed) >= nearlyAll:
			if err := w.secondFailure(ctx, hash); err != nil {
				return receipt, true, err
			}
			p.failed = hash
			return receipt, true, ErrNonceUsed
		case found:
			return receipt, true, fmt.Errorf("transaction %v: %w", hash, ErrReverted)
		case err != nil && !refused(err): // while geth indexes old blocks, it refuses to say that it lacks a transaction
			return receipt, false, err
		}
	}
	return execution.Receipt{}, false, nil
}

// proven is a transaction under the account's signature, which no node can make up.
type proven struct {
	Transaction
	hash duty.Root
}

// findUser returns the transaction that has used a call's nonce, and its block. It is nil while no block shows one.
func (w *Wallet) findUser(ctx context.Context, p *Pending, head execution.Block) (_ *proven, block uint64, _ error) {
	for end := head.Number + 1; end > p.searchFrom && head.Hash != p.searched; end-- {
		shown, found, err := w.node.FindTransaction(ctx, end-1, w.Address(), p.latest.Nonce)
		if err != nil {
			return nil, 0, err
		}
		if !found {
			continue
		}
		signed := encodeShown(shown)
		if t, sender, err := Decode(signed); err == nil && sender == w.Address() && t.ChainID == p.latest.ChainID {
			p.doubt = nil
			return &proven{t, anchor.Keccak(signed)}, end - 1, nil
		}
	}
	p.searchFrom, p.searched = max(p.searchFrom+reorgDepth, head.Number)-reorgDepth, head.Hash
	p.doubt = fmt.Errorf("execution node %s shows its nonce as used, but no receipt, and no block with that nonce: name another node",
		w.node.Name())
	return nil, 0, nil
}

// push offers a call again, with higher fees, once blocks have passed it over. It also fills the nonces before it that
// no call holds, such as those of transactions that a reorg has dropped.
func (w *Wallet) push(ctx context.Context, p *Pending, head execution.Block, used uint64) error {
	if head.Number < p.sentAt+patience {
		return nil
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
	if p.latest.Cap < limit {
		fees = Fees{Tip: max(outbid(p.latest.Tip), fees.Tip), Cap: max(outbid(p.latest.Cap), fees.Cap)}.within(limit)
	} else { // only a node that has forgotten the last offer takes this one
		fees = Fees{Tip: min(outbid(p.latest.Tip), limit), Cap: limit}
	}
	for nonce := used; nonce < min(p.latest.Nonce, used+Window); nonce++ {
		filler := Transaction{anchor.Call{To: w.Address()}, p.latest.ChainID, nonce, transferGas, fees}
		if holder := w.nonces.held[nonce]; holder != nil {
			filler = holder.latest
		}
		_ = w.broadcast(ctx, w.key.Sign(filler)) // if this fails, the next push tries again
	}
	p.latest.Fees, p.sentAt = fees, head.Number // after a refusal too: what holds the nonce may have offered more
	if p.doubt = w.offer(ctx, p); refused(p.doubt) {
		return nil // the nodes may have this transaction, or an earlier one of the call
	}
	return p.doubt
}
