package logkeeper

import (
	"context"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A member on v0.2.0 passes its start check once 2f+1 witnesses have given their standing. It reads no chain, and does
// not ask whether its disk has lain idle. So we give ours only while we can rule out both, and a takeover that has
// replaced us: model/chainlog/standings.go.

// standingFor returns our answer to keyapi.Standing, or nil. A pool's command gets none, since we cannot vote.
func (c call) standingFor(ctx context.Context) *poollog.Standing {
	if c.pool == nil {
		return nil
	}
	switch r := c.brief(); {
	case r == nil || !r.directory.lists(c.caller):
		return nil
	case r.deadEnd != nil:
		// The caller can never fetch that far, so it takes this for no witness's word.
		head := poollog.Head{Takeover: r.deadEnd.Takeover().Number, Height: r.deadEnd.Height, Entry: r.deadEnd.Digest()}
		return &poollog.Standing{Head: head}
	case c.isUnmigrated(r) && c.hasWholeOldLog(r) && c.rulesOutTakeovers(ctx, r):
		return &poollog.Standing{Head: r.old.head, Lock: r.old.lock}
	}
	return nil
}

// isUnmigrated reports whether a recent head shows no opening.
func (p *pool) isUnmigrated(r *readings) bool {
	epoch, read := r.laneEpoch()
	isRecent := read && epoch+leaseEpochs > r.first.EpochAt(p.keeper.Now())
	return isRecent && !r.head.state.Opened && !r.head.state.Unexplained()
}

func (p *pool) hasWholeOldLog(r *readings) bool {
	k := p.keeper
	return r.hearing.done && !r.old.awaitsTakeover && !k.HasHadMore(p.id, r.old.head) && k.UsesOldKeys != nil && k.UsesOldKeys(p.id)
}

// mostUnheard is how many operators may give no word. Three have endorsed any takeover, and one of those may lie.
const mostUnheard = 1

// rollCall is the result of asking every operator for its old log.
type rollCall struct {
	holdsUntil  time.Time
	showsNoMore bool
}

// rulesOutTakeovers calls the roll at most once in a slot, however often we are asked.
func (p *pool) rulesOutTakeovers(ctx context.Context, r *readings) bool {
	last := <-p.rollCall
	defer func() { p.rollCall <- last }()
	if time.Now().After(last.holdsUntil) {
		showsNoMore := p.callRoll(context.WithoutCancel(ctx), r) // a caller that hangs up must not spoil it for the others
		last = rollCall{time.Now().Add(p.slot()), showsNoMore}
	}
	return last.showsNoMore
}

func (p *pool) callRoll(ctx context.Context, r *readings) (showsNoMore bool) {
	old, _ := r.first.OldLog().(poollog.Copy) // the one implementation
	var others []manifest.OperatorRecord
	for id, operator := range old.Operators {
		if old.Serving(id) && operator.Identity != p.keeper.Self.Identity {
			others = append(others, operator)
		}
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, p.patience())
	defer cancel()
	agrees := make(chan bool, len(others))
	for _, operator := range others {
		calls.Go(func() {
			a := p.askOf(ctx, r, operator, nil)
			agrees <- a.err == nil && a.ShowsNoMore(r.old.digests)
		})
	}
	unheard := len(others)
	for i := 0; i < len(others) && unheard > mostUnheard; i++ {
		if <-agrees {
			unheard--
		}
	}
	return unheard <= mostUnheard
}
