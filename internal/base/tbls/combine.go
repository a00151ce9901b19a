package tbls

import "slices"

// PublicShares is the public side of one sharing of a key.
type PublicShares struct {
	Key       PublicKey
	Shares    []PublicKey // Shares[x-1] belongs to the share at x
	Threshold int
}

// Propose picks a threshold of partials and combines them into a candidate, which the caller must still Check.
// It takes the trusted partials unchecked, and fills up with suspects that pass a pairing check each.
// bad has the x of each suspect that failed its check. ok is false if too few partials are left.
func (s PublicShares) Propose(d *Digest, trusted, suspects []Partial) (_ Candidate, bad []int, ok bool) {
	chosen := slices.Clip(trusted)
	for len(chosen) < s.Threshold && len(suspects) > 0 {
		needed := make([]Candidate, min(s.Threshold-len(chosen), len(suspects)))
		for i := range needed {
			needed[i] = candidateOf(s.Shares[suspects[i].X-1], suspects[i].Point.affine())
		}
		for i, valid := range Check(d, needed) {
			if valid {
				chosen = append(chosen, suspects[i])
			} else {
				bad = append(bad, suspects[i].X)
			}
		}
		suspects = suspects[len(needed):]
	}
	if len(chosen) < s.Threshold {
		return Candidate{}, bad, false
	}
	sum, err := combine(chosen[:s.Threshold])
	if err != nil {
		return Candidate{}, bad, true // a partial is no curve point, so the candidate is simply false
	}
	return candidateOf(s.Key, sum.ToAffine()), bad, true
}

// Recover is Propose with the candidate checked. It returns nil if it has no valid signature.
func (s PublicShares) Recover(d *Digest, trusted, suspects []Partial) (_ *Signature, bad []int) {
	candidate, bad, ok := s.Propose(d, trusted, suspects)
	if !ok || !Check(d, []Candidate{candidate})[0] {
		return nil, bad
	}
	return new(candidate.Signature()), bad
}
