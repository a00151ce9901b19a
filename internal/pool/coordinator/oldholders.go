package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// A migration may have left out an import. That key has members, and no claim. This release never signs with such a share,
// so the key may be dealt again once no committee can be made of other operators. model/chainlog/leftouts.go has the search.

// mostUnproved is the f of the smallest committee. With one liar, one more operator would make its threshold.
const mostUnproved = 1

// checkNoOldHolders fails if a committee from before the migration may sign with one of some keys that the log lacks.
func (c *command) checkNoOldHolders(keys map[tbls.PublicKey]bool) error {
	why, named, err := c.folder.DealtBefore(keys, c.guardianFiles)
	if err != nil {
		return err
	}
	err = c.checkNoneDropped(keys)
	if dropped, isKnown := errors.AsType[*migration.DroppedError](err); isKnown {
		why, named = cmp.Or(why, dropped.Error()), append(named, dropped.Operators...)
	} else if errors.Is(err, migration.ErrUnseenImports) {
		return refusalOfHeld(err)
	} else if err != nil {
		return err
	}
	if why == "" {
		return nil
	}
	if unproved := c.mayRunEarlierRelease(named); len(unproved) > mostUnproved {
		return refusalOfHeld(fmt.Errorf("%s. The operators %v may still sign with it, since they do not answer or run an earlier release",
			why, unproved))
	}
	return nil
}

func refusalOfHeld(why error) error {
	return fmt.Errorf("%w. So nothing was imported: A KEY WITH TWO COMMITTEES GETS SLASHED. "+
		"Import again once they answer on this release. If they are lost, no flag overrides this. %s", why, stakeComesAnyway)
}

// mayRunEarlierRelease asks all operators that the pool ever had, since the entries that were left out may have moved the key.
// It returns those that do not answer with this release, and those of some others that the log does not have.
func (c *command) mayRunEarlierRelease(others []manifest.Member) []cluster.OperatorID {
	operators := c.State().Operators
	all := slices.Sorted(maps.Keys(operators))
	conns := c.Caller().Connect(c.ctx, nil) // not c.ask, whose outcome would list each retired operator as silent
	defer conns.Close()
	conns.RollCall(all)
	unproved := slices.DeleteFunc(all, conns.Versions().IsUpgraded)
	known := map[manifest.Member]bool{}
	for _, record := range operators {
		known[record.Member()] = true
	}
	for _, m := range others {
		if !known[m] {
			known[m], unproved = true, append(unproved, m.ID)
		}
	}
	return unproved
}

// checkNoneDropped fails if a takeover from before the migration may have dropped the import of one of some keys.
func (c *command) checkNoneDropped(keys map[tbls.PublicKey]bool) error {
	if len(keys) == 0 || !c.Definition().HasOldLog() {
		return nil
	}
	entries, err := c.log.OldLog()
	if err != nil || !slices.ContainsFunc(entries, func(e poollog.Decided) bool { return e.Takeover() != nil }) {
		return err
	}
	c.Progress("asking the former witnesses", 0, 1)
	old, err := migration.Read(c.ctx, c.Definition(), c.readerOf, c.State().OldEnd, entries)
	if err != nil {
		return err
	}
	return old.CheckNoneDropped(c.ctx, c.folder.Store, keys)
}
