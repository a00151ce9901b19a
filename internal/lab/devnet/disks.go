package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
	"github.com/splitkey/splitkey/internal/lab/faults"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// scratch names a folder that lasts only as long as the run. place tells those of one purpose apart.
func (m *member) scratch(purpose string, place int) string {
	return m.host.path(scratchDir, fmt.Sprintf("%d-%s-%d", m.id, purpose, place))
}

func (m *member) syncedCopy() faults.SyncedCopy { return faults.SyncedCopy(m.scratch("synced", 0)) }

// backUp takes the copy that a stale kill will restore, unless it was taken before a power cut.
func (m *member) backUp(f planned) error {
	backup := m.scratch("backup", f.place)
	if _, err := os.Stat(backup); err == nil {
		return nil
	}
	if err := copyFolder(m.data(), backup+".new"); err != nil {
		return err
	}
	return os.Rename(backup+".new", backup)
}

// damage does to the data folder of an operator that is down what its kill says.
func (m *member) damage(f planned) error {
	if !f.LosesDisk() {
		if f.Disk == scenario.DiskPowerLoss {
			if err := m.syncedCopy().CutPower(m.data()); err != nil {
				return err
			}
		}
		if m.diskLost {
			return nil
		}
		return m.recordStore()
	}
	var left faults.Folder
	var err error
	switch f.Disk {
	case scenario.DiskStale:
		left, err = faults.ReadFolder(m.scratch("backup", f.place))
	case scenario.DiskCorrupt:
		left, err = faults.ReadFolder(m.data())
		left.Corrupt(rand.New(rand.NewPCG(m.host.setup.Plan.Seed, uint64(f.place))))
	}
	if err != nil {
		return err
	}
	m.diskLost = true
	return errors.Join(m.syncedCopy().Forget(), left.Write(m.data()), os.RemoveAll(m.scratch("backup", f.place)))
}

// recordStore records what the store holds while the operator is down: the start rules would hide a missing fsync.
func (m *member) recordStore() error {
	look, err := lookAtStore(m.dir(), m.id)
	if err != nil {
		return err
	}
	return m.host.journal.write(entry{Store: &look})
}

// lookAtStore reads the slashing store in an operator's folder.
func lookAtStore(dir string, id uint32) (record.Store, error) {
	folder, err := disk.OS(filepath.Join(dir, operator.DataDir))
	if err != nil {
		return record.Store{}, err
	}
	watermarks, err := slashing.Read(folder)
	if err != nil && !errors.Is(err, slashing.ErrCorrupt) { // a corrupt one holds nothing, and the audit will say what it lacks
		return record.Store{}, err
	}
	look := record.Store{AtMS: time.Now().UnixMilli(), Operator: id, Watermarks: []record.StoredWatermark{}}
	keys, err := readVault(dir)
	if err != nil {
		return record.Store{}, err
	}
	for key, v := range keys.Validators.All {
		if watermark, held := watermarks[key]; held && v.Indexed { // else its index reads as validator 0's
			look.Watermarks = append(look.Watermarks, record.StoredWatermark{Validator: v.Index, Source: watermark.Source, Target: watermark.Target, Slot: watermark.Slot})
		}
	}
	slices.SortFunc(look.Watermarks, func(a, b record.StoredWatermark) int { return cmp.Compare(a.Validator, b.Validator) })
	return look, nil
}

// awaitFolder waits for the last process of a killed operator: a worker dies a moment after its keeper, and both after their host.
func awaitFolder(ctx context.Context, dir string) error {
	const patience = time.Minute // a process does not die in the middle of an fsync
	for began := time.Now(); ; {
		lock, err := operator.Lock(dir)
		if err == nil {
			return lock.Close()
		}
		if !errors.Is(err, disk.ErrLocked) || time.Since(began) > patience {
			return err
		}
		if err := machine.SleepUntil(ctx, time.Now().Add(heartbeat)); err != nil {
			return err
		}
	}
}

// CopyForTwin copies an operator's folder to dir, and moves the copy to ports of its own.
func CopyForTwin(original, dir string) error {
	if err := copyFolders(original, dir, ".", operator.DataDir, operator.PoolsDir, izarkey.Dir); err != nil {
		return err
	}
	path := filepath.Join(dir, operator.ConfigFile)
	config, err := operator.LoadConfig(path)
	if err != nil {
		return err
	}
	config.Listen = anyLoopbackPort // peers know only the first one's address, so the twin can only dial
	return config.Save(path)
}
