package signing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Combine is the work of turning partials into a signature that a pairing has checked.
// It is too slow to hold up the votes, so the driver gives it to a Combiner.
type Combine struct {
	Duty      duty.Duty
	Message   duty.Message
	Validator *cluster.Validator
	Root      duty.Root      // the signing root
	Trusted   []tbls.Partial // checked one by one only if they combine to a wrong signature
	Suspect   []tbls.Partial // from members that sent a bad one lately: checked first, used last
	Again     bool           // an earlier Combine for this duty has come back, so this one must not be handed back
	Trial     bool           // only the one Suspect partial is to be checked
	Alone     bool           // every other collector is silent or a suspect, so the duty is likely to depend on this job
}

// Combined answers a Combine.
type Combined struct {
	Duty      duty.Duty
	Message   duty.Message    // the job's. A task may have taken up another since
	Signature *tbls.Signature // nil if too few partials were good
	Bad       []int           // the x of each partial found to be bad

	Trial bool // as in the job

	// HandedBack says that nothing was checked: while the job was queued, one of its trusted members was caught.
	HandedBack bool
}

func (Combine) IsAction() {}
func (Combined) IsEvent() {}

// Combiner does Combines. It shares nothing with the engine, so it can have a goroutine of its own.
type Combiner struct {
	root   duty.Root
	digest *tbls.Digest         // of root
	caught []cluster.OperatorID // the members that sent a bad partial on root
}

// Run answers each job, in order. Neighbours with the same root share one pairing check.
func (c *Combiner) Run(jobs []Combine) (results []Combined) {
	for len(jobs) > 0 {
		if c.digest == nil || c.root != jobs[0].Root {
			*c = Combiner{root: jobs[0].Root, digest: tbls.HashRoot(jobs[0].Root)}
		}
		same := 1
		for same < len(jobs) && jobs[same].Root == c.root {
			same++
		}
		results = append(results, c.runBatch(jobs[:same])...)
		jobs = jobs[same:]
	}
	return results
}

func (c *Combiner) runBatch(jobs []Combine) []Combined {
	results := make([]Combined, len(jobs))
	var hopeful []int
	var candidates []tbls.Candidate
	for i, job := range jobs {
		results[i].Duty, results[i].Message, results[i].Trial = job.Duty, job.Message, job.Trial
		if c.shouldHandBack(job) {
			results[i].HandedBack = true
			continue
		}
		candidate, bad, enough := job.Validator.PublicShares().Propose(c.digest, job.Trusted, job.Suspect)
		c.noteBad(job, &results[i], bad)
		if enough {
			hopeful = append(hopeful, i)
			candidates = append(candidates, candidate)
		}
	}
	for k, valid := range tbls.Check(c.digest, candidates) {
		job := jobs[hopeful[k]]
		result := &results[hopeful[k]]
		switch {
		case valid:
			result.Signature = new(candidates[k].Signature())
		case c.shouldHandBack(job):
			result.HandedBack = true
		default:
			partials := slices.Concat(job.Trusted, job.Suspect)
			signature, bad := job.Validator.PublicShares().Recover(c.digest, nil, partials)
			result.Signature = signature
			c.noteBad(job, result, bad)
		}
	}
	return results
}

// shouldHandBack reports whether one of a job's trusted members has since been caught with a bad partial.
// Such a job goes back unchecked.
// Otherwise each job in the queue would take five pairings to find the same Byzantine member again.
func (c *Combiner) shouldHandBack(job Combine) bool {
	return !job.Again && slices.ContainsFunc(job.Trusted, func(p tbls.Partial) bool {
		return slices.Contains(c.caught, job.Validator.Operators[p.X-1])
	})
}

// noteBad reports the bad partials of a job, and remembers their senders.
func (c *Combiner) noteBad(job Combine, result *Combined, bad []int) {
	result.Bad = bad
	for _, x := range bad {
		if id := job.Validator.Operators[x-1]; !slices.Contains(c.caught, id) {
			c.caught = append(c.caught, id)
		}
	}
}
