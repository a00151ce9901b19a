package logkeeper

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A witness votes only once it has heard the others since its start. It asks them at once, while they are likely to be
// there, so that one which dies later blocks nothing. A command brings whatever answers it still lacks.

const (
	firstCatchUpPause   = time.Second
	longestCatchUpPause = time.Minute
	// longestStep is how far the wall clock may step forward, or back, and not count as a start. A resumed snapshot has
	// lost votes too, and shows as such a step.
	longestStep = 2 * time.Second
)

// began is a start, by the wall clock and by the monotonic one.
type began struct{ wall, monotonic time.Time }

func beginsNow(wall func() time.Time) began { return began{wall().Round(0), time.Now()} }

// start returns what we have heard since our latest start. The caller holds the pool's lock.
func (p *pool) start() *poollog.Start {
	k := p.keeper
	if p.heard == nil {
		p.began = k.began
		p.heard = poollog.NewStart(p.id, k.Self.Member(), k.Identity, p.began.wall)
	}
	now := beginsNow(k.Now)
	step := now.wall.Sub(p.began.wall) - now.monotonic.Sub(p.began.monotonic)
	if stalls := k.pulse.beat(); step.Abs() > longestStep || stalls != p.stalls {
		p.stalls = stalls
		p.startAgain()
	}
	return p.heard
}

func (p *pool) startAgain() { p.startAfter(time.Time{}) }

// startAfter is for a witness that has voted as late as some time, to which its clock may not have come.
func (p *pool) startAfter(voted time.Time) {
	p.began = beginsNow(p.keeper.Now)
	at := slices.MaxFunc([]time.Time{p.began.wall, voted.Add(time.Millisecond)}, time.Time.Compare)
	p.heard = p.heard.Again(p.keeper.Identity, at)
	wait.Signal(p.keeper.catchUpDue)
}

// noteReadAgain counts it as a start if a log that was idle comes back from the disk with another head or vote than it
// had. Its files may have been damaged, restored or removed meanwhile. The caller holds the pool's lock.
func (p *pool) noteReadAgain() {
	before := p.summary.Load()
	if before == nil || p.heard == nil || before.head == p.log.Head() && before.vote == p.log.LastVote() {
		return
	}
	p.keeper.Log.Warn("the files of a pool's log have changed under us, so we hear the other witnesses before we vote again",
		"pool", p.definition.Name)
	p.startAgain()
}

// RememberBy gives the keeper the vault's memory of how far each log has come, which shows that entries are lost.
// The function must not wait.
func (k *Keeper) RememberBy(vault func(pool manifest.Digest) poollog.Head) {
	k.remembered.Store(&vault)
}

// witness is for a caller that is inside with.
func (p *pool) witness(log *poollog.Log) poollog.Witness {
	k := p.keeper
	return poollog.Witness{
		Log: log, Self: k.Self.Member(), Identity: k.Identity, Chain: k.Chain(), Start: p.start(),
		Dropped: log.Storage().(*files).eachDropped, CheckAllowance: p.checkAllowance, Remembered: k.rememberedHead(p.id),
	}
}

func (k *Keeper) rememberedHead(pool manifest.Digest) poollog.Head {
	if vault := k.remembered.Load(); vault != nil {
		return (*vault)(pool)
	}
	return poollog.Head{}
}

func (c call) answerChallenge(log *poollog.Log, challenge poollog.Challenge) (poollog.Answer, error) {
	answer, err := c.witness(log).Answer(challenge)
	w := c.witness(log)
	isDoubted := w.Start.Doubted(log.State().Witnesses).Has(challenge.Witness)
	// A challenge that comes again is no news. Two witnesses that cannot help each other would call without end.
	if err == nil && (isDoubted || slices.Contains(w.Standing().Unheard, challenge.Witness)) && c.served.isNews(challenge) {
		wait.Signal(c.catchUpDue) // that witness is back, and we lack its answer or its echo
	}
	return answer, err
}

func (c call) catchUp(log *poollog.Log, answers poollog.Answers) (keyapi.None, error) {
	return keyapi.None{}, c.witness(log).CatchUp(answers)
}

// isNews reports whether a challenge differs from its witness's last. The caller holds the pool's lock.
func (p *pool) isNews(challenge poollog.Challenge) bool {
	if p.challenges[challenge.Witness] == challenge.Nonce {
		return false
	}
	p.challenges[challenge.Witness] = challenge.Nonce
	return true
}

// keepCaughtUp asks the other witnesses whenever we need their answers, until ctx ends.
// Each pool has a goroutine for that, so that none waits for another's log or witnesses.
func (k *Keeper) keepCaughtUp(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	begun := map[*pool]bool{}
	for pause := firstCatchUpPause; ctx.Err() == nil; pause = min(2*pause, longestCatchUpPause) {
		for _, p := range k.pools() {
			if !begun[p] {
				begun[p] = true
				asking.Go(func() { p.askWhenDue(ctx) })
			}
			wait.Signal(p.askDue)
		}
		wait.Sleep(ctx, firstCatchUpPause/10) // so that nobody can make us call without rest
		select {
		case <-k.catchUpDue:
			pause = firstCatchUpPause / 2
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

func (p *pool) askWhenDue(ctx context.Context) {
	for {
		select {
		case <-p.askDue:
			p.askWitnesses(ctx)
			p.endDoubts(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// askWitnesses asks once each witness whose answer we lack. It reads the log only if there is any.
func (p *pool) askWitnesses(ctx context.Context) {
	ours := p.brief()
	if ours == nil {
		return
	}
	p.mu.Lock()
	unheard, challenge := p.start().Unheard(ours.witnesses), p.start().Challenge()
	p.mu.Unlock()
	if len(unheard) == 0 {
		return
	}
	records := map[cluster.OperatorID]manifest.OperatorRecord{}
	_ = p.with(func(log *poollog.Log) error { // with has logged any failure
		for _, id := range unheard {
			records[id] = log.State().Operators[id]
		}
		return nil
	})
	fanout.Over(len(unheard), len(records), func(i int) {
		if err := p.askWitness(ctx, records[unheard[i]], challenge); err != nil {
			p.keeper.Log.Debug("we have no answer of another witness yet",
				"pool", p.definition.Name, "witness", records[unheard[i]].Name, "error", err)
		}
	})
}

func (p *pool) askWitness(ctx context.Context, other manifest.OperatorRecord, challenge poollog.Challenge) error {
	conn, err := p.keeper.Call(ctx, p.id, other)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	answer, err := askOne(conn, keyapi.AnswerChallenge, challenge)
	if err != nil {
		return err
	}
	take := func(log *poollog.Log) error {
		return p.witness(log).CatchUp(poollog.Answers{Answers: []poollog.Answer{answer}})
	}
	if p.with(take) == nil {
		return nil
	}
	// It may have entries or notices that we lack. The answer says whether we then have enough of them.
	_ = p.keeper.Consult(ctx, p.id, other)
	return p.with(take)
}
