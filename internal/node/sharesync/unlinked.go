package sharesync

import (
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/doppelganger"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// poolMember is an operator, as one pool knows it.
type poolMember struct {
	pool manifest.Digest
	id   cluster.OperatorID
}

// AskUnlinked calls the unlinked members of each running doppelganger check, until ctx ends. A check may need every
// member's word, and one that has lost its only key in common with us keeps no link to us.
func (y *Syncer) AskUnlinked(ctx context.Context) {
	const callsAtOnce = 16
	for wait.Sleep(ctx, y.UntilSync()) {
		c := y.ShareDB.Contents()
		wanted := y.checksWithUnlinked(c)
		members := slices.Collect(maps.Keys(wanted))
		fanout.Over(callsAtOnce, len(members), func(i int) { y.askWhetherLost(ctx, c, members[i], wanted[members[i]]) })
	}
}

func (y *Syncer) checksWithUnlinked(c *sharedb.Contents) map[poolMember][]tbls.PublicKey {
	unlinked := map[manifest.Key]bool{}
	for _, id := range y.Host.Unlinked() {
		unlinked[c.Peers[id].Identity] = true
	}
	if len(unlinked) == 0 {
		return nil
	}
	wanted := map[poolMember][]tbls.PublicKey{}
	for key, v := range c.Validators {
		if !v.IsChecking() {
			continue
		}
		for _, member := range v.Current().Members {
			if whom := (poolMember{v.Current().Pool, member.ID}); unlinked[member.Identity] {
				wanted[whom] = append(wanted[whom], key)
			}
		}
	}
	return wanted
}

// askWhetherLost notes each key of which a member knows nothing, and so has no sighting.
func (y *Syncer) askWhetherLost(ctx context.Context, c *sharedb.Contents, member poolMember, keys []tbls.PublicKey) {
	log := y.Logs.Final(member.pool)
	if log == nil {
		return
	}
	line := &keyenv.Line{Env: y.Env, Pool: member.pool, To: log.Operators[member.id]}
	defer line.Close()
	askedIn := y.Present().Epoch
	results, _ := keyenv.Ask(ctx, line, keyapi.Survey, keys) // a failed call answers nothing
	for i, result := range results {
		if result.Err() == nil && len(result.Answer.Certified) == 0 {
			about := doppelganger.Verdict{Key: keys[i], On: c.Validators[keys[i]].Current().CheckName()}
			y.Sightings.NoteNone(c, line.To.Identity, about, askedIn)
		}
	}
}
