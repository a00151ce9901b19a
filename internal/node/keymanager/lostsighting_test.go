package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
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
