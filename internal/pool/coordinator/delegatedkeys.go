package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// No guardian reads the committee of a validator that a delegated key orders, so a thief of that key can choose its
// friends among the listed operators. That costs nothing until somebody sends the deposit. So a folder makes such a key,
// and writes its deposit, only if it has noted that very order as its own.

// orderDigest covers the terms too, since a thief can take a validator id that it has seen in our transaction.
func (p *Pool) orderDigest(key mandate.NewKey, credentials deposit.Credentials, gwei uint64, own manifest.OwnPolicy) manifest.Digest {
	order := mandate.Create{Credentials: credentials, Gwei: gwei, Own: own, Keys: []mandate.NewKey{key}}
	return sha256.Sum256(append(codec.Marshal(order), p.options.request...))
}

func (p *Pool) noteOrdered(order *mandate.Create) error {
	notes, err := p.folder.Notes()
	if err != nil {
		return err
	}
	var digests []manifest.Digest
	for _, key := range order.Keys {
		digests = append(digests, key.ValidatorID, p.orderDigest(key, order.Credentials, order.Gwei, order.Own))
	}
	return notes.AddOrders(digests)
}

// keepOrders lets the delegated keys' orders outlast the store. A failure loses nothing yet, and the next command tries again.
func (c *command) keepOrders() {
	delegated := validatorIDsOf(slices.Collect(c.State().Like((*validator).ByDelegate)))
	if len(delegated) == 0 || c.folder.ReadOnly() {
		return
	}
	if notes, err := c.notes(); err == nil {
		_ = notes.KeepOrders(delegated)
	}
}

// mayFund reports whether the guardian has ordered a generated key, or else this folder has. A request has only its own
// keys, and no other command has those, so that no deposit is handed out in two ways. A named batch has only its own too.
func (c *command) mayFund(v *validator) bool {
	return c.isInScope(v) && !c.isOutranked(v) && c.isOrderedHere(v)
}

func (c *command) isOrderedHere(v *validator) bool {
	if !v.ByDelegate() {
		return c.options.request == ""
	}
	return c.hasOrdered(c.firstOrder(v))
}

// firstOrder returns the members and the terms with which a generated key was ordered.
func (p *Pool) firstOrder(v *validator) (mandate.NewKey, mandate.Create) {
	key := mandate.NewKey{ValidatorID: v.ValidatorID, Members: survey.Intended(v)}
	if first := v.Generation(0); first != nil {
		key.Members = first.Members
	}
	own := p.State().OwnPoliciesFrom(v.ValidatorID, 0)[0].Own
	return key, mandate.Create{Credentials: v.Credentials, Gwei: v.Gwei, Own: own}
}

func (c *command) isInScope(v *validator) bool {
	if len(c.options.only) > 0 {
		return c.options.only[v.ValidatorID]
	}
	return c.options.batch == "" || planner.InBatch(c.State().Pool, c.options.batch, v.ValidatorID)
}

// hasOrdered reports whether noteOrdered has noted a key on these terms.
func (p *Pool) hasOrdered(key mandate.NewKey, terms mandate.Create) bool {
	notes, err := p.notes()
	return err == nil && notes.Ordered(p.orderDigest(key, terms.Credentials, terms.Gwei, terms.Own))
}

// isTakenByOthers takes the leading try of a planned id, or nil.
func (c *command) isTakenByOthers(v *validator) bool {
	return v != nil && c.isInScope(v) && !c.isOrderedHere(v)
}

// checkPlanIsOurs fails if a delegated key has ordered some of the plan's validators, and not from this folder.
func (c *command) checkPlanIsOurs(stored []mandate.NewKey) error {
	for _, key := range stored {
		if v := c.leading(key.ValidatorID); c.isTakenByOthers(v) {
			return fmt.Errorf("the delegated key %v has ordered some of the planned validators from another folder, "+
				"so they get no deposits here. If that folder is none of yours, run `splitkey pool hot-key`", v.CreatedBy)
		}
	}
	return nil
}

// fundedElsewhere returns those of some validators that a delegated key has ordered, and whose first deposit this folder
// has not written. A thief can put its own key on the chain for one ether.
func fundedElsewhere(f *folder.Folder, validators []*validator) []*validator {
	if validators = filter(validators, (*validator).ByDelegate); len(validators) == 0 {
		return nil
	}
	here := deposits.KeysHere(f)
	return filter(validators, func(v *validator) bool { return !here[v.PublicKey] })
}

func (c *command) checkFundedHere(validators []*validator) error {
	foreign := fundedElsewhere(c.folder, validators)
	if len(foreign) == 0 {
		return nil
	}
	return fmt.Errorf("a delegated key has ordered validator %v, and this folder has not written its first deposit. "+
		"It may be a thief's, so name the validators that you mean; no deposit was written", foreign[0].PublicKey)
}

// abandonedKeys returns the ids of those of some validators that a revoked key has created, and of whose deposit neither
// this folder nor a member knows.
func (c *command) abandonedKeys(validators []*validator) (abandoned []manifest.Digest, _ error) {
	validators = filter(validators, func(v *validator) bool {
		return v.ByDelegate() && c.State().Revoked(v.CreatedBy) && len(v.Generations) == 1 && v.Open == nil && v.HasSeats()
	})
	if len(validators) == 0 {
		return nil, nil
	}
	if err := c.openLedger(); err != nil {
		return nil, err
	}
	keys, err := c.surveyed(filter(validators, func(v *validator) bool { return !c.ledger.MayBeWritten(v.PublicKey) }))
	for _, k := range keys {
		if holders, shareless := k.Holders(0); !k.IsOnChain() && holders+shareless >= survey.Threshold(k.Members()) {
			abandoned = append(abandoned, k.ValidatorID)
		}
	}
	return abandoned, err
}

// WithinDelegation returns the pool and the options for a plan that the folder's delegated key can order: with the
// payee's fee recipient, and on listed operators. With an error that says why it cannot, it leaves no operator out.
func (p *Pool) WithinDelegation(count int, options planner.ValidatorOptions) (*Pool, planner.ValidatorOptions, error) {
	d, fitted := p.OwnDelegation(), options
	if d == nil {
		return p, options, ErrNoDelegatedKey
	}
	withdrawal := cmp.Or(options.Withdrawal, p.Definition().Withdrawal)
	payee, _ := d.Payee(withdrawal)
	fitted.FeeRecipient = cmp.Or(options.FeeRecipient, payee.FeeRecipient)
	if err := cmp.Or(d.CheckTime(time.Now()), d.CheckCreation(withdrawal, fitted.OwnPolicy, count)); err != nil {
		return p, fitted, err
	}
	within := p.options
	within.delegated = true
	for id := range p.State().Operators {
		if !slices.Contains(d.Operators, id) {
			within.LeftOut = append(slices.Clip(within.LeftOut), id)
		}
	}
	return p.With(within), fitted, nil
}

// ErrNoDelegatedKey says that none of the folder's keys has a delegation.
var ErrNoDelegatedKey = errors.New("this folder has no key with a delegation: the guardian gives one with `splitkey pool delegate`")

// Request is an order for new validators that has a name. The validators' ids follow from that name, so the log itself
// refuses to make them twice, whatever a folder has lost.
type Request struct {
	Name  string
	Count int
	Size  int // of the committees; zero for the least that the delegation allows
	planner.ValidatorOptions
	// Asked is when the client last sent the request, or zero for now. A discard since then ends the job.
	Asked mandate.Moment
}

// text has all that a request asks for. The notes of orders cover it, so that a name that is used again with other terms
// gets none of the first request's deposits. Those notes are stored, so the layout must stay.
func (r Request) text() string {
	return fmt.Sprintf("%q %d %d %t %d %x %x %q",
		r.Name, r.Count, r.Size, r.Compounding, r.Gwei, r.Withdrawal[:], codec.Marshal(r.OwnPolicy), r.Customer)
}

func (r Request) validatorIDs(pool manifest.Digest) (ids []manifest.Digest) {
	for place := range r.Count {
		ids = append(ids, sha256.Sum256(fmt.Appendf(nil, "splitkey request\x00%x %d %s", pool[:], place, r.Name)))
	}
	return ids
}

// ErrOrderedElsewhere says that the log has a request's validators, and the folder's store does not know the request.
var ErrOrderedElsewhere = errors.New("the log has this request's validators, but this folder has not ordered them " +
	"on these terms, or has lost its store. Their deposits may have been handed out before, so none is written")

// CreateOnce has the folder's delegated key order a request's validators, makes them, and returns all of their deposits.
// Any repeat goes on where the last call stopped, and returns the same deposits. It touches no plan and no other request.
// The outcome is nil if it came to no dealing.
func (p *Pool) CreateOnce(ctx context.Context, r Request) ([]deposit.Data, *report.Outcome, error) {
	c, err := p.With(Options{request: r.text()}).beginUnattended(ctx)
	if err == nil {
		c.keepOrders()
		err = cmp.Or(c.findFunded(), p.checkTakesDeposits(ctx), c.openLedger())
	}
	ids := r.validatorIDs(p.State().Pool)
	mandated := slices.DeleteFunc(slices.Clone(ids), p.isLacking)
	if err == nil {
		err = c.order(func() ([]mandate.Order, error) { return c.planRequest(r) })
	}
	if err == nil {
		err = c.orderStrandedAnew(mandated)
	}
	if err != nil {
		return nil, nil, err
	}
	runner := c.newRunner()
	outcome, err := c.finish(runner, c.create(runner, filter(c.leadingTries(ids), (*validator).HasSeats)))
	outcome.FailWithoutDeposit()
	if err = cmp.Or(err, outcome.Err()); err != nil {
		return nil, outcome, err
	}
	messages := firstDeposits(filter(c.leadingTries(ids), func(v *validator) bool { return v.Newest() != nil && !v.GivenUp && c.mayFund(v) }))
	if len(messages) < r.Count {
		return nil, outcome, fmt.Errorf("%d of the validators were withdrawn or given up", r.Count-len(messages))
	}
	found, err := c.ledger.Find(messages)
	return found, outcome, err
}

// planRequest returns the order for those of a request's validators that the log lacks.
func (c *command) planRequest(r Request) ([]mandate.Order, error) {
	all := r.validatorIDs(c.State().Pool)
	if logged := c.leadingTries(all); len(filter(logged, c.isOrderedHere)) < len(logged) {
		return nil, ErrOrderedElsewhere
	}
	ids := filter(all, c.isLacking)
	if len(ids) == 0 {
		return nil, nil
	}
	within, options, err := c.WithinDelegation(len(ids), r.ValidatorOptions)
	if err == nil {
		err = c.standFor(r)
	}
	if err == nil {
		err = c.noteCustomer(options.Customer, ids)
	}
	if err != nil {
		return nil, err
	}
	least := max(int(c.OwnDelegation().LeastSize), 4)
	size := cmp.Or(r.Size, (least+1)/3*3+1) // the next 3f+1
	c.askClients()
	return c.linked(func() ([]mandate.Order, error) {
		pool := c.planner().Excluding(within.options.LeftOut...)
		pool.Unread = true
		committees, err := pool.Choose(slices.Repeat([]int{size}, len(ids)), nil)
		if err != nil {
			return nil, fmt.Errorf("%w (the delegation leaves out %d operators, and %d do not answer)", err, len(within.options.LeftOut), len(c.silent))
		}
		order, err := pool.Terms(options)
		for i, members := range committees {
			order.Keys = append(order.Keys, mandate.NewKey{ValidatorID: ids[i], Members: members})
		}
		return []mandate.Order{{Create: &order}}, err
	})
}
