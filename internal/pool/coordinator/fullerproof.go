package coordinator

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Members that have ended the check of an earlier import heed only a proved history. So an import that brings more
// history is not done until the log has a proof of it.

// bringsHistory reports whether an import has history that an earlier one of its key lacks.
func (j *job) bringsHistory(log *poollog.State) bool {
	lacksIt := func(earlier manifest.ImportName) bool { return !earlier.LowWatermark.Covers(j.given) }
	return j.secret != nil && slices.ContainsFunc(log.Imports(j.ticket), lacksIt)
}

// mustProve reports whether an import's proof is worth shutting earlier builds out, and the key can do without them.
func (p *Pool) mustProve(log *poollog.State, j *job) bool {
	return j.bringsHistory(log) && p.report.EnoughReadProofs(log.Witnesses.IDs()) &&
		p.report.EnoughReadProofs(log.Validators[j.ticket].Generations[0].Members)
}

// lacksProof is false once the log has a later generation, which ends what first shares may sign.
func (j *job) lacksProof(log *poollog.State) bool {
	return j.bringsHistory(log) && len(log.Validators[j.ticket].Generations) == 1 &&
		!log.ProvedHistory(j.ticket).Covers(j.given)
}

var errHistoryUnproved = errors.New("the pool's log has no proof of this history, so members that go back to a backup " +
	"could sign under it; import it again when 2f+1 of its members and 2f+1 witnesses are upgraded and answer")

// proveHistories logs the watermark of some certified imports again, with the proof that it lacks, or fails their jobs.
// It comes after the members have the certificate, which guards the history better than nothing does.
func (a *attempt) proveHistories(jobs []*job) {
	jobs = filter(jobs, func(j *job) bool { return j.lacksProof(a.State()) })
	a.appendWatermarks(jobs, func(j *job, _ *validator) (poollog.Outcome, bool) {
		log := a.State()
		return poollog.OutcomeOf(&j.certificate.Sharing, j.certificate.LowWatermark),
			j.lacksProof(log) && (log.HasProofs || a.mustProve(log, j))
	})
	a.spreadTo(jobs)
	for _, j := range jobs {
		if j.err == nil && j.lacksProof(a.State()) {
			j.fail(errHistoryUnproved)
		}
	}
}
