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

// provesAtOnce reports whether that proof may come with the watermark. A witness of an earlier build cannot read such an
// entry, and the others may need its vote after a start. The import would then reach no member.
func (p *Pool) provesAtOnce(log *poollog.State, j *job) bool {
	return p.mustProve(log, j) && p.report.EachReadsProofs(log.Witnesses.IDs())
}

// lacksProof is for a job with a certificate. Beside one of the first shares, a later generation may have yet to start.
func (j *job) lacksProof(log *poollog.State) bool {
	return j.bringsHistory(log) && j.certificate.Generation == 0 && !log.ProvedHistory(j.ticket).Covers(j.given)
}

var errHistoryUnproved = errors.New("the pool's log has no proof of this history, so members that go back to a backup " +
	"could sign under it; import it again when its members and the witnesses are upgraded and answer")

// proveHistories logs the watermark of each certified import again, with the proof that it lacks, or fails its job.
// It comes last, so that the members have their certificates even if the witnesses can decide no entry with a proof.
func (r *runner) proveHistories(jobs []*job) {
	jobs = filter(jobs, func(j *job) bool { return j.certificate != nil && j.lacksProof(r.State()) })
	earlier := make([]error, len(jobs))
	for i, j := range jobs {
		earlier[i] = j.err
	}
	a := &attempt{runner: r, onlyProves: true}
	a.appendWatermarks(jobs, func(j *job, _ *validator) (poollog.Outcome, bool) {
		log, c := r.State(), j.certificate
		return poollog.OutcomeOf(&c.Sharing, c.LowWatermark),
			j.lacksProof(log) && c.LowWatermark.Covers(j.given) && (log.HasProofs || r.mustProve(log, j))
	})
	for i, j := range jobs {
		j.err = earlier[i]
		if j.err == nil && j.lacksProof(r.State()) {
			j.fail(errHistoryUnproved)
		}
	}
}
