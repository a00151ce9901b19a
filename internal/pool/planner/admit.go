package planner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Refusal says why a validator gets no move.
type Refusal struct {
	ValidatorID manifest.Digest
	Reason      error
}

// Why a validator cannot be reshared now.
var (
	// ErrUnderWay passes: the command waits for that certificate, and plans again.
	ErrUnderWay = errors.New("its last change has no certificate yet: run the command again once it has")
	ErrOpenStop = errors.New("it was not reshared, since its stop is open: finish that with `splitkey pool stop`, " +
		"or withdraw it with `splitkey pool discard`")
	ErrStalledStop = errors.New("it was not reshared, since its stop is unfinished. Its members keep their shares, " +
		"and may sign: run `splitkey pool stop` again")
	ErrOpenImport = errors.New("its import is unfinished: run `splitkey pool import` again")
	ErrImportLost = errors.New("too few of its members hold a share since its last import: run `splitkey pool import` again")
	ErrSharesLost = errors.New("too few of its members hold a share of any generation")
)

// Admit is the one gate before a mandate to reshare a validator. The key must have been surveyed.
//
// A validator whose members are only silent passes. Its dealing then fails, and names them.
func (p Pool) Admit(v *validator) error {
	k := p.Keys[v.ValidatorID]
	switch {
	case v.Halted:
		return poolstate.ErrHalted
	case v.Stopped():
		return ErrStalledStop
	case v.Stopping():
		return ErrOpenStop
	case v.Open != nil && v.Open.Kind == poolstate.Import:
		return ErrOpenImport
	case k == nil || k.NextGeneration() != v.NextGeneration() || k.AwaitsCertificate():
		return ErrUnderWay
	case k.HasLost(k.Last()) && len(k.Dealers()) == 0 && v.Imported():
		return ErrImportLost
	case k.HasLost(k.Last()) && len(k.Dealers()) == 0:
		return ErrSharesLost
	}
	retired := slices.IndexFunc(v.Members(), func(id cluster.OperatorID) bool { return p.Log.Retired[id] })
	if v.GivenUp && retired >= 0 {
		return fmt.Errorf("it was given up, and %s has been retired since: "+
			"admit that operator again with `splitkey pool add`, or exit the validator", p.Operators[v.Members()[retired]].Name)
	}
	return nil
}
