package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

const (
	blockGas = 60_000_000
	maxGas   = 1 << 24   // of one transaction
	maxBytes = 128 << 10 // of one transaction, as in geth's pool
)

var errKnown = errors.New(KnownWords["geth"])

var defaultFunds = new(big.Int).Mul(big.NewInt(1000*wallet.Gwei), big.NewInt(wallet.Gwei))

// block never changes once it is built.
type block struct {
	number   uint64
	hash     duty.Root
	parent   duty.Root
	slot     duty.Slot // 0 before the chain has begun
	time     uint64
	baseFee  uint64
	coinbase duty.Address // as Traffic had it when the block was built
	randao   duty.Root
	receipts []receipt
	state    *state // its parent's, if it has no transaction
	queues   queues
	requests []Request // which it hands to the beacon chain
}

type transaction struct {
	wallet.Transaction
	sender duty.Address
	hash   duty.Root
	signed []byte // nil for one that came through no node
}

func (t *transaction) show() execution.Transaction {
	shown := wallet.Show(t.signed)
	shown.From = t.sender
	return shown
}

// mostCost returns what the sender must hold.
func (t *transaction) mostCost() *big.Int { return wallet.Cost(t.Gas, t.Cap, t.Value) }

type receipt struct {
	*transaction
	outcome
	price uint64
}

func (l *Ledger) tip() *block { return l.chain[len(l.chain)-1] }

func (l *Ledger) unique(label string) duty.Root {
	l.serial++
	return anchor.Keccak([]byte(label), binary.BigEndian.AppendUint64(nil, l.serial))
}

func (l *Ledger) register(b *block) *block {
	b.randao, b.coinbase = l.unique("block"), l.trafficOf(b).Coinbase
	b.hash = new(b.header()).Hash()
	l.byHash[b.hash] = b
	for _, r := range b.receipts {
		l.carried[r.hash] = append(l.carried[r.hash], b)
	}
	return b
}

// advance builds the blocks that have come. Each request calls it first, so whatever waits has come before them.
func (l *Ledger) advance() {
	if l.consensus == nil {
		for slices.ContainsFunc(l.offered(), func(t *transaction) bool { return l.fits(t, l.tip().state) }) {
			l.extend(0)
		}
		return
	}
	for head := l.consensus.Head(Faultless); l.nextSlot <= head; l.nextSlot++ {
		switch came, orphaned := l.consensus.Block(l.nextSlot); {
		case !came || l.missing:
		case orphaned:
			l.orphans[l.nextSlot] = l.build(l.tip(), l.nextSlot, l.offered())
		default:
			l.extend(l.nextSlot)
		}
	}
}

func (l *Ledger) offered() []*transaction {
	if l.holding {
		return nil
	}
	return l.waiting
}

func (l *Ledger) extend(slot duty.Slot) {
	b := l.build(l.tip(), slot, l.offered())
	l.chain = append(l.chain, b)
	l.waiting = slices.DeleteFunc(l.waiting, func(t *transaction) bool { return t.Nonce < b.state.accounts[t.sender].nonce })
}

// build returns a new block with those transactions that fit, each as early as its nonce allows.
func (l *Ledger) build(parent *block, slot duty.Slot, offered []*transaction) *block {
	b := &block{number: parent.number + 1, parent: parent.hash, slot: slot, baseFee: l.baseFee, state: parent.state, queues: parent.queues}
	if l.consensus != nil {
		b.time = l.clock.BlockTime(slot)
	}
	b.queues[registrationQueue].isClosed = l.calendar.isClosedIn(slot)
	for gas := uint64(blockGas); ; {
		i := slices.IndexFunc(offered, func(t *transaction) bool { return l.fits(t, b.state) })
		if i < 0 || offered[i].Gas > gas {
			b.queues, b.requests = b.queues.next(b.receipts, l.calendar.dequeuesIn(slot))
			return l.register(b)
		}
		if b.state == parent.state {
			b.state = parent.state.clone()
		}
		r := l.apply(b, offered[i])
		b.receipts, gas = append(b.receipts, r), gas-r.gas
	}
}

func (l *Ledger) fits(t *transaction, s *state) bool {
	return t.Nonce == s.accounts[t.sender].nonce && t.Cap >= l.baseFee+l.leastTip && t.Tip >= l.leastTip && l.canPay(t, s)
}

func (l *Ledger) canPay(t *transaction, s *state) bool {
	return t.ChainID == 0 || l.balance(t.sender, s).Cmp(t.mostCost()) >= 0 // what Submit sends has no chain id, and is free
}

// overdraws reports whether an account could not pay for a transaction beside its others that wait. geth refuses such a one.
func (l *Ledger) overdraws(t *transaction) bool {
	cost := t.mostCost()
	for _, other := range l.waiting {
		if other.sender == t.sender && other.Nonce != t.Nonce && other.ChainID != 0 {
			cost.Add(cost, other.mostCost())
		}
	}
	return l.balance(t.sender, l.tip().state).Cmp(cost) < 0
}

func (l *Ledger) balance(address duty.Address, s *state) *big.Int {
	funds, named := l.funds[address]
	if !named {
		funds = defaultFunds
	}
	if spent := s.accounts[address].spent; spent != nil {
		return new(big.Int).Sub(funds, spent)
	}
	return funds
}

func (l *Ledger) apply(b *block, t *transaction) receipt {
	r := receipt{t, b.state.run(l.environment(b), t.Call), min(t.Cap, b.baseFee+t.Tip)}
	if r.gas > t.Gas {
		r.outcome = outcome{gas: t.Gas, failure: errors.New("out of gas")}
	}
	paid := wallet.Cost(r.gas, r.price, 0)
	if r.failure == nil {
		b.state.commit(r.outcome)
		paid = wallet.Cost(r.gas, r.price, t.Value)
	}
	if spent := b.state.accounts[t.sender].spent; spent != nil {
		paid.Add(paid, spent)
	}
	b.state.accounts[t.sender] = account{t.Nonce + 1, paid}
	return r
}

func (l *Ledger) environment(b *block) environment {
	return environment{l.cfg.ChainID, b.number, b.time, b.queues}
}

// accept lets a signed transaction wait for a block. Its rules and its words are geth's.
func (l *Ledger) accept(signed []byte) (duty.Root, error) {
	decoded, sender, err := wallet.Decode(signed)
	if err != nil {
		return duty.Root{}, err
	}
	t := &transaction{decoded, sender, anchor.Keccak(signed), signed}
	rival := slices.IndexFunc(l.waiting, func(w *transaction) bool { return w.sender == sender && w.Nonce == t.Nonce })
	outbids := func(offered, before uint64) bool { return offered > before && offered-before >= before/10 }
	switch next := l.tip().state.accounts[sender].nonce; {
	case len(signed) > maxBytes:
		err = errors.New("oversized data")
	case t.ChainID != l.cfg.ChainID:
		err = errors.New("invalid chain id for signer")
	case t.Gas > maxGas:
		err = errors.New("transaction gas limit too high")
	case t.Gas < leastGas(t.Data):
		err = errors.New("intrinsic gas too low")
	case t.Tip > t.Cap:
		err = errors.New("max priority fee per gas higher than max fee per gas")
	case t.Nonce < next:
		err = fmt.Errorf("nonce too low: next nonce %d, tx nonce %d", next, t.Nonce)
	case !l.canPay(t, l.tip().state):
		err = errors.New("insufficient funds for gas * price + value")
	case l.overdraws(t):
		err = errors.New("insufficient funds for gas * price + value, with the queued cost")
	case rival < 0:
		l.waiting = append(l.waiting, t)
	case l.waiting[rival].hash == t.hash:
		err = errKnown
	case !outbids(t.Tip, l.waiting[rival].Tip) || !outbids(t.Cap, l.waiting[rival].Cap):
		err = errors.New("replacement transaction underpriced")
	default:
		l.waiting[rival] = t
	}
	l.advance()
	return t.hash, err
}

// pendingNonce returns the first nonce of an account that no block and no waiting transaction has.
func (l *Ledger) pendingNonce(address duty.Address) uint64 {
	nonce := l.tip().state.accounts[address].nonce
	for slices.ContainsFunc(l.waiting, func(t *transaction) bool { return t.sender == address && t.Nonce == nonce }) {
		nonce++
	}
	return nonce
}
