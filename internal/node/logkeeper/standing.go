package logkeeper

import "github.com/splitkey/splitkey/internal/keys/poollog"

// A member on v0.2.0 passes its start check once 2f+1 witnesses have given their standing. It reads no chain, and does
// not ask whether its disk has lain idle. So we give ours only while we can rule out both: model/chainlog/standings.go.

// standingFor returns our answer to keyapi.Standing, or nil. A pool's command gets none, since we cannot vote.
func (c call) standingFor() *poollog.Standing {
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
	case c.isUnmigrated(r) && c.hasWholeOldLog(r):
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
