package sim

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// curveCache remembers the results of curve arithmetic, which every member would otherwise repeat.
type curveCache struct {
	domains    *duty.Chain
	digests    map[duty.Root]*tbls.Digest
	combiner   *signing.Combiner
	genuine    map[tbls.Partial]partialOrigin // made by a signer
	signatures map[subject]tbls.Signature     // verified
}

// subject is a signing root, and whose signature on it is meant.
type subject struct {
	validator duty.ValidatorIndex
	root      duty.Root
}

// partialOrigin is what a partial signs, and with a share of which generation.
type partialOrigin struct {
	subject
	generation uint32
}

func newCurveCache(c *duty.Chain) curveCache {
	return curveCache{c, map[duty.Root]*tbls.Digest{}, new(signing.Combiner), map[tbls.Partial]partialOrigin{}, map[subject]tbls.Signature{}}
}

func (a *curveCache) subjectOf(v duty.ValidatorIndex, m duty.Message) subject {
	return subject{v, a.domains.SigningRoot(m)}
}

// combine is a Combiner's work. Any threshold of genuine partials gives the same signature, so that is worked out once.
func (a *curveCache) combine(job signing.Combine) signing.Combined {
	about := subject{job.Validator.Index, job.Root}
	partials := slices.Concat(job.Trusted, job.Suspect)
	doubtful := func(p tbls.Partial) bool { return a.genuine[p] != partialOrigin{about, job.Validator.Generation} }
	signature, known := a.signatures[about]
	if known && len(partials) >= job.Validator.Committee().Threshold() && !slices.ContainsFunc(partials, doubtful) {
		return signing.Combined{Duty: job.Duty, Message: job.Message, Signature: &signature}
	}
	result := a.combiner.Run([]signing.Combine{job})[0]
	if result.Signature != nil {
		a.signatures[about] = *result.Signature
	}
	return result
}

func (a *curveCache) digest(root duty.Root) *tbls.Digest {
	if a.digests[root] == nil {
		a.digests[root] = tbls.Hash(root[:])
	}
	return a.digests[root]
}

func (a *curveCache) verify(v *cluster.Validator, m duty.Message, signature tbls.Signature) bool {
	about := a.subjectOf(v.Index, m)
	if known, ok := a.signatures[about]; ok {
		return signature == known
	}
	valid := tbls.Verify(v.PublicKey, a.digest(about.root), signature)
	if valid {
		a.signatures[about] = signature
	}
	return valid
}
