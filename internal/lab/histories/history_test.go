package histories

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	poolfolder "github.com/splitkey/splitkey/internal/pool/folder"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the seed of the first history")
	histories = flag.Uint64("histories", 3, "how many histories to run")
	// Off so that a sweep prints little. Turn it on to read a history that passes.
	tellAll = flag.Bool("story", false, "print the story of a history that passes, too")
)

func TestHistories(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		if !runSeed(t, seed) {
			return
		}
	}
}

func runSeed(t *testing.T, seed uint64) (passed bool) {
	return t.Run(fmt.Sprint(seed), func(t *testing.T) {
		cryptotest.SetGlobalRandom(t, seed)
		synctest.Test(t, func(t *testing.T) { kindOf(seed).run(t, seed) })
	})
}

func runHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 0))}
	ctx, stop := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())

	// Most histories begin quietly, so that there are keys to harm.
	beginning := pick(d, "create", "create", "import")
	if !d.oneIn(3) {
		_ = w.newCommand(w.copies[0], w.drawTask(beginning, d), d).run()
		w.sleep(d.upTo(5 * epochLength))
		beginning = ""
	}
	for range 3 + d.IntN(5) {
		if w.isRuled() && beginning == "" {
			beginning = w.prepareRuledAct(d.split())
		}
		w.act(beginning, d.split())
		beginning = ""
	}
	w.mend(d.split())

	stop()
	w.running.Wait()
	w.checkOneCommittee()
	w.report(t, seed)
}

// report fails the test with the history's failures, and adds its cases to the tally.
func (w *world) report(t *testing.T, seed uint64) {
	if len(w.failures) > 0 || *tellAll {
		t.Log("\n" + strings.Join(w.story, "\n"))
	}
	for _, failure := range w.failures {
		t.Errorf("seed %d: %s", seed, failure)
	}
	addToTally(t, result{seed, len(w.failures) > 0, slices.Sorted(maps.Keys(w.cases))})
}

// act changes the faults, and has some copies run a command each. As a rule all are of one kind, so that they collide.
func (w *world) act(kind string, d dice) {
	if kind == "" {
		kind = pick(d, taskKinds...)
	}
	var commands []*command
	w.locked(func() {
		w.changeOperators(d.split())
		w.changeCopies(d.split())
		for _, on := range some(d, pick(d, 1, 1, 2, 2, 3), w.copies) {
			c := w.newCommand(on, w.drawTask(pick(d, kind, kind, kind, pick(d, taskKinds...)), d), d)
			c.drawFaults(d)
			commands = append(commands, c)
		}
	})
	w.disturbChain(d.split())
	var running sync.WaitGroup
	for _, c := range commands {
		start := d.upTo(pick(d, time.Millisecond, 200*time.Millisecond, 2*time.Second, 2*slotLength))
		running.Go(func() {
			w.sleep(start)
			_ = c.run() // a command may fail while there are faults
		})
	}
	running.Wait()

	// Between acts the operators pass certificates on, and erase old shares.
	w.sleep(d.upTo(pick(d, time.Second, epochLength, epochLength)))
	w.locked(func() { w.changeOperators(d.split()) })
	w.sleep(d.upTo(pick(d, time.Second, epochLength, 2*epochLength)))
}

var clockErrors = []time.Duration{
	3 * time.Second, -3 * time.Second, epochLength, -epochLength, 24 * time.Hour, -5 * epochLength,
}

// changeOperators begins and ends the faults that do not wait for a command.
func (w *world) changeOperators(d dice) {
	for _, o := range w.operators {
		if d.oneIn(3) {
			o.backUp()
		}
		if d.oneIn(2) && (o.clock.Load() != 0 || o.node.lie != "") {
			w.tell("%v's clock and node are right again", o)
			o.clock.Store(0)
			o.node.lie = ""
		}
		if d.oneIn(2) {
			w.mendExecutionNode(o)
		}
	}
	if d.oneIn(pickIf(w.linksCut, 2, 8)) {
		w.linksCut = !w.linksCut
		w.tell("the links between operators are cut: %v", w.linksCut)
		w.cameUp(caseLinksCut)
	}
	if d.oneIn(pickIf(w.noFinality, 4, 12)) {
		w.setFinality(w.noFinality)
		w.tell("the chain has no finality: %v", w.noFinality)
		w.cameUp(caseNoFinality)
	}
	if d.oneIn(8) {
		o := pick(d, w.operators...)
		o.clock.Store(int64(pick(d, clockErrors...)))
		w.tell("%v's clock is %v ahead", o, time.Duration(o.clock.Load()))
		w.cameUp(caseWrongClock)
	}
	if d.oneIn(8) {
		o := pick(d, w.operators...)
		o.node.lie = pick(d, lies...)
		w.tell("%v's node %s", o, o.node.lie)
		if nodeOffsets[o.node.lie] != 0 && d.oneIn(2) {
			o.clock.Store(int64(nodeOffsets[o.node.lie]))
			w.tell("%v's clock agrees with its node", o)
			w.cameUp(caseClockAndNode)
		}
	}
	if d.oneIn(5) {
		for _, o := range some(d, pick(d, 1, 1, 2, 4), w.operators) {
			w.harmExecutionNode(o, d)
		}
	}
	if d.oneIn(10) {
		o := pick(d, w.operators...)
		w.tell("%v crashes", o)
		o.crash()
		o.startLater()
	}
	if d.oneIn(7) {
		for _, o := range some(d, pick(d, 1, 1, 2), w.operators) {
			o.restore()
		}
	}
	if d.oneIn(25) {
		pick(d, w.operators...).leave()
	}
	w.look()
}

func pickIf(condition bool, then, otherwise int) int {
	if condition {
		return then
	}
	return otherwise
}

// changeCopies backs up the pool's folders, and restores some.
func (w *world) changeCopies(d dice) {
	w.poolBackups = append(w.poolBackups, readFiles(pick(d, w.copies...).folder))
	for _, on := range w.copies {
		switch d.IntN(8) {
		case 0:
			w.tell("%s is restored from a backup", on.name)
			w.cameUp(casePoolRestored)
			on.folder = w.newFolder(pick(d, w.poolBackups...))
		case 1:
			w.tell("%s loses its store", on.name)
			w.cameUp(caseStoreLost)
			left := readFiles(on.folder)
			delete(left, poolfolder.StoreFile)
			delete(left, damageMark)
			delete(left, poolfolder.ClusterFile) // which has the log too
			on.folder = w.newFolder(left)
		case 2:
			w.damageStore(on, d)
		}
	}
}
