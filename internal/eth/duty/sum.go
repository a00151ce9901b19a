package duty

import (
	"errors"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// ErrFalseSum says that the signature in an aggregate or a contribution is not that of the voters whom it names.
var ErrFalseSum = errors.New("its summed signature is not that of the voters whom it names")

// Sum is what an aggregate or a contribution claims: that some members of a committee have signed one message.
type Sum struct {
	Message   Message // an Attestation or a SyncMessage
	Slot      Slot
	Committee uint64 // the beacon committee, or the sync committee's subnet
	Length    int    // of that committee
	Positions []int  // of the voters
	Signature tbls.Signature
}

// SumOf returns the claim of an aggregate or a contribution. Other values make none.
func SumOf(value Value) (_ Sum, sums bool) {
	switch v := value.(type) {
	case Aggregate:
		votes := v.Spec().Aggregate
		bits := votes.AggregationBits
		return Sum{v.Data, v.Data.Slot, v.committee, int(bits.Len()), bits.BitIndices(), tbls.Signature(votes.Signature)}, true
	case Contribution:
		votes := v.Spec().Contribution
		bits := votes.AggregationBits
		return Sum{v.Data, v.Data.Slot, v.Subnet, int(bits.Len()), bits.BitIndices(), tbls.Signature(votes.Signature)}, true
	}
	return Sum{}, false
}
