package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// This file carries out a standing rule. Package pool/mender decides when, and for whom. Nothing here takes the
// guardian but SetRule, and nothing here carries out a mandate's move: that is for a person's command.

// SetRule puts a standing rule in force, in place of any other. A rule with no spares withdraws the present one.
func (p *Pool) SetRule(ctx context.Context, rule poollog.StandingRule) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	if len(rule.Spares) == 0 && p.State().Rule == nil {
		return nil
	}
	rule.Spares = slices.Compact(slices.Sorted(slices.Values(rule.Spares)))
	return p.order(ctx, poollog.Order{Rule: &rule})
}

// Suspects asks whom each operator finds dead or cheating. It leaves out the operators that do not answer.
// The caller has read the log.
func (p *Pool) Suspects(ctx context.Context) (map[cluster.OperatorID]keyapi.Suspects, error) {
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	type account struct {
		by       cluster.OperatorID
		suspects *keyapi.Suspects
	}
	var accounts []*account
	for id := range p.State().Operators {
		accounts = append(accounts, &account{by: id})
	}
	askAll(conns, keyapi.ListSuspects, accounts, func(a *account, ask asker[keyapi.None, keyapi.Suspects]) {
		ask(a.by, keyapi.None{}, func(suspects keyapi.Suspects, err error) {
			if err == nil {
				a.suspects = &suspects
			}
		})
	})
	said := map[cluster.OperatorID]keyapi.Suspects{}
	for _, a := range accounts {
		if a.suspects != nil {
			said[a.by] = *a.suspects
		}
	}
	return said, ctx.Err()
}

// beginMending is beginWithSurvey for some of the validators, which it returns.
func (p *Pool) beginMending(ctx context.Context, concerned func(*validator) bool) ([]*validator, error) {
	if err := p.ReadLog(ctx); err != nil {
		return nil, err
	}
	if err := p.CheckHotKey(); err != nil {
		return nil, err
	}
	d, err := p.passGate(ctx)
	if err != nil {
		return nil, err
	}
	held := d.held(p.State())
	validators := filter(p.validators(), func(v *validator) bool {
		_, isHeld := held[v.Ticket]
		return !isHeld && !v.GivenUp && concerned(v)
	})
	return validators, p.survey(ctx, validators)
}

// FinishMendings finishes the sharings that the log has from the standing rule. With onlyStopping, it finishes only
// those for which a former member says that it has stopped.
func (p *Pool) FinishMendings(ctx context.Context, onlyStopping bool) (*Outcome, error) {
	mended, err := p.beginMending(ctx, func(v *validator) bool { return v.Newest() != nil && v.Newest().Leaver != 0 })
	if err != nil {
		return nil, err
	}
	var jobs []*job
	for _, v := range mended {
		unfinished := p.lacksCertificate(v) || p.lacksCommit(v)
		if unfinished && (!onlyStopping || p.isStopping(v)) {
			jobs = append(jobs, finishingJob(v))
		}
	}
	if len(jobs) == 0 {
		return new(Outcome), nil
	}
	r := p.newRunner(ctx)
	return r.finish(r.run(jobs))
}

func (p *Pool) isStopping(v *validator) bool {
	for _, h := range p.holdings[v.Ticket] {
		if h.SigningLimit != nil {
			return true
		}
	}
	return false
}

// CloseMendings closes the moves that the standing rule has open.
func (p *Pool) CloseMendings(ctx context.Context) error {
	if err := p.ReadLog(ctx); err != nil {
		return err
	}
	defer p.writer.Spread(ctx)
	return p.writer.Append(ctx, func(state *poollog.State) (*poollog.Change, error) {
		if !state.RuleHasMove() {
			return nil, nil
		}
		return &poollog.Change{Mending: &poollog.Mending{At: poollog.MomentOf(time.Now())}}, nil
	})
}

// Mend gives a leaver's seats to spares, in each committee where the standing rule allows that.
// If a spare fails, Mend tries another. It gives no seat to any of the suspects.
func (p *Pool) Mend(ctx context.Context, leaver cluster.OperatorID, suspects ...cluster.OperatorID) (*Outcome, error) {
	seats, err := p.beginMending(ctx, func(v *validator) bool { return v.CheckMendable(leaver) == nil })
	if err != nil {
		return nil, err
	}
	if p.State().Rule == nil {
		return nil, poollog.ErrNoRule
	}
	if err := p.checkNoLaterTakeover(ctx); err != nil {
		return nil, err
	}
	p.writer.Spread(ctx) // a member accuses only by its own log
	seats, doubted, err := p.withoutDoubted(ctx, seats)
	if err != nil {
		return nil, err
	}
	m := &mending{runner: p.newRunner(ctx), leaver: leaver, failedSpares: map[cluster.OperatorID]bool{}}
	m.suspects = suspects
	err = m.run(doubted)
	knownCheats := filter(p.Barred(), p.isCheat)
	for tries := 0; tries < poollog.MendingsAtOnce && len(seats) > 0 && ctx.Err() == nil && err == nil; tries++ {
		seats, err = m.try(seats)
	}
	// A mender tries for as long as it runs, and must not save one more proof against the same cheat each time.
	for _, j := range m.jobs {
		for i, fault := range j.faults {
			if slices.Contains(knownCheats, fault.Operator) {
				j.faults[i].Evidence = nil
			}
		}
	}
	return m.finish(err)
}

// mending is one call of Mend.
type mending struct {
	*runner
	leaver       cluster.OperatorID
	suspects     []cluster.OperatorID
	failedSpares map[cluster.OperatorID]bool // as newcomers; a spare that does not deal as a member is not among them
}

// try opens a move for each seat that needs one, and deals the open moves. It returns the seats whose spare has failed.
func (m *mending) try(seats []*validator) (again []*validator, _ error) {
	refusals := map[manifest.Digest]error{}
	drafts := m.draftLinked(filter(seats, func(v *validator) bool { return !m.hasGoodMove(v) }), refusals)
	conns := m.connectToAnswering(m.ctx)
	defer conns.closeAll()
	for chunk := range slices.Chunk(drafts, poollog.MaxMended) {
		if err := m.open(conns, chunk, refusals); err != nil {
			return nil, fmt.Errorf("the pool's log: %w", err)
		}
	}

	var jobs []*job
	for _, seat := range seats {
		v := m.State().Validators[seat.Ticket]
		switch {
		case v != nil && m.hasGoodMove(v):
			jobs = append(jobs, dealingJob(v))
		case refusals[seat.Ticket] != nil && m.lastJob(seat.Ticket) == nil:
			jobs = append(jobs, &job{ticket: seat.Ticket, err: refusals[seat.Ticket]})
		}
	}
	if err := m.run(jobs); err != nil {
		return nil, err
	}
	undealt := filter(jobs, func(j *job) bool { return m.hasMove(j) && m.validatorOf(j).Open.ByRule() })
	for _, j := range undealt {
		for _, fault := range j.faults {
			if !hasSeat(m.validatorOf(j), fault.Operator) {
				m.failedSpares[fault.Operator] = true
			}
		}
	}
	for _, j := range undealt {
		if v := m.validatorOf(j); !m.hasGoodMove(v) {
			again = append(again, v)
		}
	}
	return again, nil
}

// staying returns a validator's members, but for the leaver.
func (m *mending) staying(v *validator) []cluster.OperatorID {
	return filter(v.Newest().Members, func(id cluster.OperatorID) bool { return id != m.leaver })
}

// mayJoin reports whether an operator is a spare that answers, is no suspect, and has not failed us.
func (m *mending) mayJoin(id cluster.OperatorID) bool {
	rule := m.State().Rule
	isSpare := rule != nil && slices.Contains(rule.Spares, id) && id != m.leaver && !slices.Contains(m.suspects, id)
	return isSpare && m.report.Silent[id] == nil && !m.failedSpares[id] && !m.links.cutOff[id] && !m.isBarred(id)
}

// hasGoodMove reports whether the rule has a move open that gives the leaver's seat to a spare that may join.
func (m *mending) hasGoodMove(v *validator) bool {
	if !v.Open.ByRule() || v.Open.Leaver != m.leaver {
		return false
	}
	isNewcomer := func(id cluster.OperatorID) bool { return !hasSeat(v, id) }
	return slices.ContainsFunc(filter(v.Open.Members, isNewcomer), m.mayJoin)
}

// draftedSeat is a move, and the members that have accused its leaver so far.
type draftedSeat struct {
	poollog.MendedSeat
	validator *validator // as the log had it
	refusal   error      // of some member that does not accuse
}

// draftLinked chooses a spare for each seat, but none that turns out to be cut off from the members.
func (m *mending) draftLinked(seats []*validator, refusals map[manifest.Digest]error) []*draftedSeat {
	for {
		drafts := m.draft(seats, refusals)
		var committees [][]cluster.OperatorID
		for _, draft := range drafts {
			committees = append(committees, draft.Members)
		}
		if !m.checkLinks(m.ctx, committees) {
			return drafts
		}
	}
}

func (m *mending) draft(seats []*validator, refusals map[manifest.Digest]error) (drafts []*draftedSeat) {
	operators := m.candidates()
	for i, o := range operators {
		if !m.mayJoin(o.ID) {
			operators[i].Capacity = 0
		}
	}
	for _, v := range seats {
		if m.heldCertificate(v, newest(v)) == nil {
			refusals[v.Ticket] = errors.New("too few of its members say that they hold its newest shares")
			continue
		}
		members, err := placement.Refit(operators, m.staying(v), len(v.Newest().Members), nil, newRand())
		if err != nil {
			refusals[v.Ticket] = errNoSpare
			continue
		}
		move := poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: newest(v) + 1, Members: members}
		drafts = append(drafts, &draftedSeat{MendedSeat: poollog.MendedSeat{Move: move}, validator: v})
	}
	return drafts
}

var errNoSpare = errors.New("no spare that answers, and is no suspect, has a free seat and labels that fit: " +
	"name more spares with `splitkey pool rule`")

// open collects the accusations for some seats, and appends the mending of those that have enough.
func (m *mending) open(conns *connections, drafts []*draftedSeat, refusals map[manifest.Digest]error) error {
	rule := m.State().Rule
	if rule == nil {
		return poollog.ErrNoRule
	}
	at := poollog.MomentOf(time.Now())
	accusationOf := func(d *draftedSeat) poollog.Accusation {
		return poollog.Accusation{Rule: rule.Mandate, Leaver: m.leaver, At: at, Move: d.Move}
	}
	roster := m.State().Operators
	askAll(conns, keyapi.Accuse, drafts, func(d *draftedSeat, ask asker[poollog.Accusation, manifest.Signature]) {
		accusation := accusationOf(d)
		for _, id := range m.staying(d.validator) {
			ask(id, accusation, func(signature manifest.Signature, err error) {
				if err == nil && !roster[id].Identity.Signed(accusation.Digest(), signature) {
					err = errors.New("it did not sign")
				}
				if err != nil {
					d.refusal = fmt.Errorf("too few of its members accuse %s. %s: %w",
						roster[m.leaver].Name, roster[id].Name, err)
					return
				}
				d.Accusers = append(d.Accusers, poollog.Accuser{Member: id, Signature: signature})
			})
		}
	})
	return m.writer.Append(m.ctx, func(state *poollog.State) (*poollog.Change, error) {
		var seats []poollog.MendedSeat
		for _, d := range drafts {
			threshold := lastSharing(d.validator, newest(d.validator)).threshold()
			err := state.CheckAccusation(accusationOf(d))
			switch {
			case len(d.Accusers) < threshold:
				refusals[d.Ticket] = d.refusal
			case err != nil:
				refusals[d.Ticket] = err
			case state.Validators[d.Ticket].Open == d.validator.Open: // or else a rival has just opened a move
				seats = append(seats, poollog.MendedSeat{Move: d.Move, Accusers: d.Accusers[:threshold]})
			}
		}
		if len(seats) == 0 {
			return nil, nil
		}
		return &poollog.Change{Mending: &poollog.Mending{Leaver: m.leaver, At: at, Seats: seats}}, nil
	})
}
