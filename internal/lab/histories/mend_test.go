package histories

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// mostRounds is how often the staker runs its commands, an epoch apart.
const mostRounds = 6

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
	clear(w.rule.cut)
	w.noFinality = false
	for _, o := range w.operators {
		o.clock.Store(0)
		o.node.lie = ""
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
	run := func(t task) error {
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
	stopped := func() (keys []tbls.PublicKey) {
		w.locked(func() {
			keys = slices.DeleteFunc(slices.Clone(owed), w.signsForGood)
			keys = slices.DeleteFunc(keys, w.mayHaveLeft)
		})
		return keys
	}

	// An import's doppelganger check takes three epochs, and needs no command.
	w.sleep(4 * epochLength)
	w.mendLog(run, false)
	// The status and the other commands tell the staker to append dropped entries again.
	appendDropped := func() {
		var tookOver bool
		w.locked(func() { tookOver = w.log.latest.Takeover != 0 })
		if tookOver {
			_ = run(applyDropped)
		}
	}
	w.locked(func() { owed, stranded = w.sortKeys() })
	if len(stopped()) > 0 {
		w.locked(func() { w.cameUp(caseNeedsCommands) })
	}
	appendDropped()
	// The status tells the staker to import a key again if members have seen a doppelganger.
	importAgain := func(run func(task) error) {
		for _, whole := range w.wholeKeys {
			if slices.Contains(stopped(), whole.Secret.PublicKey()) {
				_ = run(importKeys(w.sizes[0], []coordinator.WholeKey{whole}))
				w.sleep(4 * epochLength)
			}
		}
	}
	importAgain(run)
	for round := 0; round < mostRounds && len(stopped()) > 0; round++ {
		// Whether a command fails does not matter: it may fail for other validators.
		_ = run(resume)
		w.carryOutOpenStops(run, stopped())
		if round == 1 {
			_ = run(add(w.operators)) // a past generation is dealt again only to operators that are admitted
			appendDropped()
		}
		if round > 0 {
			// Where over f former witnesses may be gone for good, the refusal names the only way on.
			err := run(refreshSome(stopped()))
			if round >= mostRounds/2 && w.mayRisk(gone) && errors.As(err, new(*coordinator.UnseenError)) {
				w.risked = append(w.risked, stopped()...)
				if w.isFull() {
					importAgain(func(t task) error { return run(risking(stopped(), t)) })
				}
				_ = run(risking(stopped(), resume))
				_ = run(risking(stopped(), refreshSome(stopped())))
			}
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
}

// carryOutOpenStops does what `pool resume` tells the owner to, for those of some keys whose stop is open.
func (w *world) carryOutOpenStops(run func(task) error, keys []tbls.PublicKey) {
	for _, whole := range w.wholeKeys {
		key, isOpen := whole.Secret.PublicKey(), false
		w.locked(func() {
			v := w.log.latest.Validators[manifest.ImportTicket(key)]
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

// mayRisk reports whether a refusal for unheard witnesses can be right: over f of one list are gone, or have lost votes.
func (w *world) mayRisk(gone []id) (may bool) {
	if !w.isFull() {
		return len(gone) > 1
	}
	w.locked(func() {
		lost := slices.Concat(append(slices.Collect(maps.Values(w.log.faulty)), gone)...)
		for _, state := range w.log.states {
			left := slices.DeleteFunc(state.Witnesses.IDs(), func(witness id) bool { return slices.Contains(lost, witness) })
			may = may || len(left) < state.Witnesses.Threshold()
		}
	})
	return may
}

var applyDropped = plain("apply --dropped", func(ctx context.Context, p *coordinator.Pool) error {
	return p.AppendDropped(ctx)
})

// sortKeys returns the keys that must sign again, and those that must at least be able to exit. Both have been in a
// committee's hands, and have a threshold of live shares.
func (w *world) sortKeys() (owed, stranded []tbls.PublicKey) {
	for _, key := range slices.SortedFunc(maps.Keys(w.log.sharings), tbls.PublicKey.Compare) { // dropped ones too
		sharings := w.keys.byKey[key]
		if !slices.ContainsFunc(sharings, func(s *sharing) bool { return len(s.everCertified) >= s.threshold() }) {
			continue
		}
		live := slices.DeleteFunc(slices.Clone(sharings), func(s *sharing) bool { return !w.isLive(s) })
		switch {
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

func (w *world) hasCertificate(s *sharing) bool {
	return slices.ContainsFunc(w.living(), func(o *operator) bool { return o.holding.certified[s] })
}

// hasMembers reports whether at most f are gone of each list that a sharing still needs. Those are its own and every
// later one, dropped or not.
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

// signsForGood reports whether a threshold of a key's members may sign now, with no limit ahead.
func (w *world) signsForGood(key tbls.PublicKey) bool {
	return slices.ContainsFunc(w.keys.byKey[key], func(s *sharing) bool {
		signers := 0
		for _, o := range w.living() {
			bounds, served := o.holding.inService[s]
			if served && w.allows(bounds) && !bounds.HasSigningLimit() {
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
			text += fmt.Sprintf("  %v: gone %v, share %v, certificate %v, bounds %v, doppelganger check %v\n",
				o, o.gone, o.holding.shares[s], o.holding.certified[s], o.holding.inService[s],
				o.contents.Validators[key].Doppelganger)
		}
	}
	return text
}

// mendLog takes over a log that has lost over f of its witnesses, or for which a takeover may wait.
// It then sees that the log decides an entry again.
// A takeover needs three serving operators. With fewer the log has ended, which excuses no stopped validator.
func (w *world) mendLog(run func(task) error, stuck bool) {
	serving := 0
	w.locked(func() {
		stuck = stuck || w.takeoverBegun || w.overFGone(w.log.latest.Witnesses.IDs())
		for _, o := range w.living() {
			if w.log.latest.Serving(o.record.ID) {
				serving++
			}
		}
	})
	if serving < 3 {
		w.locked(func() { w.cameUp(caseLogEnded) })
		return
	}
	var err error
	if stuck {
		err = run(takeOver(0))
	}
	if err == nil {
		err = run(vouch)
	}
	if err != nil && w.isFull() {
		err = w.followAdvice(run, err)
	}
	if err == nil {
		return
	}
	// A command first finishes a locked entry, and that one may name witnesses which have gone since.
	// Or the log's last entry names new witnesses, and those who could tell that it is decided have gone.
	var lostNow bool
	w.locked(func() { lostNow = !stuck && w.overFGone(w.log.lastRead.Witnesses.IDs()) })
	if lostNow {
		w.mendLog(run, true)
		return
	}
	w.locked(func() { w.fail("stopped: the log decides nothing: %v", err) })
}

var lostTheirFiles = regexp.MustCompile(`op(\d+): it has lost its files`)

// followAdvice does what a command says after witnesses have lost entries: `pool gone`, and then a takeover.
func (w *world) followAdvice(run func(task) error, err error) error {
	var lost []id
	for _, match := range lostTheirFiles.FindAllStringSubmatch(err.Error(), -1) {
		lost = append(lost, id(must(strconv.Atoi(match[1]))))
	}
	advisesTakeover := strings.Contains(err.Error(), "pool takeover")
	if len(lost) > 0 {
		_ = run(plain(fmt.Sprint("gone ", lost), func(ctx context.Context, p *coordinator.Pool) error {
			return p.SayGone(ctx, lost)
		}))
		err = run(vouch)
	}
	if err != nil && advisesTakeover {
		if err = run(takeOver(0)); err == nil {
			err = run(vouch)
		}
	}
	return err
}

func refreshSome(keys []tbls.PublicKey) task {
	return task{"refresh", func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
		if len(keys) == 0 {
			return nil, nil
		}
		return p.Refresh(ctx, keys)
	}}
}

// risking is a task with --risk-slashing for those keys.
func risking(keys []tbls.PublicKey, t task) task {
	return task{t.name + " --risk-slashing", func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
		p.Risked = keys
		return t.do(ctx, p)
	}}
}

func exit(key tbls.PublicKey) task {
	return task{"exit", func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
		_, outcome, err := p.SignExits(ctx, []tbls.PublicKey{key})
		return outcome, err
	}}
}
