package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// Replace retires an operator, and reshares each of its validators to a committee without it. The operator need not be
// running. Its seats go to the operators in with. If with is empty, they go to whichever operators fit best.
func (p *Pool) Replace(ctx context.Context, leaver cluster.OperatorID, with ...cluster.OperatorID) (*Outcome, error) {
	if slices.Contains(with, leaver) {
		return nil, errors.New("an operator cannot replace itself; to give it new shares, use `splitkey pool refresh`")
	}
	p.leaver = leaver
	defer func() { p.leaver = 0 }()
	if err := p.beginWithSurvey(ctx); err != nil {
		return nil, err
	}
	mayBeUnseen := p.mayBeUnseen || p.checkNoLaterTakeover(ctx) != nil
	m := p.newMover(ctx, p.validators())
	m.eligible = func(id cluster.OperatorID) bool {
		return id != leaver && (len(with) == 0 || slices.Contains(with, id))
	}
	m.choose = func(v *validator) ([]cluster.OperatorID, error) {
		members := intended(v)
		if !slices.Contains(members, leaver) {
			return nil, nil
		}
		return m.refit(filter(members, func(id cluster.OperatorID) bool { return id != leaver }), len(members))
	}
	m.before = func() ([]poollog.Order, error) { return m.draftLeaving(leaver) }
	if err := m.refuseStalledStops(func(members []cluster.OperatorID) bool { return slices.Contains(members, leaver) }); err != nil {
		return nil, err
	}
	outcome, err := m.finish(m.move())
	if outcome != nil && mayBeUnseen {
		outcome.MayHaveSeats = p.record(leaver).Name
	}
	return outcome, err
}

// draftLeaving takes an operator off the witnesses, takes it out of the keys that are not dealt yet, and retires it.
func (m *mover) draftLeaving(leaver cluster.OperatorID) (orders []poollog.Order, _ error) {
	state := m.State()
	if state.Witnesses.Has(leaver) {
		others := filter(m.ableToWitness(), func(r manifest.OperatorRecord) bool { return r.ID != leaver })
		witnesses, err := chooseWitnesses(withoutStrays(others, m.refusingTheLog(m.ctx)), state.Witnesses.IDs(), state.Placement)
		if err != nil {
			return nil, fmt.Errorf("%s is a witness: %w. Admit another operator with `splitkey pool add`, "+
				"and see that it runs. It counts once the pool's delay has passed; "+
				"`splitkey pool invite` gets its record",
				m.record(leaver).Name, err)
		}
		orders = append(orders, poollog.Order{Witnesses: witnesses})
	}

	var imports poollog.Import
	for _, v := range filter(m.validators(), func(v *validator) bool { return len(v.Generations) == 0 }) {
		members, err := m.choose(v)
		if err != nil {
			return nil, fmt.Errorf("a validator that has no shares yet: %w; "+
				"or give it up with `splitkey pool discard`", err)
		}
		if members == nil {
			continue
		}
		move := poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Members: members}
		if v.Imported() {
			imports.Moves = append(imports.Moves, move)
		} else {
			terms := poollog.Create{Credentials: v.Credentials, Gwei: v.Gwei, Own: m.ownPolicy(v)}
			orders = withCreation(orders, terms, move)
		}
	}
	orders = append(orders, poollog.Order{Import: &imports})
	// The retirement comes last, because it closes the moves that still name the leaver.
	if !state.Retired[leaver] {
		orders = append(orders, poollog.Order{Retire: []cluster.OperatorID{leaver}})
	}
	return orders, nil
}

// withCreation adds a move to the last order if that has the same terms, and otherwise adds an order.
func withCreation(orders []poollog.Order, terms poollog.Create, move poollog.Move) []poollog.Order {
	if len(orders) > 0 {
		last := orders[len(orders)-1].Create
		if last != nil && last.Credentials == terms.Credentials && last.Gwei == terms.Gwei && last.Own == terms.Own {
			last.Moves = append(last.Moves, move)
			return orders
		}
	}
	terms.Moves = []poollog.Move{move}
	return append(orders, poollog.Order{Create: &terms})
}

// Resize reshares these validators, or all if keys is empty, to committees of the given size.
func (p *Pool) Resize(ctx context.Context, keys []tbls.PublicKey, size int) (*Outcome, error) {
	if err := cluster.CheckSize(size); err != nil {
		return nil, err
	}
	m, err := p.beginMoving(ctx, keys)
	if err != nil {
		return nil, err
	}
	m.choose = func(v *validator) ([]cluster.OperatorID, error) {
		if len(intended(v)) == size {
			return nil, nil
		}
		return m.refit(v.Newest().Members, size)
	}
	return m.finish(m.move())
}

// Refresh reshares these validators, or all if keys is empty, to the same members. The old shares do not combine with
// the new ones. Refresh skips a validator whose last resharing is yet to take effect and gave every member a share, so
// the command can be run again.
func (p *Pool) Refresh(ctx context.Context, keys []tbls.PublicKey) (*Outcome, error) {
	m, err := p.beginMoving(ctx, keys)
	if err != nil {
		return nil, err
	}
	now, err := p.now(ctx)
	if err != nil {
		return nil, err
	}
	m.choose = func(v *validator) ([]cluster.OperatorID, error) {
		if v.Stopping() {
			return v.Newest().Members, nil // see refuseOpenStops
		}
		if hasMandate(v) || m.dealtNow[v.Ticket] {
			return nil, nil
		}
		c := p.current(v)
		if c.Generation > 0 && c.LowWatermark.Target > now.epoch() && c.FullyHeld() {
			return nil, nil
		}
		return v.Newest().Members, nil
	}
	return m.finish(m.move())
}

// Resume carries out all that the log has open, as far as that takes no further mandate and no whole key. It also
// finishes a takeover, and confirms the mandates, whose delay has passed.
func (p *Pool) Resume(ctx context.Context) (*Outcome, error) { return p.resume(ctx, true) }

// ResumeExceptStops is Resume for a command that was given for another end. It does not fail for an open stop.
func (p *Pool) ResumeExceptStops(ctx context.Context) (*Outcome, error) { return p.resume(ctx, false) }

func (p *Pool) resume(ctx context.Context, withOpenStops bool) (*Outcome, error) {
	if err := p.ReadLog(ctx); err != nil {
		return nil, err
	}
	if _, err := p.finishTakeover(ctx); err != nil {
		return nil, err
	}
	if p.ownTakeover() != nil && p.CheckHotKey() != nil {
		return new(Outcome), nil // our key counts only after the takeover
	}
	if err := p.CheckHotKey(); err != nil {
		return nil, err
	}
	if err := p.confirmSoon(ctx); err != nil {
		return nil, err
	}
	if err := p.checkNothingDropped(ctx); err != nil {
		return nil, err
	}
	if err := p.survey(ctx, p.validators()); err != nil {
		return nil, err
	}
	m := p.newMover(ctx, p.validators())
	m.choose = func(*validator) ([]cluster.OperatorID, error) { return nil, nil }
	m.withOpenStops = withOpenStops
	unmade := filter(p.creationJobs(), func(j *job) bool {
		v := p.validatorOf(j)
		return j.generation == 0 && (j.deals || p.lacksCertificate(v) || p.lacksCommit(v))
	})
	stops, err := p.unfinishedStops(ctx)
	if err != nil {
		return nil, err
	}
	if err := m.run(slices.Concat(stops, unmade)); err != nil {
		return m.finish(err)
	}
	return m.finish(m.move())
}

// mover is a command that reshares validators.
type mover struct {
	*runner
	scope map[manifest.Digest]bool // the validators for which the command may draft a mandate

	// choose returns the members of a validator's next generation, or nil if the log has what the command asks for.
	choose   func(*validator) ([]cluster.OperatorID, error)
	eligible func(cluster.OperatorID) bool   // who may be a newcomer
	before   func() ([]poollog.Order, error) // the orders that come before the moves

	membersNamed bool // a person has named the members, so none is exchanged for another
	// withOpenStops gives each open stop a job, which fails and says why: only Stop carries one out.
	withOpenStops bool

	operators []placement.Operator     // the candidates for the present draft
	dealtNow  map[manifest.Digest]bool // the validators for which this command has had a dealing job
	tried     map[manifest.Digest][]poollog.OpenMove
}

func (p *Pool) beginMoving(ctx context.Context, keys []tbls.PublicKey) (*mover, error) {
	if err := p.beginWithSurvey(ctx); err != nil {
		return nil, err
	}
	validators, err := p.find(keys)
	if err != nil {
		return nil, err
	}
	m := p.newMover(ctx, validators)
	return m, m.refuseStalledStops(func([]cluster.OperatorID) bool { return len(keys) == 0 })
}

func (p *Pool) newMover(ctx context.Context, scope []*validator) *mover {
	m := &mover{
		runner:   p.newRunner(ctx),
		scope:    map[manifest.Digest]bool{},
		eligible: func(cluster.OperatorID) bool { return true },
		before:   func() ([]poollog.Order, error) { return nil, nil },
		dealtNow: map[manifest.Digest]bool{},
		tried:    map[manifest.Digest][]poollog.OpenMove{},
	}
	for _, v := range scope {
		m.scope[v.Ticket] = true
	}
	return m
}

// move reshares the validators. The package comment explains the steps.
//
// It first finishes each sharing that is in the log, because former members may have stopped for it. That takes no
// guardian. Then it orders moves and deals them, for as long as a failed move can be mended by another.
func (m *mover) move() error {
	unfinished := filter(m.validators(), func(v *validator) bool {
		needsWholeKey := v.Imported() && len(v.Generations) == 1 && m.lacksCertificate(v)
		concernsUs := len(v.Generations) > 1 || m.scope[v.Ticket]
		isUnfinished := m.lacksCertificate(v) || m.lacksCommit(v)
		return isUnfinished && concernsUs && !needsWholeKey && m.lastJob(v.Ticket) == nil
	})
	var jobs []*job
	for _, v := range unfinished {
		jobs = append(jobs, finishingJob(v))
	}
	for _, v := range filter(m.validators(), func(v *validator) bool { return m.lastJob(v.Ticket) == nil }) {
		if generation, found := m.earlierGenerationToFinish(v); found {
			jobs = slices.DeleteFunc(jobs, func(j *job) bool { return j.ticket == v.Ticket })
			jobs = append(jobs, &job{ticket: v.Ticket, generation: generation})
		}
	}
	for m.ctx.Err() == nil {
		if err := m.runAndSurvey(jobs); err != nil {
			return err
		}
		if err := m.surveyRivalsChanges(); err != nil {
			return err
		}
		var refused []*job
		unordered := m.orderAfresh(m.ctx, func() (orders []poollog.Order, err error) {
			orders, refused, err = m.draftLinkedMoves()
			return orders, err
		})
		if err := errors.Join(m.run(refused), unordered); err != nil {
			return err
		}
		jobs = m.untriedMoves()
		if len(jobs) == 0 {
			break
		}
	}
	return nil
}

// runAndSurvey runs jobs. If one fails, or leaves later generations to deal, it asks the members what they hold now.
func (m *mover) runAndSurvey(jobs []*job) error {
	if err := m.run(jobs); err != nil {
		return err
	}
	var unfinished []*validator
	for _, j := range jobs {
		v := m.validatorOf(j)
		if v != nil && (j.err != nil || j.generation < newest(v)) {
			unfinished = append(unfinished, v)
		}
	}
	if len(unfinished) == 0 || m.ctx.Err() != nil {
		return nil
	}
	if err := m.survey(m.ctx, unfinished); err != nil {
		return err
	}
	for _, j := range jobs {
		m.discountFailedDealers(j)
	}
	return nil
}

// surveyRivalsChanges asks the members about the validators that another copy of the pool has changed meanwhile.
// By the members' earlier answers, the new shares of those validators would look lost.
func (m *mover) surveyRivalsChanges() error {
	changed := filter(m.changedSinceSurvey(), func(v *validator) bool { return !m.justDone(v) })
	if len(changed) == 0 || m.ctx.Err() != nil {
		return nil
	}
	return m.survey(m.ctx, changed)
}

// justDone reports whether this command has finished a validator's newest generation.
func (m *mover) justDone(v *validator) bool {
	last := m.lastJob(v.Ticket)
	return last != nil && last.err == nil && last.generation == newest(v)
}

// discountFailedDealers counts as silent each member that claims a share, and has just failed to deal it. If that leaves
// too few holders, the generation before deals those shares again. Otherwise one liar could keep its seat for good.
func (m *mover) discountFailedDealers(j *job) {
	v := m.validatorOf(j)
	if j.err == nil || v == nil || j.generation == 0 || int(j.generation) != len(v.Generations) {
		return
	}
	dealing := m.certificate(v, newest(v))
	for _, fault := range j.faults {
		if dealing != nil && holds(m.holdings[v.Ticket][fault.Operator], dealing.Digest()) {
			delete(m.holdings[v.Ticket], fault.Operator)
		}
	}
}

// untriedMoves returns a job for each open resharing that this command has not tried to deal.
func (m *mover) untriedMoves() (jobs []*job) {
	for _, v := range m.validators() {
		if v.Stopping() && !m.withOpenStops {
			continue
		}
		if hasMandate(v) && v.Open.Generation > 0 && !m.hasTried(v, v.Open.Generation, v.Open.Members) {
			// A later generation that has failed may succeed once this one has new shares.
			isLater := func(move poollog.OpenMove) bool { return move.Generation > v.Open.Generation }
			m.tried[v.Ticket] = append(slices.DeleteFunc(m.tried[v.Ticket], isLater), *v.Open)
			m.dealtNow[v.Ticket] = true
			jobs = append(jobs, dealingJob(v))
		}
	}
	return jobs
}

func (m *mover) hasTried(v *validator, generation uint32, members []cluster.OperatorID) bool {
	return slices.ContainsFunc(m.tried[v.Ticket], func(move poollog.OpenMove) bool {
		return move.Generation == generation && slices.Equal(move.Members, members)
	})
}

// draftMoves returns the orders that the command still needs, and a failed job for each validator that cannot be
// moved.
func (m *mover) draftMoves() (orders []poollog.Order, refused []*job, err error) {
	m.operators = m.withoutCutOff(m.candidates())
	for i, o := range m.operators {
		if !m.eligible(o.ID) || m.atFault[o.ID] {
			m.operators[i].Capacity = 0
		}
	}
	orders, err = m.before()
	if err != nil {
		return nil, nil, err
	}
	var takenBack, moves []poollog.Move
	for _, v := range m.validators() {
		if !m.scope[v.Ticket] || len(v.Generations) == 0 || v.Stopping() {
			continue
		}
		generation, members, err := m.nextMove(v)
		if members != nil && m.checkCanTakeBack(v) != nil {
			members, err = nil, m.checkCanTakeBack(v)
		}
		last := m.lastJob(v.Ticket)
		if err != nil && (last == nil || last.err == nil) {
			refused = append(refused, &job{ticket: v.Ticket, err: err})
		}
		isOpen := hasMandate(v) && v.Open.Generation == generation && slices.Equal(v.Open.Members, members)
		if members == nil || isOpen || m.hasTried(v, generation, members) {
			continue
		}
		move := poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: generation, Members: members}
		if v.GivenUp { // the log takes it back only before a member is retired
			takenBack = append(takenBack, move)
		} else {
			moves = append(moves, move)
		}
	}
	refused = append(refused, m.refuseOpenStops()...)
	return slices.Concat([]poollog.Order{{Reshare: takenBack}}, orders, []poollog.Order{{Reshare: moves}}), refused, nil
}

// nextMove returns the move that a validator needs next. It returns no members if the validator needs none.
func (m *mover) nextMove(v *validator) (generation uint32, members []cluster.OperatorID, err error) {
	last := m.lastJob(v.Ticket)
	if lost, found := m.generationToDealAgain(v); found && !m.justDone(v) {
		return lost, v.Generations[lost].Members, nil
	}
	if m.lacksCertificate(v) {
		return 0, nil, m.whyNotCertified(v)
	}
	generation = newest(v) + 1
	members, err = m.choose(v)
	mayChange := hasMandate(v) && opensGeneration(v) && !m.membersNamed
	if members != nil || err != nil || !mayChange || last == nil || last.err == nil {
		return generation, members, err
	}

	// The open move has failed. A dead or Byzantine operator never gains a seat, so it stays the least loaded, and
	// every command would choose it again.
	staying := filter(v.Open.Members, func(id cluster.OperatorID) bool {
		return !m.atFault[id] || slices.Contains(v.Newest().Members, id)
	})
	if len(staying) < len(v.Open.Members) {
		members, _ = m.refit(staying, len(v.Open.Members)) // if nobody fits, the job's own error stands
	}
	return generation, members, nil
}

func (m *mover) whyNotCertified(v *validator) error {
	if v.Imported() && newest(v) == 0 {
		return errors.New("its import is unfinished: run `splitkey pool import` again")
	}
	return errors.New("another copy of the pool is resharing it: run the command again")
}

// generationToDealAgain finds a generation whose new shares are lost, and that the generation before can deal again.
// Enough members of it, and of each later one, must answer. Shares that are only out of reach are not lost.
func (p *Pool) generationToDealAgain(v *validator) (generation uint32, found bool) {
	for generation = newest(v); generation > 0; generation-- {
		last := lastSharing(v, generation)
		holders, shareless := p.countHolders(last)
		if holders >= last.threshold() || p.heldCertificate(v, generation) != nil {
			return 0, false
		}
		if holders+shareless < last.threshold() {
			return 0, false
		}
		if p.heldCertificate(v, generation-1) != nil {
			return generation, true
		}
	}
	return 0, false
}

// earlierGenerationToFinish finds a generation that was dealt again because all later shares are lost, and whose new
// shares have no certificate yet. Or a generated key's first shares are all that is left, and their certificate is lost.
func (p *Pool) earlierGenerationToFinish(v *validator) (generation uint32, found bool) {
	for number := range slices.Backward(v.Generations) {
		generation = uint32(number)
		if p.heldCertificate(v, generation) != nil {
			break
		}
		last := lastSharing(v, generation)
		if holders, _ := p.countHolders(last); holders >= last.threshold() {
			canCertify := generation > 0 || !v.Imported() // an import's certificate takes the whole key
			return generation, generation < newest(v) && canCertify
		}
	}
	return 0, false
}

// refit returns a committee of a size, with as many of some members as fit.
func (m *mover) refit(keep []cluster.OperatorID, size int) ([]cluster.OperatorID, error) {
	return placement.Refit(m.operators, keep, size, nil, newRand())
}
