package histories

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/pool/report"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// mostRounds is how often the staker runs its commands, an epoch apart.
const mostRounds = 6

// settlingTime is enough for a switch that has just been logged, and for a doppelganger check after it.
const settlingTime = 8 * epochLength

// endFaults brings back all but the operators that are gone. A cheat either leaves too, or turns honest.
func (w *world) endFaults(d dice) {
	for _, o := range w.operators {
		if o.cheat && d.oneIn(3) {
			o.leave()
		}
	}
	w.tell("the faults end")
	w.calm = true
	w.linksCut = false
	w.mendChain()
	w.mendOperators()
}

func (w *world) mendOperators() {
	clear(w.rule.cut)
	for _, o := range w.operators {
		o.clock.Store(0)
		o.node.lie = ""
		w.mendExecutionNode(o)
		o.start()
	}
	w.look()
}

// mend is the third promise. The staker works on any one copy of the pool, however old.
func (w *world) mend(d dice) {
	var owed, stranded []tbls.PublicKey
	var gone []id
	w.locked(func() {
		w.endFaults(d)
		gone = slices.DeleteFunc(w.ids(), func(of id) bool { return !w.operator(of).gone })
	})
	on := pick(d, w.copies...)
	runOnce := func(t task) error {
		c := w.newCommand(on, t, d)
		c.without = gone
		err := c.run()
		if c.movedStore { // as the error has said to, which also promises that the next command works
			c = w.newCommand(on, t, d)
			c.without = gone
			return c.run()
		}
		return err
	}
	run := func(t task) error { return withHotKey(t, runOnce) }
	stopped := func() (keys []tbls.PublicKey) {
		w.locked(func() {
			keys = slices.DeleteFunc(slices.Clone(owed), w.signsForGood)
			keys = slices.DeleteFunc(keys, w.mayHaveLeft)
		})
		return keys
	}

	w.sleep(3 * epochLength) // until the true chain has finalised past each fork
	w.deleteContradictedRecords()
	// A switch and its doppelganger check need no command.
	w.sleep(settlingTime)
	w.locked(w.checkSwitchesEnd)
	if err := run(vouch); err != nil {
		w.locked(func() { w.fail("stopped: the log takes no record: %v", err) })
	}
	w.locked(func() { owed, stranded = w.sortKeys() })
	if len(stopped()) > 0 {
		w.locked(func() { w.cameUp(caseNeedsCommands) })
	}
	// The status tells the staker to import a key again if members have seen a doppelganger.
	importAgain := func() {
		for _, whole := range w.wholeKeys {
			if slices.Contains(stopped(), whole.Secret.PublicKey()) {
				_ = run(importKeys(w.sizes[0], []coordinator.WholeKey{whole}))
				w.sleep(settlingTime)
			}
		}
	}
	importAgain()
	for round := 0; round < mostRounds && len(stopped()) > 0; round++ {
		// Whether a command fails does not matter: it may fail for other validators.
		_ = run(resume)
		w.carryOutOpenStops(run, stopped())
		if round == 1 {
			_ = run(add(w.operators)) // a key is dealt only to operators that are admitted
		}
		if round == 2 && len(gone) > 0 {
			_ = run(discard) // as a command says to, if an open move names a newcomer that is gone
			importAgain()
		}
		if round > 0 {
			_ = run(refreshSome(stopped()))
		}
		w.sleepToNextEpoch()
		w.sleep(slotLength)
	}
	for _, key := range stopped() {
		w.locked(func() { w.failStopped(key, "no command brings it back") })
	}
	w.locked(func() { stranded = slices.DeleteFunc(stranded, w.mayHaveLeft) })
	for _, key := range stranded {
		if err := run(exit(key)); err != nil {
			w.locked(func() { w.failStopped(key, fmt.Sprint("it cannot even exit: ", err)) })
		}
	}
	w.finishStops(run)
	w.checkNothingHangs(run)
}

// carryOutOpenStops does what `pool resume` tells the owner to, for those of some keys whose stop is open.
func (w *world) carryOutOpenStops(run func(task) error, keys []tbls.PublicKey) {
	for _, whole := range w.wholeKeys {
		key, isOpen := whole.Secret.PublicKey(), false
		w.locked(func() {
			v := w.log.latest.Validator(manifest.ImportID(key))
			isOpen = v != nil && v.Stopping()
		})
		if isOpen && slices.Contains(keys, key) {
			_ = run(w.stop([]coordinator.WholeKey{whole}))
		}
	}
}

func (w *world) failStopped(key tbls.PublicKey, why string) {
	w.fail("stopped: %s: %s\n%s", short(key), why, w.describe(key))
}

// sortKeys returns the keys that must sign again, and those that must at least be able to exit. Both have been in a
// committee's hands, and have a threshold of live shares or an owner with the whole key.
func (w *world) sortKeys() (owed, stranded []tbls.PublicKey) {
	for _, key := range slices.SortedFunc(maps.Keys(w.log.sharings), tbls.PublicKey.Compare) {
		sharings := w.keys.byKey[key]
		if !slices.ContainsFunc(sharings, func(s *sharing) bool { return len(s.everCertified) >= s.threshold() }) {
			continue
		}
		live := slices.DeleteFunc(slices.Clone(sharings), func(s *sharing) bool { return !w.isLive(s) })
		switch {
		case len(live) == 0 && w.canBeImportedAgain(key):
			w.cameUp(caseOwedByImport)
			owed = append(owed, key)
		case len(live) == 0:
			w.cameUp(caseLostToFaults)
		case slices.ContainsFunc(live, w.hasMembers):
			w.cameUp(caseOwed)
			owed = append(owed, key)
		case slices.ContainsFunc(live, w.hasCertificate):
			w.cameUp(caseStranded)
			stranded = append(stranded, key)
		}
	}
	return owed, stranded
}

func (w *world) canBeImportedAgain(key tbls.PublicKey) bool {
	v := w.log.latest.Validator(manifest.ImportID(key))
	return v != nil && !slices.ContainsFunc(v.Generations, func(g poolstate.Generation) bool { return w.overFGone(g.Members) })
}

// checkSwitchesEnd is for a time when the faults have long ended, and no command has run since. The members alone must
// have finished each switch for which they have the shares.
func (w *world) checkSwitchesEnd() {
	for v := range w.finalLog().Validators() {
		last := v.Newest()
		if len(v.Generations) < 2 || v.Freed || slices.ContainsFunc(v.Generations, func(g poolstate.Generation) bool { return w.overFGone(g.Members) }) {
			continue
		}
		s := w.keys.sharings[last.Sharing]
		switch {
		case s != nil && w.hasCertificate(s):
			w.cameUp(caseSwitchEnded)
		case v.Stopped() && w.isHandedOver(v, v.NextGeneration()-1) && !w.anyVaultKnows(v.PublicKey):
			// A vault keeps no certificate of a key that it does not know, so `pool stop` must put it together.
			w.cameUp(caseStopForgotten)
		case v.Stopped() || s != nil && w.isLive(s):
			w.failStopped(v.PublicKey, "its members do not finish its last switch")
		}
	}
}

func (w *world) anyVaultKnows(key tbls.PublicKey) bool {
	return slices.ContainsFunc(w.living(), func(o *operator) bool {
		_, known := o.contents.Validators.Find(key)
		return known
	})
}

// checkNothingHangs has the staker finish or give up all that is open, in a pool that has lost no operator and no key.
func (w *world) checkNothingHangs(run func(task) error) {
	var whole bool
	w.locked(func() { whole = len(w.living()) == len(w.operators) && !w.cases[caseLostToFaults] })
	if !whole {
		return
	}
	err := run(resume)
	if err != nil {
		// These are what its errors say to run. The last command shows whether they have worked.
		_, _ = run(discard), run(refresh)
		for _, whole := range w.wholeKeys {
			if w.lacksLastImport(whole.Secret.PublicKey()) {
				_ = run(importKeys(w.sizes[0], []coordinator.WholeKey{whole}))
			}
		}
		err = run(resume)
	}
	w.locked(func() {
		w.cameUp(caseNothingHangs)
		if err != nil {
			w.fail("stopped: with no fault left, `pool resume` fails even after `pool discard` and `pool refresh`: %v", err)
		}
	})
}

// lacksLastImport reports whether faults have left no threshold of shares since a key's last import. An earlier generation
// may sign on meanwhile, but may not deal.
func (w *world) lacksLastImport(key tbls.PublicKey) (lacks bool) {
	w.locked(func() {
		if v := w.log.latest.Validator(manifest.ImportID(key)); v != nil && !v.HasLeft() {
			for _, g := range v.Generations {
				s := w.keys.sharings[g.Sharing]
				lacks = (lacks || g.Kind == poolstate.Import) && (s == nil || !w.isLive(s))
			}
		}
	})
	return lacks
}

func (w *world) hasCertificate(s *sharing) bool {
	return slices.ContainsFunc(w.living(), func(o *operator) bool { return o.holding.certified[s] })
}

// hasMembers reports whether at most f are gone of each list that a sharing still needs. Those are its own and every
// later one.
// A sharing with no certificate also needs the members that are to hand over to it.
func (w *world) hasMembers(s *sharing) bool {
	first := s.Generation
	if first > 0 && !w.hasCertificate(s) {
		first--
	}
	return !slices.ContainsFunc(w.keys.byKey[s.PublicKey], func(other *sharing) bool {
		return w.isLogged(other) && other.Generation >= first && w.overFGone(other.Members.IDs())
	})
}

func (w *world) overFGone(members []id) bool {
	gone := 0
	for _, member := range members {
		if w.operator(member).gone {
			gone++
		}
	}
	return gone > f(len(members))
}

// signsForGood reports whether a threshold of a key's members are past the start check and may sign now, with no limit ahead.
func (w *world) signsForGood(key tbls.PublicKey) bool {
	return slices.ContainsFunc(w.keys.byKey[key], func(s *sharing) bool {
		signers := 0
		for _, o := range w.living() {
			v := o.holding.inService[s]
			if v != nil && w.allows(v.GenerationBounds) && !v.HasSigningLimit() && o.process.fence.guard.Cleared(v) {
				signers++
			}
		}
		return signers >= s.threshold()
	})
}

// describe says who holds what of a key.
func (w *world) describe(key tbls.PublicKey) (text string) {
	for _, s := range w.keys.byKey[key] {
		if !w.isLogged(s) {
			continue
		}
		text += fmt.Sprintln(s)
		for _, member := range s.Members.IDs() {
			o := w.operator(member)
			text += fmt.Sprintf("  %v: gone %v, share %v, certificate %v", o, o.gone, o.holding.shares[s], o.holding.certified[s])
			if v := o.holding.inService[s]; v != nil {
				text += fmt.Sprint(", bounds ", v.GenerationBounds)
			}
			if v, known := o.contents.Validators.Find(key); known {
				text += fmt.Sprint(", doppelganger check ", v.Current().Doppelganger)
			}
			text += "\n"
		}
	}
	return text
}

func refreshSome(keys []tbls.PublicKey) task {
	return task{name: "refresh", do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		if len(keys) == 0 {
			return nil, nil
		}
		return p.Refresh(ctx, keys)
	}}
}

func exit(key tbls.PublicKey) task {
	return task{name: "exit", do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		_, outcome, err := p.SignExits(ctx, []tbls.PublicKey{key})
		return outcome, err
	}}
}
