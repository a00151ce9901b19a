package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

func TestAMemberTakesAKeyThatItsOtherPoolHasStopped(t *testing.T) {
	inWorld(t, func(p *pool) {
		other := p.newPool("other", p.op[1], p.op[5], p.op[6], p.op[7])
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.listenUntil(15, 1)
		stop := p.logStop(d)
		p.listenUntil(stop.first+1, 1)
		p.expectCertified(stop, stop.first, 1)
		p.ok(refusal(other.tryDeal(other.orderImport(d.whole, 1, 5, 6, 7), d.whole)))
	})
}

// inNextPool has the members 1, 5, 6 and 7 take a key that the members 1 to 4 have stopped. Member 4 misses the stop.
func (p *pool) inNextPool(history duty.Watermark) (old, stop, again *dealt) {
	other := p.newPool("other", p.op[1], p.op[5], p.op[6], p.op[7])
	old = p.logImport(newSecret(), history, 1, 2, 3, 4)
	p.listenUntil(15, 1, 4)
	p.stopServing(4)
	p.op[4].setDeaf(true)
	stop = p.logStop(old)
	p.until(stop.first - 1)
	session := other.orderImport(old.whole, 1, 5, 6, 7)
	p.refused("has yet to take effect", refusal(other.tryDeal(session, old.whole))) // member 1 has not erased its share
	p.listenUntil(p.epoch()+1, 1)
	again = other.log(must(other.tryDeal(other.session(session.ValidatorID, nil), old.whole)))
	other.awaitFinal()
	return old, stop, again
}

func TestTheNextPoolSignsOnlyOverTheStopAndAfterItsOwnCheck(t *testing.T) {
	inWorld(t, func(p *pool) {
		_, _, again := p.inNextPool(p.watermark(1000))
		if p.op[1].certified(again).Doppelganger.Passed() {
			p.Error("it has no check of its own")
		}
		p.listenUntil(p.epoch()+3, 1)
		if v := p.op[1].inService(again); !v.LowWatermark.Covers(p.watermark(1000)) {
			p.Errorf("it signs over %+v", v.LowWatermark)
		}
	})
}

func TestAMemberInTheNextPoolStillStopsAFormerPeer(t *testing.T) {
	inWorld(t, func(p *pool) {
		old, stop, again := p.inNextPool(duty.Watermark{})
		p.stop(2, 3)
		p.restart(1)
		p.op[4].setDeaf(false)
		p.link(4, 1)
		p.ticks(2)
		p.expectLimit(4, old, stop.first)

		p.tell(4, 1, &p.op[4].certified(old).Certificate)
		if !p.op[1].holds(again) || p.op[1].certified(old) != nil {
			p.Error("the first pool's import has come back")
		}
		if must(ask(p.call(1), keyapi.Show, stop.name())).Certificate == nil {
			p.Error("the first pool gets no certificate of its stop")
		}
	})
}

func TestALeaverTakesAKeyOfWhoseStopItNeverHeard(t *testing.T) {
	inWorld(t, func(p *pool) {
		other, old := p.newPool("other", p.op[1], p.op[5], p.op[6], p.op[7]), p.imported()
		next := p.reshare(old, 2, 3, 4, 5)
		p.listenUntil(next.first+1, 1)
		session := other.orderImport(old.whole, 1, 5, 6, 7)
		p.refused("imported into the pool", refusal(other.tryDeal(session, old.whole)))

		sharing := old.Sharing
		sharing.ValidatorParameters = session.ValidatorParameters
		p.ok(p.op[1].stored().CheckFits(&sharing))
		p.refused("as another validator", p.op[5].stored().CheckFits(&sharing))
	})
}

// Member 1 has left the key and its first pool, and so never hears of the stop.
func TestALeaverGetsASeatByAResharingInTheNextPool(t *testing.T) {
	inWorld(t, func(p *pool) {
		other, old := p.newPool("other", p.op[1], p.op[2], p.op[5], p.op[6], p.op[7]), p.imported()
		next := p.reshare(old, 2, 3, 4, 5)
		p.listenUntil(next.first+1, 1, 2, 3, 4, 5)
		p.stopServing(1)
		next.whole = old.whole
		stop := p.logStop(next)
		p.listenUntil(stop.first+1, 2, 3, 4, 5)
		again := other.logImport(old.whole, duty.Watermark{}, 2, 5, 6, 7)
		other.listenUntil(p.epoch()+8, 2, 5, 6, 7)
		moved := other.reshare(again, 1, 5, 6, 7)
		if other.listenUntil(moved.first+1, 1); !p.op[1].signs(moved) {
			p.Error("member 1 does not sign for the next pool")
		}
	})
}
