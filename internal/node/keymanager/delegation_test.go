package keymanager_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

func TestARevocationBindsOpenConnectionsAndLaggingMembers(t *testing.T) {
	inWorld(t, func(p *pool) {
		d, terms := p.create(1, 2, 3, 4), p.Delegation()
		p.order(mandate.Order{Delegate: terms})
		p.until(p.epoch() + 4)
		m := p.Delegated(p.Exit(p.State.Validator(d.ValidatorID).Named()).Order)
		lagging, current := p.call(1), p.call(2)
		exit := func(c *call) error { return refusal(ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: d.PublicKey})) }
		must(ask(current, keyapi.ShowExits, *m))
		p.refused("takes a record", exit(current))
		p.write(poolstate.Entry{Mandate: m}, p.HotKey)
		p.refused("not final", exit(current))
		p.until(p.epoch() + 4)
		must(ask(lagging, keyapi.ShowExits, *m))
		must(0, exit(lagging))
		must(0, exit(current))

		forked := p.call(3)
		must(ask(forked, keyapi.ShowExits, *m))
		p.setNodes(func(n *node) { n.stalled = p.epoch() - 2 }, 3)
		for range 4 { // an idle connection would time out
			p.nextEpoch()
			must(0, errors.Join(exit(lagging), exit(current)))
		}
		p.refused("has finalised only", exit(forked))

		p.setNodes(func(n *node) { n.stalled, n.headedAt = p.epoch()-2, p.epoch() }, 1)
		p.nextEpoch()
		p.order(mandate.Order{Revoke: []mandate.SigningKey{terms.Key}})
		p.nextEpoch()
		p.refused("revoked", exit(current))
		p.refused("head is of epoch", exit(lagging))
		p.refused("quorum", refusal(ask(p.call(2), keyapi.ShowExits, *m)))
	})
}

func TestAnOpenConnectionDoesNotOutlastAnExitsMandate(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.finalisesAtOnce().create(1, 2, 3, 4)
		order, c := p.Exit(p.State.Validator(d.ValidatorID).Named()).Order, p.call(1)
		order.Exit.Until = mandate.MomentOf(time.Now().Add(time.Second))
		must(ask(c, keyapi.ShowExits, *p.Mandate(order)))
		time.Sleep(2 * time.Second)
		p.refused("expired", refusal(ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: d.PublicKey})))
	})
}

func TestAnOpenConnectionGetsNoExitByAnOldHead(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.create(1, 2, 3, 4)
		c := p.call(1)
		must(ask(c, keyapi.ShowExits, *p.Exit(p.State.Validator(d.ValidatorID).Named())))
		p.setNodes(func(n *node) { n.stalled, n.headedAt = p.epoch()-2, p.epoch() }, 1)
		p.until(p.epoch() + 2)
		p.refused("head is of epoch", refusal(ask(c, keyapi.Exit, keyapi.ExitOrder{PublicKey: d.PublicKey})))
	})
}
