package histories

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/node/startcheck"
)

// This file has the faults of the execution chain and its nodes, and a cheat's lies about the chain.

const (
	caseNodeRestored    = "old disks: a machine is restored with its execution node"
	caseOnDeadFork      = "old disks: a restored node follows a fork with few blocks"
	caseBusyFork        = "execution: a node follows a busy fork"
	caseFalseFinality   = "execution: a node calls its fork final"
	caseOnDroppedBranch = "execution: a node stays on a branch that a reorg has dropped, with its records"
	caseRecordsDeleted  = "execution: an operator deletes the records that its node contradicts"
	casePoolsNode       = "execution: the pool's node has a fault"
	caseCensored        = "chain: blocks pass over all transactions"
	caseNoBlocks        = "chain: has no blocks"
	caseCheatEchoes     = "cheat: gives each member the view that it has already"
)

var chainCases = []string{
	caseNodeRestored, caseOnDeadFork, caseBusyFork, caseFalseFinality, caseRecordsDeleted, casePoolsNode, caseCensored,
	caseNoBlocks, caseCheatEchoes, caseOnDroppedBranch,
}

// chooseDeceived fixes whose execution nodes may lie, or show a busy fork. With the cheats they are 2f of the smallest
// committee, which is the most that docs/safety.md allows.
func (w *world) chooseDeceived(d dice) {
	honest := slices.DeleteFunc(slices.Clone(w.operators), func(o *operator) bool { return o.cheat })
	cheats := len(w.operators) - len(honest)
	for _, o := range some(d, 2*f(slices.Min(w.sizes))-cheats, honest) {
		o.deceivable = true
	}
}

func (w *world) slot() duty.Slot { return w.slotAt(time.Now()) }

// drawLesserFault draws a fault that any number of nodes may have.
func (w *world) drawLesserFault(d dice) ledger.Fault {
	return pick(d, ledger.Fault{Down: true}, ledger.Fault{Lag: 1 + duty.Slot(d.IntN(3*slotsPerEpoch))},
		ledger.Fault{StuckAt: w.slot()}, ledger.Fault{ForkAfter: w.slot(), Sparse: true}, ledger.Fault{NoHistory: true},
		ledger.Fault{ChainID: 1})
}

func (w *world) harmExecutionNode(o *operator, d dice) {
	fault := w.drawLesserFault(d)
	if o.deceivable && d.oneIn(2) {
		fault = ledger.Fault{ForkAfter: w.slot(), Finalizes: d.oneIn(2)}
	}
	o.setExecutionFault(fault)
}

func (o *operator) setExecutionFault(fault ledger.Fault) {
	w := o.w
	w.setFault(o.record.ID, fault)
	o.readsBadly, o.wasOnFork = true, o.wasOnFork || fault.ForkAfter != 0
	w.tell("%v's execution node has the fault %+v", o, fault)
	w.cameUp(caseExecutionNode)
	if fault.Finalizes {
		o.liedTo = true
		w.cameUp(caseFalseFinality)
	} else if fault.ForkAfter != 0 && !fault.Sparse {
		w.cameUp(caseBusyFork)
	}
}

func (w *world) mendExecutionNode(o *operator) {
	if o.readsBadly {
		w.tell("%v's execution node is sound again", o)
	}
	w.setFault(o.record.ID, ledger.Fault{})
	o.readsBadly = false
}

// restoreNode has an operator's execution node go back with its machine. The node stays there, or finds a fork.
func (o *operator) restoreNode(b backup) {
	fault := ledger.Fault{StuckAt: b.slot}
	switch {
	case o.deceivable && !o.dice.oneIn(4):
		fault = ledger.Fault{ForkAfter: b.slot, Finalizes: o.dice.oneIn(2)}
	case o.dice.oneIn(2):
		fault = ledger.Fault{ForkAfter: b.slot, Sparse: true}
		o.w.cameUp(caseOnDeadFork)
	}
	o.w.cameUp(caseNodeRestored)
	o.setExecutionFault(fault)
}

// deleteContradictedRecords does what the status tells an operator whose node has lied, once that node is sound.
func (w *world) deleteContradictedRecords() {
	for _, o := range w.operators {
		var p *process
		w.locked(func() { p = o.process })
		if p == nil || !o.liedTo || !p.isContradicted() {
			continue
		}
		w.locked(func() {
			w.tell("%v deletes the records that its node contradicts", o)
			w.cameUp(caseRecordsDeleted)
			o.crash()
			left := readFiles(o.folder)
			maps.DeleteFunc(left, func(name string, _ []byte) bool {
				return strings.HasSuffix(name, ".records") || strings.HasSuffix(name, ".final") || strings.HasSuffix(name, ".state")
			})
			o.folder = w.newFolder(left)
			o.start()
		})
	}
}

// harmPoolsNode gives the node of all copies a fault for a while.
func (w *world) harmPoolsNode(d dice) {
	w.forAWhile(d, casePoolsNode, func(begins bool) {
		var fault ledger.Fault
		if begins {
			fault = w.drawLesserFault(d)
			w.tell("the pool's execution node has the fault %+v", fault)
		}
		w.setFault(poolsNode, fault)
	})
}

// disturbChain is for the time of the commands that begin now.
func (w *world) disturbChain(d dice) {
	if d.oneIn(4) {
		w.reorgSoon(d.split())
	}
	if d.oneIn(3) {
		w.forgeSoon(d.split())
	}
	switch d.IntN(16) {
	case 0, 1:
		w.harmPoolsNode(d)
	case 2:
		w.forAWhile(d, caseNoBlocks, w.ledger.Miss)
	case 3:
		w.forAWhile(d, caseCensored, func(begins bool) {
			if !begins && d.oneIn(2) {
				w.ledger.DropWaiting()
			}
			w.ledger.Hold(begins)
		})
	case 4:
		w.forAWhile(d, caseNoFinality, func(begins bool) { w.setFinality(!begins) })
	}
}

// forAWhile begins a fault soon, and ends it within some epochs, or with all faults.
func (w *world) forAWhile(d dice, name string, set func(begins bool)) {
	start, length := d.upTo(2*epochLength), d.upTo(pick(d, epochLength, 5*epochLength))
	w.running.Go(func() {
		for i, pause := range []time.Duration{start, length} {
			w.sleep(pause)
			w.locked(func() {
				if !w.calm && w.ctx.Err() == nil {
					w.tell("%s: %v", name, i == 0)
					w.cameUp(name)
					set(i == 0)
				}
			})
		}
	})
}

func (w *world) mendChain() {
	w.setFinality(true)
	w.ledger.Miss(false)
	w.ledger.Hold(false)
	w.setFault(poolsNode, ledger.Fault{})
}

// echoView answers a member's question for a view with that member's own, which is what best helps an old image to sign.
// It reports whether the frame was such a question. The caller holds the world's lock.
func (p *process) echoView(cheat id, frame []byte) bool {
	m := must(startcheck.MessageFormat.Decode(frame[1:]))
	if m.Answer != nil {
		return false
	}
	p.w.cameUp(caseCheatEchoes)
	p.w.running.Go(func() {
		if view, err := p.logs.View(p.ctx, m.Pool, m.Question.Start); err == nil {
			m.Answer = newLike(m.Answer)
			m.Answer.Lane, m.Answer.Word = view.State.Lane.ID, view.Tip.Word
			p.fence.checker.Frame(cheat, startcheck.MessageFormat.Append([]byte{startcheck.Tag}, m))
		}
	})
	return true
}

// newLike makes a value of a type that its package does not export.
func newLike[T any](*T) *T { return new(T) }
