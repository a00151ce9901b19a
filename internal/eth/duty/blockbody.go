package duty

import "fmt"

// Outlined is a value that is too large to vote on. A committee agrees on its outline,
// and its Bytes, the block body, follow the outline from the member that proposed it.
type Outlined interface {
	Value
	// Outline has the same Message. It names the block body by a digest, so no other block body has the same outline.
	Outline() Outline
}

// Outline is the small value that stands for a Outlined one in consensus.
// Its Fits checks all that the signature commits a validator to, with no need of the block body.
type Outline interface {
	Value
	// BodySize returns the length that the outline claims for its block body.
	BodySize() int
}

// HasBody reports whether a beacon node's values of this kind are Outlined.
func (k Kind) HasBody() bool { return kinds[k].parseBody != nil }

// ParseBody reads a Outlined value from untrusted bytes, and may keep them.
func ParseBody(k Kind, b []byte) (Outlined, error) {
	if !k.HasBody() {
		return nil, fmt.Errorf("%v has no block body", k)
	}
	return kinds[k].parseBody(b)
}

// ForConsensus returns what a committee agrees on: a Outlined value's outline, and any other value itself.
func ForConsensus(v Value) Value {
	if outlined, ok := v.(Outlined); ok {
		return outlined.Outline()
	}
	return v
}
