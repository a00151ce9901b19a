package operator

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// ImportHistory forbids a stopped operator all that conflicts with a history. It keeps the history in the vault as well
// as in the slashing store, since the store may be lost. If the store was corrupt, setAside is its new name.
func ImportHistory(dir string, db *sharedb.DB, history map[tbls.PublicKey]duty.Watermark) (setAside string, _ error) {
	if !isOfEarlierRelease(dir) { // the store that we make must not pass for one's
		if err := MarkUpgraded(dir); err != nil {
			return "", err
		}
	}
	fs, err := disk.OS(filepath.Join(dir, DataDir))
	if err != nil {
		return "", err
	}
	record := db.Contents().Record
	store, err := slashing.Open(fs, slashing.Owner{Network: record.Network.GenesisValidatorsRoot, Identity: record.Identity})
	if err != nil {
		return "", err
	}
	err = db.Update(func(c *sharedb.Contents) bool {
		for key, watermark := range history {
			c.Histories[key] = c.Histories[key].Max(watermark)
		}
		return true
	})
	if err == nil {
		raiseToHistories(store, db.Contents())
		err = store.Commit()
	}
	return store.SetAside(), errors.Join(err, store.Close())
}

// raiseToHistories holds at once. It need not reach the disk, since every start repeats it.
func raiseToHistories(store *slashing.Store, contents *sharedb.Contents) {
	for key, watermark := range contents.Histories {
		store.Raise(key, watermark)
	}
}

// ExpectedKeys returns validators that an operator's committees may sign for, whatever certificates it has:
// those of its pending shares, and those for which its copies of the pools' logs give it a seat.
// The error names each log that cannot be read, and the keys are then those of the rest.
func ExpectedKeys(dir string, contents *sharedb.Contents) (keys []tbls.PublicKey, unread error) {
	for _, pending := range contents.Pending {
		keys = append(keys, pending.PublicKey)
	}
	self := contents.Record
	pools := filepath.Join(dir, PoolsDir)
	for _, path := range manifest.Files(pools) {
		log, err := logkeeper.StoredState(path, self.Identity, LatestRecord(dir, contents).ChainSpec().GenesisTime)
		if err != nil {
			unread = errors.Join(unread, fmt.Errorf("the log of %s: %w", path, err))
			continue
		}
		if log.Operators[self.ID].Identity == self.Identity {
			for seat := range log.Seats(self.ID) {
				keys = append(keys, seat.PublicKey)
			}
		}
	}
	return keys, unread
}
