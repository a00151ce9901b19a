package logkeeper

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A witness of v0.1.0 answers no challenge, and a command of v0.1.0 shows us nobody's prepare. But it asks all witnesses
// at once. So we call those that we have not heard, until they have come to its round: see poollog.Witness.PrepareBeside.

// standingsWait is how long that may hold our refusal up.
const standingsWait = 2 * time.Second

// answerProposal serves PrepareEntry.
func (c call) answerProposal(ctx context.Context) error {
	return answerInTurn(c, keyapi.PrepareEntry, func(proposal poollog.Proposal, endTurn func()) (poollog.Vote, error) {
		prepare := func(standings map[cluster.OperatorID]poollog.Standing) (poollog.Vote, error) {
			return c.vote(ctx, endTurn, func(log *poollog.Log) (poollog.Vote, error) {
				return c.prepare(log, proposal, standings)
			})
		}
		vote, err := prepare(nil)
		if errors.Is(err, poollog.ErrCatchingUp) && c.Dial != nil {
			return prepare(c.served.awaitStandings(ctx, proposal.Round))
		}
		return vote, err
	})
}

// awaitStandings returns the standings of the unheard witnesses that have come to a round in time.
func (p *pool) awaitStandings(ctx context.Context, round poollog.Moment) map[cluster.OperatorID]poollog.Standing {
	var unheard []manifest.OperatorRecord
	_ = p.with(func(log *poollog.Log) error { // with has logged any failure
		for _, id := range p.start().Unheard(log.State().Witnesses) {
			unheard = append(unheard, log.State().Operators[id])
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(ctx, standingsWait)
	defer cancel()
	var mu sync.Mutex
	standings := map[cluster.OperatorID]poollog.Standing{}
	fanout.Over(len(unheard), len(unheard), func(i int) {
		for pause := shortestPause; ; pause *= 2 {
			standing, err := p.keeper.consult(ctx, ctx, p.id, unheard[i])
			if err == nil && standing.Round >= round {
				mu.Lock()
				standings[unheard[i].ID] = standing
				mu.Unlock()
				return
			}
			if err != nil || !wait.Sleep(ctx, pause) {
				return
			}
		}
	})
	return standings
}
