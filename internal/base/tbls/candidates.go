package tbls

import (
	"crypto/rand"

	blst "github.com/supranational/blst/bindings/go"
)

// Candidate is a signature that has yet to be checked against its key. Neither is compressed. The zero value never passes.
type Candidate struct {
	key       blst.P1Affine
	signature blst.P2Affine
}

// candidateOf takes a key of a sharing. Those were checked when they were dealt, so it skips the costly check of the subgroup.
func candidateOf(key PublicKey, signature *blst.P2Affine) (c Candidate) {
	if signature == nil || c.key.Uncompress(key[:]) == nil {
		return Candidate{}
	}
	c.signature = *signature
	return c
}

// Signature returns what is to be checked.
func (c *Candidate) Signature() Signature { return Signature(c.signature.Compress()) }

func (c *Candidate) isFinite() bool {
	return c.key != blst.P1Affine{} && c.signature != blst.P2Affine{}
}

// A checker sets valid[i] if candidate i passes a pairing check.
type checker func(valid []bool, d *Digest, candidates []Candidate)

func checkWithBlst(valid []bool, d *Digest, candidates []Candidate) {
	for i := range candidates {
		valid[i] = pairs(&candidates[i].key, d, &candidates[i].signature)
	}
}

// Check answers as Verify would for each candidate.
func Check(d *Digest, candidates []Candidate) []bool {
	finite := make([]bool, len(candidates))
	for i := range candidates {
		finite[i] = candidates[i].isFinite()
	}
	return narrow(finite, candidates, func(candidates []Candidate) []bool {
		check, few := checker(checkWithBlst), 1
		if hasLanes {
			check, few = checkInLanes, 2
		}
		sift := func(candidates []Candidate) []bool { return check.sift(d, candidates, few) }
		if hasLanes && len(candidates) <= few {
			return sift(candidates) // each by itself, with its subgroup
		}
		return narrow(signaturesInGroup(candidates), candidates, sift)
	})
}

// narrow puts the candidates that have passed so far to one more test. It changes and returns passed.
func narrow(passed []bool, candidates []Candidate, test func([]Candidate) []bool) []bool {
	left := make([]Candidate, 0, len(candidates))
	for i := range candidates {
		if passed[i] {
			left = append(left, candidates[i])
		}
	}
	verdicts := test(left)
	for i := range passed {
		if passed[i] {
			passed[i], verdicts = verdicts[0], verdicts[1:]
		}
	}
	return passed
}

// sift checks more than a few candidates as one sum, for which their signatures must lie in G2. If that fails, it sifts
// each eighth. With halves, a liar could make a batch cost two pairings for each candidate, and a sum on every level.
func (check checker) sift(d *Digest, candidates []Candidate, few int) []bool {
	const parts = 8
	valid := make([]bool, len(candidates))
	if len(candidates) > few {
		if check(valid, d, []Candidate{weightedSum(candidates)}); valid[0] {
			for i := range valid {
				valid[i] = true
			}
			return valid
		}
	}
	if len(candidates) <= 2*parts {
		check(valid, d, candidates)
		return valid
	}
	size := max(parts, (len(candidates)+parts-1)/parts)
	for from := 0; from < len(candidates); from += size {
		copy(valid[from:], check.sift(d, candidates[from:min(from+size, len(candidates))], few))
	}
	return valid
}

// weightedSum takes random weights, so that two forgeries cannot cancel out.
func weightedSum(candidates []Candidate) Candidate {
	const weightBits = 64
	weights := make([]byte, len(candidates)*weightBits/8)
	_, _ = rand.Read(weights) // documented never to fail
	keys, signatures := make(blst.P1Affines, len(candidates)), make(blst.P2Affines, len(candidates))
	for i, c := range candidates {
		keys[i], signatures[i] = c.key, c.signature
	}
	return Candidate{*keys.Mult(weights, weightBits).ToAffine(), *signatures.Mult(weights, weightBits).ToAffine()}
}
