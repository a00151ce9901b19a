package engine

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
	Validator *cluster.Validator
	Root      duty.Root      // the signing root
	Trusted   []tbls.Partial // checked only if their sum is wrong
	Suspect   []tbls.Partial // from members that sent a bad one lately: checked first, used last
	Again     bool           // it is not the first for this duty, and must not be handed back
}

// Combined answers a Combine.
type Combined struct {
	Duty      duty.Duty
	Signature *tbls.Signature // nil if too few partials were good
	Bad       []int           // the x of each partial found to be bad

	// HandedBack says that nothing was checked: while the job was queued, one of its trusted members was caught.
	HandedBack bool
}

// Combiner does Combines. It shares nothing with the engine, so it can have a goroutine of its own.
type Combiner struct {
	root   duty.Root
	digest *tbls.Digest         // of root
	caught []cluster.OperatorID // with a bad partial on root
}

// Run answers each job, in order. Neighbours with the same root share one pairing check.
func (c *Combiner) Run(jobs []Combine) (results []Combined) {
	for len(jobs) > 0 {
		if c.digest == nil || c.root != jobs[0].Root {
			*c = Combiner{root: jobs[0].Root, digest: tbls.Hash(jobs[0].Root[:])}
		}
		same := 1
		for same < len(jobs) && jobs[same].Root == c.root {
			same++
		}
		results, jobs = append(results, c.runBatch(jobs[:same])...), jobs[same:]
	}
	return results
}

func (c *Combiner) runBatch(jobs []Combine) []Combined {
	results := make([]Combined, len(jobs))
	var hopeful []int
	var claims []tbls.Claim
	for i, job := range jobs {
		results[i].Duty = job.Duty
		if c.handBack(job, &results[i]) {
			continue
		}
		if partials := c.sift(job, &results[i], slices.Clone(job.Trusted), job.Suspect); partials != nil {
			hopeful, claims = append(hopeful, i), append(claims, job.claim(partials))
		}
	}
	for k, valid := range tbls.VerifyBatch(c.digest, claims) {
		job, result, claim := jobs[hopeful[k]], &results[hopeful[k]], claims[k]
		if !valid && !c.handBack(job, result) {
			result.Bad = nil
			if partials := c.sift(job, result, nil, slices.Concat(job.Trusted, job.Suspect)); partials != nil {
				claim = job.claim(partials)
				valid = tbls.Verify(claim.Key, c.digest, claim.Signature)
			}
		}
		if valid {
			result.Signature = &claim.Signature
		}
	}
	return results
}

// handBack spares the queue behind a liar's first bad partial, where each job would take five pairings to find it again.
func (c *Combiner) handBack(job Combine, result *Combined) bool {
	result.HandedBack = !job.Again && slices.ContainsFunc(job.Trusted, func(p tbls.Partial) bool {
		return slices.Contains(c.caught, job.Validator.Operators[p.X-1])
	})
	return result.HandedBack
}

// sift adds to good the candidates that check, and returns a threshold of partials or nil.
func (c *Combiner) sift(job Combine, result *Combined, good, candidates []tbls.Partial) []tbls.Partial {
	threshold := job.Validator.Committee().Threshold()
	for _, p := range candidates {
		switch {
		case len(good) >= threshold:
		case tbls.Verify(job.Validator.Shares[p.X-1], c.digest, p.Point.Compress()):
			good = append(good, p)
		default:
			result.Bad = append(result.Bad, p.X)
			if id := job.Validator.Operators[p.X-1]; !slices.Contains(c.caught, id) {
				c.caught = append(c.caught, id)
			}
		}
	}
	if len(good) < threshold {
		return nil
	}
	return good[:threshold]
}

// claim sums the partials. If one is no curve point, the claim is simply false.
func (job Combine) claim(partials []tbls.Partial) tbls.Claim {
	signature, _ := tbls.Combine(partials)
	return tbls.Claim{Key: job.Validator.PublicKey, Signature: signature}
}
