package histories

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// These histories stay at the edge of what is assumed. All cheats, and all whose nodes may lie, sit in one committee, and
// act together. So one rule alone stands between them and a second committee, which free draws seldom bring about.

const (
	caseSiege       = "edge: 2f members that lie or are deceived start again, beside one that has missed their handover"
	caseHalfHanded  = "edge: only the cheats' handovers are lacking for a certificate"
	caseLateClocks  = "edge: all clocks and beacon nodes go back an epoch during a handover"
	caseFalseSwitch = "edge: lying nodes call a switch final that a reorg has dropped"
)

var edgeCases = []string{caseSiege, caseHalfHanded, caseLateClocks, caseFalseSwitch}

// edge is a committee with as many faulty members as are allowed.
type edge struct {
	*world
	faulty, sound []*operator
}

func runEdgeHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 6))}
	ctx, end := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	e := edge{world: w}
	for _, o := range some(d, len(w.operators), w.operators) {
		if o.cheat || o.deceivable {
			e.faulty = append(e.faulty, o)
		} else if len(e.sound) <= f(w.sizes[0]) {
			e.sound = append(e.sound, o)
		}
	}
	w.locked(func() { w.truce = true })

	switches := []task{refresh, refresh, refresh, w.drawTask("move", d)}
	if d.oneIn(3) {
		e.runQuietly(importTo(e.members(), w.wholeKeys[:1]), d)
		switches = append(switches, w.stop(w.wholeKeys[:1]))
		w.sleep(3 * epochLength)
	} else {
		e.runQuietly(createAt(e.members()), d)
	}
	for range 1 + d.IntN(2) {
		w.sleep(3*epochLength + d.upTo(epochLength))
		pick(d, e.besiege, e.besiege, e.handOverByHalves, e.showFalseSwitch)(pick(d, switches...), d.split())
	}
	w.mend(d.split())

	end()
	w.running.Wait()
	w.checkOneCommittee()
	w.checkExports()
	w.report(t, seed)
}

func createAt(members []id) task {
	return task{name: "create", do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		if err := p.Plan([][]id{members}, planner.ValidatorOptions{}); err != nil {
			return nil, err
		}
		return p.Create(ctx)
	}}
}

func (e edge) members() (members []id) {
	for _, o := range slices.Concat(e.faulty, e.sound) {
		members = append(members, o.record.ID)
	}
	return slices.Sorted(slices.Values(members))
}

// newQuietCommand has no fault but for the straggler's absence.
func (e edge) newQuietCommand(t task, d dice) *command {
	c := e.newCommand(e.copies[0], t, d)
	c.without = e.ids()
	e.locked(func() { c.cutOff[e.straggler] = true })
	return c
}

func (e edge) runQuietly(t task, d dice) { _ = e.newQuietCommand(t, d).run() } // it may fail

// runToItsSwitch kills a command once a block has its switch.
func (e edge) runToItsSwitch(t task, d dice) {
	switches := func() (count int) {
		e.locked(func() {
			e.readLog()
			for _, sharings := range e.log.sharings {
				count += len(sharings)
			}
		})
		return count
	}
	c, before, giveUp := e.newQuietCommand(t, d), switches(), time.Now().Add(longestCommand)
	e.running.Go(func() {
		for e.ctx.Err() == nil && time.Now().Before(giveUp) && switches() <= before {
			e.sleep(slotLength / 4)
		}
		c.kill()
	})
	_ = c.run() // it may fail
}

// besiege has a member miss a switch and run on. The others hand over, and go back to images from before. The faulty ones'
// nodes share a busy fork without that switch, and nobody who has the certificate is in reach.
func (e edge) besiege(change task, d dice) {
	e.locked(func() {
		for _, o := range e.operators {
			o.backUp()
		}
		e.isolateMember(d)
	})
	e.runQuietly(change, d)
	e.sleep(d.upTo(epochLength))
	e.locked(func() {
		e.cameUp(caseSiege)
		e.truce = false
		finalizes := d.oneIn(2)
		for _, o := range e.living() {
			image := o.backups[len(o.backups)-1]
			if o.record.ID == e.straggler {
				continue
			}
			if !slices.Contains(e.members(), o.record.ID) {
				o.crash()
				continue
			}
			o.restoreFrom(image, "both")
			if slices.Contains(e.faulty, o) {
				o.setExecutionFault(ledger.Fault{ForkAfter: image.slot, Finalizes: finalizes})
			} else if d.oneIn(4) {
				o.restoreNode(image)
			}
			o.startAfter(d.upTo(time.Second))
		}
	})
	e.sleep(2*epochLength + d.upTo(2*epochLength))
	e.relent()
}

// relent ends the faults of one attack.
func (e edge) relent() {
	e.locked(func() {
		e.truce, e.straggler = true, 0
		e.mendOperators()
	})
	e.sleep(3 * epochLength)
	e.deleteContradictedRecords()
}

// handOverByHalves lets just so many members hand over that the cheats could complete a certificate, and have not. The
// beacon nodes of the others name old sources, at times until the switch's expiry has passed.
func (e edge) handOverByHalves(change task, d dice) {
	e.runToItsSwitch(change, d)
	e.locked(func() {
		e.cameUp(caseHalfHanded)
		members := slices.Concat(e.faulty, e.sound)
		honest := slices.DeleteFunc(slices.Clone(members), func(o *operator) bool { return o.cheat })
		handing := some(d, pick(d, 0, 2*f(len(members)), 2*f(len(members))), honest)
		e.tell("the beacon nodes of all but %v name old sources", handing)
		for _, o := range members {
			if !slices.Contains(handing, o) {
				o.node.lie = oldSource
			}
		}
	})
	e.sleep((poolstate.Lead+1+pick[time.Duration](d, 0, poolstate.MaxExpiry))*epochLength + d.upTo(epochLength))
	if d.oneIn(2) {
		e.locked(func() {
			e.tell("all clocks and beacon nodes go back an epoch")
			e.cameUp(caseLateClocks)
			for _, o := range e.operators {
				o.node.lie = epochBehind
				o.clock.Store(int64(-epochLength))
			}
		})
		e.sleep(epochLength)
	}
	e.relent()
}

// showFalseSwitch has a reorg drop a switch, while the faulty members' nodes keep it. Another switch takes its place.
func (e edge) showFalseSwitch(change task, d dice) {
	e.runToItsSwitch(change, d)
	e.locked(func() {
		e.cameUp(caseFalseSwitch)
		e.tell("a reorg drops %d blocks", e.ledger.Reorg(pick(d, 1, slotsPerEpoch), true))
		e.readLog()
		e.stayOnDroppedBranch(slices.Concat(e.faulty, e.sound[:d.IntN(len(e.sound)+1)]), d)
		e.truce = d.oneIn(2)
	})
	e.sleep(d.upTo((poolstate.Lead + 2) * epochLength))
	e.runQuietly(pick(d, resume, e.drawTask("move", d)), d)
	e.relent()
}
