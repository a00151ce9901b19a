package keymanager_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// payAnewFrom logs a fee recipient of its own for each of some epochs.
func (p *pool) payAnewFrom(first, last duty.Epoch) {
	for epoch := first; epoch <= last; epoch++ {
		policy := manifest.Policy{FeeRecipient: duty.Address{9, byte(epoch)}}
		p.order(poollog.Order{Policy: &poollog.PoolPolicy{From: epoch, Policy: policy}})
	}
}

// expectPayment is for the recipient that payAnewFrom has logged for an epoch.
func (p *pool) expectPayment(number id, cert *manifest.Certificate, from duty.Epoch) {
	p.Helper()
	c := p.op[number].stored()
	v := c.Describe(c.Validators[cert.PublicKey], cert.Generation)
	if got := v.PolicyAt(p.epoch()).Policy.FeeRecipient; got != (duty.Address{9, byte(from)}) {
		p.Errorf("in epoch %d it pays %v, want the recipient of epoch %d", p.epoch(), got, from)
	}
}

func TestPoliciesThatCameWhileTheBeaconNodeWasAwayComeIntoForce(t *testing.T) {
	inWorld(t, func(p *pool) {
		cert, m := p.create(1, 2, 3, 4), p.op[4]
		p.payAnewFrom(1, 6)
		m.set(func() { m.noNode = true })
		p.payAnewFrom(7, 8)
		time.Sleep(time.Minute)
		m.set(func() { m.noNode = false })
		time.Sleep(time.Second)
		p.expectPayment(4, cert, 8)
	})
}

func TestAWrongClockBringsNoOtherPolicyIntoForce(t *testing.T) {
	const epoch = 32 * 12 * time.Second
	for name, off := range map[string]time.Duration{"behind": -10 * epoch, "ahead": 100 * epoch} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				cert, m := p.create(1, 2, 3, 4), p.op[4]
				p.payAnewFrom(1, 20)
				m.set(func() { m.clockAhead, m.clockDenied = off, true })
				time.Sleep(time.Minute)
				p.expectPayment(4, cert, 10)
			})
		})
	}
}

func TestAShareThatComesBeforeTheBeaconNodeHasTheLatestPolicies(t *testing.T) {
	inWorld(t, func(p *pool) {
		p.payAnewFrom(1, 10)
		next := p.handOver(p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5), 1, 2, 3)
		p.op[5].set(func() { p.op[5].noNode = true })
		p.tell(1, 5, next)
		p.expectPayment(5, next, 10)
	})
}
