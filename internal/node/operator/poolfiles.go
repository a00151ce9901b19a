package operator

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// poolFilesPause is how long a damaged pool file may go without a line in the log.
const poolFilesPause = time.Minute

// poolFiles remembers which of the pools' definitions do not load. The key manager passes over those in silence.
type poolFiles struct {
	mu      sync.Mutex
	listing []string // the files' names, sizes and times, when they were last loaded
	damage  []string
}

// DamagedPoolFiles returns why each file among the pools' definitions does not load.
func DamagedPoolFiles(dir string) []string {
	return damagedPoolFiles(dir, func(string) bool { return false })
}

// damagedPoolFiles skips the files that are known to be sound. To load one takes a signature check for each operator.
func damagedPoolFiles(dir string, isSound func(path string) bool) (damage []string) {
	pools := filepath.Join(dir, PoolsDir)
	if _, err := os.ReadDir(pools); err != nil && !os.IsNotExist(err) {
		return []string{err.Error()}
	}
	for _, path := range manifest.Files(pools) {
		if isSound(path) {
			continue
		}
		if _, err := manifest.LoadPoolDefinition(path); err != nil {
			damage = append(damage, err.Error())
		}
	}
	return damage
}

// lostDefinitions returns the pools of our shares whose definition the folder lacks, as served or as stopped.
func (o *operator) lostDefinitions() []manifest.Digest {
	lost, pools := o.shareDB.Contents().HeldPools(), filepath.Join(o.dir, PoolsDir)
	entries, _ := os.ReadDir(pools) // what we cannot read is lost
	for _, entry := range entries {
		if len(lost) == 0 || filepath.Ext(strings.TrimSuffix(entry.Name(), logkeeper.StoppedSuffix)) != ".json" {
			continue
		}
		if definition, err := manifest.LoadPoolDefinition(filepath.Join(pools, entry.Name())); err == nil {
			delete(lost, definition.ID())
		}
	}
	return slices.Collect(maps.Keys(lost))
}

// countLostDefinitions loads no file while we serve the pool of each share.
func (o *operator) countLostDefinitions() int {
	unserved := o.shareDB.Contents().HeldPools()
	for _, pool := range o.logs.Pools() {
		delete(unserved, pool)
	}
	if len(unserved) == 0 {
		return 0
	}
	return len(o.lostDefinitions())
}

func (o *operator) watchPoolFiles(ctx context.Context) {
	o.checkPoolFiles()
	for wait.Sleep(ctx, o.untilDue(poolFilesPause)) {
		o.checkPoolFiles()
	}
}

// canOpen changes with a file's owner too, and with a passing failure.
func canOpen(path string) bool {
	file, err := os.Open(path)
	return err == nil && file.Close() == nil
}

// checkPoolFiles is DamagedPoolFiles, but loads the files only after a change. It logs each new damage.
func (o *operator) checkPoolFiles() []string {
	pools := filepath.Join(o.dir, PoolsDir)
	var listing []string
	for _, path := range append(manifest.Files(pools), pools) {
		if info, err := os.Stat(path); err == nil {
			listing = append(listing, fmt.Sprint(path, info.Size(), info.Mode(), info.ModTime(), canOpen(path)))
		}
	}

	p := &o.poolFiles
	p.mu.Lock()
	defer p.mu.Unlock()
	if slices.Equal(listing, p.listing) {
		return p.damage
	}
	known := p.damage
	p.listing = listing
	p.damage = damagedPoolFiles(o.dir, func(path string) bool { return canOpen(path) && o.logs.Serves(path) })
	for _, damage := range p.damage {
		if !slices.Contains(known, damage) {
			concern := monitor.DamagedPoolFile(damage)
			o.log.Error(concern.Text, "fix", concern.Fix)
		}
	}
	return p.damage
}
