package clearing

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// A takeover may have dropped a watermark at which an earlier image has handed over. A process that is cleared knows that
// none has, and says so in the vault: rule 7 of model/clearing. That note must bind later images too, which may be from
// before it. So after a start nobody hands over before it has heard of each takeover.

// noteTakeover saves in which epoch we first had a takeover. If that fails, the takeover only counts as later.
func (a *Asker) noteTakeover(pool manifest.Digest) {
	takeover := a.logs.Authority(pool).Takeover
	chain := a.host.Chain()
	if takeover <= a.shareDB.Contents().Pools[pool].Takeover.Number || chain == nil || !a.host.Placed() {
		return
	}
	slot, _ := chain.SlotAt(a.host.Now().Add(2 * recovery.LargestSkew)) // by the fastest healthy clock
	_ = a.shareDB.Update(func(c *sharedb.Contents) bool { return c.NoteTakeover(pool, takeover, chain.EpochOf(slot)) })
}

// noteCleared saves for which generations the last takeover has dropped no handover. If that fails, we try again.
func (a *Asker) noteCleared(pool manifest.Digest) {
	takeover := a.logs.Head(pool).Takeover
	older := a.shareDB.Contents().DealtBefore(pool, takeover)
	if len(older) == 0 {
		return
	}
	if cleared := a.host.ClearedOf(older); len(cleared) > 0 {
		_ = a.shareDB.Update(func(c *sharedb.Contents) bool { return c.NoteCleared(cleared, takeover) })
	}
}

// CheckHandover fails if a takeover that our log lacks may have dropped a generation's watermark for an epoch.
// start is the start epoch.
func (a *Asker) CheckHandover(pool manifest.Digest, id cluster.GenerationID, epoch, start duty.Epoch) error {
	// An earlier image has had no takeover after our start, and a fast clock may be an epoch ahead.
	if epoch > start+2 {
		return nil
	}
	heard, isHeard := a.hearingOf(pool)
	switch {
	case !isHeard:
		return errors.New("we have just started, and too few of the pool's witnesses have answered us: try again")
	case slices.Contains(heard.mayBeDropped[id], epoch):
		return errors.New("we have started since this watermark was logged, and a takeover may have dropped it: " +
			"try again in the next epoch")
	}
	return nil
}
