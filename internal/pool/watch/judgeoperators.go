package watch

import (
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// mostBackupMinutes is a century. Some more would not fit a duration.
const mostBackupMinutes = 100 * 365 * 24 * 60

func (j *judge) judgeOperators() {
	for id, operator := range j.operators {
		s := j.speakers[id]
		if s.Word == nil {
			operator.Trouble = silent.cause // for one with no seat; the others' is set below
			continue
		}
		if s.halt != nil {
			operator.Trouble = s.halt.cause
		}
		operator.Release = s.Release
		if s.Release != buildinfo.Version() {
			j.findings.add(otherRelease, subject{id, "runs release " + s.Release})
		}
		if s.Condition != nil {
			j.noteProblems(id, s.Condition)
			operator.Rehearsed = slices.DeleteFunc(duty.ForkNames(), func(fork string) bool { return !slices.Contains(s.Condition.Rehearsed, fork) })
		}
		if c := s.Condition; c != nil && c.Backup.IsKnown() {
			operator.Backup, operator.BackupAge = c.Backup, time.Duration(min(c.BackupMinutes, mostBackupMinutes))*time.Minute
		}
	}
	isBehind := func(o Operator) bool { return o.Release != buildinfo.Version() }
	if j.Roster.Log.AdmitsOldReaders && !slices.ContainsFunc(j.report.Operators, isBehind) {
		j.findings.add(upgradeDue, subject{text: "the log has not been upgraded"})
	}
	for _, shared := range j.Roster.Shared {
		j.findings.add(sharedCause, subject{text: shared.String()})
	}
	for id, operator := range j.operators {
		most := 0
		for _, k := range catalogue {
			if seats := j.troubles[trouble{id, k}]; seats > most {
				most = seats
				operator.Trouble = k.cause
			}
		}
	}
	slices.SortFunc(j.report.Operators, func(a, b Operator) int {
		missed := func(o Operator) float64 { return float64(o.VotesMissed) / float64(max(1, o.VotesOwed)) }
		return cmp.Or(b.Stopped-a.Stopped, b.Failing-a.Failing, cmp.Compare(b.Trouble, a.Trouble),
			cmp.Compare(missed(b), missed(a)), cmp.Compare(a.ID, b.ID))
	})
}

// noteProblems notes what an operator says will cost something later.
func (j *judge) noteProblems(id cluster.OperatorID, c *keyapi.Condition) {
	if j.epoch != nil && c.FencedSince != 0 && c.FencedSince >= *j.epoch {
		j.report.VouchFrom = *j.epoch + 1
	}
	texts := map[*kind]string{}
	for name, k := range problemKinds {
		if slices.Contains(c.Problems, name) {
			texts[k] = ""
		}
	}
	if c.UnusedShares > 0 {
		texts[unusedShares] = ""
	}
	if c.UnknownForkAt != 0 && !slices.Contains(c.Halts, string(atUnknownFork.cause)) {
		date := time.Unix(int64(c.UnknownForkAt), 0).UTC().Format(time.DateTime)
		texts[forkAhead] = "runs a release that does not sign for the fork of " + date + " UTC"
	}
	for k, text := range texts {
		j.findings.add(k, subject{id, text})
	}
}
