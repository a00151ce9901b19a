package coordinator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

// This file says which orders for new validators stand. The log can drop a key that has no shares yet: a retirement, a
// bar and the end of a delegation close open moves. Such a key is ordered again only while its order stands in the
// folder's book, so an order of which the folder knows nothing counts as given up. A discard ends orders for good.

// reviewOrders brings the book up to date with the log. It comes before a command goes by the plan, or drops keys.
func (c *command) reviewOrders() error {
	orders, err := c.folder.Orders()
	if err == nil {
		err = c.adoptOrders(orders)
	}
	if err != nil {
		return err
	}
	for _, order := range orders.Standing() {
		discard, err := c.discardOf(order)
		switch {
		case err != nil:
			return err
		case discard != nil:
			orders.End(discard.at, order.ID)
		case len(filter(order.ValidatorIDs, c.isMade)) == len(order.ValidatorIDs):
			orders.Forget(order.ID)
		case slices.ContainsFunc(order.ValidatorIDs, c.isLacking): // so that the next command folds nothing
			orders.Get(order.ID).Since = max(order.Since, c.FinalState().Time)
		}
	}
	err = orders.Save()
	plan, _ := c.folder.Plan() // Create says what is wrong with a plan
	c.planned = plan.Keys
	return err
}

// adoptOrders notes what v0.3.0 has left unfinished, and has surely not discarded: its plan, and keys that the log has open.
func (c *command) adoptOrders(orders *folder.Orders) error {
	err := c.folder.AdoptPlan(c.State().Time, c.State().Records)
	open := map[manifest.Digest][]manifest.Digest{}
	for v := range c.State().Like(func(v *validator) bool { return v.Newest() == nil }) {
		if orders.For(v.ValidatorID) == nil && c.options.request == "" && c.mayMake(v) {
			open[v.Open.Mandate] = append(open[v.Open.Mandate], v.ValidatorID)
		}
	}
	for id, validatorIDs := range open {
		orders.Add(folder.Order{ID: id, ValidatorIDs: validatorIDs, Since: c.State().Time, LacksFlags: true})
	}
	return err
}

// takeFlags gives a batch's orders the flags of a repeated plan, if they lack their own. Until then its members count as named.
func (p *Pool) takeFlags(ctx context.Context, batch []NewValidator, exchangeable bool) error {
	if p.CheckHotKey() != nil {
		return nil // this folder can make none of them
	}
	orders, err := p.folder.Orders()
	if err = cmp.Or(err, p.newCommand(ctx).reviewOrders()); err != nil {
		return err
	}
	for _, v := range batch {
		if order := orders.For(v.ID); order != nil {
			orders.SetFlags(order.ID, exchangeable, p.options.LeftOut)
		}
	}
	return orders.Save()
}

// standingOrders returns the IDs of the orders that a discard ends, and how many of their validators the log lacks.
func (c *command) standingOrders() (ids []manifest.Digest, unlogged int, _ error) {
	orders, err := c.folder.Orders()
	if err != nil {
		return nil, 0, err
	}
	lacking := map[manifest.Digest]bool{}
	for _, key := range c.planner().Planned {
		lacking[key.ValidatorID] = true
	}
	for _, order := range orders.Standing() {
		ids = append(ids, order.ID)
		for _, id := range filter(order.ValidatorIDs, c.isLacking) {
			lacking[id] = true
		}
	}
	planID, err := c.folder.PlanID()
	if len(c.planned) > 0 && !slices.Contains(ids, planID) { // an edited plan has no order
		ids = append(ids, planID)
	}
	return ids, len(lacking), err
}

func (p *Pool) isMade(validatorID manifest.Digest) bool {
	return p.FinalState().LeadingTry(validatorID).Newest() != nil
}

// endOrders is the folder's part of a discard.
func (c *command) endOrders(ids []manifest.Digest) error {
	if len(ids) == 0 {
		return nil
	}
	orders, err := c.folder.Orders()
	if err != nil {
		return err
	}
	orders.End(mandate.MomentOf(time.Now()), ids...)
	planID, err := c.folder.PlanID()
	if err = cmp.Or(err, orders.Save()); err != nil || !slices.Contains(ids, planID) {
		return err
	}
	return c.folder.DropPlan()
}

// discardOf returns the record by which any folder's discard has given up a validator of an order, or nil.
func (c *command) discardOf(order folder.Order) (*drop, error) {
	if c.State().Time <= order.Since || !slices.ContainsFunc(order.ValidatorIDs, c.isLacking) {
		return nil, nil
	}
	mayDiscard := func(body []byte) bool {
		m := c.orderIn(body)
		return len(m.Withdraw)+len(m.Cancel) > 0 || logcopy.ReadMemo(c.State().Lane, body) != nil
	}
	if has, err := c.hasBody(order.Since+1, mayDiscard); !has {
		return nil, err
	}
	drops, err := c.dropsOf(order)
	if at := slices.IndexFunc(drops, func(d drop) bool { return d.isDiscard }); at >= 0 {
		return &drops[at], err
	}
	return nil, err
}

var errJobGivenUp = errors.New("the pool's owner has given up its validators since the request: a repeat of the request orders them again")

// standFor notes a job's request as an order, unless its validators were given up after the client had sent it.
// A job can wait in the queue, or for a start of the service, before its order is in the book.
func (c *command) standFor(r Request) error {
	orders, err := c.folder.Orders()
	if err = cmp.Or(err, c.reviewOrders()); err != nil {
		return err
	}
	asked := cmp.Or(r.Asked, mandate.MomentOf(time.Now()))
	order := folder.Order{
		ID:           sha256.Sum256(fmt.Appendf(nil, "splitkey job %d %s", asked, r.Name)),
		ValidatorIDs: r.validatorIDs(c.State().Pool), Since: asked,
	}
	noted := orders.Get(order.ID)
	switch {
	case noted != nil && noted.Ended != 0, orders.EndedAfter(asked, order.ValidatorIDs[0]):
		return errJobGivenUp
	case noted != nil:
		return nil
	}
	if discard, err := c.discardOf(order); err != nil || discard != nil {
		return cmp.Or(err, errJobGivenUp)
	}
	order.Since = c.State().Time
	orders.Add(order)
	return orders.Save()
}

// areNamed reports whether a person may have named the members of one of some keys that have no shares.
func (c *command) areNamed(keys []mandate.NewKey) (bool, error) {
	orders, err := c.folder.Orders()
	return err != nil || slices.ContainsFunc(keys, func(key mandate.NewKey) bool {
		return c.leading(key.ValidatorID).Newest() == nil && isNamed(orders, key.ValidatorID)
	}), err
}

func isNamed(orders *folder.Orders, validatorID manifest.Digest) bool {
	order := orders.For(validatorID)
	return order == nil || !order.Exchangeable
}

// leftOutOf returns the operators that a validator's plan has left out. reviewOrders says what is wrong with the book.
func (p *Pool) leftOutOf(validatorID manifest.Digest) []cluster.OperatorID {
	if orders, err := p.folder.Orders(); err == nil && orders.For(validatorID) != nil {
		return orders.For(validatorID).LeftOut
	}
	return nil
}

// dropPlanIfMade removes the stored plan once each of its keys is final.
func (c *command) dropPlanIfMade(stored []mandate.NewKey) error {
	if len(stored) == 0 || slices.ContainsFunc(stored, func(key mandate.NewKey) bool {
		v := c.FinalState().LeadingTry(key.ValidatorID)
		return v.Newest() == nil && !c.isTakenByOthers(v)
	}) {
		return nil
	}
	return c.folder.FinishPlan()
}
