package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestASightingCountsWhileItsOnlyWitnessIsDown(t *testing.T) {
	known.Bug(t, "S961", `member 1 signs for a key that was seen live`)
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
