package keymanager_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

func TestAMemberAccusesAndDealsByTheRuleOnlyWhileTheLeaverIsDead(t *testing.T) {
	inWorld(t, func(p *pool) {
		const after = 10 * time.Minute
		p.order(mandate.Order{Rule: &mandate.AutoReplacePolicy{Spares: []id{5}, After: after, Pause: time.Hour}})
		old := p.create(1, 2, 3, 4)
		accusation := func() poolstate.Accusation {
			move := p.State.Validator(old.ValidatorID).MoveTo([]id{1, 2, 3, 5})
			return poolstate.Accusation{Rule: p.State.Rule.Mandate, Leaver: 4, At: mandate.MomentOf(time.Now()), Move: move}
		}
		p.refused("do not find op4 dead", refusal(ask(p.call(1), keyapi.Accuse, accusation())))
		p.stop(4)
		time.Sleep(after / 2)
		p.refused("the rule asks for", refusal(ask(p.call(1), keyapi.Accuse, accusation())))
		stale := accusation()
		time.Sleep(after)
		p.refused("check the clocks", refusal(ask(p.call(1), keyapi.Accuse, stale)))
		p.refused("no share of its newest", refusal(ask(p.call(6), keyapi.Accuse, accusation())))

		a := accusation()
		seat := poolstate.ReplacedSeat{Move: a.Move}
		for number := id(1); number <= 3; number++ {
			seat.Accusers = append(seat.Accusers, poolstate.Accuser{Member: number, Signature: must(ask(p.call(number), keyapi.Accuse, a))})
		}
		p.write(poolstate.Entry{Replacement: &poolstate.Replacement{Leaver: 4, At: a.At, Seats: []poolstate.ReplacedSeat{seat}}}, p.HotKey)
		opening := keyapi.Opening{Session: p.session(old.ValidatorID, old)}
		dealer := p.call(1)
		if !must(ask(dealer, keyapi.Open, opening)).Deals {
			p.Fatal("it does not deal while the leaver is dead")
		}
		request := must(ask(p.call(5), keyapi.Open, opening)).Requests[0]
		p.link(1, 4)
		p.refused("do not find op4 dead", refusal(ask(dealer, keyapi.Deal, request)))
		if must(ask(dealer, keyapi.Open, keyapi.Opening{Session: p.session(old.ValidatorID, old)})).Deals {
			p.Error("it deals although the leaver is back")
		}
	})
}

const rulesTime = 10 * time.Minute

// underRule makes a key for operators 1 to 4, under a rule whose spare is 5. The result asks a member to accuse operator 4,
// at a moment that is so far ahead.
func (p *pool) underRule() (key *dealt, accuse func(member id, ahead time.Duration) error) {
	p.order(mandate.Order{Rule: &mandate.AutoReplacePolicy{Spares: []id{5}, After: rulesTime, Pause: time.Hour}})
	key = p.create(1, 2, 3, 4)
	return key, func(member id, ahead time.Duration) error {
		move := p.State.Validator(key.ValidatorID).MoveTo([]id{1, 2, 3, 5})
		at := mandate.MomentOf(time.Now().Add(ahead))
		return refusal(ask(p.call(member), keyapi.Accuse, poolstate.Accusation{Rule: p.State.Rule.Mandate, Leaver: 4, At: at, Move: move}))
	}
}

func TestNoMemberAccusesInAnOutageOrRightAfterOne(t *testing.T) {
	inWorld(t, func(p *pool) {
		_, accuse := p.underRule()
		p.stop(3, 4)
		time.Sleep(2 * rulesTime)
		p.refused("accuse nobody", accuse(1, 0))
		p.restart(3)
		time.Sleep(rulesTime / 2)
		p.refused("the rule asks for", accuse(1, 0))
		time.Sleep(rulesTime)
		p.ok(accuse(1, 0))
	})
}

func TestAMemberAccusesOnlyForTimeThatItHasWatched(t *testing.T) {
	inWorld(t, func(p *pool) {
		const step = rulesTime * 6 / 10 // after a longer one it refuses all, since its execution node seems to be behind
		_, accuse := p.finalisesAtOnce().underRule()
		p.stop(4)
		time.Sleep(rulesTime / 2)

		// A clock that steps ahead adds no time. While it is wrong, its member takes no accusation of the true present.
		p.op[1].set(func() { p.op[1].clockAhead = step })
		p.refused("check the clocks", accuse(1, 0))
		time.Sleep(time.Minute)
		p.refused("the rule asks for", accuse(1, step))
		p.op[1].set(func() { p.op[1].clockAhead = 0 })

		time.Sleep(rulesTime)
		p.ok(accuse(1, 0))
		p.restart(1)
		time.Sleep(rulesTime / 2)
		p.refused("the rule asks for", accuse(1, 0))

		// The leaver is back for less than the time between two looks.
		p.ok(accuse(2, 0))
		p.op[2].manager.Linked(4)
		time.Sleep(rulesTime / 2)
		p.refused("the rule asks for", accuse(2, 0))
	})
}

// Member 1 is a member of the newest generation, but has no certificate of it.
func TestAMemberAccusesOnlyWhereItCouldDeal(t *testing.T) {
	inWorld(t, func(p *pool) {
		key, accuse := p.underRule()
		p.begin(key, 1, 2, 3, 4)
		p.stop(4)
		time.Sleep(rulesTime + time.Minute)
		p.refused("no share of its newest generation", accuse(1, 0))
	})
}

func (p *pool) suspectsOf(number id) keyapi.Suspects {
	return must(ask(p.call(number), keyapi.ListSuspects, keyapi.None{}))
}

func TestNoTimeInAnOutageCountsAgainstAMember(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.create(1, 2, 3, 4)
		p.stop(3, 4)
		time.Sleep(time.Hour)
		if said := p.suspectsOf(1); !said.Outage || len(said.Suspects) > 0 {
			p.Fatalf("in the outage it says %+v", said)
		}
		p.restart(3)
		time.Sleep(time.Minute)
		if said := p.suspectsOf(1); said.Outage || len(said.Suspects) != 1 || said.Suspects[0].For >= time.Minute {
			p.Errorf("a minute after the outage it says %+v", said)
		}
	})
}

func TestABadPartialJustBeforeAResharingProvesNothing(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.finalisesAtOnce().create(1, 2, 3, 4), 1, 2, 3, 4)
		p.nextEpoch()
		p.op[3].set(func() { p.op[3].stats = map[id]keyapi.PeerStats{2: {Faults: 1}} })
		time.Sleep(p.chain.SlotLength)
		p.commit(p.certificate(next, next.first), 3)
		time.Sleep(10 * time.Minute)
		if said := p.suspectsOf(3); len(said.Suspects) > 0 {
			p.Errorf("it says %+v", said)
		}
	})
}

// Honest members that take up new shares a moment apart find each other's partials bad.
func TestABadPartialCountsOnlyApartFromAResharing(t *testing.T) {
	for name, beside := range map[string]bool{"beside one": true, "control: an epoch later": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				next := p.begin(p.finalisesAtOnce().create(1, 2, 3, 4), 1, 2, 3, 4)
				p.ticks(2)
				p.commit(p.certificate(next, next.first), 1)
				if !beside {
					p.nextEpoch()
				}
				p.op[1].set(func() { p.op[1].stats = map[id]keyapi.PeerStats{2: {Faults: 1}} })
				time.Sleep(10 * time.Minute)
				if said := p.suspectsOf(1); (len(said.Suspects) == 0) != beside {
					p.Errorf("it says %+v", said)
				}
			})
		})
	}
}
