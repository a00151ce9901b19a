package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestOnlyAMemberThatWatchedPassesAKeyThatAnotherSawLive(t *testing.T) {
	inWorld(t, func(p *pool) {
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		p.op[4].liveIn[13] = true
		p.op[1].archive, p.op[2].archive = true, true // and no block has that vote
		p.listenUntil(13, 3, 4)
		backedUp := p.op[4].stored().Fingerprint()
		p.listenUntil(15, 3, 4)
		p.listenUntil(20, 1, 2)
		if p.op[1].signs(d) || p.op[2].signs(d) || !p.op[3].signs(d) {
			p.Errorf("members 1 to 3 sign: %v, %v, %v", p.op[1].signs(d), p.op[2].signs(d), p.op[3].signs(d))
		}
		if p.op[4].stored().Fingerprint() == backedUp {
			p.Error("a backup from before the sighting is called current")
		}
	})
}

func TestABackupFromBeforeAResharingsCertificateIsNotCurrent(t *testing.T) {
	inWorld(t, func(p *pool) {
		next := p.begin(p.create(1, 2, 3, 4), 1, 2, 3, 5)
		backedUp := p.op[5].stored().Fingerprint()
		p.until(next.first - 1)
		p.expectCertified(next, next.first, 5)
		if p.op[5].stored().Fingerprint() == backedUp {
			p.Error("the newcomer's fingerprint has not changed")
		}
	})
}

func TestAVaultThatHasForgottenASightingOutdatesNoBackupWithIt(t *testing.T) {
	inWorld(t, func(p *pool) {
		d, m := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4), p.op[1]
		m.archive, m.liveIn[18] = true, true
		p.until(18)
		before := m.stored()
		p.restart(1)
		m.liveIn[19] = true
		p.listenUntil(22, 1)
		seen := m.stored()
		if before.Outdates(seen, nil) || !seen.Outdates(before, nil) || !seen.Outdates(seen, nil) {
			p.Errorf("the check is %+v, and the vault from before outdates that: %v", m.certified(d).Doppelganger, before.Outdates(seen, nil))
		}
		if p.giveVerdicts(m, d, 2, 3, 4); !m.signs(d) || !m.stored().Outdates(seen, nil) {
			p.Error("a sighting that was overruled holds up the next backup")
		}
	})
}
