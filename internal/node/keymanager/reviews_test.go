package keymanager_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/doppelganger"
)

// Members 2 to 4 have a pass of v0.3.0, and sign from epoch 17 on. Member 1 says that it saw the key live.
func TestAPassOfAnEarlierReleaseIsTakenBackOnlyForAVoteInTheOpening(t *testing.T) {
	for name, c := range map[string]struct {
		voteAfter duty.Epoch // since the check's first epoch
		hasVote   bool
		archive   bool
		signs     bool
	}{
		"a vote in its first epoch":      {0, true, true, false},
		"a vote in its second":           {1, true, true, false},
		"the committee's own vote":       {2, true, true, true},
		"a lie":                          {0, false, true, true},
		"no node has the epoch's states": {0, true, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(p *pool) {
				d := p.logImport(newSecret(), duty.Watermark{}, 1, 2, 3, 4)
				p.until(13)
				liveIn := p.op[1].certified(d).Doppelganger.Epoch + c.voteAfter
				for _, m := range p.op {
					m.poll()
					m.archive, m.liveIn[liveIn], m.status = c.archive, c.hasVote, "active_ongoing"
				}
				p.op[1].update(func(c *sharedb.Contents) {
					c.Change(d.PublicKey, func(v *sharedb.ValidatorShares) {
						v.Current().SetCheck(sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: liveIn, OwnFrom: liveIn + 1})
					})
				})
				p.passAsV030(d, 2, 3, 4)
				p.until(20)
				for _, number := range []id{2, 3, 4} {
					m := p.op[number]
					reviewer := doppelganger.Reviewer{Env: m.manager.Env, Node: m, Peers: &m.manager.Syncer().Sightings}
					if err := reviewer.Review(p.Context()); (err == nil) != c.archive {
						p.Errorf("the review of member %d gave %v", number, err)
					}
				}
				p.nextEpoch()
				for _, number := range []id{2, 3, 4} {
					if p.op[number].signs(d) != c.signs {
						p.Errorf("member %d signs: %v", number, !c.signs)
					}
				}
			})
		})
	}
}
