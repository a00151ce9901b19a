package keymanager_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/handover"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// beginFirstBatch moves more than a few keys among members that have measured no handover, and returns the last key.
func (p *pool) beginFirstBatch() (old, next *dealt) {
	const keys = keyenv.FewKeys + 1
	for _, m := range p.op {
		m.setCapacity(keys)
	}
	var all []*dealt
	for range keys {
		all = append(all, p.create(1, 2, 3, 4))
	}
	p.until(all[keys-1].first)
	for _, old = range all {
		next = p.begin(old, 1, 2, 3, 5)
	}
	return old, next
}

// holdUntilLate keeps the members from handing over until under six ticks before an epoch, and runs to that epoch's edge.
func (p *pool) holdUntilLate(epoch duty.Epoch) {
	for _, m := range p.op {
		m.set(func() { m.nodeLag = 1 })
	}
	time.Sleep(time.Until(p.startOf(epoch).Add(-11 * handover.Tick(p.chain) / 2)))
	for _, m := range p.op {
		m.set(func() { m.nodeLag = 0 })
	}
	time.Sleep(time.Until(p.startOf(epoch).Add(-time.Millisecond)))
}

// Operators 3 and 4 take six ticks for each handover. A limit of the other two alone would stop the key for an epoch.
func TestAFirstBatchOfHandoversDoesNotBeginLateInAnEpoch(t *testing.T) {
	inWorld(t, func(p *pool) {
		old, next := p.beginFirstBatch()
		tick := handover.Tick(p.chain)
		for _, slow := range []*member{p.op[3], p.op[4]} {
			slow.set(func() { slow.nodeDelay = 6 * tick })
		}
		p.holdUntilLate(next.first)
		p.expectLimit(1, old, 0)
		p.expectLimit(2, old, 0)
		time.Sleep(time.Until(p.startOf(next.first + 1).Add(-tick)))
		p.expectCertified(next, next.first+1, 1, 2, 3, 4)
	})
}

func TestAFirstBatchThatIsLateInEveryEpochIsPutOffOnlyOnce(t *testing.T) {
	inWorld(t, func(p *pool) {
		_, next := p.beginFirstBatch()
		p.holdUntilLate(next.first)
		p.holdUntilLate(next.first + 1)
		p.expectCertified(next, next.first+1, 1, 2, 3, 4)
	})
}
