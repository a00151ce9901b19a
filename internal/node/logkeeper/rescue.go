package logkeeper

import (
	"errors"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// endorseRescue answers keyapi.Rescue. A rescue has no delay. So we must have missed the witnesses ourselves, and our disk
// must be current, or a former guardian could have restored operators endorse one.
func (c call) endorseRescue(rescue poollog.Decided) (none manifest.Signature, _ error) {
	r := c.brief()
	old, hasOldLog := r.first.OldLog().(poollog.Copy)
	switch {
	case !hasOldLog || !c.isUnmigrated(r):
		return none, errors.New("our execution node does not show that the pool is unmigrated")
	case !c.hasKeptUp(r):
		return none, errors.New("our disk may be an old one, since it shows no key of the pool in use, or one as idle; see `splitkey vouch`")
	case !r.missesWitnesses:
		return none, errors.New("two thirds of the witnesses have answered us")
	}
	if err := old.CheckRescue(&rescue); err != nil {
		return none, err
	}
	if len(rescue.Quorum.Votes) > 0 {
		entries, _, err := c.archive.readOldLog(c.id)
		if err == nil {
			err = c.offer(append(entries, rescue))
		}
		if err != nil {
			return none, err
		}
	}
	return poollog.SignVote(0, c.keeper.Identity, poollog.Endorse, 0, rescue.Digest()).Signature, nil
}
