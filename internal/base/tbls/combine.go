package tbls

import "slices"

// PublicShares is the public side of one sharing of a key.
type PublicShares struct {
	Key       PublicKey
	Shares    []PublicKey // Shares[x-1] belongs to the share at x
	Threshold int
}

// Propose picks a threshold of partials and combines them into a claim, which the caller must still verify.
// It takes the trusted partials unchecked, and fills up with suspects that pass a pairing check each.
// bad has the x of each suspect that failed its check. ok is false if too few partials are left.
func (s PublicShares) Propose(d *Digest, trusted, suspects []Partial) (claim Claim, bad []int, ok bool) {
	chosen := slices.Clone(trusted)
	for _, p := range suspects {
		switch {
		case len(chosen) >= s.Threshold:
		case Verify(s.Shares[p.X-1], d, p.Point.Compress()):
			chosen = append(chosen, p)
		default:
			bad = append(bad, p.X)
		}
	}
	if len(chosen) < s.Threshold {
		return Claim{}, bad, false
	}
	signature, _ := Combine(chosen[:s.Threshold]) // if a partial is no curve point, the claim is simply false
	return Claim{Key: s.Key, Signature: signature}, bad, true
}

// Recover is Propose with the claim verified. It returns nil if it has no valid signature.
func (s PublicShares) Recover(d *Digest, trusted, suspects []Partial) (_ *Signature, bad []int) {
	claim, bad, ok := s.Propose(d, trusted, suspects)
	if !ok || !Verify(s.Key, d, claim.Signature) {
		return nil, bad
	}
	return &claim.Signature, bad
}
