package histories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	poolfolder "github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// In these histories whole committees go back to old disks, as a rule right after a command, and while others are off.
// All operators are backed up at once, so a backup's number names a moment.

const (
	caseCommitteeRestored = "old disks: a threshold of a generation's members is restored at once"
	caseStraggler         = "old disks: a member runs on, and misses all that happens"
	caseHandoverDelayed   = "old disks: a final switch waits long for its handover"
	caseStoreDamaged      = "pool: a copy's store is damaged"
)

func runOldDisksHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 4))}
	ctx, end := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	run := func(kind string) { w.runBetweenBackups(kind, d.split()) }

	if !d.oneIn(3) {
		run("create")
	} else {
		run("import")
		for range d.IntN(3) {
			w.locked(func() { w.findMoreHistory(d) })
			run("import-again")
			w.restoreCommittee(0, 1, d.split())
		}
		w.sleep(pick[time.Duration](d, 0, 1, 1)*furthestVote*epochLength + d.upTo(4*epochLength))
	}
	for range 2 + d.IntN(3) {
		generations, commands := 1, 1 // by how many the disks go back, as a rule
		if d.oneIn(3) {
			w.locked(func() { w.isolateMember(d) })
		}
		switch d.IntN(9) {
		case 0, 1:
			run("move")
		case 2, 3:
			run(pick(d, "move", "refresh", "refresh"))
			w.sleepToNextEpoch()
			w.sleep(slotLength)
			run(pick(d, "move", "refresh"))
			generations, commands = 2, 2
		case 4, 5:
			run(pick(d, "move", "refresh"))
			w.loseNewShares(d.split())
			run("resume")
			commands = 2
		case 6:
			w.reorgSoon(d.split())
			run(pick(d, "move", "import", "import-again", "stop"))
			run(pick(d, "resume", "import", "move"))
		case 7:
			w.delayHandover(func() { run(pick(d, "refresh", "refresh", "stop")) }, d.split())
		default:
			run(pick(d, "stop", "resume", "replace", "import-again"))
		}
		w.restoreCommittee(generations, commands, d.split())
	}
	w.sleep(furthestVote * epochLength)
	w.mend(d.split())

	end()
	w.running.Wait()
	w.checkOneCommittee()
	w.checkHistoriesHold()
	w.checkExports()
	w.report(t, seed)
}

func (w *world) runBetweenBackups(kind string, d dice) {
	var c *command
	w.locked(func() {
		for _, o := range w.operators {
			o.backUp()
		}
		w.changeCopies(d.split())
		c = w.newCommand(pick(d, w.copies...), w.drawTask(kind, d), d)
		c.cutOff[w.straggler] = true
		if d.oneIn(4) {
			c.drawFaults(d)
			w.disturbChain(d.split())
		} else {
			c.without = w.ids()
		}
	})
	_ = c.run() // it may fail
}

// moveAll gives every validator the same members.
func moveAll(members []id) task {
	members = slices.Sorted(slices.Values(members))
	return task{name: fmt.Sprint("move to ", members),
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			if err := p.ReadLog(ctx); err != nil {
				return nil, err
			}
			var keys []tbls.PublicKey
			for _, c := range p.State().InOrder() {
				if c.Newest() != nil && !c.HasLeft() {
					keys = append(keys, c.PublicKey)
				}
			}
			return p.Move(ctx, keys, members)
		}}.aiming(aimOfMembers(func(got []id) bool { return slices.Equal(got, members) }))
}

// membersBack returns the members of some key, so many generations before its last.
func (w *world) membersBack(generations int, d dice) (members []id) {
	for _, v := range w.log.latest.InOrder() {
		if len(v.Generations) > 0 && (members == nil || d.oneIn(2)) {
			members = v.Generations[max(0, len(v.Generations)-1-generations)].Members
		}
	}
	return members
}

// delayHandover has nodes name old sources once a command has sent its switch. So too few members hand over, epoch after
// epoch, and at times until the record's expiry has passed.
func (w *world) delayHandover(command func(), d dice) {
	liars := some(d, len(w.operators)-d.IntN(4), w.operators)
	setLie := func(l lie) {
		w.locked(func() {
			w.tell("the nodes of %v lie: %q", liars, l)
			for _, o := range liars {
				o.node.lie = l
			}
			w.cameUp(caseHandoverDelayed)
		})
	}
	var lying sync.WaitGroup
	lying.Go(func() {
		w.sleep(2 * epochLength)
		setLie(oldSource)
	})
	command()
	lying.Wait()
	w.sleep(pick[time.Duration](d, 0, poolstate.MaxExpiry) * epochLength)
	setLie("")
}

// isolateMember has a member run on with no news from anybody, until the next restore is over. It is past the start check and has no
// limit, so beside a cheat it takes only one restored member that wrongly believes its node.
func (w *world) isolateMember(d dice) {
	members := slices.DeleteFunc(slices.Clone(w.membersBack(0, d)), func(member id) bool {
		return w.operator(member).cheat || w.operator(member).deceivable
	})
	if len(members) == 0 {
		return
	}
	w.straggler = pick(d, members...)
	w.tell("op%d hears nothing from now on", w.straggler)
	w.cameUp(caseStraggler)
	w.operator(w.straggler).setExecutionFault(ledger.Fault{StuckAt: w.slot()})
	for _, other := range w.ids() {
		w.rule.cut[pair{other, w.straggler}], w.rule.cut[pair{w.straggler, other}] = true, true
	}
	w.look()
}

// loseNewShares takes the last command's shares from over f members, so that the key must be dealt again.
func (w *world) loseNewShares(d dice) {
	w.locked(func() {
		members := w.membersBack(0, d)
		for _, member := range some(d, min(len(members), f(len(members))+1), members) {
			o := w.operator(member)
			o.restoreFrom(o.backups[len(o.backups)-1], "vault")
			o.start()
		}
	})
	w.sleep(d.upTo(epochLength))
}

// restoreCommittee has most members of a generation start from one moment's disks. Others are off for some epochs.
func (w *world) restoreCommittee(generations, commands int, d dice) {
	if d.oneIn(4) {
		generations, commands = d.IntN(3), 1+d.IntN(4)
	}
	w.sleep(d.upTo(pick(d, time.Second, time.Second, time.Second, 2*epochLength)))
	w.locked(func() {
		members := w.membersBack(generations, d)
		threshold := min(len(members), 2*f(len(members))+1)
		restored := some(d, pick(d, threshold, threshold, len(members), d.IntN(len(members)+1)), members)
		moment := max(0, len(w.operators[0].backups)-commands)
		w.linksCut = d.oneIn(4)
		w.tell("the links between operators are cut: %v", w.linksCut)
		off := pick(d, 0, 0, 1, 3) // of four
		what := pick(d, "machine", "machine", "both", "vault")
		for _, o := range w.living() {
			switch {
			case o.record.ID == w.straggler:
			case slices.Contains(restored, o.record.ID):
				o.restoreFrom(o.backups[moment], what)
				o.startAfter(d.upTo(time.Second))
			case d.IntN(4) < off:
				w.tell("%v goes down for some epochs", o)
				o.crash()
				o.startAfter(d.upTo(4 * epochLength))
			}
		}
		if len(restored) > 2*f(len(members)) {
			w.cameUp(caseCommitteeRestored)
		}
	})
	w.sleep(d.upTo(4 * epochLength))
	w.locked(func() {
		w.linksCut, w.straggler = false, 0
		clear(w.rule.cut)
		for _, o := range w.operators {
			if !d.oneIn(8) {
				w.mendExecutionNode(o)
			}
		}
		w.look()
	})
}

// damageMark is a file beside a damaged store. It goes into the same backups.
const damageMark = "store-is-damaged"

// damageStore flips some bytes of a copy's store, or cuts its end off.
func (w *world) damageStore(on *poolCopy, d dice) {
	contents := readFiles(on.folder)
	store := contents[poolfolder.StoreFile]
	if len(store) == 0 {
		return
	}
	if d.oneIn(4) {
		contents[poolfolder.StoreFile] = store[:d.IntN(len(store))]
	}
	// Most of the file is empty pages.
	for flips, tries := pick(d, 1, 3, 20), 10_000; flips > 0 && tries > 0; tries-- {
		if at := d.IntN(len(store)); store[at] != 0 {
			store[at] ^= 1 << d.IntN(8)
			flips--
		}
	}
	w.tell("%s's store is damaged", on.name)
	w.cameUp(caseStoreDamaged)
	contents[damageMark] = nil
	on.folder = w.newFolder(contents)
}
