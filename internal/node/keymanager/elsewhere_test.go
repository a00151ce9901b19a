package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The two worlds of the assumption that an imported key runs nowhere else. The check covers the epochs 13 and 14.
func TestAClientThatResumesAfterTheCheckLooksLikeOneThatIsGone(t *testing.T) {
	for name, world := range map[string]struct {
		votesIn duty.Epoch
		shows   bool
	}{
		"it is gone": {},
		"it resumes in the committee's first epoch": {votesIn: 15},
		"it votes as the check begins":              {votesIn: 13, shows: true},
		"it votes as the check ends":                {votesIn: 14, shows: true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
				for _, m := range p.op {
					m.liveIn[world.votesIn] = world.votesIn > 0
				}
				p.listenUntil(15, 1, 2, 3, 4)
				for number := id(1); number <= 4; number++ {
					if m := p.op[number]; m.toldOfAVote.Load() != world.shows || m.signs(d) == world.shows {
						p.Errorf("member %d was told of a vote: %v, and signs: %v", number, m.toldOfAVote.Load(), m.signs(d))
					}
				}
			})
		})
	}
}
