package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// importedAgainLate returns a second import whose handover has come late, and the epoch of that handover.
func (p *pool) importedAgainLate() (*dealt, duty.Epoch) {
	again := p.logImport(p.imported().whole, duty.Watermark{}, 1, 2, 3, 4)
	p.stop(3, 4)
	p.until(again.first + 2)
	p.restart(3, 4)
	for p.epoch() < again.first+8 {
		if newest := p.op[1].contents().Validators.Get(again.PublicKey).Newest(); newest.Generation == 1 {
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
		if p.listenUntil(handover+8, 1); !p.op[1].contents().Validators.Get(again.PublicKey).Newest().Doppelganger.SawAnother() {
			p.Errorf("member 1 has not refused the key, and signs: %v", p.op[1].signs(again))
		}
	})
}

func TestNoVoteAfterALateHandoverSurroundsOneFromBeforeTheCheck(t *testing.T) {
	inWorld(t, func(p *pool) {
		again, handover := p.importedAgainLate()
		if least := p.op[1].contents().Validators.Get(again.PublicKey).Newest().LeastSource; least != handover-1 {
			p.Errorf("the least source is %d, after a handover in epoch %d", least, handover)
		}
	})
}

// Member 1 begins to poll only in epoch 17, as after a start. So the vote of epoch 17 may be their own.
func TestNoCheckPassesOverAVoteThatMayBeOurOwn(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.op[1].archive, p.op[1].liveIn[17] = true, true
		p.until(17)
		p.listenUntil(24, 1)
		if held := p.op[1].contents().Validators.Get(d.PublicKey).Newest(); held.Doppelganger.Passed() {
			p.Errorf("the check is %+v", held.Doppelganger)
		}
	})
}

// The check begins only in epoch 19, as after lost finality. No block has taken the old client's earlier votes.
func TestAMemberThatHasRunThroughAStallForgivesNoVote(t *testing.T) {
	for name, liveIn := range map[string]duty.Epoch{"before the check": 18, "as it begins": 19} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				m := p.op[1]
				m.poll()
				d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
				m.archive, m.liveIn[liveIn] = true, true
				p.until(19)
				if p.listenUntil(30, 1); m.signs(d) || !must(ask(p.call(1), keyapi.Survey, d.PublicKey)).DoppelgangerDetected {
					p.Errorf("member 1 has not refused a key that voted in epoch %d, and signs: %v", liveIn, m.signs(d))
				}
			})
		})
	}
}
