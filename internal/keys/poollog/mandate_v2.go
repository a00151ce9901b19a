package poollog

import "github.com/splitkey/splitkey/internal/keys/manifest"

// mandateV2 is a mandate of version 2, which names no dropped sharings. It never changes again, so its Order must be
// copied before that changes. Each mandate that fits is still written so, since earlier builds stop at any other.
type mandateV2 struct {
	Pool       manifest.Digest     `codec:"1,pool_id"`
	Previous   manifest.Digest     `codec:"2,previous_mandate"`
	Order      Order               `codec:"3,order"`
	Signatures []GuardianSignature `codec:"4,signatures,unsigned"`
}

func mandateFromV2(old mandateV2) Mandate {
	return Mandate{Pool: old.Pool, Previous: old.Previous, Order: old.Order, Signatures: old.Signatures}
}

func mandateToV2(m Mandate) (_ mandateV2, fits bool) {
	return mandateV2{m.Pool, m.Previous, m.Order, m.Signatures}, len(m.Dropped) == 0
}
