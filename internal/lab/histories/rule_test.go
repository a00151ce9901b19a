package histories

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/report"

	"github.com/splitkey/splitkey/internal/pool/autoreplace"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

const (
	// firstRuledSeed is the first of the seeds whose histories have an auto-replace policy.
	firstRuledSeed = 1_000_001

	rulesTime  = epochLength
	rulesPause = 5 * epochLength
)

// The cases that a sweep of those seeds must also meet.
const (
	caseReplacementOpened   = "rule: a replacement is logged"
	caseReplacementDealt    = "rule: a mended seat gets its sharing"
	caseReplacementClosed   = "rule: the auto-replacer closes its moves"
	caseReplacementReopened = "rule: a seat gets another spare"
	caseReplacementOverrun  = "rule: a mandate takes the place of the rule's move"
	caseReplacementAgain    = "rule: a second leaver is mended"
	caseCheatAccuses        = "rule: a cheat is among the accusers"
	caseRuleEnded           = "rule: it ends"
)

var ruleCases = []string{
	caseReplacementOpened, caseReplacementDealt, caseReplacementClosed, caseReplacementReopened, caseReplacementOverrun, caseReplacementAgain,
	caseCheatAccuses, caseRuleEnded, caseOfSuccess("mend"), caseOfSuccess("force"),
}

func TestAHistoryUnderAStandingRule(t *testing.T) { runSeed(t, firstRuledSeed) }

func (w *world) isRuled() bool { return kindOf(w.seed).ruled }

// pair is an operator, and a peer to which it may lack a link.
type pair struct{ by, of id }

// ruleWatch is what the world knows of links, apart from what the operators make of them.
type ruleWatch struct {
	cut           map[pair]bool
	unlinkedSince map[pair]time.Time // for as long as the first of the two has been running
	lastDeadAt    map[pair]time.Time // when the link had last been missing for the rule's time
}

func newRuleWatch() ruleWatch {
	return ruleWatch{cut: map[pair]bool{}, unlinkedSince: map[pair]time.Time{}, lastDeadAt: map[pair]time.Time{}}
}

// noteLinks follows each change of the links.
func (w *world) noteLinks() {
	for _, o := range w.operators {
		for _, peer := range w.operators {
			p := pair{o.record.ID, peer.record.ID}
			since, wasUnlinked := w.rule.unlinkedSince[p]
			if wasUnlinked && time.Since(since) >= rulesTime {
				w.rule.lastDeadAt[p] = time.Now()
			}
			if o.process == nil || o.process.links[peer] != nil {
				delete(w.rule.unlinkedSince, p)
			} else if !wasUnlinked {
				w.rule.unlinkedSince[p] = time.Now()
			}
		}
	}
}

// prepareRuledAct sees that there are a key and a rule, and that some member looks dead. It returns the act's kind.
func (w *world) prepareRuledAct(d dice) string {
	var hasRule bool
	var members []id
	w.locked(func() {
		hasRule = w.log.latest.Rule != nil
		for _, v := range w.log.latest.InOrder() {
			if v.Newest() != nil && (members == nil || d.oneIn(2)) {
				members = v.Newest().Members
			}
		}
	})
	if members == nil {
		return "create"
	}
	if !hasRule {
		_ = w.newCommand(w.copies[0], w.drawTask("rule", d), d).run()
	}
	w.locked(func() {
		isStillDown := w.victim != 0 && w.operator(w.victim).process == nil
		if !isStillDown {
			w.makeLookDead(w.operator(pick(d, members...)), members, d)
		}
	})
	w.sleep(d.upTo(pick(d, rulesTime, 2*rulesTime)))
	if d.oneIn(2) { // with no fault of its own, and often too early
		_ = w.newCommand(pick(d, w.copies...), force(w.victim), d).run()
	}
	w.sleep(rulesTime/2 + d.upTo(rulesTime))
	return pick(d, "mend", "mend", "mend", "mend", "force", "force", "force", "replace", "refresh", "rule", "")
}

// makeLookDead takes an operator down for some epochs, or cuts its links to some of its peers.
func (w *world) makeLookDead(victim *operator, members []id, d dice) {
	w.victim = victim.record.ID
	clear(w.rule.cut)
	w.linksCut = false
	w.tell("all links are back")
	if d.oneIn(3) {
		for _, by := range some(d, 1+d.IntN(len(members)), members) {
			w.tell("op%d and %v lose their link", by, victim)
			w.rule.cut[pair{by, w.victim}] = true
			w.rule.cut[pair{w.victim, by}] = true
		}
	} else {
		w.tell("%v goes down for some epochs", victim)
		victim.crash()
		victim.startAfter(rulesTime + d.upTo(6*epochLength))
	}
	w.look()
}

func (w *world) drawRule(d dice) task {
	rule := mandate.AutoReplacePolicy{After: rulesTime, Pause: rulesPause}
	if !d.oneIn(6) {
		rule.Spares = some(d, len(w.operators)-d.IntN(3), w.ids())
	}
	name := fmt.Sprint("rule with the spares ", rule.Spares)
	return plain(name, func(ctx context.Context, p *coordinator.Pool) error {
		if err := p.ReadLog(ctx); err != nil {
			return err
		}
		rule.Spares = slices.DeleteFunc(rule.Spares, func(spare id) bool { return !p.State().Admitted(spare) })
		return p.SetRule(ctx, rule)
	})
}

var mendOnce = plain("mend", func(ctx context.Context, p *coordinator.Pool) error {
	if err := p.ReadLog(ctx); err != nil {
		return err
	}
	look, err := p.Look(ctx)
	if err != nil {
		return err
	}
	assessed, err := autoreplace.Assess(look)
	if err != nil {
		return err
	}
	return autoreplace.Mend(ctx, p, assessed, func(string) {})
})

// force is a thief of the hot key, who tries to replace an operator whatever the members say of it.
func force(leaver id) task {
	return task{name: fmt.Sprint("force out ", leaver),
		do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Mend(ctx, leaver)
		}}
}

// checkAccusations judges an honest member as it signs. By the time of a record, the leaver may have been away for longer.
func (w *world) checkAccusations(p *process, request *keyapi.Request, response *keyapi.Response) {
	w.noteLinks()
	for i, result := range response.Results {
		a := decode[poolstate.Accusation](request.Questions[i])
		if result.Refusal == "" && w.rule.lastDeadAt[pair{p.record.ID, a.Leaver}].Before(a.At.Time()) {
			w.fail("pushed out: %v accuses op%d, which it has not missed for the rule's time", p, a.Leaver)
		}
	}
}

// checkRule is the fourth promise, for one record that counts.
func (w *world) checkRule(before, after *poolstate.State, entry *poolstate.Entry) {
	if before.Rule != nil && after.Rule == nil {
		w.cameUp(caseRuleEnded)
	}
	for v := range after.Validators() {
		old := before.Validator(v.ValidatorID)
		switch {
		case old == nil || !old.Open.ByRule() || old.Open == v.Open:
		case len(v.Generations) > len(old.Generations):
			w.cameUp(caseReplacementDealt)
		case v.Open.ByRule():
			w.cameUp(caseReplacementReopened)
		case v.Open != nil:
			w.cameUp(caseReplacementOverrun)
		case entry.Replacement != nil:
			w.cameUp(caseReplacementClosed)
		}
	}
	replacement := entry.Replacement
	if replacement == nil || len(replacement.Seats) == 0 {
		return
	}
	w.cameUp(caseReplacementOpened)
	if before.Rule.Leaver != replacement.Leaver {
		if before.Rule.Leaver != 0 {
			w.cameUp(caseReplacementAgain)
		}
		if before.Rule.Leaver != 0 && replacement.At.Time().Sub(before.Rule.BegunAt.Time()) < rulesPause {
			w.fail("pushed out: op%d follows op%d within the pause", replacement.Leaver, before.Rule.Leaver)
		}
	}
	w.noteLinks()
	for _, seat := range replacement.Seats {
		w.checkReplacedSeat(before.Validator(seat.ValidatorID), replacement, seat)
	}
}

func (w *world) checkReplacedSeat(v *poolstate.Validator, replacement *poolstate.Replacement, seat poolstate.ReplacedSeat) {
	honest := 0
	for _, accuser := range seat.Accusers {
		switch {
		case w.operator(accuser.Member).cheat:
			w.cameUp(caseCheatAccuses)
		case w.rule.lastDeadAt[pair{accuser.Member, replacement.Leaver}].Before(replacement.At.Time()):
			w.fail("pushed out: op%d accuses op%d, which it had not missed for the rule's time",
				accuser.Member, replacement.Leaver)
		default:
			honest++
		}
	}
	if honest <= f(len(seat.Members)) {
		w.fail("pushed out: only %d honest members have missed op%d", honest, replacement.Leaver)
	}
	mandated := len(v.Generations) - 1
	for v.Generations[mandated].Leaver != 0 {
		mandated--
	}
	unnamed := slices.DeleteFunc(slices.Clone(seat.Members), func(member id) bool {
		return slices.Contains(v.Generations[mandated].Members, member)
	})
	if len(unnamed) > f(len(seat.Members)) {
		w.fail("pushed out: the rule has seated %v in one committee", unnamed)
	}
}
