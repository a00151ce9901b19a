package logkeeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A witness saves a vote, tells the other witnesses of it, and only then gives it: see poollog.Telling. A snapshot from
// before the saving must tell them anew, and a later one has the vote. We call them ourselves, since whoever carried
// their echoes could keep those for a snapshot.

// lastEchoWait is how long the last witnesses get once enough have echoed, before we excuse them.
const lastEchoWait = time.Second

var errAskedAgain = errors.New("we have been asked for another vote since")

// answerWithVote is answer for the two steps of the vote.
func answerWithVote[Q any](
	ctx context.Context, c call, step keyapi.Step[Q, poollog.Vote], do func(*poollog.Log, Q) (poollog.Vote, error),
) error {
	return answerInTurn(c, step, func(question Q, endTurn func()) (poollog.Vote, error) {
		return c.vote(ctx, endTurn, func(log *poollog.Log) (poollog.Vote, error) { return do(log, question) })
	})
}

func (c call) vote(ctx context.Context, endTurn func(), cast func(*poollog.Log) (poollog.Vote, error)) (poollog.Vote, error) {
	if c.served == nil {
		return poollog.Vote{}, errNotServed
	}
	return c.served.vote(ctx, func(log *poollog.Log) (poollog.Vote, error) {
		defer endTurn() // a witness that reaches no other must still take entries at once
		return cast(log)
	})
}

// telling is one on its way to the other witnesses.
type telling struct {
	poollog.Telling
	start     *poollog.Start
	witnesses manifest.Committee
	others    []manifest.OperatorRecord
	ofVote    bool
	hasPaused bool
}

// newTelling is for a caller that holds the pool's lock, and has read the log once.
func (p *pool) newTelling(vote poollog.Vote) *telling {
	k, ours := p.keeper, p.summary.Load()
	isSelf := func(witness manifest.OperatorRecord) bool { return witness.Member() == k.Self.Member() }
	return &telling{
		Telling: p.heard.Tell(vote, k.Identity, k.Now()), start: p.heard, witnesses: ours.witnesses,
		others: slices.DeleteFunc(slices.Clone(ours.directory.witnesses), isSelf),
	}
}

// vote returns the vote that cast has saved, once the others are told.
func (p *pool) vote(ctx context.Context, cast func(*poollog.Log) (poollog.Vote, error)) (vote poollog.Vote, _ error) {
	k := p.keeper
	p.voting.Add(1)
	defer p.voting.Add(-1)
	var t *telling
	err := p.with(func(log *poollog.Log) (err error) {
		if err := p.checkMayVote(); err != nil {
			return err
		}
		if vote, err = cast(log); err != nil {
			return err
		}
		t = p.newTelling(vote)
		t.ofVote = true
		return nil
	})
	if err != nil || k.Dial == nil {
		return vote, err
	}
	wentOnTo, err := p.tell(ctx, t)

	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case !t.start.IsLatest(&t.Telling): // the echoes may show our own next telling, whose echoes show any loss
		err = errAskedAgain
	case !wentOnTo.IsZero():
		k.Log.Warn("we may have been resumed from a snapshot, so we hear the other witnesses before we vote again",
			"pool", p.definition.Name, "reason", err)
		p.startAfter(wentOnTo)
	case err == nil && p.start() != t.start:
		err = errors.New("we have stood still since we saved our vote, so we hear the other witnesses first")
	case err == nil:
		t.start.Confirm()
		return vote, nil
	}
	return poollog.Vote{}, err
}

// endDoubts tells the others of no vote, if we have done without any of them. So we find those that are back, and can
// then do without another. If it fails, the next vote finds out why.
func (p *pool) endDoubts(ctx context.Context) {
	ours := p.brief()
	p.mu.Lock()
	if ours == nil || len(p.start().Doubted(ours.witnesses)) == 0 || p.voting.Load() > 0 {
		p.mu.Unlock()
		return
	}
	t := p.newTelling(poollog.Vote{})
	p.mu.Unlock()
	_, err := p.tell(ctx, t)
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil && t.start.IsLatest(&t.Telling) {
		t.start.Confirm()
	}
}

// reply is what has come of telling one witness.
type reply struct {
	poollog.Echo
	from manifest.OperatorRecord
	err  error
}

// tell returns once enough others have taken a telling, and lets the calls to the rest go on. If the echoes show that
// we may be a snapshot, it also returns the latest time at which we are known to have voted.
func (p *pool) tell(ctx context.Context, t *telling) (wentOnTo time.Time, _ error) {
	replies := make(chan reply, len(t.others))
	for _, other := range t.others {
		go func() {
			echo, err := p.tellOne(ctx, other, &t.Telling)
			replies <- reply{echo, other, err}
			if err == nil && !t.isLagging(echo) {
				p.endExcuse(t, other)
			}
		}()
	}

	var echoed manifest.Committee
	var failures []string
	var enoughAt time.Time
	var due <-chan time.Time
	for open := len(t.others); open > 0 || due != nil; {
		select {
		case <-ctx.Done():
			return time.Time{}, ctx.Err()
		case <-due:
			if p.hasLostItsPause(t, echoed) {
				return time.Time{}, errAskedAgain
			}
		case r := <-replies:
			open--
			switch {
			case r.ShowsLoss(&t.Telling, p.keeper.Self.Identity):
				return r.Forgotten.At.Time(), fmt.Errorf("%s knows of a vote of ours that we have lost", r.from.Name)
			case r.err != nil:
				failures = append(failures, fmt.Sprintf("%s: %v", r.from.Name, r.err))
			case t.isLagging(r.Echo):
				// A liar could say so, and so this counts only if too few others say otherwise.
				failures = append(failures, fmt.Sprintf("%s: its clock is ahead of ours, so check the clocks", r.from.Name))
				if r.Clock > poollog.MomentOf(p.keeper.Now().Add(poollog.LongestLag)) {
					wentOnTo = t.At.Time()
				}
			default:
				echoed = append(echoed, r.from.Member())
			}
		}
		left, isEnough := p.leftToWait(t, echoed, &enoughAt)
		switch {
		case !isEnough:
			due = nil
		case left > 0:
			due = time.After(left)
		default:
			return time.Time{}, nil
		}
	}
	if lack := t.witnesses.Threshold() - 1 - len(echoed); lack > 0 {
		return wentOnTo, fmt.Errorf("we give a vote only once we have told other witnesses of it, and lack %d (%s)",
			lack, strings.Join(failures, "; "))
	}
	return t.At.Time(), fmt.Errorf("we have done without some witnesses, and now lack those that we told in their place (%s)",
		strings.Join(failures, "; "))
}

func (t *telling) isLagging(echo poollog.Echo) bool {
	return echo.Clock > poollog.MomentOf(t.At.Time().Add(poollog.LongestLag))
}

// leftToWait reports whether the echoes are enough, and how long to wait for the rest before it is asked again.
// It sets enoughAt when they first are.
func (p *pool) leftToWait(t *telling, echoed manifest.Committee, enoughAt *time.Time) (_ time.Duration, isEnough bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if isEnough := t.start.WouldShowLoss(t.witnesses, echoed); !isEnough || !t.ofVote {
		return 0, isEnough
	}
	now, silent := time.Now(), t.start.Silent(t.witnesses, echoed)
	if enoughAt.IsZero() {
		*enoughAt = now
	}
	patience := lastEchoWait - now.Sub(*enoughAt)
	if patience <= 0 {
		t.start.Excuse(t.witnesses, silent, now)
		t.hasPaused = true
	}
	if left, areExcused := t.start.PauseLeft(t.witnesses, silent, now); areExcused {
		return left, true
	}
	return patience, true
}

// hasLostItsPause reports whether a later telling has followed t, and t would now have to begin its pause anew. It must
// not, since the later one may be among other witnesses, and each would undo the other's pause for ever.
func (p *pool) hasLostItsPause(t *telling, echoed manifest.Committee) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, areExcused := t.start.PauseLeft(t.witnesses, t.start.Silent(t.witnesses, echoed), time.Now())
	return t.hasPaused && !areExcused && !t.start.IsLatest(&t.Telling)
}

// endExcuse is for a witness that has echoed t. While a vote is under way, only an echo of that vote's telling counts.
// Otherwise a liar could begin the vote's pause anew, with an echo that it has kept back.
func (p *pool) endExcuse(t *telling, other manifest.OperatorRecord) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.voting.Load() > 0 && !t.start.IsLatest(&t.Telling) {
		return
	}
	if t.start.EndExcuse(other.Member(), time.Now()) {
		wait.Signal(p.keeper.catchUpDue) // see endDoubts
	}
}
