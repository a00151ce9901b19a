package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// NewValidator is one validator of a batch.
type NewValidator struct {
	ID        manifest.Digest      `json:"id"`
	PublicKey *tbls.PublicKey      `json:"pubkey"`  // nil until it is made
	Members   []cluster.OperatorID `json:"members"` // its first
	// Foreign says that a delegated key has ordered it from another folder, which may be a thief's.
	Foreign bool `json:"-"`

	terms     mandate.Create // with no keys
	record    uint64         // the number of its last mandate's, if everOrdered has found it
	isGivenUp bool           // by `pool discard`; or the log has dropped it, and no order stands for it
}

// Batch returns the validators of a named batch, whether they are planned, mandated or made.
// With no name it returns all that are not made yet. The log must have been read.
func (p *Pool) Batch(name string) (batch []NewValidator) {
	state, c := p.State(), &command{Pool: p}
	for v := range state.Like(func(v *validator) bool { return name != "" || v.Newest() == nil }) {
		if v.Imported() || name != "" && !planner.InBatch(state.Pool, name, v.ValidatorID) || p.isOutranked(v) {
			continue
		}
		one := NewValidator{ID: v.ValidatorID, Foreign: !c.mayFund(v), isGivenUp: v.GivenUp}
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
		if err == nil && p.isLacking(key.ValidatorID) && (name == "" || planner.InBatch(state.Pool, name, key.ValidatorID)) {
			batch = append(batch, NewValidator{ID: key.ValidatorID, Members: key.Members, terms: plan})
		}
	}
	return batch
}

// ErrOtherBatch says that a batch's name was used for other validators.
var ErrOtherBatch = errors.New("give these validators another --batch")

// ErrGivenUp says that a batch can never be whole.
var ErrGivenUp = errors.New("order them anew under another --batch")

// wholeBatch is Batch for a name, with the validators that were mandated and have left the log undealt.
func (p *Pool) wholeBatch(name string) ([]NewValidator, error) {
	batch, isListed := p.Batch(name), map[manifest.Digest]bool{}
	for _, v := range batch {
		isListed[manifest.TryGroup(v.ID)] = true
	}
	isMissing := func(id manifest.Digest) bool {
		return !isListed[manifest.TryGroup(id)] && planner.InBatch(p.State().Pool, name, id)
	}
	if was, err := p.wasEverOrdered(isMissing); !was {
		return batch, err
	}
	ordered, err := p.everOrdered(name)
	return append(batch, filter(ordered, func(v NewValidator) bool { return isMissing(v.ID) })...), err
}

// everOrdered returns a batch's validators as their last mandates have them. A name is free again once the log has none
// of its validators. So a mandate from before that counts only while its own order stands, and no other terms take the name.
func (p *Pool) everOrdered(name string) (all []NewValidator, _ error) {
	orders, err := p.folder.Orders()
	if err != nil {
		return nil, err
	}
	isFree := true
	for event, err := range p.Events() {
		if err != nil {
			return nil, err
		}
		if event.Void != nil {
			continue
		}
		var ordered []NewValidator
		isOrdered := map[manifest.Digest]bool{}
		for _, key := range newKeysIn(event.Entry) {
			if !planner.InBatch(p.State().Pool, name, key.ValidatorID) {
				continue
			}
			one := NewValidator{ID: key.ValidatorID, Members: key.Members, terms: *event.Entry.Mandate.Create, record: event.After.Records}
			one.Foreign = event.After.Validator(one.ID).ByDelegate() && !p.hasOrdered(key, one.terms)
			one.isGivenUp = !one.Foreign && orders.For(one.ID) == nil
			ordered, isOrdered[manifest.TryGroup(one.ID)] = append(ordered, one), true
		}
		all = append(slices.DeleteFunc(all, func(v NewValidator) bool {
			return isOrdered[manifest.TryGroup(v.ID)] || isFree && len(ordered) > 0 && !v.isOnTerms(ordered[0].terms)
		}), ordered...)
		if isFree = !slices.ContainsFunc(all, func(v NewValidator) bool { return event.After.LeadingTry(v.ID) != nil }); isFree {
			all = filter(all, func(v NewValidator) bool { return !v.Foreign && !v.isGivenUp && v.record > orders.For(v.ID).After })
		}
	}
	return all, nil
}

func (v NewValidator) isOnTerms(terms mandate.Create) bool {
	return v.terms.Credentials == terms.Credentials && v.terms.Gwei == terms.Gwei && v.terms.Own == terms.Own
}

func newKeysIn(entry *poolstate.Entry) []mandate.NewKey {
	if entry.Mandate == nil || entry.Mandate.Create == nil {
		return nil
	}
	return entry.Mandate.Create.Keys
}

func checkNoneGivenUp(name string, batch []NewValidator) error {
	if count := len(filter(batch, func(v NewValidator) bool { return v.isGivenUp })); count > 0 {
		return fmt.Errorf("`splitkey pool discard` has given up %d of the %d validators of the batch %q, "+
			"or the log has dropped them and this folder has no order for them: %w", count, len(batch), name, ErrGivenUp)
	}
	return nil
}

// PlanOnce chooses a committee for each of the sizes, or takes the named one, and stores the plan. If an earlier call has
// begun the same batch, it returns that instead. A batch with no name counts only until it is made.
// The folder's delegation gives the fee recipient of an address that it lists.
func (p *Pool) PlanOnce(
	ctx context.Context, sizes []int, named []cluster.OperatorID, asked planner.ValidatorOptions,
) (_ []NewValidator, isNew bool, _ error) {
	if err := p.ReadForNewSeats(ctx); err != nil {
		return nil, false, err
	}
	if batch, err := p.plannedAlready(sizes, named, asked); err != nil {
		return batch, false, err
	} else if batch != nil {
		return batch, false, p.takeFlags(ctx, batch, len(named) == 0)
	}
	within, options, _ := p.WithinDelegation(0, asked) // the guardian can order what the delegation does not allow
	if len(named) > 0 {
		within, options.Committee = p, named
	}
	committees, err := within.ChooseCommittees(ctx, sizes, named)
	if err == nil {
		err = p.Plan(committees, options)
	}
	return p.Batch(asked.Batch), true, err
}

// plannedAlready returns the batch that an earlier Plan has begun with the same request, or nil.
func (p *Pool) plannedAlready(sizes []int, named []cluster.OperatorID, options planner.ValidatorOptions) (batch []NewValidator, err error) {
	if options.Batch == "" {
		batch = p.Batch("")
	} else if batch, err = p.wholeBatch(options.Batch); err != nil {
		return nil, err
	}
	if len(batch) == 0 {
		return nil, nil
	}
	terms, err := p.view().Terms(options)
	if err == nil && terms.Own.FeeRecipient == (duty.Address{}) {
		err = p.takeDelegatedFeeRecipient(&terms, batch[0].terms.Own.FeeRecipient)
	}
	if err != nil {
		return nil, err
	}
	book, _ := p.Customers() // with no book, no customer matches
	isBegun := slices.ContainsFunc(batch, func(v NewValidator) bool { return v.PublicKey != nil })
	isAsked := func(v NewValidator, size int) bool {
		if !v.isOnTerms(terms) {
			return false
		}
		if isBegun { // it may have been sold since, and a barred member may have been replaced
			isCustomers := options.Customer == "" || book.WasFirst(v.ID, customers.Canonical(options.Customer))
			return isCustomers && len(v.Members) == cmp.Or(len(named), size)
		}
		isLeftOut := func(id cluster.OperatorID) bool { return slices.Contains(p.options.LeftOut, id) }
		fits := len(named) == 0 && len(v.Members) == size || slices.Equal(v.Members, slices.Sorted(slices.Values(named)))
		return fits && !slices.ContainsFunc(v.Members, isLeftOut) && book.Latest(v.ID) == customers.Canonical(options.Customer)
	}
	bySize := slices.SortedStableFunc(slices.Values(batch), func(a, b NewValidator) int { return len(a.Members) - len(b.Members) })
	switch {
	case slices.EqualFunc(bySize, slices.Sorted(slices.Values(sizes)), isAsked):
		return batch, checkNoneGivenUp(options.Batch, batch)
	case options.Batch == "":
		return nil, nil // Plan says that another plan waits
	}
	return nil, fmt.Errorf("the batch %q has %d validators, which are not those asked for now: %w", options.Batch, len(batch), ErrOtherBatch)
}

// takeDelegatedFeeRecipient gives some terms a fee recipient, if any delegation has ever listed it for their address.
// A repeat of a plan must match although that delegation has ended.
func (p *Pool) takeDelegatedFeeRecipient(terms *mandate.Create, feeRecipient duty.Address) error {
	if feeRecipient == (duty.Address{}) {
		return nil
	}
	payee := mandate.Payee{Withdrawal: terms.Credentials.Address(), FeeRecipient: feeRecipient}
	mandates, err := p.log.Mandates()
	if slices.ContainsFunc(mandates, func(m *mandate.Mandate) bool { return m.Delegate != nil && slices.Contains(m.Delegate.Payees, payee) }) {
		terms.Own.FeeRecipient = feeRecipient
	}
	return err
}

// MadeBatch is what a folder can show of a named batch.
type MadeBatch struct {
	Files  []deposits.File
	Staked []tbls.PublicKey // those in no file here, whose deposits the chain has
}

// Keys returns the keys that are in a file, and then those that are staked.
func (b MadeBatch) Keys() (keys []tbls.PublicKey) {
	for _, file := range b.Files {
		for _, d := range file.Found {
			keys = append(keys, d.PublicKey)
		}
	}
	return append(keys, b.Staked...)
}

// CreateBatch is Create for one named batch, and touches no other. It orders again what the log has dropped of it.
// Unless the outcome has failures, it fails if one of the batch's validators is left with no deposit.
func (p *Pool) CreateBatch(ctx context.Context, name string) (made MadeBatch, outcome *report.Outcome, _ error) {
	options := p.options
	options.batch = name
	c := p.With(options).newCommand(ctx)
	if err := c.read(); err != nil {
		return made, nil, err
	}
	if err := c.reviewOrders(); err != nil {
		return made, nil, err
	}
	batch, err := p.wholeBatch(name)
	if err = cmp.Or(err, c.openLedger()); err != nil {
		return made, nil, err
	}
	if len(batch) == 0 {
		return made, nil, fmt.Errorf("no batch %q is planned or made: run `splitkey pool plan --batch` with that name first", name)
	}
	made, outcome = c.madeOf(batch), new(report.Outcome)
	if len(made.Keys()) == len(batch) {
		return made, outcome, checkNoneGivenUp(name, batch)
	}
	if err = c.begin(); err == nil {
		err = c.findFunded()
	}
	if err != nil {
		return made, nil, err
	}
	outcome, err = c.carryOut(planOf(batch))
	if made = c.madeOf(batch); err != nil || outcome.Err() != nil {
		return made, outcome, err
	}
	if lacking := len(batch) - len(made.Keys()); lacking > 0 {
		err = fmt.Errorf("this folder has no deposit for %d of the batch's %d validators, and may write none: look in the folder "+
			"that ordered them, or in a backup of %s", lacking, len(batch), p.folder.Path(folder.DepositsDir))
	}
	return made, outcome, cmp.Or(checkNoneGivenUp(name, batch), err)
}

// planOf returns the order for all that this folder may make of a batch. A thief's terms and committees stay out of it.
func planOf(batch []NewValidator) (plan mandate.Create) {
	var keys []mandate.NewKey
	for _, v := range filter(batch, func(v NewValidator) bool { return !v.isGivenUp && !v.Foreign }) {
		plan, keys = v.terms, append(keys, mandate.NewKey{ValidatorID: v.ID, Members: v.Members})
	}
	plan.Scheme, plan.Keys = mandate.SchemeBLS, keys
	return plan
}

func (c *command) madeOf(batch []NewValidator) (made MadeBatch) {
	var keyed []*validator
	for _, one := range batch {
		if v := c.leading(one.ID); v.Newest() != nil && v.CheckFirstDeposit() == nil {
			keyed = append(keyed, v)
		}
	}
	made.Files = c.ledger.Locate(firstDeposits(keyed))
	inFile := placesOf(made.Keys())
	elsewhere := filter(keyed, func(v *validator) bool {
		_, isHere := inFile[v.PublicKey]
		return !isHere && c.mayFund(v) // a thief can put its own key on the chain
	})
	unstaked, _ := c.unstaked(elsewhere) // a key that the node has not shown counts as lacking
	isUnstaked := placesOf(keysOf(unstaked))
	made.Staked = filter(keysOf(elsewhere), func(key tbls.PublicKey) bool {
		_, lacks := isUnstaked[key]
		return !lacks
	})
	return made
}
