package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// longestWatch is after how many epochs a watch gives up. One takes three, if the beacon node can tell of each.
const longestWatch = 6

// votingKeys is a migration.Watch. A client may pause, so a vote that any run has seen in this folder counts.
func (c *command) votingKeys(keys []tbls.PublicKey, since map[tbls.PublicKey]duty.Epoch) (_, unread []tbls.PublicKey, _ error) {
	voting, err := c.folder.SeenVoting(keys)
	if err != nil {
		return nil, nil, err
	}
	saw := func(key tbls.PublicKey) error {
		if voting[key] {
			return nil
		}
		voting[key] = true
		return c.folder.NoteVoting(key)
	}
	if err = c.watchVotes(keys, saw); err == nil {
		unread, err = c.readPastVotes(since, saw)
	}
	return slices.SortedFunc(maps.Keys(voting), tbls.PublicKey.Compare), unread, err
}

// readPastVotes follows watchVotes, which has covered the two epochs that have no rewards yet.
// It leaves out a key whose votes the guardian has been shown, so that the removal of their note lasts.
func (c *command) readPastVotes(since map[tbls.PublicKey]duty.Epoch, saw func(tbls.PublicKey) error) (unread []tbls.PublicKey, _ error) {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(since)), c.folder.HasShownVotesOf)
	if len(keys) == 0 {
		return nil, nil
	}
	now, err := c.now(c.ctx)
	if err != nil {
		return nil, err
	}
	active, err := c.activeKeys(keys)
	if err != nil {
		return nil, err
	}
	from := map[duty.ValidatorIndex]duty.Epoch{}
	for index, v := range active {
		from[index] = max(since[v.key], v.activation)
	}
	c.Progress("reading the chain's earlier votes", 0, 1)
	past := migration.ReadPast(c.ctx, c.Beacon.Rewards, from, max(now.EpochOf(now.Slot), 1)-1)
	for _, index := range slices.Sorted(maps.Keys(active)) {
		if past.Voted[index] {
			err = cmp.Or(err, saw(active[index].key))
		} else if past.Unread[index] {
			unread = append(unread, active[index].key)
		}
	}
	return unread, cmp.Or(err, c.ctx.Err())
}

// watchVotes is the doppelganger check of keys that have lain idle.
// A vote of the present epoch or an earlier one may be from before its members upgraded, and only begins the count again.
func (c *command) watchVotes(keys []tbls.PublicKey, saw func(tbls.PublicKey) error) error {
	now, err := c.now(c.ctx)
	if err != nil {
		return err
	}
	active, err := c.activeKeys(keys)
	if err != nil || len(active) == 0 {
		return err
	}
	indices, began := slices.Sorted(maps.Keys(active)), now.EpochOf(now.Slot)
	var from, until duty.Epoch // the epochs in a row of which the node has told
	var untold error
	for {
		slot, _ := now.SlotAt(time.Now())
		last := max(now.EpochOf(slot), 1) - 1
		if last >= began+longestWatch {
			return fmt.Errorf("nothing was changed, since no beacon node has told for two epochs in a row whether the keys vote: %w",
				cmp.Or(untold, errNoLaterBlocks))
		}
		c.Progress("watching the chain for votes", int(until-from), sharedb.DoppelgangerEpochs)
		live, err := c.Beacon.Liveness(c.ctx, last, indices) // in each slot, since a vote can reach the chain late
		if untold = cmp.Or(err, untold); len(live) == len(indices) {
			if last > until {
				from = last
			}
			until = last + 1
		}
		for index, isLive := range live {
			if isLive && last <= began {
				from, until = last+1, last+1
			} else if isLive {
				if err := saw(active[index].key); err != nil {
					return err
				}
			}
		}
		if until-from >= sharedb.DoppelgangerEpochs {
			return nil
		}
		if !wait.Sleep(c.ctx, now.SlotLength) {
			return c.ctx.Err()
		}
	}
}

var errNoLaterBlocks = errors.New("it lacks the latest blocks, so see that it has peers")

type activeKey struct {
	key        tbls.PublicKey
	activation duty.Epoch
}

// activeKeys returns those of some keys that have duties, by index.
func (c *command) activeKeys(keys []tbls.PublicKey) (map[duty.ValidatorIndex]activeKey, error) {
	states, err := c.OnChain(c.ctx, keys)
	if err != nil {
		return nil, err
	}
	active := map[duty.ValidatorIndex]activeKey{}
	for key, state := range states {
		if state.Status.Active() {
			active[state.Index] = activeKey{key, state.Activation}
		}
	}
	return active, nil
}
