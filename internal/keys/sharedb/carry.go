package sharedb

import (
	"errors"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Restored witnesses or a takeover can hide a move from a pool's old log, so that log cannot say who holds a key.
// A share from it enters service only once the final opening of the pool's lane has carried it. A lane takes one opening,
// so the verdict is kept in the vault, and outlasts the loss of the log. The model is model/chainlog/carries.go.

// fate is what an opening does with a share of the old log.
type fate uint8

const (
	// awaiting is also the fate of a generated key that the opening lacks. No log can show whether that key has moved.
	awaiting fate = iota
	carried
	// ended is for a halted key, and for a move or an import that the opening has left out. Others may hold such a key.
	ended
)

func (s *CertifiedShare) awaitsOpening() bool { return s.OfOldLog && !s.Carried && !s.Superseded }

func (s *CertifiedShare) fateBy(final *poolstate.State) fate {
	if !s.awaitsOpening() || s.Pool != final.Pool || !final.Opened {
		return awaiting
	}
	logged := final.Validator(s.ValidatorID)
	switch generation := logged.Generation(s.Generation); {
	case final.Damaged(), logged == nil && !s.Imported():
		return awaiting
	case generation == nil || !generation.Has(s.Digest()) || logged.Halted:
		return ended
	}
	return carried
}

// Carry judges each share of a pool's old log by that pool's final state, and reports whether that changed anything.
func (c *Contents) Carry(final *poolstate.State) (changed bool) {
	c.judge(final, func(key tbls.PublicKey, place int, f fate) {
		c.Change(key, func(v *ValidatorShares) {
			v.Generations[place].Carried, v.Generations[place].Superseded = f == carried, f == ended
		})
		changed = true
	})
	return changed
}

// WouldCarry reports whether Carry would change anything.
func (c *Contents) WouldCarry(final *poolstate.State) (would bool) {
	c.judge(final, func(tbls.PublicKey, int, fate) { would = true })
	return would
}

func (c *Contents) judge(final *poolstate.State, take func(key tbls.PublicKey, place int, f fate)) {
	for key, v := range c.Validators.Scan {
		for place := range v.Generations {
			if f := v.Generations[place].fateBy(final); f != awaiting {
				take(key, place, f)
			}
		}
	}
}

// AwaitedOpenings returns the pools for which Carry may have work, now or once a pending share is certified.
// No share of an old log is dealt any more, so no pool is ever added.
func (c *Contents) AwaitedOpenings() map[manifest.Digest]bool {
	pools := map[manifest.Digest]bool{}
	for _, v := range c.Validators.Scan {
		for place := range v.Generations {
			if s := &v.Generations[place]; s.awaitsOpening() && s.Share != nil {
				pools[s.Pool] = true
			}
		}
	}
	for _, p := range c.Pending {
		if p.Expiry == 0 {
			pools[p.Pool] = true
		}
	}
	return pools
}

// Uncarried counts the validators in the stage NotMigrated, by the pool's id.
func (c *Contents) Uncarried() map[manifest.Digest]int {
	counts := map[manifest.Digest]int{}
	for _, v := range c.Validators.Scan {
		if v.Held() && c.StageOf(v) == NotMigrated {
			counts[v.Newest().Pool]++
		}
	}
	return counts
}

// CheckNotLeftOut fails for a new sharing whose generation we know, or have ended, by entries that the migration has left out.
// Its handover could never come. Only a first import, which has none, can take the place of its like.
func (c *Contents) CheckNotLeftOut(s *manifest.Sharing) error {
	v, known := c.Validators.Find(s.PublicKey)
	if !known || v.Newest().Pool != s.Pool || !v.Newest().OfOldLog {
		return nil
	}
	if _, hasEnded := c.Limit(NameOf(s)); hasEnded || v.Newest().Generation >= max(s.Generation, 1) {
		return errors.New("we know a resharing of this key that its pool's migration has left out: " +
			"run `splitkey pool discard`, and choose a committee without us")
	}
	return nil
}
