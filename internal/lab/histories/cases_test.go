package histories

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/cheat"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

var (
	tallyFile = flag.String("tally", "", "a file with a line for each history; TestHistories adds to it")
	expected  = flag.Int("expect", 0, "how many histories the tally must have")
	// Reads the tally of the histories in which validators leave. Off, since the others have other cases. Turn it on
	// after `make leaving-histories`. Its gain was not measured: journal/evidence/leaving.md.
	leavingTally = flag.Bool("of-leaving", false, "the tally is that of TestHistoriesOfLeaving")
)

// The cases that a sweep must meet.
const (
	caseTwoCopies    = "pool: two copies run at once"
	caseThreeCopies  = "pool: three copies run at once"
	casePoolRestored = "pool: a copy is restored from a backup"
	caseStoreLost    = "pool: a copy loses its store"
	casePoolKilled   = "pool: a command is killed at any time"
	casePoolPauses   = "pool: a command stands still"

	caseVoidRecord = "log: a record is void"
	caseDropped    = "log: a reorg drops a switch"

	caseCheatHandsOver  = "cheat: hands over against the rules"
	caseCheatMisreports = "cheat: lies about what it holds"

	caseGone               = "operator: is gone for good"
	caseWrongClock         = "operator: has a wrong clock"
	caseClockAndNode       = "operator: has a wrong clock, and its node agrees"
	caseShareRestoredAway  = "operator: loses a share in a restore"
	caseLimitForgotten     = "operator: loses a signing limit in a restore"
	caseHandoverRefused    = "operator: says why it does not hand over"
	caseErased             = "operator: erases an old share"
	caseExecutionNode      = "operator: has a faulty execution node"
	caseFailsAfterHandover = "operator: fails just after its handover"
	caseFailsBeforeLimit   = "operator: crashes while it saves a signing limit"
	caseClearedByPlans     = "operator: is cleared by the plans of its peers"
	caseLinksCut           = "operator: hears no other"
	caseNoFinality         = "chain: has no finality"

	caseResharedSigns = "key: signs after a resharing"
	caseOwed          = "key: must sign once the faults end"
	caseOwedByImport  = "key: has lost its shares, and must sign after another import"
	caseSwitchEnded   = "key: has the certificate of its last switch once the faults end"
	caseNothingHangs  = "pool: must have nothing open in the end"
	caseNeedsCommands = "key: is stopped until commands bring it back"
	caseStranded      = "key: has lost over f listed members, and exits"
	caseLostToFaults  = "key: has lost its threshold to faults"
)

const (
	thePools    = "the pool's"
	anOperators = "an operator's"
)

func caseOfLie(whose string, l lie) string { return fmt.Sprintf("node: %s %s", whose, l) }

func caseOfTrick(trick string) string { return "cheat: " + trick }

func caseOfSuccess(task string) string { return "command: " + strings.Fields(task)[0] + " succeeds" }

func requiredCases() []string {
	if *leavingTally {
		return leavingCases()
	}
	cases := []string{
		caseTwoCopies, caseThreeCopies, casePoolRestored, caseStoreLost, casePoolPauses, casePoolKilled,
		caseDoneChecked, caseDepositChecked,
		caseStoreDamaged, caseVoidRecord, caseDropped, caseExecutionNode, caseFailsAfterHandover, caseFailsBeforeLimit,
		caseCheatHandsOver, caseCheatMisreports,
		caseGone, caseWrongClock, caseClockAndNode, caseShareRestoredAway, caseLimitForgotten, caseHandoverRefused,
		caseErased, caseClearedByPlans, caseLinksCut, caseNoFinality,
		caseResharedSigns, caseOwed, caseNeedsCommands, caseStranded, caseLostToFaults,
		caseOwedByImport, caseSwitchEnded, caseNothingHangs,
	}
	for _, kind := range taskKinds {
		cases = append(cases, caseOfSuccess(kind))
	}
	for _, trick := range cheat.Tricks() {
		cases = append(cases, caseOfTrick(trick))
	}
	for _, l := range lies {
		cases = append(cases, caseOfLie(thePools, l), caseOfLie(anOperators, l))
	}
	for _, step := range steps {
		for _, when := range []moment{before, after} {
			cases = append(cases, trap{poolCrash, when, step, 0}.String(), trap{operatorCrash, when, step, 0}.String())
		}
	}
	for _, step := range vaultSteps {
		cases = append(cases, trap{operatorCrash, writing, step, 0}.String())
	}
	return cases
}

// result is one line of the tally.
type result struct {
	Seed   uint64
	Failed bool
	Cases  []string
}

// addToTally appends with one write, so that many processes can share the file.
func addToTally(t *testing.T, r result) {
	if *tallyFile == "" {
		return
	}
	file := must(os.OpenFile(*tallyFile, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))
	t.Cleanup(func() { check(file.Close()) })
	must(file.Write(append(must(json.Marshal(r)), '\n')))
}

// TestTally ends a sweep. It prints in how many histories each case came up.
func TestTally(t *testing.T) {
	tier.RealTime(t)
	if *expected == 0 {
		t.Skip("make histories runs this")
	}
	counts := map[string]int{}
	seeds := map[uint64]bool{}
	var failed []uint64
	for line := range bytes.Lines(must(os.ReadFile(*tallyFile))) {
		var r result
		check(json.Unmarshal(line, &r))
		seeds[r.Seed] = true
		if r.Failed {
			failed = append(failed, r.Seed)
		}
		for _, name := range r.Cases {
			counts[name]++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%6d  %s\n", counts[name], name)
	}
	fmt.Printf("%6d  histories, of which %d failed\n", len(seeds), len(failed))
	if len(seeds) < *expected {
		t.Errorf("only %d of %d histories ran to their end", len(seeds), *expected)
	}
	if len(failed) > 0 {
		t.Errorf("these seeds failed: %v", slices.Sorted(slices.Values(failed)))
	}
	required := requiredCases()
	last := slices.Max(slices.Collect(maps.Keys(seeds)))
	if last >= firstRuledSeed {
		required = append(required, ruleCases...)
	}
	if last >= firstMixedSeed {
		required = append(required, caseCommitteeRestored, caseStraggler, caseHandoverDelayed, caseHistoryExported)
		required = slices.Concat(required, chainCases, thiefsCases(), edgeCases, twoPoolsCases)
	}
	if last >= firstDelegatedSeed {
		required = delegatesCases()
	}
	for _, name := range required {
		if counts[name] == 0 {
			t.Errorf("this case never came up: %s", name)
		}
	}
}
