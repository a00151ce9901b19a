package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// Earlier releases sign for a pool that has not migrated, and this one does not. So it takes over the folder of such a
// pool's operator only at a person's word. That is asked once: no later start may fail for a log that is lost or behind.

// UpgradedFile says that this release has run in a folder, or may.
const UpgradedFile = "upgraded"

// MarkUpgraded has CheckDowntime pass from now on.
func MarkUpgraded(dir string) error {
	if exists(filepath.Join(dir, UpgradedFile)) {
		return nil
	}
	const text = "A release after v0.3.1 has run here, or its downtime was accepted.\n"
	return disk.Save(filepath.Join(dir, UpgradedFile), []byte(text))
}

// CheckDowntime fails if only earlier releases have run in a folder, and one of its pools is not known to have migrated,
// or has left a key out.
// It needs no password, and changes nothing.
func CheckDowntime(dir string) error {
	if !isOfEarlierRelease(dir) {
		return nil
	}
	record, err := LoadRecord(dir)
	if err != nil {
		return err
	}
	pools, err := definitionsIn(dir, nil)
	if err != nil {
		return err
	}
	var names []string
	for _, pool := range pools {
		if !pool.HasOldLog() {
			continue
		}
		isServed := !strings.HasSuffix(pool.path, logkeeper.StoppedSuffix)
		final, err := logkeeper.StoredState(pool.path, record.Identity, record.ChainSpec().GenesisTime)
		if err != nil || !final.Opened && (isServed || seats(final, record.Identity)) {
			names = append(names, fmt.Sprintf("%q", pool.Name))
		} else if final.Opened {
			if count := logkeeper.StoredLeftOut(pool.path, record.Identity, final); count > 0 {
				return fmt.Errorf("the migration of %q has left out %d keys, and this release would never sign for those that are ours. "+
					"Have their owners withdraw them first, or give --accept-downtime", pool.Name, count)
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("this release signs nothing for a pool that has not migrated, and this folder shows no final migration of %s. "+
		"Stay on v0.3.1 until the pool has run `pool migrate` with it, and put that program back if you have replaced it. "+
		"A pool that cannot migrate must stay on v0.3.1 for good. "+
		"To upgrade all the same, or if this disk is from before the migration, give --accept-downtime", strings.Join(names, ", "))
}

// checkNoShareStops adds to CheckDowntime what only an open vault shows: left-out keys whose entries the folder has lost.
func (o *operator) checkNoShareStops() error {
	if o.shareDB == nil || !isOfEarlierRelease(o.dir) {
		return nil
	}
	contents := o.shareDB.Contents().Clone()
	logs := logkeeper.StoredLogs(filepath.Join(o.dir, PoolsDir), o.record.Identity, o.record.ChainSpec().GenesisTime)
	for _, log := range logs {
		contents.Carry(log.Final)
	}
	for pool, count := range contents.Uncarried() {
		if log, isStored := logs[pool]; isStored && log.Final.Opened {
			return fmt.Errorf("the migration of %q has left out %d of our keys, for which this release would never sign. "+
				"Have their owners withdraw them first, or give --accept-downtime", log.Final.Definition.Name, count)
		}
	}
	return nil
}

type storedPool struct {
	manifest.PoolDefinition
	id   manifest.Digest
	path string
}

// definitionsIn returns those of the pools that a folder serves, or has stopped serving. No release signs by a damaged one.
// Those of the held pools were verified before we took a share.
func definitionsIn(dir string, held map[manifest.Digest]bool) (pools []storedPool, _ error) {
	entries, err := os.ReadDir(filepath.Join(dir, PoolsDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		path := filepath.Join(dir, PoolsDir, entry.Name())
		if filepath.Ext(strings.TrimSuffix(path, logkeeper.StoppedSuffix)) != ".json" {
			continue
		}
		if definition, id, err := manifest.ReloadPoolDefinition(path, func(id manifest.Digest) bool { return held[id] }); err == nil {
			pools = append(pools, storedPool{definition, id, path})
		}
	}
	return pools, nil
}

func isOfEarlierRelease(dir string) bool {
	return exists(filepath.Join(dir, DataDir, slashing.File)) && !exists(filepath.Join(dir, UpgradedFile))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// seats reports whether a pool has a validator with an operator among its members.
func seats(log *poolstate.State, identity manifest.Key) bool {
	for v := range log.Validators() {
		if v.HasSeats() && slices.ContainsFunc(v.Members(), func(id cluster.OperatorID) bool { return log.Operators[id].Identity == identity }) {
			return true
		}
	}
	return false
}
