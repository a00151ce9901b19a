// Package keeper searches the rules of a proven start for slashable signatures. README.md has the bounds.
package keeper

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

var deep = flag.Bool("deep", false, "also run the long searches")

// filled gives the bounds that a search leaves out: f = 1, two epochs of one slot, and two sources.
func filled(r rules) *rules {
	r.f, r.epochs, r.sources, r.slots = cmp.Or(r.f, 1), cmp.Or(r.epochs, 3), cmp.Or(r.sources, 2), cmp.Or(r.slots, 1)
	return &r
}

func search(t *testing.T, name string, bounds rules, want string) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		r := filled(bounds)
		verdict, states, trace := r.exhaust()
		t.Logf("%s in %d states%s", cmp.Or(verdict, "nothing"), states, r.tell(trace))
		if verdict != want {
			t.Errorf("wanted %s", cmp.Or(want, "nothing"))
		}
	})
}

func TestTheRulesHold(t *testing.T) {
	tier.Also(t, "deep-keeper", "-deep", "-test.parallel=1")
	for name, r := range map[string]rules{
		"two slots":                {epochs: 2, sources: 1, slots: 2, vouches: true, generations: true},
		"vouches and generations":  {vouches: true, generations: true},
		"signing limits":           {handover: true},
		"a member with no keeper":  {bare: 1},
		"a member with a TPM":      {tpm: true, plain: 2},
		"plans that move":          {epochs: 2, sources: 1, slots: 2, moves: true, vouches: true},
		"moves, a slot apart":      {epochs: 2, sources: 1, slots: 3, lag: 1, moves: true, bare: 3},
		"a member that fails over": {epochs: 2, sources: 1, slots: 2, failovers: true, tpm: true, bare: 2},
		"failovers with no TPM":    {epochs: 2, sources: 1, slots: 2, failovers: true, bare: 2},
	} {
		search(t, name, r, safe)
	}
	if !*deep {
		return
	}
	for name, r := range map[string]rules{
		"two epochs of two slots":     {slots: 2, vouches: true, generations: true},
		"a failover, in two epochs":   {failovers: true, tpm: true, plain: 2},
		"failovers, a slot apart":     {epochs: 2, sources: 1, slots: 2, lag: 1, failovers: true, bare: 2},
		"failovers, two epochs":       {failovers: true, plain: 2},
		"three epochs":                {epochs: 4, sources: 3},
		"limits, vouches":             {handover: true, vouches: true, generations: true},
		"all with TPMs":               {tpm: true},
		"a TPM, vouches":              {tpm: true, plain: 2, vouches: true, generations: true},
		"all with TPMs, two slots":    {epochs: 2, sources: 1, slots: 2, tpm: true},
		"a slot apart, in one epoch":  {epochs: 2, sources: 1, slots: 2, lag: 1, vouches: true, generations: true},
		"a slot apart, in two epochs": {lag: 1},
	} {
		search(t, name, r, safe)
	}
}

func TestEachWeakeningSlashesAndEachGoalIsReached(t *testing.T) {
	oneEpoch := func(f flaw, plain int) rules { return rules{flaw: f, epochs: 2, sources: 1, slots: 2, plain: plain} }
	moving := func(f flaw, lag int8) rules {
		return rules{flaw: f, epochs: 2, sources: 1, slots: 2, lag: lag, moves: true, bare: 3}
	}
	for want, controls := range map[string][]rules{
		doubleVote: {
			oneEpoch(diskFirst, 2), oneEpoch(ownsDoubt, 0), oneEpoch(noStartSlot, 0),
			moving(movesEarly, 0), moving(movesAtOnce, 1), moving(movesConfirmed, 0), moving(movesFound, 0),
			{flaw: outlivesWorker, epochs: 2, sources: 1, slots: 2, failovers: true, bare: 2},
			{flaw: awayBesideTPM, epochs: 2, sources: 1, slots: 2, failovers: true, tpm: true, bare: 2},
			{flaw: twinKeepsTPM, epochs: 2, sources: 1, slots: 2, failovers: true, tpm: true, bare: 2},
		},
		surroundVote: {
			{flaw: outlivesStop, plain: 2}, {flaw: rolledBack, plain: 2}, {flaw: noStamp}, {flaw: noDoubt},
			{flaw: believesUnused}, {flaw: earlyReports}, {flaw: oldAdoption}, {flaw: earlyProof, lag: 1, bare: 2},
			{flaw: skipTPM, tpm: true, plain: 2}, {flaw: noPin, tpm: true, plain: 2}, {flaw: ownGeneration, generations: true},
			{flaw: confirmerFalls, bare: 3},
		},
		goalReached: {moving(goalMove, 0), {flaw: goalEdge, epochs: 2, slots: 2}, {flaw: goalSpell, epochs: 2, slots: 2}},
	} {
		for _, r := range controls {
			search(t, string(r.flaw), r, want)
		}
	}
}

// A committee of seven is too much to search, so it gets random walks with every kind of step at once.
func TestWalksOfSeven(t *testing.T) {
	tier.Also(t, "deep-keeper", "-deep", "-test.parallel=1")
	for _, weakened := range []flaw{"", noDoubt, noPin} {
		t.Run(cmp.Or(string(weakened), "the rules"), func(t *testing.T) {
			t.Parallel()
			r := rules{f: 2, epochs: 5, sources: 3, slots: 3, lag: 1, flaw: weakened}
			r.tpm, r.vouches, r.generations = true, true, true
			r.moves = weakened == ""
			walks, signed := uint64(200_000), 0
			if weakened == "" && !*deep {
				walks = 3000
			}
			for seed := range walks {
				r.handover = seed%2 == 0
				s, trace := r.walk(rand.New(rand.NewPCG(seed, 0)))
				signed += int(min(s.closed, 1))
				if verdict := r.verdict(&s); verdict != safe {
					t.Logf("walk %d has %s", seed, verdict)
					if weakened == "" {
						t.Error(r.tell(trace))
					}
					return
				}
			}
			t.Logf("nothing in %d walks, of which %d signed a source over 0", walks, signed)
			if weakened != "" || signed == 0 {
				t.Error("wanted a slashing from a control, and signatures from the rules")
			}
		})
	}
}
