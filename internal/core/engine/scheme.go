package engine

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// scheme is the part of a task that depends on the kind of signature.
// The agreement, the signer, the choice of collectors and the submission are the same for all.
type scheme interface {
	// prepare does what can be done before the signer is asked. It is called each time that the task advances.
	prepare(*Engine, *task)
	// request returns what to ask the signer for a set's partial, once that is known.
	request(*task, *partialSet, duty.Duty) (_ slashing.SignRequest, ready bool)
	// release sends the partials that the signer has made, and gives them to our own collector.
	release(*Engine, *task, []*slashing.SignResult)
	// lacking returns the members whose partials an incomplete set is still without.
	lacking(*partialSet) []cluster.OperatorID
}

func schemeOf(rules *duty.Rules) scheme {
	if rules.HashBased {
		return newLeafScheme()
	}
	return blsScheme{}
}

// blsScheme is threshold BLS.
type blsScheme struct{}

func (blsScheme) prepare(*Engine, *task) {}

func (blsScheme) request(t *task, _ *partialSet, d duty.Duty) (_ slashing.SignRequest, ready bool) {
	return slashing.SignRequest{Duty: d, Message: t.Message}, true
}

func (blsScheme) release(e *Engine, t *task, results []*slashing.SignResult) {
	signatures := make([]wire.PartialSignature, len(results))
	for i, r := range results {
		signatures[i] = wire.PartialSignature{
			Validator: r.Duty.Validator, Point: r.Partial,
			Basis: wire.BasisOf(r.SigningRoot, r.Sharing.Shares[r.Sharing.X(e.Self)-1]),
		}
		e.collect(t, t.partialSets[r.Duty.Validator], e.Self, r.Partial)
	}
	for chunk := range slices.Chunk(signatures, wire.MaxItems) {
		e.step.Broadcast(t.recipients(), &wire.Partials{Instance: t.ID, Message: t.Message, Signatures: chunk})
	}
}

// isComplete reports whether a set has its whole signature, of either scheme.
func (set *partialSet) isComplete() bool { return set.signature != nil || set.leafSignature != nil }

// signed returns the duty of a complete set as done.
func (set *partialSet) signed(value duty.Value) duty.Signed {
	signed := duty.Signed{Duty: set.duty, Message: set.message, Value: value, LeafSignature: set.leafSignature}
	if set.signature != nil {
		signed.Signature = *set.signature
	}
	return signed
}
