package doctor

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	// A duty waits for its own fsync and the one under way, and on Ethereum a block has 4 s for all that it needs.
	slowSync     = 100 * time.Millisecond
	hopelessSync = time.Second
	leastFree    = 256 << 20
)

func (e *exam) disk() {
	dir := e.path(operator.DataDir)
	if _, err := os.Stat(dir); err != nil { // the first start makes it
		dir = e.Dir
	}
	if times, err := timeSyncs(dir); err != nil {
		e.note(Failure, "Free space, repair the disk, or run this as the folder's owner.", "%v", err)
	} else {
		e.judgeSyncs(times)
	}
	if free, err := disk.Free(dir); err == nil && free < leastFree {
		e.note(Warning, "Free some space: on a full disk, signing stops.", "only %d MiB are free", free>>20)
	}
}

// timeSyncs appends and syncs as the store does, for a second at most, and returns the times in order.
func timeSyncs(dir string) (times []time.Duration, err error) {
	file, err := os.CreateTemp(dir, "doctor-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if err := os.Remove(file.Name()); err != nil { // at once, so that an interrupt leaves nothing behind
		return nil, err
	}
	for end := time.Now().Add(time.Second); len(times) < 20 && (times == nil || time.Now().Before(end)); {
		began := time.Now()
		if _, err := file.Write(make([]byte, 512)); err != nil {
			return nil, err
		}
		if err := file.Sync(); err != nil {
			return nil, err
		}
		times = append(times, time.Since(began))
	}
	slices.Sort(times)
	return times, nil
}

func (e *exam) judgeSyncs(times []time.Duration) {
	const fix = "Put the data folder on a local SSD that the beacon node and execution client do not keep busy."
	median, worst := times[len(times)/2], times[len(times)-1]
	found := fmt.Sprintf("an fsync takes %v, and at worst %v",
		median.Round(10*time.Microsecond), worst.Round(10*time.Microsecond))
	switch {
	case median > hopelessSync:
		e.note(Failure, fix, "%s", found)
	case worst > slowSync:
		e.note(Warning, fix, "%s", found)
	default:
		e.note(Healthy, "", "%s", found)
	}
}

// limits checks the running operator's resource limits, which need not be this shell's.
func (e *exam) limits() {
	limit := monitor.FileLimit()
	needed := monitor.FilesNeeded(0)
	whose := "this shell"
	if e.live != nil {
		limit = e.live.FileLimit
		needed = monitor.FilesNeeded(e.live.Links.Peers)
		whose = "the operator"
	}
	const found = "%s may open %d files, and needs %d"
	if limit >= needed {
		e.note(Healthy, "", found, whose, limit, needed)
	} else if !e.operatorSays("few_files", "") {
		e.note(Failure, monitor.FewFilesFix, found, whose, limit, needed)
	}
	if e.live != nil && e.live.Validators >= e.record.Capacity {
		e.note(Warning, "Raise it with `splitkey record`, if the machine has room.",
			"its %d seats fill the capacity in its operator record, so it takes no more", e.live.Validators)
	}
}
