package logkeeper

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// StoppedSuffix ends the name of a definition that is no longer served.
const StoppedSuffix = ".stopped"

// Stored is what a pool's files say of its log.
type Stored struct {
	Final *poolstate.State
	Reach duty.Epoch // as Keeper.Reach, or zero if the files do not tell
}

// StoredLogs returns what the final records in a Keeper's folder fold to, by the pool's id. It changes nothing, so a
// Keeper may be running. A log that cannot be read is left out, and that of a pool which is no longer served is not.
// self is the operator's identity, and the genesis time is the one that it has confirmed.
func StoredLogs(folder string, self manifest.Key, genesis uint32) map[manifest.Digest]Stored {
	logs := map[manifest.Digest]Stored{}
	entries, _ := os.ReadDir(folder)
	for _, entry := range entries {
		path := filepath.Join(folder, entry.Name())
		if filepath.Ext(strings.TrimSuffix(path, StoppedSuffix)) != ".json" {
			continue
		}
		if log, err := storedLog(path, self, genesis); err == nil {
			logs[log.Final.Pool] = log
		}
	}
	return logs
}

// StoredState is StoredLogs for the log beside one pool's definition. A damaged end counts as not there.
func StoredState(definitionPath string, self manifest.Key, genesis uint32) (*poolstate.State, error) {
	log, err := storedLog(definitionPath, self, genesis)
	return log.Final, err
}

// StoredLeftOut counts the generated keys that a migrated pool lacks, although the old entries beside its definition
// have made them. It does not say which of them are ours.
func StoredLeftOut(definitionPath string, self manifest.Key, final *poolstate.State) int {
	a := newArchive(filepath.Dir(definitionPath), final.Pool, self, nil)
	lacking := map[manifest.Digest]bool{}
	for _, entry := range append(readEntries(a.oldLog), a.readDropped()...) {
		for _, o := range entry.Sharings {
			if o.Generation == 0 && o.ValidatorID != manifest.ImportID(o.PublicKey) && final.Validator(o.ValidatorID) == nil {
				lacking[o.ValidatorID] = true
			}
		}
	}
	if final.Damaged() { // it may only seem to lack them
		return 0
	}
	return len(lacking)
}

func storedLog(definitionPath string, self manifest.Key, genesis uint32) (Stored, error) {
	definition, err := manifest.LoadPoolDefinition(definitionPath)
	if err != nil {
		return Stored{}, err
	}
	a := newArchive(filepath.Dir(definitionPath), definition.ID(), self, nil)
	r, err := a.open(definition, genesis, manifest.Digest{})
	if err != nil && !errors.Is(err, errDamaged) {
		return Stored{}, err
	}
	reach, _ := r.reach()
	return Stored{r.final.state, reach}, nil
}
