package dealing

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Run drops the pending shares whose switches have expired unused, until ctx ends.
func (d *Dealer) Run(ctx context.Context) {
	for wait.Sleep(ctx, d.UntilSync()+d.SyncInterval()) {
		for _, pool := range d.Logs.Pools() {
			if err := d.dropExpired(ctx, pool); err != nil {
				d.Log.Error("expired shares are not dropped; we try again", "error", err)
			}
		}
	}
}

// FinalWords serves the FinalWord step, from our own readings alone.
func (d *Dealer) FinalWords(pool manifest.Digest, epochs []duty.Epoch) ([]anchor.Word, []error) {
	return keyapi.InTurn(func(before duty.Epoch) (anchor.Word, error) {
		word, known := d.Logs.FinalWord(pool, before)
		if !known {
			return word, errors.New("our final log does not reach that epoch")
		}
		return word, nil
	})(epochs)
}

// wordOf is one operator's final word before an epoch.
type wordOf struct {
	operator cluster.OperatorID
	before   duty.Epoch
}

// dropExpired takes no node's word alone: a share may be the last one of a key that has its deposit.
func (d *Dealer) dropExpired(ctx context.Context, pool manifest.Digest) error {
	reach, _ := d.Logs.Reach(pool) // before the state, which is then at least as far
	log := sharedb.Log{Reach: reach, Final: d.Logs.Final(pool)}
	expired := map[manifest.Digest]sharedb.PendingShare{}
	wanted := map[cluster.OperatorID][]duty.Epoch{}
	for digest, p := range d.ShareDB.Contents().Pending {
		if !p.HasExpired(log) {
			continue
		}
		expired[digest] = p
		end := p.LastChance(log.Final) + 1
		for _, member := range p.Members {
			if member.ID != d.self.ID && !slices.Contains(wanted[member.ID], end) {
				wanted[member.ID] = append(wanted[member.ID], end)
			}
		}
	}
	agreed := d.askForWords(ctx, log, wanted)
	var unused []manifest.Digest
	for digest, p := range expired {
		others := 0
		for _, member := range p.Members {
			if agreed[wordOf{member.ID, p.LastChance(log.Final) + 1}] {
				others++
			}
		}
		if others >= 2*p.Members.F() {
			unused = append(unused, digest)
		}
	}
	if len(unused) == 0 || d.Logs.Final(pool) != log.Final { // the words must be those of the state that lacks the switch
		return nil
	}
	err := d.ShareDB.Update(func(c *sharedb.Contents) bool {
		c.DropExpired(log.Final, unused)
		return true
	})
	if err == nil {
		d.Log.Info("dropped the pending shares whose switches have expired unused; destroy older backups of keys.vault", "count", len(unused))
	}
	return err
}

// askForWords returns those of the wanted words that are the same as ours.
func (d *Dealer) askForWords(ctx context.Context, log sharedb.Log, wanted map[cluster.OperatorID][]duty.Epoch) map[wordOf]bool {
	const callsAtOnce = 16
	var mu sync.Mutex
	agreed := map[wordOf]bool{}
	operators := slices.Collect(maps.Keys(wanted))
	fanout.Over(callsAtOnce, len(operators), func(i int) {
		id, pool := operators[i], log.Final.Pool
		line := &keyenv.Line{Env: d.Env, Pool: pool, To: log.Final.Operators[id]}
		defer line.Close()
		results, _ := keyenv.Ask(ctx, line, keyapi.FinalWord, wanted[id])
		mu.Lock()
		defer mu.Unlock()
		for k, result := range results {
			ours, known := d.Logs.FinalWord(pool, wanted[id][k])
			agreed[wordOf{id, wanted[id][k]}] = known && result.Refusal == "" && result.Answer == ours
		}
	})
	return agreed
}
