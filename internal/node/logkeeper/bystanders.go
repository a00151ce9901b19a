package logkeeper

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A bystander is an operator of a pool that is no witness. Its word counts for nothing, but an entry proves itself. So
// any one of them can show what too many witnesses have lost.

// mostBystanders is how many a hearing calls, and as many again that are retired. A pool offers each entry to all of its
// operators, so a sample will do.
const mostBystanders = 12

// DrawBystanders returns up to so many of a pool's admitted bystanders at random, and then as many retired ones. Those
// follow the log while they run, but are often dead, so they have a draw of their own. We are in neither.
func (k *Keeper) DrawBystanders(id manifest.Digest, most int) []manifest.OperatorRecord {
	p := k.pools()[id]
	if p == nil || p.brief() == nil {
		return nil
	}
	directory := p.brief().directory
	draw := func(retired bool) []manifest.OperatorRecord {
		drawn := slices.DeleteFunc(slices.Clone(directory.bystanders), func(r manifest.OperatorRecord) bool {
			return r.Identity == k.Self.Identity || directory.Operators[r.Identity].Retired != retired
		})
		rand.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
		return drawn[:min(most, len(drawn))]
	}
	return append(draw(false), draw(true)...)
}

func bystandersOf(state *poollog.State) (bystanders []manifest.OperatorRecord) {
	for id, record := range state.Operators {
		if !state.Witnesses.Has(id) {
			bystanders = append(bystanders, record)
		}
	}
	return bystanders
}

// briefStanding is all that another operator needs of a bystander's standing. Such calls come several times in an epoch,
// and would otherwise have each operator read an idle log again and again.
func (c call) briefStanding() (_ poollog.Standing, isEnough bool) {
	if c.served == nil {
		return poollog.Standing{}, false
	}
	s := c.served.summary.Load()
	if s == nil || !s.directory.lists(c.caller) || slices.Contains(s.witnesses, c.Self.Member()) {
		return poollog.Standing{}, false
	}
	// A log that has lost entries may be from before we became a witness. The full standing tells of the loss.
	if c.rememberedHead(c.pool).AheadOf(s.head) || s.vote != (poollog.LastVote{}) {
		return poollog.Standing{}, false
	}
	return poollog.Standing{Head: s.head, Notices: s.notices}, true
}

// Inform gives one of a pool's operators the entries that it lacks. Its log may be too old to name anybody who has them.
func (k *Keeper) Inform(ctx context.Context, id manifest.Digest, other manifest.OperatorRecord) error {
	p := k.pools()[id]
	if p == nil || p.brief() == nil {
		return errNotServed
	}
	conn, err := k.Call(ctx, id, other)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	standing, err := askOne(conn, keyapi.Standing, keyapi.None{})
	// An honest copy needs each entry once, but for the takeovers that come with each offer. A liar may never catch up.
	allowance := 2 * int(p.brief().head.Height)
	for theirs := standing.Head; err == nil && p.brief().head.AheadOf(theirs); {
		var entries []poollog.Decided
		err = p.with(func(log *poollog.Log) error {
			entries = log.After(theirs, keyapi.OfferBytes)
			return nil
		})
		if allowance -= max(1, len(entries)); allowance < 0 {
			return errors.New("it keeps asking for entries that it has had")
		}
		before := theirs
		if err == nil {
			theirs, err = askOne(conn, keyapi.Offer, entries)
		}
		if err == nil && theirs == before {
			return errors.New("it does not take our entries")
		}
	}
	return err
}
