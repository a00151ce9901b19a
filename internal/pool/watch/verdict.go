package watch

import (
	"fmt"
)

// conclude gives the verdict. Only the last case says that all is well.
func (j *judge) conclude() {
	r := j.report
	able, of := r.CanSign()
	worst := Finding{Severity: Note}
	if len(r.Findings) > 0 {
		worst = r.Findings[0]
	}
	say := func(verdict Verdict, format string, args ...any) {
		r.Verdict = verdict
		r.Headline = fmt.Sprintf(format, args...)
	}
	canSign := fmt.Sprintf("%s of %s can sign", grouped(able), validators(of))
	switch {
	case r.Signing[Stopped] > 0:
		say(VerdictBad, "%s of %s cannot sign", grouped(r.Signing[Stopped]), validators(of))
	case worst.Severity == Critical && worst.Cause == silent.cause:
		say(VerdictBad, "%s of %s may have stopped, and too few members answer to tell", grouped(r.Signing[Unknown]), validators(of))
	case worst.Severity == Critical:
		say(VerdictBad, "%s", worst.Title)
	case r.Signing[Unknown] > 0:
		say(VerdictUnknown, "It is not known whether %s of %s can sign", grouped(r.Signing[Unknown]), validators(of))
	case r.blind():
		say(VerdictUnknown, "It is not known which validators the pool has")
	case r.Signing[Brink] > 0:
		say(VerdictLook, "One more failure could stop %s of %s", grouped(r.Signing[Brink]), validators(of))
	case r.has(noChain) || r.has(noRewards) || r.Status[StatusUnknown] > 0:
		say(VerdictUnknown, "%s, but it is not known whether they earn", canSign)
	case worst.Severity == Warning:
		say(VerdictLook, "%s, but something needs a look", canSign)
	case r.Status[Active]+r.Status[Exiting] == 0:
		say(VerdictLook, "No validator is active on the chain")
	case r.Votes == nil || r.Votes.Owed == 0:
		say(VerdictUnknown, "%s, and the chain has yet to pay for a vote", canSign)
	default:
		say(VerdictWell, "All is well: %s", canSign)
	}
}

func validators(n int) string {
	if n == 1 {
		return "1 validator"
	}
	return grouped(n) + " validators"
}

// grouped writes a count as 40,000.
func grouped(n int) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", grouped(n/1000), n%1000)
}
