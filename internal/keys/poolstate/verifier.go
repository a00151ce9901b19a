package poolstate

import (
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// Verifier says how a reader checks the proofs of switches, which changes no verdict. With none, it uses one core.
type Verifier struct {
	Cores int
	// Remembers spares a command a second check: it tries each record before it pays, and folds it afterwards.
	Remembers bool

	held sync.Map // by a hash of the proof and of all its statements
}

// VerifiedBy returns the same state with another verifier, which all states that follow from it have too.
func (s *State) VerifiedBy(verifier *Verifier) *State {
	next := s.clone()
	next.verifier = verifier
	return next
}

// holds reports whether a proof is the sum of each key's signature on its statement, which names that key.
func (v *Verifier) holds(keys []tbls.PublicKey, statements [][]byte, proof tbls.Signature) bool {
	if v == nil {
		v = new(Verifier)
	}
	name := sha256.Sum256(append(slices.Concat(statements...), proof[:]...))
	if _, known := v.held.Load(name); known {
		return true
	}
	holds := tbls.VerifyAggregate(v.Cores, keys, proofDomain, statements, proof)
	if holds && v.Remembers {
		v.held.Store(name, nil)
	}
	return holds
}
