package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// The old client is silent for the check's two epochs, and votes in the first in which the committee may.
func TestAnImportedKeyDoesNotSignBesideAClientThatResumes(t *testing.T) {
	known.Bug(t, "S1889", "member 1 signs in an epoch in which the old client votes")
	inWorld(t, func(p *pool) {
		d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
		for _, m := range p.op {
			m.liveIn[15] = true
		}
		if p.listenUntil(15, 1, 2, 3, 4); p.op[1].signs(d) {
			p.Error("member 1 signs in an epoch in which the old client votes")
		}
	})
}
