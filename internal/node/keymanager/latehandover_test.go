package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// importedAgainLate returns a second import whose handover has come late, and the epoch of that handover.
func (p *pool) importedAgainLate() (*dealt, duty.Epoch) {
	again := p.logImport(p.imported().whole, duty.Watermark{}, 1, 2, 3, 4)
	p.stop(3, 4)
	p.until(again.first + 2)
	p.restart(3, 4)
	for p.epoch() < again.first+8 {
		if newest := p.op[1].contents().Validators[again.PublicKey].Newest(); newest.Generation == 1 {
			return again, newest.LowWatermark.Target
		}
		p.nextEpoch()
	}
	p.Fatal("there is no handover")
	return nil, 0
}

func TestACheckAfterALateHandoverForgivesNoVoteOfItsFirstEpoch(t *testing.T) {
	inWorld(t, func(p *pool) {
		again, handover := p.importedAgainLate()
		p.op[1].liveIn[handover+1] = true
		if p.listenUntil(handover+8, 1); !p.op[1].contents().Validators[again.PublicKey].Newest().Doppelganger.SawAnother() {
			p.Errorf("member 1 has not refused the key, and signs: %v", p.op[1].signs(again))
		}
	})
}

func TestNoVoteAfterALateHandoverSurroundsOneFromBeforeTheCheck(t *testing.T) {
	inWorld(t, func(p *pool) {
		again, handover := p.importedAgainLate()
		if least := p.op[1].contents().Validators[again.PublicKey].Newest().LeastSource; least != handover-1 {
			p.Errorf("the least source is %d, after a handover in epoch %d", least, handover)
		}
	})
}

// All members begin late, as after a record that took long to finalise. So the vote of epoch 17 may be their own.
func TestNoVoteSurroundsOneThatACheckHasTakenForOurOwn(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.op[1].archive, p.op[1].liveIn[17] = true, true
		p.until(17)
		p.listenUntil(24, 1)
		if held := p.op[1].contents().Validators[d.PublicKey].Newest(); !held.Doppelganger.Passed() || held.LeastSource != 16 {
			p.Errorf("the check is %+v, and the least source %d", held.Doppelganger, held.LeastSource)
		}
	})
}
