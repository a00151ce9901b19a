package coordinator

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

// This file reads from the log's records what has become of the new keys that its state has forgotten.

// drop is a record that has closed a new key's move, or that has cancelled its mandate afterwards.
type drop struct {
	validatorID, mandate manifest.Digest
	at                   mandate.Moment
	isDiscard            bool
}

// drops returns, in the log's order, those that leave one of some validators with none of its tries in the log.
func (p *Pool) drops(matters func(validatorID manifest.Digest) bool) (drops []drop, _ error) {
	if was, err := p.wasEverOrdered(matters); !was {
		return nil, err
	}
	var ordered []manifest.Digest
	var before *poolstate.State
	isNoted := map[manifest.Digest]bool{} // anybody can copy a memo
	for event, err := range p.Events() {
		if err != nil {
			return nil, err
		}
		var order mandate.Order
		if event.Void == nil && event.Entry.Mandate != nil {
			order = event.Entry.Mandate.Order
		}
		after := event.After
		add := func(id, by manifest.Digest, isDiscard bool) {
			if after.LeadingTry(id) == nil {
				drops = append(drops, drop{id, by, after.Time, isDiscard})
			}
		}
		switch {
		case order.Create != nil:
			for _, key := range filter(order.Create.Keys, func(key mandate.NewKey) bool { return matters(key.ValidatorID) }) {
				ordered = append(ordered, key.ValidatorID)
			}
		case len(order.Cancel) > 0:
			for _, d := range filter(drops, func(d drop) bool { return slices.Contains(order.Cancel, d.mandate) && !before.Cancelled(d.mandate) }) {
				add(d.validatorID, d.mandate, true)
			}
		case event.Memo != nil:
			for _, d := range filter(drops, func(d drop) bool { return slices.Contains(event.Memo.Discarded, d.mandate) && !isNoted[d.mandate] }) {
				add(d.validatorID, d.mandate, true)
				isNoted[d.mandate] = true
			}
		case before != nil && after.Count() < before.Count():
			for _, id := range ordered {
				if v := before.Validator(id); v != nil && v.Open != nil {
					isByBar := v.ByDelegate() && slices.ContainsFunc(v.Open.Members, after.Placement.Barred) // see planner.Bars
					add(id, v.Open.Mandate, len(order.Withdraw) > 0 && !isByBar)
				}
			}
		}
		before = after
	}
	return drops, nil
}

// dropsOf returns those that have taken one of an order's validators since it was given.
func (p *Pool) dropsOf(order folder.Order) ([]drop, error) {
	groups := map[manifest.Digest]bool{}
	for _, id := range order.ValidatorIDs {
		groups[manifest.TryGroup(id)] = true
	}
	drops, err := p.drops(func(id manifest.Digest) bool { return groups[manifest.TryGroup(id)] })
	return filter(drops, func(d drop) bool { return d.at > order.Since }), err
}

// revivable returns the mandates whose dropped keys the log does not show as discarded, or would not after a withdrawal.
func (p *Pool) revivable() (mandates []manifest.Digest, _ error) {
	drops, err := p.drops(p.isLacking)
	last := map[manifest.Digest]drop{}
	for _, d := range drops {
		last[d.validatorID] = d
	}
	for _, d := range filter(drops, func(d drop) bool { return !d.isDiscard && d == last[d.validatorID] }) {
		mandates = append(mandates, d.mandate)
	}
	for v := range p.State().Like(isUndealtByDelegate) {
		if slices.ContainsFunc(v.Open.Members, p.State().Placement.Barred) { // its withdrawal will look like a bar's
			mandates = append(mandates, v.Open.Mandate)
		}
	}
	slices.SortFunc(mandates, func(a, b manifest.Digest) int { return slices.Compare(a[:], b[:]) })
	return slices.DeleteFunc(slices.Compact(mandates), p.State().Cancelled), err
}

// announceDiscard tells every folder and backup, with no guardian, that the dropped keys are given up.
func (c *command) announceDiscard() error {
	mandates, err := c.revivable()
	if err != nil || len(mandates) == 0 {
		return err
	}
	var memos []logcopy.Memo
	for part := range slices.Chunk(mandates, mandate.MaxItems) {
		memos = append(memos, logcopy.Memo{Discarded: part})
	}
	if err := c.sendMemos("discard", memos...); err != nil {
		return err
	}
	sent := c.State()
	if err := c.awaitFinal(func(s *poolstate.State) bool { return s.Records >= sent.Records && c.log.Has(sent) }); err != nil {
		return err
	}
	if mandates, err = c.revivable(); err == nil && len(mandates) > 0 {
		return errors.New("the log lacks the discard: run this again")
	}
	return err
}

func isUndealtByDelegate(v *validator) bool { return v.ByDelegate() && v.Newest() == nil }

func (p *Pool) wasEverOrdered(matches func(validatorID manifest.Digest) bool) (bool, error) {
	return p.hasBody(0, func(body []byte) bool {
		m := p.orderIn(body)
		return m.Create != nil && slices.ContainsFunc(m.Create.Keys, func(key mandate.NewKey) bool { return matches(key.ValidatorID) })
	})
}

// orderIn returns the order of the mandate in a record's body, which is empty if there is none.
func (p *Pool) orderIn(body []byte) (none mandate.Order) {
	if entry, err := poolstate.ReadEntry(p.State().Lane, body); err == nil && entry.Mandate != nil {
		return entry.Mandate.Order
	}
	return none
}

// hasBody reports whether any record from some time on, even a void one, has such a body.
// That spares most callers a fold of the log.
func (p *Pool) hasBody(from mandate.Moment, matches func(body []byte) bool) (bool, error) {
	records, err := p.log.Records(p.State())
	clock := anchor.NewClock(p.State().Definition.SpecWithGenesis(p.State().Genesis()))
	return err == nil && slices.ContainsFunc(records, func(r lane.Record) bool {
		return mandate.MomentOf(clock.Moment(r.Header.Time)) >= from && matches(r.Body)
	}), err
}
