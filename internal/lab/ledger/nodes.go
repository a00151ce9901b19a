package ledger

import (
	"cmp"
	"sort"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Fault is what is wrong with one node. A scenario's faults come through Consensus instead.
//
// Each switch is off in a sound node. Tests turn them on: journal/decisions/chain-log.md says what each one shows.
type Fault struct {
	Down      bool      // it answers each request with status 503
	ChainID   uint64    // it names this chain id
	Lag       duty.Slot // its head is so many slots behind
	StuckAt   duty.Slot // its head stays at this slot
	NoHistory bool      // it has no events, as after history expiry

	CountsLate   bool // its pending nonce lacks the transactions that wait, as geth's does just after it has taken one
	Indexing     bool // it answers with an error for a receipt that it lacks, as geth does after its first sync
	NoReceipts   bool // it finds no transaction by its hash
	EmptyBlocks  bool // it lies that its blocks have no transactions
	AdvisesNoTip bool // it suggests a priority fee of zero

	Hangs        bool      // it answers no request
	LosesAnswers bool      // it takes a transaction, and the connection then breaks
	SaysKnown    string    // it takes a transaction, and answers with this refusal, as if the request had come twice
	PoolIsFull   bool      // it refuses each transaction
	Swallows     bool      // it says yes to a transaction, and passes it on to nobody
	BackEndLag   duty.Slot // it takes transactions and counts nonces at the head, and answers all else so many slots behind
	NoFinal      bool      // it refuses to name a finalised block
	FinalStuckAt duty.Slot // its finalised block gets no further than this slot
	StateOf      uint64    // it runs each call, and makes each proof, for a later block at the block with this number
	NoProofs     bool      // it refuses eth_getProof

	FalseClaim anchor.Claim // it runs each call, and makes each proof, as if each claim that was ever written were this one

	// From the slot after ForkAfter, it follows a branch with no transactions.
	ForkAfter duty.Slot
	Sparse    bool // only every third slot of that branch has a block, as with a third of the stake
	Finalizes bool // it lies that the branch is finalised
	Dropped   bool // that branch begins with the blocks that a reorg has dropped there, and has their transactions
}

// view is the chain as one node has it.
type view struct {
	fault       Fault
	head, final *block

	canonical []*block // up to where the node leaves the true chain
	branch    []*block // from there to its head
}

type forkName struct {
	ancestor duty.Root
	sparse   bool
	dropped  bool
}

func (l *Ledger) view(node uint32) view { return l.viewWith(node, l.faults[node]) }

func (l *Ledger) viewWith(node uint32, fault Fault) view {
	v := view{fault: fault, canonical: l.chain}
	if l.consensus == nil {
		v.head, v.final = l.tip(), l.tip()
		return v
	}
	head := max(l.consensus.Head(node), v.fault.Lag) - v.fault.Lag
	head = min(head, cmp.Or(v.fault.StuckAt, head), l.nextSlot-1)
	final := l.finalSlot(head)
	after, forked := l.consensus.Fork(node)
	if v.fault.ForkAfter != 0 {
		after, forked = v.fault.ForkAfter, true
	}

	if forked && after < head {
		v.canonical = through(l.chain, after)
		v.branch = through(l.fork(v.canonical[len(v.canonical)-1], head, v.fault), head)[1:]
		if !v.fault.Finalizes {
			final = l.finalSlot(after)
		}
	} else if v.canonical = through(l.chain, head); l.orphans[head] != nil {
		v.branch = []*block{l.orphans[head]}
	}
	v.head, v.final = v.latest(head), v.latest(min(final, cmp.Or(v.fault.FinalStuckAt, final)))
	return v
}

func (l *Ledger) finalSlot(head duty.Slot) duty.Slot {
	if l.finalCap != nil {
		return min(l.consensus.Final(head), *l.finalCap)
	}
	return l.consensus.Final(head)
}

// fork returns an ancestor, and its branch up to a slot at least.
func (l *Ledger) fork(ancestor *block, head duty.Slot, fault Fault) []*block {
	name, step := forkName{ancestor.hash, fault.Sparse, fault.Dropped}, duty.Slot(1)
	if fault.Sparse {
		step = 3
	}
	branch := l.forks[name]
	if branch == nil {
		branch = []*block{ancestor}
	}
	for slot := max(branch[len(branch)-1].slot+step, l.firstSlot); slot <= head; slot += step {
		branch = append(branch, l.build(branch[len(branch)-1], slot, nil))
	}
	l.forks[name] = branch
	return branch
}

// through returns the blocks up to a slot.
func through(blocks []*block, slot duty.Slot) []*block {
	return blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].slot > slot })]
}

// latest returns the node's last block up to a slot.
func (v view) latest(slot duty.Slot) *block {
	return v.at(uint64(len(through(v.canonical, slot))+len(through(v.branch, slot))) - 1)
}

// at returns the node's block with a number, or nil.
func (v view) at(number uint64) *block {
	shared := uint64(len(v.canonical))
	switch {
	case number < shared:
		return v.canonical[number]
	case number-shared < uint64(len(v.branch)):
		return v.branch[number-shared]
	}
	return nil
}

// has reports whether a block is on the node's chain.
func (v view) has(b *block) bool { return b != nil && v.at(b.number) == b }
