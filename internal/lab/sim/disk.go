package sim

import (
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// volume is a disk for as long as it loses nothing that was synced, with all that was signed from it.
type volume struct {
	*memdisk.Disk
	vault  *sharedb.Contents // saved at once, and never changed in place
	signed chain.Judge
	spent  map[leafID]leafUse
}

// fork returns a copy, which answers for nothing that was signed from this one.
func (v *volume) fork() *volume { return &volume{Disk: v.Clone(), vault: v.vault} }

// backup is a disk as it was up to some moment.
type backup struct {
	until time.Duration
	disk  *memdisk.Disk
}

// restore returns the disk as it was at a moment.
func (m *machine) restore(at time.Duration) *volume {
	for _, b := range m.backups {
		if b.until >= at {
			return &volume{Disk: b.disk.Clone()}
		}
	}
	return m.volume.fork()
}

// backUp keeps the disk as it is now, for a later restore.
func (m *machine) backUp(v *volume) { m.backups = append(m.backups, backup{m.now, v.Clone()}) }

// onDisk runs production code that blocks on the disk. Its thread sleeps before each operation, so that anything can happen in the middle of a write.
func (p *process) onDisk(work func()) {
	if p.killed {
		return
	}
	disk := p.volume.Disk
	p.backUp(p.volume)
	disk.SetHook(func(op memdisk.Op) error {
		length := p.lengthOf(op)
		if !p.killed && p.chance(0.5) {
			p.trigger(inDiskOperation, length-1)
		}
		if !p.sleep(length) {
			return syscall.EIO
		}
		return p.failureOf(op)
	})
	p.writing = true
	work()
	p.writing = false
	disk.SetHook(nil)
}

func (p *process) lengthOf(op memdisk.Op) time.Duration {
	if op.Kind == memdisk.Sync || op.Kind == memdisk.SyncDir {
		return time.Millisecond + p.fsyncDelay()
	}
	return 50 * time.Microsecond
}

// fsyncDelay ends, as on the devnet, at most a slot after its fault: by then the operator counts as healthy.
// Where no duty has to land, an fsync hangs for as long as it likes.
func (p *process) fsyncDelay() time.Duration {
	delay := p.delayBy(scenario.SlowDisk)
	if !p.weather.Timely || p.consensusOff {
		return delay
	}
	var limit time.Duration
	for _, f := range p.active {
		if f.Do == scenario.SlowDisk {
			limit = max(limit, milliseconds(f.ToMS+p.plan.SlotMS)-p.now)
		}
	}
	return min(delay, limit)
}

func (p *process) failureOf(op memdisk.Op) error {
	if op.Kind == memdisk.ReadFile || !p.under(scenario.FullDisk) || !p.chance(p.diskFailures) {
		return nil
	}
	p.log("operator %d: %s of %q fails", p.id, op.Kind, op.Name)
	p.counts.Faults.add("failed "+string(op.Kind), 1)
	if op.Kind == memdisk.Write {
		return memdisk.ShortWrite(p.random.IntN(op.Size + 1))
	}
	return syscall.ENOSPC
}
