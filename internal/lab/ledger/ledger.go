package ledger

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/wallet"
)

const (
	// ChainID is the simulated chain's id.
	ChainID = 1337
	// DefaultStateDepth is how many recent blocks' state a node keeps, as geth does.
	DefaultStateDepth = 128

	// pastEpochs is how many epochs of blocks the chain has when it begins. A start looks two epochs back.
	pastEpochs = 4
)

// Config describes a chain. Its zero value is the usual one.
type Config struct {
	ChainID    uint64
	StateDepth uint64
	// Undeployed begins the chain without our contracts. It is off so that a run needs no deployment; turn it on to
	// test one (journal/decisions/chain-log.md).
	Undeployed bool
}

// Ledger is one chain, and what each of its nodes shows. It is safe for concurrent use.
type Ledger struct {
	cfg Config

	mu        sync.Mutex
	consensus Consensus // nil until Begin
	clock     anchor.Clock
	firstSlot duty.Slot // that can have a block
	nextSlot  duty.Slot // the first for which no block was considered
	lastReorg duty.Slot

	chain   []*block // the canonical blocks, by number
	orphans map[duty.Slot]*block
	forks   map[forkName][]*block // each from its canonical ancestor on
	byHash  map[duty.Root]*block
	carried map[duty.Root][]*block // by transaction: the blocks that have it, on any branch

	waiting  []*transaction // in order of arrival
	baseFee  uint64
	leastTip uint64
	funds    map[duty.Address]*big.Int // of the accounts that SetFunds has named
	serial   uint64                    // makes hashes and accounts unique

	calendar Calendar
	holding  bool
	missing  bool
	finalCap *duty.Slot
	faults   map[uint32]Fault
}

// New returns a chain that has not begun.
func New(cfg Config) *Ledger {
	cfg.ChainID, cfg.StateDepth = cmp.Or(cfg.ChainID, ChainID), cmp.Or(cfg.StateDepth, DefaultStateDepth)
	l := &Ledger{
		cfg: cfg, baseFee: wallet.Gwei,
		orphans: map[duty.Slot]*block{}, forks: map[forkName][]*block{}, byHash: map[duty.Root]*block{},
		carried: map[duty.Root][]*block{}, funds: map[duty.Address]*big.Int{}, faults: map[uint32]Fault{},
	}
	l.chain = []*block{l.register(&block{state: newState(!cfg.Undeployed), baseFee: l.baseFee})}
	return l
}

// Begin ties the chain to a consensus layer. From then on a transaction waits for the next slot's block.
func (l *Ledger) Begin(spec duty.ChainSpec, consensus Consensus) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.consensus, l.clock = consensus, anchor.NewClock(spec)
	past := l.clock.FirstSlot(pastEpochs)
	l.firstSlot = max(consensus.Head(Faultless), past+1) - past
	l.nextSlot = l.firstSlot
	waiting := l.waiting
	l.waiting = nil // the past has no transactions
	l.advance()
	l.waiting = waiting
}

// enter locks the ledger, and brings it up to the present.
func (l *Ledger) enter() (leave func()) {
	l.mu.Lock()
	l.advance()
	return l.mu.Unlock
}

// Submit sends calls with no wallet, each from an account of its own. They land in order.
func (l *Ledger) Submit(calls ...anchor.Call) {
	defer l.enter()()
	for _, call := range calls {
		hash := l.unique("submitted")
		fees := wallet.Fees{Cap: 1 << 62}
		l.waiting = append(l.waiting, &transaction{wallet.Transaction{Call: call, Gas: maxGas, Fees: fees}, duty.Address(hash[:]), hash, nil})
	}
	l.advance()
}

// Record is a record that the chain has.
type Record struct {
	anchor.Header
	Body  []byte
	Final bool
}

// Records returns a lane as the faultless node has it.
func (l *Ledger) Records(lane anchor.Lane) (records []Record) {
	defer l.enter()()
	node := l.view(Faultless)
	for number := range node.head.number + 1 {
		for _, r := range node.at(number).receipts {
			if r.appended != nil && r.appended.Lane == lane {
				records = append(records, Record{r.appended.header, r.appended.Body, number <= node.final.number})
			}
		}
	}
	return records
}

// Reorg replaces the last blocks by empty ones, and returns how many. It spares final blocks.
// Their transactions wait again, unless drop is set.
func (l *Ledger) Reorg(depth int, drop bool) (replaced int) {
	defer l.enter()()
	keep := max(len(l.chain)-depth, int(l.view(Faultless).final.number)+1)
	undone := l.chain[keep:]
	l.chain = slices.Clone(l.chain[:keep])
	l.lastReorg = l.tip().slot
	for _, sparse := range []bool{false, true} {
		l.forks[forkName{l.tip().hash, sparse, true}] = append([]*block{l.tip()}, undone...)
	}
	var again []*transaction
	for _, b := range undone {
		l.chain = append(l.chain, l.build(l.tip(), b.slot, nil))
		for _, r := range b.receipts {
			again = append(again, r.transaction)
		}
	}
	clear(l.orphans)
	if !drop {
		l.waiting = append(again, l.waiting...)
	}
	return len(undone)
}

// LastReorg returns the slot of the last block that the latest Reorg has kept. It is for Fault.Dropped.
func (l *Ledger) LastReorg() duty.Slot {
	defer l.enter()()
	return l.lastReorg
}

// Hold has blocks pass over all transactions, or ends that.
func (l *Ledger) Hold(hold bool) {
	defer l.enter()()
	l.holding = hold
}

// DropWaiting has the nodes forget each transaction that is in no block.
func (l *Ledger) DropWaiting() {
	defer l.enter()()
	l.waiting = nil
}

// Miss has the coming slots go without a block, or ends that.
func (l *Ledger) Miss(miss bool) {
	defer l.enter()()
	l.missing = miss
}

// StallFinality has the finalised block stand still, or ends that. A scenario's no_finality does so too, and also
// holds the beacon chain's checkpoints.
func (l *Ledger) StallFinality(stall bool) {
	defer l.enter()()
	slot := l.view(Faultless).final.slot
	if l.finalCap = nil; stall {
		l.finalCap = &slot
	}
}

// SetBaseFee sets the base fee of the coming blocks, in wei. It begins at 1 gwei.
func (l *Ledger) SetBaseFee(wei uint64) {
	defer l.enter()()
	l.baseFee = wei
}

// SetLeastTip has the coming blocks pass over each transaction that would pay them less, whatever the nodes advise.
func (l *Ledger) SetLeastTip(wei uint64) {
	defer l.enter()()
	l.leastTip = wei
}

// SetFunds sets what an account began with, in place of 1,000 ETH.
func (l *Ledger) SetFunds(account duty.Address, wei *big.Int) {
	defer l.enter()()
	l.funds[account] = wei
}

// SetClaim gives a claim key a claim in every block, as if that were from before genesis.
// Proofs must show it, so each block gets another hash. Call it before any fault that makes a branch.
func (l *Ledger) SetClaim(key duty.Address, claim anchor.Claim) {
	defer l.enter()()
	blocks := slices.SortedFunc(maps.Values(l.byHash), func(a, b *block) int { return cmp.Compare(a.number, b.number) })
	for _, b := range blocks {
		b.state.claims[key], b.state.tries = claim, nil
	}
	renamed := map[duty.Root]duty.Root{}
	clear(l.byHash)
	for _, b := range blocks {
		b.parent = renamed[b.parent]
		hash := new(b.header()).Hash()
		renamed[b.hash], b.hash, l.byHash[hash] = hash, hash, b
	}
}

// SetFault gives a node a fault. The zero Fault fixes the node.
func (l *Ledger) SetFault(node uint32, f Fault) {
	defer l.enter()()
	l.faults[node] = f
}
