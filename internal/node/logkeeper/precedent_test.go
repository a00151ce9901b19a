package logkeeper

import (
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Witness 1 has just started. The standings of 3 and 4 count, and that of 2 differs from case to case.
func TestAStandingStandsForAnAnswerOnlyWithAllThatAnAnswerShows(t *testing.T) {
	unheard := poollog.ErrCatchingUp.Error()
	for name, c := range map[string]struct {
		change  func(*court, *poollog.Standing)
		refusal string
	}{
		"in the round":     {func(*court, *poollog.Standing) {}, ""},
		"an earlier round": {func(_ *court, s *poollog.Standing) { s.Round-- }, unheard},
		"another place":    {func(_ *court, s *poollog.Standing) { s.Head.Height++ }, unheard},
		"lost votes":       {func(_ *court, s *poollog.Standing) { s.Lost = true }, unheard},
		"catching up":      {func(_ *court, s *poollog.Standing) { s.Challenge = new(poollog.Challenge) }, unheard},
		"another notice":   {func(_ *court, s *poollog.Standing) { s.Notices = []manifest.Digest{{1}} }, unheard},
		"a forged lock":    {func(c *court, s *poollog.Standing) { s.Lock = c.lock(creation(2), 2, 3).Lock }, unheard},
		"a lock":           {func(c *court, s *poollog.Standing) { s.Lock = c.lock(creation(2), 1, 2, 4).Lock }, "locked on another"},
	} {
		inCourt(t, func(court *court) {
			p, state := court.keepers[1].pools()[court.id], court.keepers[1].State(court.id)
			proposal := poollog.Proposal{
				Round: poollog.MomentOf(time.Now().Add(poollog.MaxLead)),
				Entry: testpool.Next(state, poollog.Change{Mandate: testpool.Mandate(state, creation(1))}),
			}
			prepare := func(standings map[cluster.OperatorID]poollog.Standing) error {
				return p.with(func(log *poollog.Log) error {
					_, err := p.witness(log).PrepareBeside(proposal, standings)
					return err
				})
			}
			sound := poollog.Standing{Head: p.brief().head, Round: proposal.Round}
			changed := sound
			c.change(court, &changed)
			err := prepare(map[cluster.OperatorID]poollog.Standing{2: changed, 3: sound, 4: sound})
			if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
				court.Errorf("%s: it says %v", name, err)
			}
			if prepare(nil) == nil {
				court.Errorf("%s: it has caught up", name)
			}
		})
	}
}
