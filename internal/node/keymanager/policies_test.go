package keymanager_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func recipientIn(epoch duty.Epoch) duty.Address { return duty.Address{9, byte(epoch)} }

// payAnewFrom logs a fee recipient of its own for each of some epochs.
func (p *pool) payAnewFrom(first, last duty.Epoch) {
	for epoch := first; epoch <= last; epoch++ {
		p.order(mandate.Order{Policy: &mandate.PoolPolicy{From: epoch, Policy: manifest.Policy{FeeRecipient: recipientIn(epoch)}}})
	}
}

// expectPayment is for the recipient that payAnewFrom has logged for an epoch.
func (p *pool) expectPayment(number id, d *dealt, from duty.Epoch) {
	p.Helper()
	c := p.op[number].stored()
	v := c.Describe(c.Validators.Get(d.PublicKey), d.Generation)
	if got := v.PolicyAt(p.epoch()).Policy.FeeRecipient; got != recipientIn(from) {
		p.Errorf("in epoch %d it pays %v, want the recipient of epoch %d", p.epoch(), got, from)
	}
}

func TestAPolicyComesFromTheFinalLogAndAVouchFromTheHeadAndBothOutliveTheLog(t *testing.T) {
	inWorld(t, func(p *pool) {
		other := p.newPool("other", p.op[1], p.op[2], p.op[3], p.op[4]).create(1, 2, 3, 4)
		d := p.create(1, 2, 3, 4)
		now := p.epoch()
		p.payAnewFrom(now+4, now+4)
		p.order(mandate.Order{Vouch: &mandate.Vouch{Epoch: now}})
		p.ticks(1)
		if v := p.op[1].inService(d); v.Vouched != now || len(v.Policies) > 1 {
			p.Errorf("before finality the vouch names epoch %d, and it has the policies %v", v.Vouched, v.Policies)
		}
		p.until(now + 4)
		p.setNodes(func(n *node) { n.stalled, n.headedAt = now-1, now-1 }, 1)
		p.restart(1)
		p.expectPayment(1, d, now+4)
		if v := p.op[1].inService(d); v.PolicyAt(now+3).Policy.FeeRecipient != (duty.Address{2}) || v.Vouched != now {
			p.Errorf("an older reading has changed it to %+v", v)
		}
		if v := p.op[1].inService(other); v.Vouched != 0 || len(v.Policies) > 1 {
			p.Errorf("another pool's validator has changed too: %+v", v)
		}
	})
}

func TestANodeThatClaimsAFarReachKeepsNoLaterPolicyOut(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.setNodes(func(n *node) { n.lag = -1000 }, 1)
		d := p.log(p.deal(p.session(p.orderKey(1, 2, 3, 4), nil)))
		p.awaitFinal()
		p.setNodes(func(n *node) { n.lag = 2 }, 1)
		p.payAnewFrom(20, 20)
		p.until(20)
		p.expectPayment(1, d, 20)
	})
}

func TestPoliciesThatCameWhileTheBeaconNodeWasAwayComeIntoForce(t *testing.T) {
	inWorld(t, func(p *pool) {
		d, m := p.create(1, 2, 3, 4), p.op[4]
		p.payAnewFrom(17, 22)
		p.until(19)
		m.set(func() { m.noNode = true })
		p.payAnewFrom(23, 24)
		p.until(25)
		m.set(func() { m.noNode = false })
		time.Sleep(time.Second)
		p.expectPayment(4, d, 24)
	})
}

func TestAWrongClockBringsNoOtherPolicyIntoForce(t *testing.T) {
	const epoch = 32 * 12 * time.Second
	for name, off := range map[string]time.Duration{"behind": -10 * epoch, "ahead": 100 * epoch} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				d, m := p.create(1, 2, 3, 4), p.op[4]
				p.payAnewFrom(17, 36)
				p.until(26)
				m.set(func() { m.clockAhead, m.clockDenied = off, true })
				time.Sleep(time.Minute)
				p.expectPayment(4, d, 26)
			})
		})
	}
}

func TestAShareThatComesBeforeTheBeaconNodeHasTheLatestPolicies(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.payAnewFrom(14, 23)
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		p.stop(5)
		p.until(24)
		p.op[5].set(func() { p.op[5].noNode = true })
		p.restart(5)
		p.tell(1, 5, &p.op[1].certified(next).Certificate)
		p.expectPayment(5, next, 23)
	})
}

func TestEachOfManyPoliciesComesIntoForceThoughFewAreKept(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.create(1, 2, 3, 4)
		p.payAnewFrom(17, 36)
		for p.until(17); p.epoch() < 36; p.nextEpoch() {
			if p.epoch() == 31 {
				p.restart(1)
			}
			v := p.op[1].inService(d)
			for _, epoch := range []duty.Epoch{max(p.epoch()-1, 17), p.epoch(), p.epoch() + 1} {
				if got := v.PolicyAt(epoch).Policy.FeeRecipient; got != recipientIn(epoch) || len(v.Policies)-1 > 7 {
					p.Fatalf("in epoch %d it pays %v, and keeps %d changes", epoch, got, len(v.Policies)-1)
				}
			}
		}
	})
}
