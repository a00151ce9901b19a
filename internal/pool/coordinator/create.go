package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/keyjob"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// ChooseCommittees chooses a committee for each of the sizes, and changes nothing. It leaves out each operator that turns
// out to be outdated or cut off, and a silent one unless it is needed: a plan costs nothing, and can wait for that operator.
// If members are named, each committee has exactly those, or ChooseCommittees fails.
func (p *Pool) ChooseCommittees(ctx context.Context, sizes []int, named []cluster.OperatorID) (committees [][]cluster.OperatorID, _ error) {
	c := p.newCommand(ctx)
	_, err := c.linked(func() (_ []mandate.Order, err error) {
		committees, err = c.chooseCommittees(sizes, named)
		var order mandate.Order
		for _, members := range committees {
			order.Reshare = append(order.Reshare, mandate.Move{Members: members})
		}
		return []mandate.Order{order}, err
	})
	return committees, err
}

func (c *command) chooseCommittees(sizes []int, named []cluster.OperatorID) ([][]cluster.OperatorID, error) {
	c.askClients()
	pool := c.planner()
	pool.Unread = c.options.delegated
	committees, err := pool.Choose(sizes, named)
	if err != nil && len(pool.Failing) > 0 {
		pool.Failing = nil
		committees, err = pool.Choose(sizes, named)
		c.seating.needed = slices.Concat(committees...)
	}
	return committees, err
}

// Assess reports on all of the pool's committees, planned ones too.
func (p *Pool) Assess() placement.Assessment {
	pool := p.view()
	return pool.Assess(pool.Committees())
}

// Colouring says how well the pool's committees keep to the colours.
func (p *Pool) Colouring() placement.Colouring { return p.view().Colouring() }

// Plan stores a plan with one new validator for each committee. Create then has it mandated, and makes the keys.
func (p *Pool) Plan(committees [][]cluster.OperatorID, options planner.ValidatorOptions) error {
	if err := p.CheckHotKey(); err != nil {
		return err
	}
	pool := p.view()
	if _, err := p.folder.Plan(); errors.Is(err, folder.ErrForeignPlan) { // it can never be made, so its own batch may replace it
		pool.Planned = filter(pool.Planned, func(key mandate.NewKey) bool { return !planner.InBatch(pool.Log.Pool, options.Batch, key.ValidatorID) })
	}
	order, err := pool.Plan(committees, options, time.Now())
	if err != nil {
		return err
	}
	if _, err := p.State().Draft(time.Now(), mandate.Order{Create: &order}); err != nil {
		return err
	}
	var validatorIDs []manifest.Digest
	for _, key := range order.Keys {
		validatorIDs = append(validatorIDs, key.ValidatorID)
	}
	if err := p.noteCustomer(options.Customer, validatorIDs); err != nil {
		return err
	}
	return p.folder.SavePlan(order, folder.Order{
		Since: p.State().Time, After: p.State().Records, Exchangeable: len(options.Committee) == 0, LeftOut: p.options.LeftOut,
	})
}

// EarlierDeposits returns the paths of the latest files of deposits that one command before the last has written.
// It names no file of a Request.
func (p *Pool) EarlierDeposits() []string {
	if p.last == nil || p.last.openLedger() != nil { // the command itself says what is wrong with the deposits
		return nil
	}
	return p.last.ledger.Earlier(p.last.recipient())
}

// Create has the plan mandated, and runs the DKG for each new key that the log has open. It also finishes any
// validator whose deposit is still missing.
func (p *Pool) Create(ctx context.Context) (*report.Outcome, error) {
	c, err := p.beginWithSeats(ctx)
	if err != nil {
		return nil, err
	}
	plan, err := p.folder.Plan()
	if err != nil && (len(c.planner().Planned) > 0 || !errors.Is(err, folder.ErrForeignPlan)) {
		return nil, err
	}
	return c.carryOut(plan)
}

// carryOut is Create for a given plan.
func (c *command) carryOut(plan mandate.Create) (*report.Outcome, error) {
	if err := cmp.Or(c.checkTakesDeposits(c.ctx), c.openLedger()); err != nil {
		return nil, err
	}
	stored := c.planned
	c.planned = plan.Keys
	mandated := validatorIDsOf(filter(slices.Collect(c.State().Like(isUndealtByDelegate)), c.mayMake))
	if err := c.orderPlan(plan); err != nil {
		return nil, err
	}
	if err := c.orderStrandedAnew(mandated); err != nil {
		return nil, err
	}
	r := c.newRunner()
	lacking, err := c.withoutDeposit(c.planner().Validators())
	if err == nil {
		err = c.create(r, lacking)
	}
	outcome, err := c.finish(r, err)
	outcome.FailWithoutDeposit()
	return outcome, errors.Join(err, c.checkPlanIsOurs(stored), c.dropPlanIfMade(stored))
}

// orderPlan has the guardian mandate what the log lacks of a plan. If the guardian signs, the keys that have their mandates
// and no shares also get others in the place of members that no longer fit. The log lets no delegated key do that.
func (c *command) orderPlan(terms mandate.Create) error {
	named, err := c.areNamed(terms.Keys)
	if err != nil {
		return err
	}
	var committees [][]cluster.OperatorID
	for _, key := range c.planner().Planned {
		committees = append(committees, key.Members)
	}
	if c.checkLinks(committees); len(c.links.CutOff()) > 0 {
		return fmt.Errorf("nothing was changed: %w, or plan anew after `splitkey pool discard`", c.links.Err(c.roster()))
	}
	var mandated [][]cluster.OperatorID
	for _, v := range c.undealt() {
		mandated = append(mandated, v.Open.Members)
	}
	c.callMembers(mandated)
	c.seating.lacksFlags = slices.ContainsFunc(c.undealt(), c.isHeldForItsFlags)
	return c.orderSeats(func() ([]mandate.Order, error) {
		pool := c.planner()
		if d := c.usableDelegation(); d != nil {
			pool = pool.Only(slices.Concat(d.Operators, slices.Concat(committees...)))
			pool.Unread = true
		}
		order, err := pool.Create(terms, named)
		if err != nil { // the guardian may seat whom the delegated key may not
			order, err = c.planner().Create(terms, named)
		}
		orders := c.withBars(order)
		if err == nil && (c.HasQuorum() || c.ForGuardian) {
			pool.Planned = order.Create.Keys
			orders = append(orders, pool.Reorder(c.undealt(), named)...)
		}
		return orders, err
	})
}

// isHeldForItsFlags reports whether a key has a silent member that only the flags of its plan could let go.
func (c *command) isHeldForItsFlags(v *validator) bool {
	orders, err := c.folder.Orders()
	return err == nil && orders.For(v.ValidatorID) != nil && orders.For(v.ValidatorID).LacksFlags &&
		slices.ContainsFunc(v.Open.Members, func(id cluster.OperatorID) bool { return c.silent[id] != nil })
}

// undealt returns the keys of the plan that are ordered by this folder or by the guardian, and have no shares.
func (c *command) undealt() (open []*validator) {
	for _, key := range c.planned {
		if v := c.leading(key.ValidatorID); c.mayMake(v) {
			open = append(open, v)
		}
	}
	return open
}

func (c *command) mayMake(v *validator) bool {
	return v != nil && v.Open != nil && v.Open.Kind == poolstate.Create && c.mayFund(v)
}

// withBars adds to an order the one that bars the proved cheats, if the guardian is at hand. Others' moves stay as they are.
func (c *command) withBars(order mandate.Order) []mandate.Order {
	if !c.HasQuorum() {
		return []mandate.Order{order}
	}
	pool := c.planner()
	return []mandate.Order{order, pool.BarsAlone(pool.Barred()...)}
}

// create makes each new key that the log has open, and takes up some that are made, and lack their deposits.
func (c *command) create(r *keyjob.Runner, made []*validator) error {
	if err := c.survey(made); err != nil {
		return err
	}
	made, err := c.withoutDeposit(made) // the members may have found some on the chain
	if err != nil {
		return err
	}
	var jobs []*keyjob.Job
	for _, v := range made {
		jobs = append(jobs, keyjob.Finish(c.keys[v.ValidatorID]))
	}
	gate := c.planner().Gate()
	open := filter(c.State().InOrder(), c.mayMake)
	var noDeposits error
	if len(open) > 0 {
		noDeposits = c.checkTakesDeposits(c.ctx)
	}
	if errors.Is(noDeposits, errIzarHasCome) || errors.Is(noDeposits, requests.ErrNoTimeToDeposit) {
		noDeposits = fmt.Errorf("%w: run `splitkey pool discard`", noDeposits)
	}
	for _, v := range open {
		if noDeposits != nil {
			jobs = append(jobs, keyjob.Refused(v.ValidatorID, noDeposits))
		} else if misfit := gate.Fits(v, v.Open.Members); misfit != nil {
			jobs = append(jobs, keyjob.Refused(v.ValidatorID, misfit))
		} else {
			jobs = append(jobs, keyjob.Create(v))
		}
	}
	return r.Switch(c.ctx, jobs...)
}

// Discard gives up all that is ordered and has no switch yet: the plan, and each open move. It also gives up each new key
// that has lost a share, or a member, before it got its deposit. It returns how many validators that concerns.
// It tells the log of the dropped keys too, so that no other folder or backup orders those again.
func (p *Pool) Discard(ctx context.Context) (count int, _ error) {
	c, err := p.begin(ctx)
	if err != nil {
		return 0, err
	}
	lost, err := c.lostKeys(c.planner().Validators(), p.options.Revoked)
	if err != nil {
		return 0, err
	}
	standing, unlogged, err := c.standingOrders()
	if err != nil {
		return 0, err
	}
	err = c.orderForGood(func() ([]mandate.Order, error) {
		open := filter(c.State().InOrder(), func(v *validator) bool { return v.Open != nil })
		givenUp := filter(c.current(lost), func(v *validator) bool { return !v.GivenUp })
		count = max(count, len(open)+len(givenUp))
		orders := []mandate.Order{{Withdraw: validatorIDsOf(open)}, {GiveUp: validatorIDsOf(givenUp)}}
		if len(open)+len(givenUp) == 0 && len(c.guardians) == 0 && !c.ForGuardian { // the folder's own orders take no guardian
			return orders, nil
		}
		revivable, err := c.revivable()
		return append(orders, mandate.Order{Cancel: revivable}), err
	})
	if unsigned, isUnsigned := errors.AsType[*UnsignedError](err); isUnsigned {
		unsigned.File.Discarded = standing
	}
	if err != nil {
		return 0, err
	}
	if err := c.endOrders(standing); err != nil {
		return 0, err
	}
	if err := c.announceDiscard(); err != nil {
		return unlogged + count, fmt.Errorf("this folder has given up its orders, but another folder or a backup may still order the dropped keys: %w", err)
	}
	return unlogged + count, nil
}

// lostKeys returns the validator ids of those of some validators that may be given up.
func (c *command) lostKeys(validators []*validator, withAbandoned bool) (lost []manifest.Digest, err error) {
	if withAbandoned {
		if lost, err = c.abandonedKeys(validators); err != nil {
			return nil, err
		}
	}
	lacking, err := c.unwritten(validators)
	if err != nil {
		return nil, err
	}
	lacking, _ = c.unstaked(lacking) // mayGiveUp also has the members' word on that
	keys, err := c.surveyed(lacking)
	dealtHere := c.folder.DealtHere()
	for _, k := range keys {
		if c.mayGiveUp(k, dealtHere) && !slices.Contains(lost, k.ValidatorID) {
			lost = append(lost, k.ValidatorID)
		}
	}
	return lost, err
}

// mayGiveUp takes a key that unwritten has returned. Here a row of the store counts with no seal.
func (c *command) mayGiveUp(k *survey.Key, dealtHere map[manifest.Digest]bool) bool {
	return !c.ledger.MayBeWritten(k.PublicKey) && planner.MayGiveUp(k, dealtHere[k.Generations[0].Sharing])
}

// checkGivingUp fails if a mandate gives up a key that Discard would no longer choose. Finishing a key takes no record,
// so that does not make a draft stale.
func (c *command) checkGivingUp(mandates []mandate.Mandate) error {
	var named []*validator
	for _, m := range mandates {
		named = append(named, c.current(m.GiveUp)...)
	}
	lost, err := c.lostKeys(named, true)
	if err != nil {
		return err
	}
	for _, v := range named {
		if !slices.Contains(lost, v.ValidatorID) {
			return fmt.Errorf("the key %v can be finished by now, or may have its deposit, so it is not given up; "+
				"nothing was changed: run `splitkey pool discard` again", v.PublicKey)
		}
	}
	return nil
}
