package recovery

import (
	"log/slog"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// catchUp is the search, within one epoch, for the plans that we lack.
type catchUp struct {
	unplanned bool                  // we own the epoch, and have not written every plan
	lacking   []*cluster.Validator  // they have no plan, or one that our beacon node contradicts
	fenced    []duty.ValidatorIndex // those of them that have none
	polls     map[cluster.GenerationID]*poll
	ended     int // how many of their polls have ended since those lists were made
	nextAsk   time.Time
	asks      int
}

// poll holds the other members' word on one validator's plan.
type poll struct {
	plans map[cluster.OperatorID]slashing.Plan // the latest from each
	over  bool                                 // further answers could change nothing
}

func (p *poll) count(plan slashing.Plan) (n int) {
	for _, confirmed := range p.plans {
		if confirmed == plan {
			n++
		}
	}
	return n
}

func (p *poll) countOver(source duty.Epoch) (n int) {
	for _, confirmed := range p.plans {
		if confirmed.Source > source {
			n++
		}
	}
	return n
}

// Confirmation is a member's word that one generation of a validator follows a plan.
type Confirmation struct {
	Validator *cluster.Validator
	Plan      slashing.Plan
}

// Confirm returns the plans that we follow in an epoch, among some validators. A plan counts only once it is synced.
func (m *Machine) Confirm(validators []*cluster.Validator, epoch duty.Epoch) (confirmed []Confirmation) {
	if m.saved < m.written {
		return nil
	}
	for _, v := range validators {
		if plan, planned := m.Guard.Plan(v, epoch); planned {
			confirmed = append(confirmed, Confirmation{v, plan})
		}
	}
	return confirmed
}

// HearPlans takes another member's confirmations, and adopts each plan that 2f+1 other members have now confirmed.
func (m *Machine) HearPlans(from cluster.OperatorID, confirmed []Confirmation) {
	s := &m.since
	for _, c := range confirmed {
		v := c.Validator
		p := s.catchUp.polls[v.GenerationID()]
		if p == nil || p.over || from == m.Self || v.X(from) == 0 || m.Chain.EpochOf(c.Plan.Slot) != s.epoch {
			continue
		}
		p.plans[from] = c.Plan
		own, planned := m.Guard.Plan(v, s.epoch)
		switch count := p.count(c.Plan); {
		case count >= v.Committee().Threshold():
			m.adopt(v, c.Plan)
			p.over = true
		case planned && c.Plan == own && count > v.Committee().F():
			p.over = true // too few members are left for another plan
		}
		if p.over {
			s.catchUp.ended++
		}
	}
	// The lists are not rebuilt for each frame, or a peer could have that done for each of thousands of validators.
	if s.catchUp.ended > 0 && 8*s.catchUp.ended >= len(s.catchUp.lacking) {
		m.setLacking(s.catchUp.lacking)
	}
}

// adopt follows a plan that 2f+1 others confirm. An owner that has written none writes this one, so as to find it after a restart.
func (m *Machine) adopt(v *cluster.Validator, p slashing.Plan) {
	s := &m.since
	m.Guard.Adopt(v, p)
	if s.lowestSources[v.GenerationID()] = p.Source; s.epoch >= s.firstOwned {
		m.write(v, p)
	}
	if slot, _ := m.Chain.SlotAt(m.Clock.now.Wall); p.Slot == slot {
		m.orders.Unblocked = true
	}
}

// setLacking opens a poll for each of these validators, and drops those whose poll is over. The first polls are asked at once.
func (m *Machine) setLacking(validators []*cluster.Validator) {
	c := &m.since.catchUp
	if c.polls == nil {
		c.polls = map[cluster.GenerationID]*poll{}
	}
	wasIdle, wasFenced := len(c.lacking) == 0, len(c.fenced) > 0
	c.lacking, c.fenced, c.ended = validators[:0], nil, 0
	for _, v := range validators {
		if p := c.polls[v.GenerationID()]; p == nil {
			c.polls[v.GenerationID()] = &poll{plans: map[cluster.OperatorID]slashing.Plan{}}
		} else if p.over {
			continue
		}
		c.lacking = append(c.lacking, v)
		if _, planned := m.Guard.Plan(v, m.since.epoch); !planned && !m.writesSoon(v) {
			c.fenced = append(c.fenced, v.Index)
		}
	}
	if wasFenced && len(c.fenced) == 0 {
		m.notice(slog.LevelInfo, "caught up: every validator has a plan for epoch %d", m.since.epoch)
	}
	if wasIdle && len(c.lacking) > 0 {
		m.ask()
	} else if wasIdle {
		c.nextAsk = m.nextAskTime()
	}
}

// writesSoon reports whether a validator's plan only waits for the beacon node to repeat its source.
func (m *Machine) writesSoon(v *cluster.Validator) bool {
	s := &m.since
	return s.epoch >= s.firstOwned && s.source != nil && s.source.first == s.source.last && s.source.epoch >= m.lowestSource(v)
}

// askIfDue repeats, once a slot, what has not yet succeeded: the saving of our plans, and the polls.
func (m *Machine) askIfDue() {
	c := &m.since.catchUp
	if m.Clock.now.Wall.Before(c.nextAsk) {
		return
	}
	if m.saved < m.written {
		m.orders.SavePlans = m.written
	}
	if c.ended > 0 {
		m.setLacking(c.lacking)
	}
	if m.ask(); c.asks == 3 && len(c.fenced) > 0 {
		m.warnOfFence()
	}
}

// ask asks every other member of each lacking validator. One that has answered may have adopted another plan since.
func (m *Machine) ask() {
	c := &m.since.catchUp
	if c.nextAsk = m.nextAskTime(); len(c.lacking) == 0 {
		return
	}
	var members []cluster.OperatorID
	for _, v := range c.lacking {
		members = append(members, v.Operators...)
	}
	m.orders.Ask = slices.DeleteFunc(cluster.Union(members), func(id cluster.OperatorID) bool { return id == m.Self })
	m.orders.Epoch = m.since.epoch
	c.asks++
}

func (m *Machine) nextAskTime() time.Time {
	slot, begun := m.Chain.SlotAt(m.Clock.now.Wall.Add(-m.AskAfter))
	if begun {
		slot++
	}
	return m.Chain.Start(slot).Add(m.AskAfter)
}

func (m *Machine) warnOfFence() {
	const waiting = "%d validators wait behind the fence: we have no plan for them in epoch %d, and too few other members have confirmed one. "
	s := &m.since
	if s.epoch < s.firstOwned {
		m.notice(slog.LevelWarn, waiting+"If the chain finalises, they resume with the next epoch", len(s.catchUp.fenced), s.epoch)
		return
	}
	m.notice(slog.LevelWarn, waiting+"Our beacon node names a source that may be below one that we have planned, as when the chain does not finalise. "+
		"They resume once it finalises, or once 2f+1 other members have a plan. If too many members lack one, see `splitkey vouch`", len(s.catchUp.fenced), s.epoch)
}
