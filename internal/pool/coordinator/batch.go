package coordinator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// NewValidator is one validator of a batch.
type NewValidator struct {
	ID        manifest.Digest      `json:"id"`
	PublicKey *tbls.PublicKey      `json:"pubkey"`  // nil until it is made
	Members   []cluster.OperatorID `json:"members"` // its first
	// Foreign says that a delegated key has ordered it from another folder, which may be a thief's.
	Foreign bool `json:"-"`

	terms mandate.Create // with no keys
}

// Batch returns the validators of a named batch, whether they are planned, mandated or made.
// With no name it returns all that are not made yet. The log must have been read.
func (p *Pool) Batch(name string) (batch []NewValidator) {
	state, c := p.State(), &command{Pool: p}
	for v := range state.Like(func(v *validator) bool { return name != "" || v.Newest() == nil }) {
		if v.Imported() || name != "" && !planner.InBatch(state.Pool, name, v.ValidatorID) {
			continue
		}
		one := NewValidator{ID: v.ValidatorID, Foreign: !c.mayFund(v)}
		if one.Foreign && name == "" {
			continue
		}
		one.terms = mandate.Create{Credentials: v.Credentials, Gwei: v.Gwei, Own: state.OwnPoliciesFrom(v.ValidatorID, 0)[0].Own}
		if first := v.Generation(0); first != nil {
			one.PublicKey, one.Members = &v.PublicKey, first.Members
		} else if v.Open != nil && v.Open.Kind == poolstate.Create {
			one.Members = v.Open.Members
		}
		batch = append(batch, one)
	}
	plan, err := p.folder.Plan()
	for _, key := range plan.Keys {
		// Create says what is wrong with a plan.
		if err == nil && state.Validator(key.ValidatorID) == nil && (name == "" || planner.InBatch(state.Pool, name, key.ValidatorID)) {
			batch = append(batch, NewValidator{ID: key.ValidatorID, Members: key.Members, terms: plan})
		}
	}
	return batch
}

// ErrOtherBatch says that a batch's name was used for other validators.
var ErrOtherBatch = errors.New("give these validators another --batch")

// PlannedAlready returns the batch that an earlier Plan has begun with the same request, or nil.
// A batch with no name counts only until it is made: after that, the same request asks for more.
func (p *Pool) PlannedAlready(sizes []int, named []cluster.OperatorID, options planner.ValidatorOptions) ([]NewValidator, error) {
	batch := p.Batch(options.Batch)
	if len(batch) == 0 {
		return nil, nil
	}
	terms, err := p.view().Terms(options)
	if err != nil {
		return nil, err
	}
	book, _ := p.Customers() // with no book, no customer matches
	isAsked := func(v NewValidator, size int) bool {
		if v.Foreign || v.terms.Credentials != terms.Credentials || v.terms.Gwei != terms.Gwei || v.terms.Own != terms.Own {
			return false
		}
		if v.PublicKey != nil { // its customer may have changed since, and a barred member may have been replaced
			return len(v.Members) == size || len(v.Members) == len(named)
		}
		isLeftOut := func(id cluster.OperatorID) bool { return slices.Contains(p.options.LeftOut, id) }
		fits := len(named) == 0 && len(v.Members) == size || slices.Equal(v.Members, slices.Sorted(slices.Values(named)))
		return fits && !slices.ContainsFunc(v.Members, isLeftOut) && book.Latest(v.ID) == customers.Canonical(options.Customer)
	}
	switch {
	case slices.EqualFunc(batch, sizes, isAsked):
		return batch, nil
	case options.Batch == "":
		return nil, nil // Plan says that another plan waits
	}
	return nil, fmt.Errorf("the batch %q has %d validators, which are not those asked for now: %w", options.Batch, len(batch), ErrOtherBatch)
}

// DepositFiles returns this folder's files of first deposits, oldest first.
func (p *Pool) DepositFiles() ([]deposits.File, error) { return deposits.Files(p.folder) }
