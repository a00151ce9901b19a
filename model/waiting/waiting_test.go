// Package waiting models when a former member hands a key over, with a leanXMSS key and without. A member that has handed
// over stops signing, so the question is whether the others always follow. model/pool shows that no handover slashes.
//
// Three members stay, one leaves and one comes. Each committee has at most one faulty member, which may fail at any step.
package waiting

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

type flaw string

const (
	none               flaw = ""
	nobodyFollows      flaw = "each member needs the proofs of the shares itself"
	leaverLeads        flaw = "the leaver takes masks and table for a whole proof"
	leaverIsNotMissed  flaw = "a leaver that has handed over counts as signing"
	onlyLinksCount     flaw = "a member that has a link counts as signing"
	oneIsFollowed      flaw = "one handover ends the wait"
	restartedWaits     flaw = "a member waits though it cannot pass its start check"
	retiredIsAwaited   flaw = "the members wait for a retired newcomer"
	retiredWordIsTaken flaw = "the newcomer needs a retired member's word"
)

// set has a bit for each operator.
type set uint8

const (
	stayers  set = 0b00111
	leaver   set = 0b01000
	newcomer set = 0b10000
	former       = stayers | leaver
	next         = stayers | newcomer

	f, threshold = 1, 3
)

func (s set) count() int { return bits.OnesCount8(uint8(s)) }

func (s set) each(yield func(set) bool) {
	for one := set(1); one <= newcomer; one <<= 1 {
		if s&one != 0 && !yield(one) {
			return
		}
	}
}

type world struct {
	begun, hasKey bool
	// hasty members do not wait for the leanXMSS key: a leaver on v0.4.0, one that has lost its part, or one whose link to
	// the leaver has just broken. A blind one cannot call the newcomer, and has no link to it.
	hasty, blind set
	// A dead operator has no link. A mute one has, and does nothing. A liar is mute, sends false coins, and may hand over.
	dead, mute, liar set
	restarted        set // sound, but an overdue switch keeps them from the former generation's start check
	retired          set
	masks, coins     bool // the newcomer has them, and with the masks the table
	convinced        set  // the newcomer has proved its part to these
	handed           set
}

func (w world) sound() set      { return ^(w.dead | w.mute | w.liar) }
func (w world) certified() bool { return w.handed.count() >= threshold }

func (w world) signs() bool {
	if !w.certified() {
		return (former & w.sound() &^ w.handed &^ w.restarted).count() >= threshold
	}
	if w.hasKey && !w.coins {
		return stayers&w.sound() == stayers
	}
	return (next & w.sound()).count() >= threshold
}

// handsOver is handover.Agent.checkParties.
func (w world) handsOver(m set, flawed flaw) bool {
	proofs := next & w.sound()
	if w.blind&m != 0 {
		proofs &^= newcomer
	}
	if proofs.count() < threshold && (w.handed.count() <= f || flawed == nobodyFollows) {
		return false
	}
	stopped := w.handed | w.restarted | former&^w.sound()
	switch flawed {
	case leaverIsNotMissed:
		stopped = w.handed&stayers | w.restarted | former&^w.sound()
	case onlyLinksCount:
		stopped = w.handed | former&w.dead
	case restartedWaits:
		stopped, w.restarted = w.handed|former&^w.sound(), 0
	case oneIsFollowed:
		if w.handed != 0 {
			return true
		}
	}
	return !w.hasKey || (w.hasty|w.convinced|w.restarted)&m != 0 || w.dead&leaver != 0 || (stopped&^m).count() > f ||
		w.retired&newcomer != 0 && flawed != retiredIsAwaited
}

// honestSteps are those that must happen in the end.
func (w world) honestSteps(flawed flaw, step func(string, world)) {
	do := func(name string, change func(*world)) {
		to := w
		if change(&to); to != w {
			step(name, to)
		}
	}
	if w.hasKey && w.sound()&newcomer != 0 {
		do("the newcomer gets masks and table", func(w *world) { w.masks = true })
		heeded := stayers &^ w.retired
		if flawed == retiredWordIsTaken {
			heeded = stayers
		}
		if w.masks && (heeded&^w.sound() == 0 || w.certified() && heeded&w.liar == 0) {
			do("the newcomer gets coins", func(w *world) { w.coins = true })
		}
		for m := range (former & w.sound()).each {
			if m == leaver && w.masks && flawed == leaverLeads || m != leaver && w.coins {
				do(fmt.Sprintf("the newcomer proves its part to %05b", m), func(w *world) { w.convinced |= m })
			}
		}
	}
	for m := range (former & w.sound()).each {
		if w.handsOver(m, flawed) {
			do(fmt.Sprintf("%05b hands over", m), func(w *world) { w.handed |= m })
		}
	}
}

func (w world) otherSteps(step func(string, world)) {
	if !w.begun {
		for _, hasty := range []set{0, 1, leaver, 1 | leaver, 0b11} {
			for _, blind := range []set{0, leaver} {
				step(fmt.Sprintf("no key, and %05b is blind", blind), world{begun: true, blind: blind})
				step(fmt.Sprintf("%05b are hasty, and %05b is blind", hasty, blind), world{begun: true, hasKey: true, hasty: hasty, blind: blind})
			}
		}
		return
	}
	for m := range (former | next).each {
		if faulty := ^w.sound() | m; w.sound()&m != 0 && (faulty&former).count() <= f && (faulty&next).count() <= f {
			dead, mute, liar := w, w, w
			dead.dead, mute.mute, liar.liar = w.dead|m, w.mute|m, w.liar|m
			step(fmt.Sprintf("%05b dies", m), dead)
			step(fmt.Sprintf("%05b goes mute", m), mute)
			step(fmt.Sprintf("%05b turns liar", m), liar)
		}
	}
	for m := range (former & w.sound() &^ w.handed).each {
		restarted := w
		restarted.restarted |= m
		step(fmt.Sprintf("%05b restarts", m), restarted)
	}
	handed, retired := w, w
	handed.handed, retired.retired = w.handed|w.liar&former, ^w.sound()
	step("the liar hands over", handed)
	step("the pool retires the faulty", retired)
}

// isStuck reports whether no honest step is left, and no generation signs, or the pool cannot get on to the next move.
// If a hasty or restarted member has stopped, a liar among those that stay has a say in both generations until the pool retires it.
func (w world) isStuck(flawed flaw) bool {
	atRest := w.begun
	w.honestSteps(flawed, func(string, world) { atRest = false })
	switch {
	case !atRest:
		return false
	case w.retired == ^w.sound():
		return !w.signs() || !w.certified()
	}
	return !w.signs() && (w.liar&stayers == 0 || w.hasty|w.restarted == 0)
}

func TestAHandoverThatHasBegunEnds(t *testing.T) {
	survey := func(flawed flaw) (int, string) {
		return search.All(world{}, func(w world, step func(string, world)) {
			if w.otherSteps(step); w.begun {
				w.honestSteps(flawed, step)
			}
		}, func(w world) bool { return w.isStuck(flawed) })
	}
	search.Check(t, survey, none, nobodyFollows, leaverLeads, leaverIsNotMissed, onlyLinksCount, oneIsFollowed,
		restartedWaits, retiredIsAwaited, retiredWordIsTaken)
}
