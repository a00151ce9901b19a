package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// ErrNoChainSpec means that the network is not a known one, and that the operator record has no chain spec.
var ErrNoChainSpec = fmt.Errorf("%w: run `splitkey chain-spec confirm`", beacon.ErrNoChainSpec)

// pinnedBeacon is the beacon client as the driver sees it. It has no chain until the operator record has a chain spec.
// Meanwhile the operator keeps its links and makes keys, but does no duty.
type pinnedBeacon struct {
	*beacon.Client
	dir    string
	record manifest.OperatorRecord        // as at the start
	spec   atomic.Pointer[duty.ChainSpec] // nil while we wait for one
}

func newPinnedBeacon(client *beacon.Client, dir string, record manifest.OperatorRecord) *pinnedBeacon {
	b := &pinnedBeacon{Client: client, dir: dir, record: record}
	b.pin(record)
	return b
}

func (b *pinnedBeacon) pin(record manifest.OperatorRecord) {
	spec := record.ChainSpec()
	if !spec.IsZero() {
		b.Require(record.Network, spec)
		b.spec.Store(&spec)
	}
}

// confirmed returns the chain spec, or zero while we wait for one.
func (b *pinnedBeacon) confirmed() duty.ChainSpec {
	return *cmp.Or(b.spec.Load(), &duty.ChainSpec{})
}

func (b *pinnedBeacon) waiting() bool { return b.spec.Load() == nil }

// Chain reads the record's file again while we wait for a chain spec, so that a confirmation takes no restart.
func (b *pinnedBeacon) Chain(ctx context.Context) (*duty.Chain, error) {
	if b.waiting() {
		record, err := LoadRecord(b.dir)
		if err == nil && record.Member() == b.record.Member() && record.Network == b.record.Network {
			b.pin(record)
		}
	}
	if b.waiting() {
		return nil, ErrNoChainSpec
	}
	return b.Client.Chain(ctx)
}

// LatestRecord returns the operator record with the higher sequence number: the vault's, or the one in the folder.
// The vault may be a backup, and ConfirmChainSpec does not write to it.
func LatestRecord(dir string, contents *sharedb.Contents) manifest.OperatorRecord {
	written, err := LoadRecord(dir)
	if err == nil && written.Member() == contents.Record.Member() && written.Sequence > contents.Record.Sequence {
		return written
	}
	return contents.Record
}

// CheckSlotsOf is checkSlotsStay for a record in the folder, which v0.3.1 may have given any chain spec.
// The vault's record is from before that.
func CheckSlotsOf(dir string, contents *sharedb.Contents, record manifest.OperatorRecord) error {
	return checkSlotsStay(dir, contents, contents.Record, record)
}

// checkSlotsStay fails if a record's chain spec would count the slots of a pool's shares in another way than that pool does.
// Every image of a disk must number the slots alike, or one of them owns an epoch that another has planned.
// A pool whose definition is lost is taken to count as the earlier record does.
func checkSlotsStay(dir string, contents *sharedb.Contents, earlier, record manifest.OperatorRecord) error {
	spec, held := record.ChainSpec(), contents.PoolsOfAnyShare()
	if spec.IsZero() || len(held) == 0 {
		return nil
	}
	pools, err := definitionsIn(dir, held)
	if err != nil {
		return err
	}
	undefined := maps.Clone(held)
	for _, pool := range pools {
		id, theirs := pool.id, pool.SpecWithGenesis(spec.GenesisTime)
		if delete(undefined, id); held[id] && !theirs.CountsSlotsLike(spec) {
			return fmt.Errorf("this operator has shares of pool %q, whose chain spec has %s. To sign by one that has %s could get them slashed. "+
				"Run `splitkey chain-spec confirm` with a node that agrees with the pool. If the pool is wrong, make a new operator",
				pool.Name, theirs.Timing(), spec.Timing())
		}
	}
	if before := earlier.ChainSpec(); len(undefined) > 0 && !before.IsZero() && !before.CountsSlotsLike(spec) {
		return errors.New("this operator has shares of a pool whose definition is lost, and another chain spec could get them slashed. " +
			"First run `splitkey serve` with that definition")
	}
	return nil
}

// ConfirmChainSpec signs the operator record again with a chain spec that a person has confirmed, and writes its file.
// The operator may be running. It takes up its first chain spec at once, and a later one at its next start.
func ConfirmChainSpec(dir string, contents *sharedb.Contents, spec duty.ChainSpec) error {
	earlier := LatestRecord(dir, contents)
	record := earlier
	if record.ConfirmedSpec != spec {
		record.ConfirmedSpec = spec
		record.Sequence++
	}
	record, err := record.Sign(contents.Identity)
	if err == nil {
		err = checkSlotsStay(dir, contents, earlier, record)
	}
	if err != nil {
		return fmt.Errorf("%s was left as it is: %w", RecordFile, err)
	}
	return manifest.Save(filepath.Join(dir, RecordFile), record)
}
