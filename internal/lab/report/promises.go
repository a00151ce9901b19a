package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// promise is the verdict on one promise.
type promise struct {
	Title, Evidence string
	Unjudged        bool // the record lacks what it would take
	Findings        []string
	rules           []audit.Rule
}

// promises gives each finding to the promise that it breaks. The last takes whatever is left.
func promises(result *audit.Result) []promise {
	r := result.Report
	all := []promise{{
		Title: "Nothing slashable, with at most f members Byzantine", rules: []audit.Rule{audit.Slashable},
		Evidence: fmt.Sprintf("%s validators slashable, through %s lies and %s baits.", count(r.Slashable), count(r.LiesTold), count(r.BaitsServed)),
	}, {
		Title: "No partial before its fsync, and none that conflicts", rules: []audit.Rule{audit.DoublePartial, audit.UnsafeRelease, audit.UnsyncedRelease},
		Evidence: fmt.Sprintf("Every honest partial was checked, %s of them also against a store as found after a kill.", count(r.StorePartials)),
	}, {
		Title: "At least 99% of eligible duties land", rules: []audit.Rule{audit.Liveness, audit.UnrevealedPayload},
		Evidence: fmt.Sprintf("%s of %s eligible duties landed, and %s of the %s that had a faulty member.",
			count(r.LandedEligible), count(r.Eligible), count(r.LandedStressed), count(r.Stressed)),
	}, {
		Title: "Only a threshold of shares makes a key, and the record is complete", rules: []audit.Rule{audit.KeysAndRecord},
		Evidence: fmt.Sprintf("The share keys of all %s validators were checked. A record cannot show who saw a whole key.", count(len(result.Cluster.Validators))),
	}, {
		Title: "The right head, target, source and block, and no crash",
		Evidence: fmt.Sprintf("With no excuse, %s attestations named another head, %s another target "+
			"and %s another source. %d operators stopped by themselves.",
			count(r.WrongHeads), count(r.WrongTargets), count(r.WrongSources), len(r.Crashes)),
	}}
	if gap := result.PossibleGap(); gap != "" {
		all[2].Evidence += " " + gap
	}
	if g := r.Gloas; g != nil {
		all[4].Evidence += fmt.Sprintf(" Under Gloas, %s of %s eligible proposer preferences landed. Fees: %s.",
			count(g.Preferences.LandedEligible), count(g.Preferences.Eligible), g.Fees())
	}
	if r.NoPartials {
		all[0].Evidence += " Only what reached the chain was judged."
		all[1].Unjudged, all[1].Evidence = true, "The run was told not to record partials."
	}
	broken := make([][]audit.Finding, len(all))
	for _, f := range result.Findings {
		i := slices.IndexFunc(all, func(p promise) bool { return p.rules == nil || slices.Contains(p.rules, f.Rule) })
		broken[i] = append(broken[i], f)
	}
	for i := range all {
		all[i].Findings = audit.Reasons(broken[i])
	}
	return all
}

// cause counts the misses that have one reason.
type cause struct {
	Cause    audit.Cause
	Eligible bool
	Misses   int
	Faults   string // which faults their committees had, and in how many
}

// causes puts those of eligible duties first, since only they count against a promise.
func causes(outcomes []audit.Outcome) []cause {
	misses, eligible, faults := map[audit.Cause]int{}, map[audit.Cause]bool{}, map[audit.Cause]map[string]int{}
	for _, o := range outcomes {
		if o.Miss == nil {
			continue
		}
		c := o.Miss.Cause
		misses[c]++
		if misses[c] == 1 {
			eligible[c], faults[c] = o.Eligible, map[string]int{}
		}
		for _, trouble := range o.Miss.Troubles {
			faults[c][trouble]++
		}
	}
	var counting, excused []cause
	for _, c := range commonestFirst(misses) {
		var words []string
		for _, trouble := range commonestFirst(faults[c]) {
			words = append(words, fmt.Sprintf("%s in %s", trouble, count(faults[c][trouble])))
		}
		if row := (cause{c, eligible[c], misses[c], strings.Join(words, ", ")}); row.Eligible {
			counting = append(counting, row)
		} else {
			excused = append(excused, row)
		}
	}
	return append(counting, excused...)
}

// ownReason counts the misses for which the operators themselves give one reason.
type ownReason struct {
	tracker.Advice
	Misses int
}

func ownReasons(misses map[string]int) (rows []ownReason) {
	for _, reason := range commonestFirst(misses) {
		rows = append(rows, ownReason{tracker.Reason(reason).Advice(), misses[reason]})
	}
	return rows
}

func commonestFirst[K cmp.Ordered](counts map[K]int) []K {
	return slices.SortedFunc(maps.Keys(counts), func(a, b K) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}
