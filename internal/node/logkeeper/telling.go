package logkeeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A witness saves a vote, tells 2f other witnesses of it, and only then gives it: see poollog.Telling. A snapshot from
// before the saving must tell them anew, and a later one has the vote. We call them ourselves, since whoever carried
// their echoes could keep those for a snapshot.

// told has the last telling of each other witness. It is never saved, since after a start we catch up.
type told struct {
	mu   sync.Mutex
	last map[manifest.Key]*poollog.Telling
}

// echo serves TellVote. It reads no log and takes no turn, so no vote waits for another.
func (c call) echo(telling poollog.Telling) (poollog.Echo, error) {
	isCaller := func(m manifest.Member) bool { return m.Identity == c.caller }
	if c.served == nil || c.served.brief() == nil || !slices.ContainsFunc(c.served.brief().witnesses, isCaller) {
		return poollog.Echo{}, errors.New("our log does not have the caller as a witness")
	}
	if !telling.IsBy(c.caller) || telling.Pool != c.pool {
		return poollog.Echo{}, errors.New("the caller has not signed that telling for this pool")
	}
	t := &c.served.told
	t.mu.Lock()
	defer t.mu.Unlock()
	echo := telling.Echo(c.Now())
	if last := t.last[c.caller]; last != nil && !telling.Follows(last) {
		echo.Forgotten = last
		return echo, nil
	}
	if t.last == nil {
		t.last = map[manifest.Key]*poollog.Telling{}
	}
	t.last[c.caller] = &telling
	return echo, nil
}

// answerWithVote is answer for the two steps of the vote.
func answerWithVote[Q any](
	ctx context.Context, c call, step keyapi.Step[Q, poollog.Vote], do func(*poollog.Log, Q) (poollog.Vote, error),
) error {
	return answerInTurn(c, step, func(question Q, endTurn func()) (poollog.Vote, error) {
		if c.served == nil {
			return poollog.Vote{}, errNotServed
		}
		return c.served.vote(ctx, func(log *poollog.Log) (poollog.Vote, error) {
			defer endTurn() // a witness that reaches no other must still take entries at once
			return do(log, question)
		})
	})
}

// vote returns the vote that cast has saved, once the others are told.
func (p *pool) vote(ctx context.Context, cast func(*poollog.Log) (poollog.Vote, error)) (vote poollog.Vote, _ error) {
	k := p.keeper
	var start *poollog.Start
	var telling poollog.Telling
	var others []manifest.OperatorRecord
	var needed int
	err := p.with(func(log *poollog.Log) (err error) {
		if vote, err = cast(log); err != nil {
			return err
		}
		state := log.State()
		for _, m := range state.Witnesses {
			if m != k.Self.Member() {
				others = append(others, state.Operators[m.ID])
			}
		}
		start, needed = p.heard, state.Witnesses.Threshold()-1
		telling = start.Tell(vote, k.Identity, k.Now())
		return nil
	})
	if err != nil || k.Dial == nil {
		return vote, err
	}
	wentOnTo, err := p.tell(ctx, &telling, others, needed)

	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case !start.IsLatest(&telling): // the echoes may show our own next telling, whose echoes show any loss
		err = errors.New("we have been asked for another vote since")
	case !wentOnTo.IsZero():
		k.Log.Warn("we may have been resumed from a snapshot, so we hear the other witnesses before we vote again",
			"pool", p.definition.Name, "reason", err)
		p.startAfter(wentOnTo)
	case err == nil && p.start() != start:
		err = errors.New("we have stood still since we saved our vote, so we hear the other witnesses first")
	case err == nil:
		start.Confirm()
		return vote, nil
	}
	return poollog.Vote{}, err
}

// tell returns once enough others have taken a telling, and lets the calls to the rest go on. If the echoes show that
// we may be a snapshot, it also returns the latest time at which we are known to have voted.
func (p *pool) tell(
	ctx context.Context, telling *poollog.Telling, others []manifest.OperatorRecord, needed int,
) (wentOnTo time.Time, _ error) {
	type reply struct {
		poollog.Echo
		from string
		err  error
	}
	replies := make(chan reply, len(others))
	for _, other := range others {
		go func() {
			echo, err := p.tellOne(ctx, other, telling)
			replies <- reply{echo, other.Name, err}
		}()
	}

	var failures []string
	for range others {
		switch r := <-replies; {
		case r.ShowsLoss(telling, p.keeper.Self.Identity):
			return r.Forgotten.At.Time(), fmt.Errorf("%s knows of a vote of ours that we have lost", r.from)
		case r.err != nil:
			failures = append(failures, fmt.Sprintf("%s: %v", r.from, r.err))
		case r.Clock > poollog.MomentOf(telling.At.Time().Add(poollog.LongestLag)):
			// A liar could say so, and so this counts only if too few others say otherwise.
			failures = append(failures, fmt.Sprintf("%s: its clock is ahead of ours, so check the clocks", r.from))
			if r.Clock > poollog.MomentOf(p.keeper.Now().Add(poollog.LongestLag)) {
				wentOnTo = telling.At.Time()
			}
		default:
			if needed--; needed == 0 {
				return time.Time{}, nil
			}
		}
	}
	return wentOnTo, fmt.Errorf("we give a vote only once we have told other witnesses of it, and lack %d (%s)",
		needed, strings.Join(failures, "; "))
}
