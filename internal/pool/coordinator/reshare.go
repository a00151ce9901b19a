package coordinator

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/keyjob"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Replace retires an operator, and reshares each of its validators to a committee without it. The operator need not be
// running. Its seats go to the operators in with. If with is empty, they go to whichever operators fit best.
func (p *Pool) Replace(ctx context.Context, leaver cluster.OperatorID, with ...cluster.OperatorID) (*report.Outcome, error) {
	if slices.Contains(with, leaver) {
		return nil, errors.New("an operator cannot replace itself; to give it new shares, use `splitkey pool refresh`")
	}
	c, err := p.beginWithSeats(ctx, forNewSeats)
	if err != nil {
		return nil, err
	}
	hasLeaver := func(members []cluster.OperatorID) bool { return slices.Contains(members, leaver) }
	// An earlier run may have logged the leaver's last switch, which has yet to take its seat. Further ones may have
	// followed it, if its shares were lost.
	scope := filter(c.planner().Validators(), func(v *validator) bool {
		return hasLeaver(survey.Intended(v)) ||
			slices.ContainsFunc(v.Generations, func(g poolstate.Generation) bool { return hasLeaver(g.Members) })
	})
	m, err := c.newMover(scope, hasLeaver)
	if err != nil {
		return nil, err
	}
	known := map[manifest.Digest]bool{}
	for _, v := range scope {
		known[v.ValidatorID] = true
	}
	if len(with) != 1 {
		c.askClients()
	}
	outcome, err := m.move(planner.Replace(leaver, with...).EvenIfLogged(m.keys))
	for v := range c.State().Seats(leaver) {
		if !known[v.ValidatorID] {
			outcome.Add(errors.New("the auto-replacer, or another copy of the pool, has given the leaver a seat meanwhile"), nil, nil)
		}
	}
	return outcome, err
}

// Resize reshares these validators, or all if keys is empty, to committees of the given size.
func (p *Pool) Resize(ctx context.Context, keys []tbls.PublicKey, size int) (*report.Outcome, error) {
	if err := cluster.CheckSize(size); err != nil {
		return nil, err
	}
	m, err := p.beginMoving(ctx, keys)
	if err != nil {
		return nil, err
	}
	m.askClients()
	return m.move(planner.Resize(size).EvenIfLogged(m.keys))
}

// Move reshares these validators, or all if keys is empty, to exactly these members.
func (p *Pool) Move(ctx context.Context, keys []tbls.PublicKey, members []cluster.OperatorID) (*report.Outcome, error) {
	m, err := p.beginMoving(ctx, keys)
	if err != nil {
		return nil, err
	}
	return m.move(planner.MoveTo(members).EvenIfLogged(m.keys))
}

// Refresh reshares these validators, or all if keys is empty, to the same members. The old shares do not combine with
// the new ones. It passes over a validator whose last resharing is yet to take effect and gave every member a share.
func (p *Pool) Refresh(ctx context.Context, keys []tbls.PublicKey) (*report.Outcome, error) {
	return p.RefreshUpTo(ctx, keys, math.MaxUint64)
}

// RefreshUpTo is Refresh for the validators whose newest shares are from one of the log's first records.
func (p *Pool) RefreshUpTo(ctx context.Context, keys []tbls.PublicKey, records uint64) (*report.Outcome, error) {
	m, err := p.beginMoving(ctx, keys)
	if err != nil {
		return nil, err
	}
	return m.move(planner.Refresh(m.keys, p.State().EpochAt(time.Now()), records))
}

// PreviewRebalance says what Rebalance would do, and changes nothing. Rebalance draws its own choice among equals.
func (p *Pool) PreviewRebalance(ctx context.Context) (planner.Rebalancing, error) {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return planner.Rebalancing{}, err
	}
	c.readIzarKeys()
	err := cmp.Or(c.findFunded(), c.survey(c.planner().Validators()))
	return c.rebalancing(), err
}

func (c *command) rebalancing() planner.Rebalancing {
	c.rollCall()
	c.askClients()
	return c.planner().Rebalance(c.options.ToColours)
}

// Rebalance reshares the validators that placement.Rebalance gives other members. It also returns how many validators
// it had to pass over.
func (p *Pool) Rebalance(ctx context.Context) (_ *report.Outcome, passedOver int, _ error) {
	m, err := p.beginMoving(ctx, nil)
	if err != nil {
		return nil, 0, err
	}
	var chosen planner.Rebalancing
	var request planner.Request
	_, err = m.linked(func() ([]mandate.Order, error) {
		chosen = m.rebalancing()
		request = chosen.Request(m.keys)
		orders, _, err := m.planner().Moves(request, m.scope, nil)
		return orders, err
	})
	if err != nil {
		return nil, 0, err
	}
	outcome, err := m.move(request)
	return outcome, chosen.PassedOver, err
}

// Resume carries out all that the log has open, as far as that takes no whole key, and confirms the mandates whose delay
// has passed. It asks about every validator. Where the newest shares are lost, it has the guardian order new ones.
func (p *Pool) Resume(ctx context.Context) (*report.Outcome, error) {
	c, err := p.beginWithSeats(ctx, allRipe)
	if err == nil {
		err = c.offerOldLog()
	}
	if err == nil {
		err = c.confirmSoonUnlessMoving()
	}
	if err != nil {
		return nil, err
	}
	m, err := c.newMover(c.planner().Validators(), func([]cluster.OperatorID) bool { return false })
	if err != nil {
		return nil, err
	}
	stops, err := c.unfinishedStops(anybody)
	if err != nil {
		return nil, err
	}
	for _, k := range stops {
		m.finishing = append(m.finishing, keyjob.Finish(k))
	}
	for _, v := range c.current(m.scope) {
		if v.Stopping() || v.Open != nil && v.Open.Kind == poolstate.Import {
			m.runner.Add(keyjob.Refused(v.ValidatorID, c.planner().Admit(v)))
		}
	}
	return m.resume()
}

// ResumeOrdered is Resume for the end of Apply. It looks only at what is open or under way, and passes over what takes a
// whole key. It signs no mandate and exchanges no member, since the guardian has read only the committees in its file.
// If the mandates open any moves, it looks at no others.
func (p *Pool) ResumeOrdered(ctx context.Context, mandates ...mandate.Mandate) (*report.Outcome, error) {
	p = p.withoutGuardian()
	p.options.only = map[manifest.Digest]bool{}
	for _, m := range mandates {
		for _, move := range m.Moves() {
			p.options.only[move.ValidatorID] = true
		}
	}
	c, err := p.beginWithSeats(ctx)
	if err != nil {
		return nil, err
	}
	present, dealtHere := c.State().EpochAt(time.Now()), c.folder.DealtHere()
	m, err := c.newMover(filter(c.planner().Validators(), func(v *validator) bool {
		return c.isInScope(v) && (v.Open != nil || v.Newest().FirstEpoch >= present || dealtHere[v.Generations[0].Sharing])
	}), func([]cluster.OperatorID) bool { return false })
	if err != nil {
		return nil, err
	}
	return m.resume()
}

// confirmSoonUnlessMoving spares a command that has moves to deal a second wait for finality.
func (c *command) confirmSoonUnlessMoving() error {
	for v := range c.State().Validators() {
		if survey.HasMandate(v) {
			return nil
		}
	}
	return c.confirmSoon(allRipe)
}

// mover is a command that reshares validators.
type mover struct {
	*command
	runner    *keyjob.Runner
	scope     []manifest.Digest // the validators for which it may draft a mandate
	finishing []*keyjob.Job     // for the switches that the log had before
	tried     map[manifest.Digest]poolstate.OpenMove
	noted     map[manifest.Digest]uint32 // how many generations each validator had at its survey
}

func (p *Pool) beginMoving(ctx context.Context, keys []tbls.PublicKey) (*mover, error) {
	c, err := p.beginWithSeats(ctx, forNewSeats)
	if err != nil {
		return nil, err
	}
	scope, err := planner.Find(c.planner().Validators(), keys)
	if err != nil {
		return nil, err
	}
	return c.newMover(scope, func([]cluster.OperatorID) bool { return len(keys) == 0 })
}

// newMover surveys some validators. The log counts no seat of a key whose stop is unfinished, so a command would pass
// over that in silence. It fails for each whose last members concern it.
func (c *command) newMover(scope []*validator, concerns func(lastMembers []cluster.OperatorID) bool) (*mover, error) {
	if err := c.survey(scope); err != nil {
		return nil, err
	}
	c.readIzarKeys()
	stalled, err := c.unfinishedStops(concerns)
	m := &mover{
		command: c, runner: c.newRunner(), scope: validatorIDsOf(scope),
		tried: map[manifest.Digest]poolstate.OpenMove{}, noted: map[manifest.Digest]uint32{},
	}
	for _, k := range stalled {
		m.runner.Add(keyjob.Refused(k.ValidatorID, planner.ErrStalledStop))
	}
	m.noteSwitches(scope)
	return m, err
}

// noteSwitches makes a job for the last switch of each surveyed validator, if that is unfinished.
func (m *mover) noteSwitches(surveyed []*validator) {
	var jobs []*keyjob.Job
	lacksIzarPart := m.findLackingNewcomers(surveyed)
	for _, v := range surveyed {
		m.noted[v.ValidatorID] = v.NextGeneration()
		k := m.keys[v.ValidatorID]
		if k != nil && (k.AwaitsCertificate() || k.Certificate(k.Last()) != nil && (k.LacksCommit() || k.HasMemberBehind() || lacksIzarPart[v.PublicKey])) {
			jobs = append(jobs, keyjob.Finish(k))
		}
	}
	m.finishing = append(jobs, m.finishing...) // a validator's first job counts, and that must be for its latest switch
}

// noteRivalsSwitches is for the switches that another writer has logged since the survey. Such a validator is as the command
// asks, and so has got no job. But it is done only with its certificate.
func (m *mover) noteRivalsSwitches() error {
	overtaken := filter(m.current(m.scope), func(v *validator) bool {
		return v.NextGeneration() > m.noted[v.ValidatorID] && m.runner.Last(v.ValidatorID) == nil && !v.HasLeft()
	})
	if len(overtaken) == 0 {
		return nil
	}
	err := m.survey(overtaken)
	m.noteSwitches(overtaken)
	return err
}

// resume also makes the new keys that are open, and gets the deposits that this folder owes.
func (m *mover) resume() (*report.Outcome, error) {
	dealtHere := m.folder.DealtHere()
	owed, err := m.withoutDeposit(filter(m.current(m.scope), func(v *validator) bool {
		return v.Newest() != nil && dealtHere[v.Generations[0].Sharing]
	}))
	if err == nil {
		err = m.create(m.runner, owed)
	}
	if err != nil {
		return m.conclude(m.runner, err)
	}
	if m.HasQuorum() {
		return m.move(planner.Complete(m.keys))
	}
	return m.move(planner.Resume(m.keys))
}

// move sends all the switches that it can, and then waits for them together. A validator whose last change was under way
// has its certificate by then, and gets its turn in a second pass.
func (m *mover) move(request planner.Request) (*report.Outcome, error) {
	for pass := 1; ; pass++ {
		deferred, err := m.send(request)
		if err == nil {
			err = m.noteRivalsSwitches()
		}
		if err != nil {
			return m.conclude(m.runner, err)
		}
		for _, j := range m.finishing {
			if last := m.runner.Last(j.ValidatorID); last == nil || errors.Is(last.Err, planner.ErrUnderWay) {
				m.runner.Add(j)
			}
		}
		m.finishing = nil
		if err := m.await(m.runner); err != nil || len(deferred) == 0 || pass == 2 {
			return m.conclude(m.runner, err)
		}
		m.scope = filter(deferred, func(validatorID manifest.Digest) bool {
			last := m.runner.Last(validatorID)
			// A new key's job also fails for one silent member, which may be the very one that is to leave.
			isCertified := last.Kind == poolstate.Create && last.Certificate != nil
			return last.Err == nil || isCertified || errors.Is(last.Err, planner.ErrUnderWay)
		})
		if err := m.survey(m.current(m.scope)); err != nil {
			return m.conclude(m.runner, err)
		}
	}
}

// send orders moves and takes them to the head, for as long as a failed one can be fixed by another.
// It returns the validators whose last change is under way.
func (m *mover) send(request planner.Request) (deferred []manifest.Digest, _ error) {
	for scope := m.scope; ; {
		failed := map[manifest.Digest]bool{}
		for validatorID := range m.tried {
			failed[validatorID] = m.runner.Last(validatorID).Err != nil
		}
		var refusals []planner.Refusal
		err := m.orderSeats(func() (orders []mandate.Order, err error) {
			pool := m.planner()
			pool.Failing = append(pool.Failing, m.runner.AtFault()...)
			orders, refusals, err = pool.Moves(request, scope, m.seating.chosen)
			return orders, err
		})
		for _, refusal := range refusals {
			if errors.Is(refusal.Reason, planner.ErrUnderWay) {
				deferred = append(deferred, refusal.ValidatorID)
			}
			if !failed[refusal.ValidatorID] {
				m.runner.Add(keyjob.Refused(refusal.ValidatorID, refusal.Reason))
			}
		}
		if err != nil {
			return nil, err
		}
		jobs := m.untriedMoves(m.asAsked(request, scope, refusals))
		if err := m.runner.Switch(m.ctx, jobs...); err != nil || len(jobs) == 0 {
			return deferred, err
		}
		scope = nil
		for _, j := range filter(jobs, func(j *keyjob.Job) bool { return j.Err != nil }) {
			scope = append(scope, j.ValidatorID)
		}
	}
}

var errOverruled = errors.New("another copy of the pool has withdrawn its mandate, or has named other members")

// asAsked returns those of some validators for which the log has what a request asks for. Any other may have an open move
// too, which is an earlier command's or a rival's. To deal that would seat the wrong members, and call them done.
func (m *mover) asAsked(request planner.Request, scope []manifest.Digest, refusals []planner.Refusal) (validatorIDs []manifest.Digest) {
	refused := map[manifest.Digest]bool{}
	for _, refusal := range refusals {
		refused[refusal.ValidatorID] = true
	}
	candidates := m.planner().Candidates()
	for _, v := range m.current(scope) {
		if refused[v.ValidatorID] || v.Newest() == nil || v.HasLeft() {
			continue
		}
		if members, err := request.Choose(v, candidates); members != nil || err != nil {
			m.runner.Add(keyjob.Refused(v.ValidatorID, errOverruled))
			continue
		}
		validatorIDs = append(validatorIDs, v.ValidatorID)
	}
	return validatorIDs
}

// untriedMoves returns a job for each open resharing that this command has not tried to deal.
func (m *mover) untriedMoves(scope []manifest.Digest) (jobs []*keyjob.Job) {
	pool, gate := m.planner(), m.planner().Gate()
	for _, v := range m.current(scope) {
		if !survey.HasMandate(v) || v.Open.Kind != poolstate.Reshare {
			continue
		}
		if tried, found := m.tried[v.ValidatorID]; found && tried.Generation == v.Open.Generation && slices.Equal(tried.Members, v.Open.Members) {
			continue
		}
		if refusal := cmp.Or(pool.Admit(v), gate.Fits(v, v.Open.Members)); refusal != nil {
			m.runner.Add(keyjob.Refused(v.ValidatorID, refusal))
			continue
		}
		m.tried[v.ValidatorID] = *v.Open
		if !m.options.signsNothing { // else the guardian has just read it
			m.seating.noteDealt(v)
		}
		jobs = append(jobs, keyjob.Reshare(v, m.keys[v.ValidatorID]))
	}
	return jobs
}
