package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestAMemberTakesAKeyThatItsOtherPoolHasStopped(t *testing.T) {
	known.Bug(t, "P589", `choose a committee without us`)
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
