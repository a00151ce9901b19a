package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// ErrVaultUnchecked is what an Unlock returns to have CheckUpgrade do without the vault's contents.
var ErrVaultUnchecked = errors.New("no password file is at hand")

// CheckUpgrade is checkRestart from outside, for a worker of another program: that one judges by its own rules.
// It takes the next worker's configuration, and the running one's status and addresses. It changes nothing.
func CheckUpgrade(ctx context.Context, dir string, config Config, unlock Unlock, running monitor.Status, held []string) error {
	o := newUnderstudy(dir, config)
	defer o.log.Close()
	found, err := o.rehearse(unlock)
	if err != nil && !errors.Is(err, ErrVaultUnchecked) {
		return err
	}
	if err := cmp.Or(checkFolder(dir), checkNoLogIsOrphaned(dir), config.TryPorts(o.seams.Sockets, dir, held...)); err != nil {
		return err
	}
	if found.LostDefinitions > running.LostDefinitions { // a worker that counts them checks them too, and v0.3.1 does neither
		return errLostDefinition
	}
	chain, err := o.checkChain(!running.NoChainSpec)
	if err != nil || chain == nil {
		return err
	}
	o.pinned = newPinnedBeacon(o.node, dir, o.record)
	trial := nodeTrial{o, chain, running.Beacons}
	if !trial.oneServes() {
		return nil // on a chain that stands still, the upgrade may be the cure
	}
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	reach, unread := proved, error(nil)
	var execution sync.WaitGroup
	isFollowed := func(h logkeeper.Health) bool {
		return h.Problem == "" && h.HeadEpoch != nil && trial.isRecent(*h.HeadEpoch)
	}
	nodes, err := o.executionNodes(config)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(running.Logs, isFollowed) {
		execution.Go(func() { reach, unread = trial.tryLogs(ctx, nodes, o.node) })
	}
	_, err = trial.tryNodes(ctx, config, trial.knownBeacons())
	if execution.Wait(); err == nil && reach < proved {
		return reach.refusal(unread)
	}
	return err
}

// checkNoLogIsOrphaned finds a lost definition with no password, for a worker of v0.3.1, which does not look for one.
func checkNoLogIsOrphaned(dir string) error {
	if !isOfEarlierRelease(dir) {
		return nil
	}
	pools, err := definitionsIn(dir, nil)
	if err != nil {
		return err
	}
	marks, _ := fs.Glob(os.DirFS(filepath.Join(dir, PoolsDir)), "*.final") // the pattern is sound
	for _, name := range marks {
		if !slices.ContainsFunc(pools, func(p storedPool) bool { id := p.ID(); return fmt.Sprintf("%x.final", id[:]) == name }) {
			return fmt.Errorf("%w. If you hold no share of that pool, remove %s", errLostDefinition, filepath.Join(dir, PoolsDir, name))
		}
	}
	return nil
}

// knownBeacons returns those of the operator's beacon nodes that are in force, as far as their addresses with no secrets show.
func (t nodeTrial) knownBeacons() (known []string) {
	for i, node := range t.node.Health() {
		if slices.ContainsFunc(t.beacons, func(h beacon.Health) bool { return h.Address == node.Address }) {
			known = append(known, t.config.Beacon[i])
		}
	}
	return known
}
