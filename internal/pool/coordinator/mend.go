package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/dkg"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/keyjob"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/sender"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// This file carries out an auto-replace policy. Package pool/autoreplace decides when, and for whom. Nothing here takes the
// guardian but SetRule, and nothing here carries out a mandate's move: that is for a person's command.

// SetRule puts an auto-replace policy in force, in place of any other. A rule with no spares withdraws the present one.
func (p *Pool) SetRule(ctx context.Context, rule mandate.AutoReplacePolicy) error {
	return p.ChangeRule(ctx, func(*mandate.AutoReplacePolicy) (mandate.AutoReplacePolicy, error) { return rule, nil })
}

// ChangeRule is SetRule for a rule that depends on the present one, which may be nil. It calls change again after a rival's mandate.
func (p *Pool) ChangeRule(ctx context.Context, change func(*mandate.AutoReplacePolicy) (mandate.AutoReplacePolicy, error)) error {
	return p.change(ctx, func(*command) ([]mandate.Order, error) {
		var present *mandate.AutoReplacePolicy
		if logged := p.State().Rule; logged != nil {
			present = &logged.AutoReplacePolicy
		}
		rule, err := change(present)
		rule.Spares = slices.Compact(slices.Sorted(slices.Values(rule.Spares)))
		if err != nil || present == nil && len(rule.Spares) == 0 || reflect.DeepEqual(present, &rule) {
			return nil, err
		}
		return []mandate.Order{{Rule: &rule}}, nil
	})
}

// beginUnattended is begin for a process that runs unattended. That confirms no mandate, which might be a thief's.
func (p *Pool) beginUnattended(ctx context.Context) (*command, error) {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return nil, err
	}
	return c, cmp.Or(p.CheckCurrent(), p.CheckHotKey())
}

// CheckCanAutoReplace fails if this folder could not replace members. So an auto-replacer finds that at its start, and not when a member
// is dead.
func (p *Pool) CheckCanAutoReplace(ctx context.Context) error {
	c, err := p.beginUnattended(ctx)
	if err != nil {
		return err
	}
	return c.sender.Expect(ctx, 1)
}

// sendReplacement waits until the head has a replacement.
func (c *command) sendReplacement(replacement *poolstate.Replacement) error {
	entry := poolstate.Entry{Expiry: c.State().Expiry(time.Now()), Replacement: replacement}
	records, err := c.sender.Send(c.ctx, c.folder.HotKey(), entry)
	if err == nil {
		err = c.sender.Land(c.ctx)
	}
	return cmp.Or(err, sender.Failure(records))
}

// CloseReplacements closes the moves that the auto-replace policy has open.
func (p *Pool) CloseReplacements(ctx context.Context) error {
	c, err := p.beginUnattended(ctx)
	if err != nil || !p.State().RuleHasMove() {
		return err
	}
	return c.sendReplacement(&poolstate.Replacement{At: mandate.MomentOf(time.Now())})
}

// Mend gives a leaver's seats to spares, in each committee where the auto-replace policy allows that.
// If a spare fails, Mend tries another. It gives no seat to any of the suspects.
func (p *Pool) Mend(ctx context.Context, leaver cluster.OperatorID, suspects ...cluster.OperatorID) (*report.Outcome, error) {
	c, err := p.beginUnattended(ctx)
	if err != nil {
		return nil, err
	}
	if p.State().Rule == nil {
		return nil, poolstate.ErrNoRule
	}
	seats := filter(c.planner().Validators(), func(v *validator) bool { return p.State().CheckFillable(v, leaver) == nil })
	c.callMembers([][]cluster.OperatorID{p.State().Rule.Spares}) // an open move may have a silent one
	if err := c.survey(seats); err != nil {
		return nil, err
	}
	c.readIzarKeys()
	m := &replacement{command: c, runner: c.newRunner(), leaver: leaver}
	m.excluded = suspects
	validatorIDs := validatorIDsOf(seats)
	for tries := 0; tries < poolstate.ReplacementsAtOnce && len(validatorIDs) > 0 && err == nil; tries++ {
		validatorIDs, err = m.try(validatorIDs)
	}
	return c.finish(m.runner, err)
}

// replacement is one call of Mend.
type replacement struct {
	*command
	runner   *keyjob.Runner
	leaver   cluster.OperatorID
	excluded []cluster.OperatorID // the spares that are suspects, or have failed us as newcomers
}

func (m *replacement) spares() planner.Pool {
	return m.planner().Excluding(m.excluded...).ForSpares(m.leaver)
}

// try opens a move for each seat that needs one, and deals the open moves. It returns the seats whose spare has failed.
func (m *replacement) try(validatorIDs []manifest.Digest) (again []manifest.Digest, _ error) {
	var refusals []planner.Refusal
	orders, _ := m.linked(func() ([]mandate.Order, error) {
		var order mandate.Order
		order.Reshare, refusals = m.spares().Replacements(m.leaver, m.current(validatorIDs))
		return []mandate.Order{order}, nil
	})
	for moves := range slices.Chunk(orders[0].Reshare, poolstate.MaxReplaced) {
		unaccused, err := m.open(moves)
		if err != nil {
			return nil, err
		}
		refusals = append(refusals, unaccused...)
	}
	for _, refusal := range filter(refusals, func(r planner.Refusal) bool { return m.runner.Last(r.ValidatorID) == nil }) {
		m.runner.Add(keyjob.Refused(refusal.ValidatorID, refusal.Reason))
	}
	var jobs []*keyjob.Job
	pool := m.spares()
	for _, v := range filter(m.current(validatorIDs), func(v *validator) bool { return pool.HasGoodReplacement(v, m.leaver) }) {
		jobs = append(jobs, keyjob.Reshare(v, m.keys[v.ValidatorID]))
	}
	if err := m.runner.Switch(m.ctx, jobs...); err != nil {
		return nil, err
	}
	for _, j := range filter(jobs, func(j *keyjob.Job) bool { return j.Err != nil }) {
		members := m.keys[j.ValidatorID].Members()
		for _, fault := range filter(j.Faults, func(f dkg.Fault) bool { return !slices.Contains(members, f.Operator) }) {
			m.excluded, again = cluster.Union(m.excluded, []cluster.OperatorID{fault.Operator}), append(again, j.ValidatorID)
		}
	}
	return slices.Compact(again), nil
}

// accused is a move, and the members that have accused its leaver so far.
type accused struct {
	poolstate.ReplacedSeat
	refusal error // of some member that does not accuse
}

// open collects the accusations for some moves, and sends the replacement of those that have enough.
func (m *replacement) open(moves []mandate.Move) (refusals []planner.Refusal, _ error) {
	state, roster := m.State(), m.roster()
	if state.Rule == nil {
		return nil, poolstate.ErrNoRule
	}
	record := &poolstate.Replacement{Leaver: m.leaver, At: mandate.MomentOf(time.Now())}
	accusationOf := func(a *accused) poolstate.Accusation {
		return poolstate.Accusation{Rule: state.Rule.Mandate, Leaver: m.leaver, At: record.At, Move: a.Move}
	}
	var all []*accused
	for _, move := range moves {
		all = append(all, &accused{ReplacedSeat: poolstate.ReplacedSeat{Move: move}})
	}
	m.ask(func(conns *calls.Conns) {
		calls.Ask(conns, keyapi.Accuse, all, func(a *accused, ask calls.Asker[poolstate.Accusation, manifest.Signature]) {
			accusation := accusationOf(a)
			for _, id := range filter(state.Validator(a.ValidatorID).Members(), func(id cluster.OperatorID) bool { return id != m.leaver }) {
				ask(id, accusation, func(signature manifest.Signature, err error) {
					if err == nil && !roster[id].Identity.Signed(accusation.Digest(), signature) {
						err = errors.New("it did not sign")
					}
					if err != nil {
						a.refusal = fmt.Errorf("too few of its members accuse %s. %s: %w", roster[m.leaver].Name, roster[id].Name, err)
						return
					}
					a.Accusers = append(a.Accusers, poolstate.Accuser{Member: id, Signature: signature})
				})
			}
		})
	})
	for _, a := range all {
		threshold := survey.Threshold(state.Validator(a.ValidatorID).Members())
		if len(a.Accusers) >= threshold {
			a.Accusers, a.refusal = a.Accusers[:threshold], state.CheckAccusation(accusationOf(a), time.Now())
		}
		if a.refusal != nil {
			refusals = append(refusals, planner.Refusal{ValidatorID: a.ValidatorID, Reason: a.refusal})
		} else {
			record.Seats = append(record.Seats, a.ReplacedSeat)
		}
	}
	if len(record.Seats) == 0 {
		return refusals, nil
	}
	return refusals, m.sendReplacement(record)
}
