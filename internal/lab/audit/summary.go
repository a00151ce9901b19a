package audit

import (
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/lab/record"
)

// findingsShown is how many findings of each rule a reader is given: one bug can make thousands.
const findingsShown = 10

// Summary returns the result for a person to read. Its last line is the verdict.
func (r *Result) Summary() string {
	var lines []string
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	list := func(title string, sentences []string) {
		if len(sentences) > 0 {
			say("\n%s\n  %s", title, strings.Join(sentences, "\n  "))
		}
	}
	report := r.Report
	say("Possible    %s", landedOf(report.LandedPossible, report.Possible))
	say("            (possible: at most f members were faulty, and the validator was not asked twice in the epoch)")
	say("Duties      %s", landedOf(report.Landed, report.Duties))
	say("  eligible  %s%s", landedOf(report.LandedEligible, report.Eligible), waits(report.Latency, report.Eligible))
	say("  stressed  %s%s", landedOf(report.LandedStressed, report.Stressed), waits(report.StressedLatency, report.Stressed))
	say("            (eligible: possible, and not excused by a recovery, a node that is behind,")
	say("             a reshuffle or a withheld block)")
	say("            (stressed: eligible, with a member faulty or recovering)")
	say("  proposals %s", landedOf(report.LandedProposals, report.Proposals))
	if eligible := report.EligibleProposals; eligible > 0 {
		say("   eligible %s%s", landedOf(report.LandedEligibleProposals, eligible), waits(report.ProposalLatency, eligible))
	}
	missed := report.Eligible - report.LandedEligible
	if x := report.Extras; x != nil {
		for i, g := range []record.Group{x.SyncMessages, x.Aggregates, x.Contributions} {
			if missed += g.Eligible - g.LandedEligible; g.Owed > 0 {
				say("%-11s %s, %d on a subscribed subnet", []string{"Sync", "Aggregates", "Sync sums"}[i], landedOf(g.Landed, g.Owed), g.Subscribed)
				say("  eligible  %s%s", landedOf(g.LandedEligible, g.Eligible), waits(g.Latency, g.Eligible))
				say("  stressed  %s", landedOf(g.LandedStressed, g.Stressed))
			}
		}
		say("Blocks      %d blinded, %d blobs; registrations: %s", x.BlindedBlocks, x.Blobs, landedOf(x.Registrations.Landed, x.Registrations.Owed))
	}
	if g := report.Gloas; g != nil {
		lines = append(lines, gloasLines(g)...)
		missed += g.PayloadAttestations.Eligible - g.PayloadAttestations.LandedEligible
		missed += g.Envelopes.Eligible - g.Envelopes.LandedEligible
	}
	if report.Izar != nil {
		lines = append(lines, izarLines(report.Izar)...)
	}
	lines = append(lines, incomeLines(report.Income)...)
	say("Heads       %d of %d eligible attestations landed with the right head; plain clients would have had %.1f",
		report.RightHead, report.HeadVotes, report.PlainRightHead)
	say("  stressed  %d of the %d that landed", report.StressedRightHeads, report.LandedStressedAttestations)
	say("Chain       %d slots empty, %d orphaned; %d of our blocks on an old parent",
		report.EmptySlots, report.OrphanedSlots, report.OldParents)
	if report.UnplannedFaults > 0 {
		say("Unplanned   %d faults were made by other means than the scenario", report.UnplannedFaults)
	}
	say("Rounds      %d timeouts and %d attestations past their first round, summed over %d honest operators",
		report.RoundTimeouts, report.RoundChanges, report.RoundTimeoutsOperators)
	say("Safety      %d validators slashable, %d slashed on the chain", report.Slashable, report.SlashedOnChain)
	if report.SlashedOnChain > report.Slashable {
		say("            (a validator with more than f Byzantine members is beyond the promises, and can be slashed)")
	}
	say("Stores      %d read after a kill, and checked against %d released partials", report.StoreLooks, report.StorePartials)
	say("Attacks     %d lies told, %d slashable duties offered as bait", report.LiesTold, report.BaitsServed)
	lines = append(lines, r.biteLines()...)
	say("Cost        %.1f ms of CPU a duty, or %.2f units (one signature check: %.3f ms)", report.CPUMSPerDuty, report.UnitsPerDuty, report.UnitMS)
	say("Memory      at most %.0f MiB an honest operator, %.0f MiB the busiest", report.HonestRSSMBMax, report.BusiestRSSMB)
	say("Lab         %.1f s of CPU for the chain, %.0f s of set-up", report.ChainCPUS, report.SetupS)
	if report.NoPartials {
		say("Partials    not recorded, so only what reached the chain was judged")
	}
	list(fmt.Sprintf("Eligible duties missed (%d of %d):", len(r.Missed), missed), r.Missed)
	const mostListed = 10
	list(fmt.Sprintf("Votes in an epoch's first slot for an old or unknown target, on which there is no rule (%d):", len(r.OddTargets)),
		r.OddTargets[:min(mostListed, len(r.OddTargets))])
	list("The machine itself disturbed the run, which excuses nothing:", report.Stalls)
	list("Findings:", report.Reasons)
	if gap := r.PossibleGap(); gap != "" {
		say("\n%s", gap)
	}
	switch {
	case !r.Held():
		say("\nVerdict: A PROMISE BROKE.")
	case r.MissedThePossible():
		say("\nVerdict: no rule of the audit broke, but THE PROMISE OF 99%% WAS MISSED: of the possible duties, %s.",
			landedOf(report.LandedPossible, report.Possible))
	default:
		say("\nVerdict: the promises held.")
	}
	return strings.Join(lines, "\n") + "\n"
}

// gloasLines sums up the duties and the fees under Gloas.
func gloasLines(report *record.GloasReport) (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	kind := func(name string, g record.Group, timed bool) {
		if g.Owed == 0 {
			return
		}
		eligible := landedOf(g.LandedEligible, g.Eligible)
		if timed {
			eligible += waits(g.Latency, g.Eligible)
		}
		say("%s: %s", name, landedOf(g.Landed, g.Owed))
		say("  eligible  %s", eligible)
		say("  stressed  %s", landedOf(g.LandedStressed, g.Stressed))
	}
	kind("Payload attestations", report.PayloadAttestations, true)
	if eligible := report.PayloadAttestations.Eligible; eligible > 0 {
		say("  with each member signing its own view, %d of the %d could have landed", report.OwnViewLanded, eligible)
	}
	kind("Proposer preferences", report.Preferences, false)
	kind("Builder auths", report.BuilderAuths, false)
	kind("Self-built envelopes", report.Envelopes, true)
	say("Statuses    %d wrong, of %d votes on a payload that left no doubt", report.WrongStatuses, report.StatusVotes)
	say("Fees        %s", report.Fees())
	return lines
}

// MissedThePossible reports whether under 99% of the possible duties landed. That is no finding, and changes no exit
// code: the scenario format judges only the eligible duties. But nothing may then say that the promises held.
func (r *Result) MissedThePossible() bool { return 100*r.Report.LandedPossible < 99*r.Report.Possible }

// PossibleGap says, if under 99% of the possible duties landed, how that stands to the third promise.
func (r *Result) PossibleGap() string {
	report := r.Report
	if !r.MissedThePossible() {
		return ""
	}
	missed := report.Possible - report.LandedPossible
	excused := missed - (report.Eligible - report.LandedEligible)
	return fmt.Sprintf("Under 99%% of the possible duties landed. The audit judges only the eligible ones, "+
		"and %d of those %d misses are excused.", excused, missed)
}

func landedOf(landed, owed int) string {
	if owed == 0 {
		return "none"
	}
	// Rounded down, so that 100% means all.
	return fmt.Sprintf("%d of %d landed (%.2f%%)", landed, owed, float64(10000*landed/owed)/100)
}

func waits(l record.Latency, duties int) string {
	if duties == 0 {
		return ""
	}
	ms := func(wait *int64) string {
		if wait == nil {
			return "missed"
		}
		return fmt.Sprintf("%d ms", *wait)
	}
	return fmt.Sprintf(", p50 %s, p99 %s, p99.9 %s, max %s", ms(l.P50), ms(l.P99), ms(l.P999), ms(l.Max))
}

// Reasons returns the first few findings of each rule, given them in order of rule.
func Reasons(findings []Finding) []string {
	sentences := []string{}
	for len(findings) > 0 {
		rule := findings[0].Rule
		n := slices.IndexFunc(findings, func(f Finding) bool { return f.Rule != rule })
		if n < 0 {
			n = len(findings)
		}
		for _, f := range findings[:min(n, findingsShown)] {
			sentences = append(sentences, fmt.Sprintf("%v: %s", rule, f.Sentence))
		}
		if n > findingsShown {
			sentences = append(sentences, fmt.Sprintf("%v: and %d more.", rule, n-findingsShown))
		}
		findings = findings[n:]
	}
	return sentences
}
