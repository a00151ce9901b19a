package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Rule is a way for a run to fail.
type Rule int

// The rules: the first six as the scenario format numbers them.
const (
	Slashable Rule = iota + 1
	DoublePartial
	UnsafeRelease
	Liveness
	WrongHead
	KeysAndRecord
	UnsyncedRelease   // a partial that its sender's store, as found after a kill, does not cover
	Crash             // an operator stopped by itself
	WrongBlock        // a block or a registration that pays another than the fee recipient, or lacks the graffiti
	BlindSigning      // under an unknown fork, or on a node that is syncing or optimistic
	Overlap           // a share signed in an epoch of another generation
	WrongTarget       // an attestation names another target than the chain's
	WrongSource       // likewise for the source
	UnrevealedPayload // under 99% of the self-built envelopes came in time
	LostFees          // the pool earned much less than its honest members were offered
	ReusedLeaf        // two uses of one leanXMSS leaf could each reach a threshold
	WrongLeaf         // a partial at a leaf that is not its duty's, or that an earlier process may have used
	ExitedStake       // Izar exited a validator whose stake no consolidation had moved
	LateSubmission    // an honest member sent its node a signature after the deadline
	WrongSignature    // an honest member sent its node a signature that does not verify
)

func (r Rule) String() string {
	return map[Rule]string{
		Slashable: "Slashable", DoublePartial: "Double partial", UnsafeRelease: "Unsafe release", Liveness: "Liveness",
		WrongHead: "Wrong head", KeysAndRecord: "Keys and record", UnsyncedRelease: "Unsynced release", Crash: "Crash",
		WrongBlock: "Wrong block", BlindSigning: "Blind signing", Overlap: "Overlap", WrongTarget: "Wrong target",
		WrongSource: "Wrong source", UnrevealedPayload: "Unrevealed payload", LostFees: "Lost fees",
		ReusedLeaf: "Reused leaf", WrongLeaf: "Wrong leaf", ExitedStake: "Exited stake",
		LateSubmission: "Late submission", WrongSignature: "Wrong signature",
	}[r]
}

// Finding is one breach of a rule.
type Finding struct {
	Rule     Rule
	Sentence string
}

// Result is the judgement of a record that could be read.
type Result struct {
	Report   record.Report
	Findings []Finding // in order of rule
	Missed   []string  // the first few eligible duties that did not land, each with its committee's faults
	Outcomes []Outcome // in order of slot
	// OddTargets tells of each vote in an epoch's first slot whose target is neither that slot's block nor the one before.
	// The scenario format has no rule on them, so they are no findings.
	OddTargets []string
	// ExtraOutcomes is Outcomes for the sync messages, aggregates and contributions. A Miss here has no details.
	ExtraOutcomes []Outcome
	Bites         Bites

	// What was run.
	Scenario *scenario.Scenario
	Cluster  *record.Cluster
	Faults   scenario.Faults
}

// Held reports whether every promise held.
func (r *Result) Held() bool { return len(r.Findings) == 0 }

// Judge audits the record in dir, and writes nothing. An error means that
// the record could not be read; a broken promise is a finding in the Result.
func Judge(dir string) (*Result, error) {
	r, err := load(dir)
	if err != nil {
		return nil, fmt.Errorf("the record in %s cannot be judged: %w", dir, err)
	}
	r.checkUnknownFork()
	r.verifySignatures()
	r.checkKeys()
	r.checkCrossings()
	r.checkDutiesOwed()
	r.checkAgainstScenario()
	for _, v := range r.validators {
		r.checkSlashable(v)
		r.checkDoublePartials(v)
		r.checkCheckpoints(v)
		r.checkPartialsBehindSignatures(v)
		r.checkSubmissions(v)
		for _, p := range v.partials {
			r.checkRelease(v, p)
			r.checkStores(v, p)
			r.checkGeneration(v, p)
			r.checkNodeWasFit(v, p)
			r.checkLoan(v, p)
			r.countForgotten(p)
		}
	}
	r.judgeDuties()
	r.judgeExtras()
	r.judgeGloas()
	r.checkLeaves()
	for _, crash := range r.launcher.Crashes {
		r.find(Crash, "%s", crash)
	}
	return r.conclude(), nil
}

func (r *run) find(rule Rule, format string, args ...any) {
	r.result.Findings = append(r.result.Findings, Finding{rule, fmt.Sprintf(format, args...)})
}

func (r *run) conclude() *Result {
	result, report := r.result, &r.result.Report
	slices.SortStableFunc(result.Findings, func(a, b Finding) int { return cmp.Compare(a.Rule, b.Rule) })
	report.Run, report.Reasons, report.Verdict = r.launcher, Reasons(result.Findings), record.VerdictBroken
	if result.Held() {
		report.Verdict = record.VerdictHeld
	}
	if report.Duties > 0 {
		report.CPUMSPerDuty = 1000 * report.OperatorCPUS / float64(report.Duties)
	}
	if report.UnitMS > 0 {
		report.UnitsPerDuty = report.CPUMSPerDuty / report.UnitMS
	}
	return result
}
