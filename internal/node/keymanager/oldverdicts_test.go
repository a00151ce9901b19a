package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// seenAfterAStall returns an import that member 1 has seen live, in an epoch in which its committee can have signed.
// The other members are down.
func (p *pool) seenAfterAStall() *dealt {
	m := p.op[1]
	m.poll()
	d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
	m.archive, m.liveIn[18] = true, true
	p.until(19)
	p.stop(2, 3, 4)
	p.listenUntil(24, 1)
	if check := m.certified(d).Doppelganger; check.State != sharedb.DoppelgangerDetected || check.SawAnother() {
		p.Fatalf("the check of member 1 is %+v", check)
	}
	return d
}

// giveVerdicts plays members that have passed a key, as v0.3.0 does after any two quiet epochs.
func (p *pool) giveVerdicts(to *member, d *dealt, from ...id) {
	for _, number := range from {
		p.frameFrom(number, to, verdictFrame(d, to.certified(d).CheckName()))
	}
}

func TestOnlyMembersThatCanHaveCastAVoteOverruleItsSighting(t *testing.T) {
	inWorld(t, func(p *pool) {
		d, m := p.seenAfterAStall(), p.op[1]
		if p.giveVerdicts(m, d, 3, 4); m.signs(d) {
			p.Fatal("two verdicts have overruled a sighting")
		}
		m.restart()
		if p.giveVerdicts(m, d, 3, 4, 4); m.signs(d) {
			p.Fatal("two verdicts have overruled a sighting after a restart")
		}
		if p.giveVerdicts(m, d, 2); !m.signs(d) {
			p.Error("member 1 does not join three members that sign")
		}
	})
}

func TestAMemberThatHasMissedACheckPutsASightingBeforeOldVerdicts(t *testing.T) {
	known.Bug(t, "S1621", `member 2 signs for a key that member 1 saw live`)
	inWorld(t, func(p *pool) {
		d := p.seenAfterAStall()
		p.restart(2)
		p.nextEpoch()
		if p.giveVerdicts(p.op[2], d, 3, 4); p.op[2].signs(d) {
			p.Error("member 2 signs for a key that member 1 saw live")
		}
	})
}
