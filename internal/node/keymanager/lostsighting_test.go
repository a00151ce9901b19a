package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func TestASightingCountsWhileItsOnlyWitnessIsDown(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.stop(1, 2, 3)
		p.op[4].liveIn[13] = true
		p.listenUntil(15, 4)
		p.stop(4)
		p.restart(1, 2, 3)
		if p.listenUntil(22, 1, 2, 3); p.op[1].signs(d) {
			p.Error("member 1 signs for a key that was seen live")
		}
	})
}

// Nobody has a sighting, as after a restore of all members.
func TestMembersThatHaveAllMissedACheckGoByTheChain(t *testing.T) {
	for name, test := range map[string]struct{ wasLive, archive, signs, detected, missed bool }{
		"the key was live":             {wasLive: true, archive: true, detected: true},
		"the key was quiet":            {archive: true, signs: true},
		"their nodes cannot tell that": {missed: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
				p.op[1].liveIn[13], p.op[1].archive = test.wasLive, test.archive
				p.until(18)
				p.listenUntil(22, 1)
				h := must(ask(p.call(1), keyapi.Survey, d.PublicKey))
				if p.op[1].signs(d) != test.signs || h.DoppelgangerDetected != test.detected ||
					h.DoppelgangerMissed != test.missed || h.DoppelgangerBlocked != test.missed {
					p.Errorf("it signs: %v, and says %+v", p.op[1].signs(d), h)
				}
			})
		})
	}
}

// afterALateSighting has nobody watch the check's first epochs, which are quiet. The key votes in epoch 17, and member 4 may
// see that. The other three come back later.
func afterALateSighting(t *testing.T, isSeen bool, fourth func(p *pool, before *memdisk.Disk)) {
	inWorld(t, func(p *pool) {
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		for _, m := range p.op {
			m.archive, m.liveIn[17] = true, true
		}
		before := p.op[4].disk.Clone()
		p.stop(1, 2, 3)
		if p.until(16); isSeen {
			p.listenUntil(18, 4)
		}
		p.until(19)
		fourth(p, before)
		p.restart(1, 2, 3)
		if p.listenUntil(28, 1, 2, 3); p.op[1].signs(d) {
			p.Error("member 1 signs for a key that may have been seen live")
		}
		if !must(ask(p.call(1), keyapi.Survey, d.PublicKey)).DoppelgangerMissed {
			p.Error("member 1 does not say that the key must be imported again")
		}
	})
}

func TestALateSightingCountsWhileItsOnlyWitnessIsDown(t *testing.T) {
	afterALateSighting(t, true, func(p *pool, _ *memdisk.Disk) { p.stop(4) })
}

// The others are back during epoch 17, so they take its vote for one that may be their own. Member 4 sees it once it has ended.
func TestAVoteInTheEpochOfAReturnStopsTheCheck(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		for _, m := range p.op {
			m.archive, m.liveIn[17] = true, true
		}
		p.until(17)
		p.stop(4)
		if p.listenUntil(28, 1, 2, 3); p.op[1].signs(d) {
			p.Error("member 1 signs, although member 4 may have seen the key live")
		}
	})
}

func TestALateVoteStopsTheCheckAlthoughNoMemberHasASighting(t *testing.T) {
	afterALateSighting(t, false, func(*pool, *memdisk.Disk) {})
}

func TestALateSightingCountsAfterItsOnlyWitnessIsRestored(t *testing.T) {
	afterALateSighting(t, true, func(p *pool, before *memdisk.Disk) { p.op[4].restore(before) })
}

func TestABackupFromBeforeAnImportsPassIsNotCurrent(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.listenUntil(13, 1)
		backedUp := p.op[1].stored().Fingerprint()
		if p.listenUntil(16, 1); !p.op[1].signs(d) || p.op[1].stored().Fingerprint() == backedUp {
			p.Errorf("member 1 signs: %v, and its backup is called current", p.op[1].signs(d))
		}
	})
}
