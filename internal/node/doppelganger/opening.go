package doppelganger

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// A check passes only if its first epochs, the opening, were quiet. A vote in those gets the import refused, and the owner
// may then leave the old client running. Every member that saw the vote can be down or restored, but the chain remembers it.
// So a member that has missed an epoch of the opening reads that epoch's rewards, and waits if no node has them.
//
// If nobody has watched the opening, a member can refuse the key later. But a later vote on the chain may also be our own
// committee's, from before a restore. Nobody's denial of a sighting could tell which, since a witness can be restored too.
// So those epochs must be quiet as well, and with a vote in one only the other members' verdicts pass the key.
// A vote from after our start is from before no restore of ours, and so is a sighting, unless the others have passed the key
// meanwhile. Only 2f+1 verdicts overrule a sighting.

// span is the epochs from one up to, but not including, another.
type span struct{ from, until duty.Epoch }

func (s span) isEmpty() bool { return s.from >= s.until }

// without takes off the span's first epochs, as far as they lie in another.
func (s span) without(other span) span {
	if other.from <= s.from {
		s.from = max(s.from, other.until)
	}
	return s
}

// openingOf returns the first epochs of a check, for a validator that has duties from an epoch on.
// It has none in which our own committee can have voted.
func openingOf(check sharedb.DoppelgangerCheck, active duty.Epoch) span {
	from := max(check.Epoch, active)
	ownFrom := firstOwnVote(check, active)
	return span{from, min(from+sharedb.DoppelgangerEpochs, ownFrom)}
}

// firstOwnVote returns the first epoch in which our own committee can have voted. No member counts a quiet epoch with no duties.
func firstOwnVote(check sharedb.DoppelgangerCheck, active duty.Epoch) duty.Epoch {
	return max(check.OwnFrom, active+sharedb.DoppelgangerEpochs)
}

// showsNoVote needs both penalties, since without finality a vote earns zero.
func showsNoVote(reward beacon.Reward) bool { return reward.Source < 0 && reward.Target < 0 }

// unread returns the next epochs in which a vote would be a sighting.
func (o observation) unread() span {
	if o.opening.isEmpty() {
		return o.sinceStart
	}
	return o.opening
}

func (o observation) checkOpening() error {
	if o.unread().isEmpty() {
		return nil
	}
	return errMissed(o.unread().from)
}

func (o observation) checkLater() error {
	switch {
	case o.later >= o.from:
		return nil
	case o.votedLater:
		return fmt.Errorf("it has voted in epoch %d, and we cannot tell whether that was its old client or its committee before a restore: "+
			"bring back the members that have passed its check, or have its pool import it again", o.later)
	}
	return errMissed(o.later)
}

func errMissed(epoch duty.Epoch) error {
	return fmt.Errorf("we have missed epoch %d of its check, and no beacon node tells that epoch's rewards: "+
		"add one that keeps old states, or have its pool import it again", epoch)
}

// hasGap reports whether a check waits for an epoch that we have missed. Later ones get an epoch more to be read.
func (o observation) hasGap() bool {
	hadTime := o.votedLater || o.until-o.from > sharedb.DoppelgangerEpochs
	return o.isLongQuiet() && (!o.unread().isEmpty() || hadTime && o.checkLater() != nil)
}

// nextToRead returns the first epoch of which only the chain can tell us.
func (o observation) nextToRead() (_ duty.Epoch, exists bool) {
	if o.opening.isEmpty() && !o.doubtedAt.IsZero() {
		return 0, false
	}
	if unread := o.unread(); !unread.isEmpty() {
		return unread.from, true
	}
	return o.later, o.later < o.from && !o.votedLater
}

// readOpenings asks for the first missed epoch of each check, once that is too old for a liveness request.
func (c *Checker) readOpenings(ctx context.Context) error {
	missed := map[duty.Epoch]map[duty.ValidatorIndex]tbls.PublicKey{}
	for key, seen := range c.observations {
		if epoch, exists := seen.nextToRead(); exists && epoch+1 < c.epoch {
			if missed[epoch] == nil {
				missed[epoch] = map[duty.ValidatorIndex]tbls.PublicKey{}
			}
			missed[epoch][seen.index] = key
		}
	}
	// A node may take long to replay an old state, and the other checks need their liveness request in this poll.
	timed, cancel := context.WithTimeout(ctx, 2*c.Chain.SlotLength)
	defer cancel()
	verdicts := map[tbls.PublicKey]sharedb.DoppelgangerCheck{}
	for _, epoch := range slices.Backward(slices.Sorted(maps.Keys(missed))) {
		rewards, err := c.Node.Rewards(timed, epoch, slices.Sorted(maps.Keys(missed[epoch])))
		if err != nil {
			c.Log.Debug("cannot read an epoch of a doppelganger check", "epoch", epoch, "error", err)
			continue
		}
		for _, reward := range rewards {
			key, asked := missed[epoch][reward.Index]
			switch seen := c.observations[key]; {
			case !asked:
			case showsNoVote(reward):
				quiet := span{epoch, epoch + 1}
				seen.opening, seen.sinceStart = seen.opening.without(quiet), seen.sinceStart.without(quiet)
				seen.later = span{from: seen.later}.without(quiet).from
				c.observations[key] = seen
			case seen.opening.isEmpty() && epoch <= seen.startedIn:
				seen.votedLater = true
				c.observations[key] = seen
			case c.sight(key, epoch):
				verdicts[key] = seen.liveIn(epoch)
			}
		}
	}
	return c.conclude(ctx, verdicts)
}

// Gaps has the keys that have been quiet for long enough, and wait because of an epoch that we have missed.
// The zero value is ready, and is safe for concurrent use.
type Gaps struct {
	mu   sync.Mutex
	keys map[tbls.PublicKey]sharedb.DoppelgangerCheck
}

// Has reports whether an import's check is one of them.
func (g *Gaps) Has(imported *sharedb.CertifiedShare) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	check, waits := g.keys[imported.PublicKey]
	return waits && check == imported.Doppelganger
}

// Count returns how many there are.
func (g *Gaps) Count() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.keys)
}

func (g *Gaps) note(observations map[tbls.PublicKey]observation) {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.keys = map[tbls.PublicKey]sharedb.DoppelgangerCheck{}
	for key, seen := range observations {
		if seen.hasGap() {
			g.keys[key] = seen.check
		}
	}
}
