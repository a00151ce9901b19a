package duty

import "fmt"

// Bulky is a value that is too large to vote on. A committee agrees on its outline,
// and its Bytes, the bulk, follow the outline from the member that proposed it.
type Bulky interface {
	Value
	// Outline has the same Message. It names the bulk by a digest, so no other bulk has the same outline.
	Outline() Outline
}

// Outline is the small value that stands for a Bulky one in consensus.
// Its Fits checks all that the signature commits a validator to, with no need of the bulk.
type Outline interface {
	Value
	// BulkSize returns the length that the outline claims for its bulk.
	BulkSize() int
}

// HasBulk reports whether a beacon node's values of this kind are Bulky.
func (k Kind) HasBulk() bool { return kinds[k].parseBulk != nil }

// ParseBulk reads a Bulky value from untrusted bytes, and may keep them.
func ParseBulk(k Kind, b []byte) (Bulky, error) {
	if !k.HasBulk() {
		return nil, fmt.Errorf("%v has no bulk", k)
	}
	return kinds[k].parseBulk(b)
}

// ForConsensus returns what a committee agrees on: a Bulky value's outline, and any other value itself.
func ForConsensus(v Value) Value {
	if bulky, ok := v.(Bulky); ok {
		return bulky.Outline()
	}
	return v
}
