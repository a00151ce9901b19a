package txmss

// Reseated returns our secrets for a generation in which another seat has a new holder.
//
// The leaver and a later liar have all of the old coin and veil keys between them. So each new key also depends on the
// mask key that the changed seat and that key's own seat both lack. Two of the members that stay can compute it, with no
// word to each other. So no liar can hold them up, and a restored member finds the same keys again.
func (s *Secrets) Reseated(changed Seat, generation uint32) *Secrets {
	renew := func(old Keys) Keys {
		renewed := Keys{}
		for lacking, key := range old {
			mask := s.Masks[lacking|1<<changed] // zero for the key that the changed seat has never had
			renewed[lacking] = key.derive("reseat", mask[:], number(generation))
		}
		return renewed
	}
	return &Secrets{s.Seat, s.Masks, renew(s.Coins), renew(s.Veils)}
}

// For returns those of our secrets that another seat has too.
func (s *Secrets) For(seat Seat) *Secrets {
	return &Secrets{seat, s.Masks.heldBy(seat), s.Coins.heldBy(seat), s.Veils.heldBy(seat)}
}

// Prove answers a challenge with the keys that two seats have in common. Nothing signs for such a proof.
// It names the prover, so that nobody can pass our own answer back to us.
func (k Keys) Prove(prover, verifier Seat, challenge [32]byte) (proof [32]byte) {
	for lacking := range Seats(1 << Members) {
		if key, held := k[lacking]; held && !lacking.has(prover) && !lacking.has(verifier) {
			proof = key.derive("proof", proof[:], []byte{byte(prover), byte(verifier)}, challenge[:])
		}
	}
	return proof
}
