package sim

import (
	"iter"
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

// onDisk runs production code that blocks on the disk, and calls done when it returns. The code runs as a
// coroutine that sleeps before each operation, so that anything can happen in the middle of a write.
func (p *process) onDisk(work, done func()) {
	disk := p.volume.Disk
	p.backups = append(p.backups, backup{p.now, disk.Clone()})
	next, stop := iter.Pull(func(sleep func(time.Duration) bool) {
		disk.SetHook(func(op memdisk.Op) error {
			if !sleep(p.lengthOf(op)) {
				return syscall.EIO
			}
			return p.failureOf(op)
		})
		defer disk.SetHook(nil)
		work()
	})
	p.abandon = stop
	var resume func()
	resume = func() {
		length, sleeps := next()
		if !sleeps {
			p.abandon = nil
			done()
			return
		}
		if p.chance(0.5) {
			p.trigger(inDiskOperation, length-1)
		}
		p.later(length, resume)
	}
	resume()
}

// detachDisk lets unfinished work run out on a disk that nobody will read, since a coroutine cannot be killed.
func (p *process) detachDisk() {
	if p.abandon != nil {
		p.volume.Disk = p.volume.Clone()
		p.abandon()
	}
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
