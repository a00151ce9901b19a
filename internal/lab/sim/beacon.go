package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
)

// beaconDelay is how long a beacon node takes to answer, at most.
const beaconDelay = 10 * time.Millisecond

var errNoAnswer = errors.New("no answer")

// beaconState is what a process has heard from its beacon node, as package beacon keeps it.
type beaconState struct {
	head     chain.HeadEvent
	roots    map[dutyList]duty.Root
	syncFrom duty.Epoch    // the first whose sync duties it has not been told
	offset   time.Duration // of the wall clock from the monotonic one
}

type dutyList struct {
	kind  duty.Kind
	epoch duty.Epoch
}

func (m *machine) node() chain.View { return m.world.View(uint32(m.id), m.now) }

// follow reports the node's head, and the duties of this epoch and the next, whenever they change.
func (p *process) follow() {
	node := p.node()
	p.later(min(node.NextChange()-p.now, p.chain.Start(p.ownSlot()+1).Sub(p.wall())), p.follow)
	if p.listen(); !node.Down() {
		p.erase()
	}
}

// listen passes on what has changed at the node. It starts afresh if the node was down, or our clock jumped.
func (p *process) listen() {
	node, now, slot := p.node(), p.instant(), p.ownSlot()
	offset := now.Wall.Sub(origin) - now.Mono
	if node.Down() || (offset-p.offset).Abs() > p.chain.SlotLength {
		p.beaconState = beaconState{}
	}
	if p.offset = offset; node.Down() {
		return
	}
	if head := node.Head(); head != p.head {
		p.head = head
		p.step(engine.Head{Slot: head.Slot, Root: head.Block})
	}
	roots, epoch := map[dutyList]duty.Root{}, p.chain.EpochOf(slot)
	for _, list := range []dutyList{
		{duty.KindProposal, epoch}, {duty.KindAttestation, epoch}, {duty.KindProposal, epoch + 1}, {duty.KindAttestation, epoch + 1},
	} {
		if roots[list] = node.DependentRoot(list.kind, list.epoch); roots[list] != p.roots[list] {
			update := engine.Duties{Kind: list.kind, Epoch: list.epoch, Duties: p.dutiesOn(list)}
			p.later(beaconDelay, func() { p.step(update) })
		}
	}
	p.roots = roots
	for e := max(epoch, p.syncFrom); e <= epoch+1 && p.plan.SyncCommittee > 0; e++ {
		p.syncFrom = e + 1
		p.later(beaconDelay, func() { p.step(engine.Duties{Kind: duty.KindSyncMessage, Epoch: e, Duties: p.syncDuties(e)}) })
	}
}

func (p *process) dutiesOn(list dutyList) []duty.Duty {
	if list.kind == duty.KindProposal {
		duties, _ := p.node().ProposerDuties(list.epoch)
		return slices.DeleteFunc(duties, func(d duty.Duty) bool { return p.cluster.Validator(d.Validator) == nil })
	}
	var validators []duty.ValidatorIndex
	for _, v := range p.cluster.Validators() {
		validators = append(validators, v.Index)
	}
	duties, _ := p.node().AttesterDuties(list.epoch, slices.Compact(validators))
	return duties
}

func (p *process) fetch(q duty.Query) {
	node, answer := p.node(), engine.Fetched{Query: q}
	var bait bool
	switch {
	case node.Down() && p.wall().Before(p.dueAt(q.Kind, q.Slot)):
		p.later(100*time.Millisecond, func() { p.fetch(q) }) // the request hangs
		return
	case node.Down():
		answer.Err = errNoAnswer
	case q.Kind == duty.KindProposal:
		answer.Value, bait, answer.Err = node.Block(q)
	case q.Kind == duty.KindSyncMessage:
		answer.Value = duty.SyncMessage{Slot: q.Slot, Head: node.Head().Block}
	case q.Kind != duty.KindAttestation:
		answer.Value, answer.Err = p.fetchSum(q)
	default:
		answer.Value, bait = node.Attestation(q.Slot)
	}
	if bait {
		p.counts.Baits++
	}
	p.later(p.upTo(beaconDelay), func() {
		p.step(answer)
		if p.consensusOff && answer.Err == nil {
			p.dictate(q, answer.Value)
		}
	})
}

func (p *process) readClocks() {
	asked, down := p.instant().Mono, p.node().Down()
	date := origin.Add(p.now).Truncate(time.Second)
	p.later(p.upTo(beaconDelay), func() {
		answer := engine.ClocksRead{InSync: !down}
		if !down {
			answer.Readings = []recovery.Reading{{Date: date, Asked: asked, Answered: p.instant().Mono}}
		}
		p.step(answer)
	})
}

func (p *process) submit(done duty.Signed) {
	if !p.node().Down() {
		p.after(p.upTo(beaconDelay), func() { p.witnessSubmission(done) })
	}
}

// committeeOf returns the committee in which the engine does a duty, or nil.
func (p *process) committeeOf(d duty.Duty) *cluster.Committee {
	if v := p.honest.Cluster.During(d.Validator, p.chain.EpochOf(d.Slot)); v != nil {
		return v.Committee()
	}
	return nil
}
