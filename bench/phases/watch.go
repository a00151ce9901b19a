package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// shift is one operator's part in one slot.
type shift struct {
	Operator uint32
	Slot     duty.Slot
}

// usage is what a worker's threads have done, in milliseconds.
type usage struct{ Running, Queued, InKernel float64 }

// load is the whole machine's processor time up to a moment, in ticks.
type load struct {
	AtMS       int64
	Busy, Idle float64
}

// seen is what was sampled on one machine during a run.
type seen struct {
	mu     sync.Mutex
	Duties map[shift][]tracker.Duty // the attestations
	Usages map[shift]usage
	Loads  []load
	Cores  int
}

// watch samples the operators in a folder until the run's last slot is nearly over. It needs only the cluster's clock.
func watch(ctx context.Context, dir string, c *record.Cluster) (*seen, error) {
	if time.Now().UnixMilli() > c.StartMS(c.FirstSlot+1) {
		return nil, fmt.Errorf("the run in %s has begun its slots already", dir)
	}
	folders, err := os.ReadDir(filepath.Dir(record.OperatorDir(dir, 1)))
	if err != nil {
		return nil, err
	}
	s := &seen{Duties: map[shift][]tracker.Duty{}, Usages: map[shift]usage{}, Cores: runtime.NumCPU()}
	var all sync.WaitGroup
	all.Go(func() {
		for end := c.StartMS(c.FirstSlot+duty.Slot(c.Slots)) - c.SlotMS/8; time.Now().UnixMilli() < end; time.Sleep(20 * time.Millisecond) {
			s.Loads = append(s.Loads, readLoad())
		}
	})
	for _, folder := range folders {
		if id, err := strconv.ParseUint(folder.Name(), 10, 32); err == nil {
			all.Go(func() { s.follow(ctx, record.OperatorDir(dir, uint32(id)), uint32(id), c) })
		}
	}
	all.Wait()
	return s, nil
}

// busyShare returns the percentage of the machine's processor time that was used between two moments.
func (s *seen) busyShare(fromMS, toMS int64) (percent float64, known bool) {
	from, to := s.loadAt(fromMS), s.loadAt(toMS)
	ticks := to.Busy + to.Idle - from.Busy - from.Idle
	return 100 * (to.Busy - from.Busy) / ticks, ticks > 0
}

func (s *seen) loadAt(ms int64) load {
	i, _ := slices.BinarySearchFunc(s.Loads, ms, func(l load, ms int64) int { return cmp.Compare(l.AtMS, ms) })
	return s.Loads[min(i, len(s.Loads)-1)]
}

// follow looks at one operator near the end of each slot, when it is idle. A timeline is there one slot later.
func (s *seen) follow(ctx context.Context, dir string, id uint32, c *record.Cluster) {
	var before usage
	var formerPID string
	for slot := c.FirstSlot - 1; slot != c.FirstSlot+duty.Slot(c.Slots); slot++ {
		time.Sleep(time.Until(time.UnixMilli(c.StartMS(slot+1) - c.SlotMS/8 - int64(id)%(c.SlotMS/8))))
		text, _ := os.ReadFile(filepath.Join(dir, operator.RunDir, keeper.PIDFile)) // a killed operator has no usage
		pid := strings.TrimSpace(string(text))
		now, duties := readUsage(pid), ask(ctx, dir, slot-1)
		s.mu.Lock()
		if s.Duties[shift{id, slot - 1}] = duties; pid == formerPID && now.Running > before.Running {
			s.Usages[shift{id, slot}] = usage{now.Running - before.Running, now.Queued - before.Queued, now.InKernel - before.InKernel}
		}
		s.mu.Unlock()
		before, formerPID = now, pid
	}
}

// ask returns nothing for an operator that is down or paused.
func ask(ctx context.Context, dir string, slot duty.Slot) (attestations []tracker.Duty) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	client, err := monitor.Find(filepath.Join(dir, operator.StatusFile))
	if err != nil {
		return nil
	}
	duties, _ := client.Duties(ctx, fmt.Sprint(uint64(slot)), "")
	for _, d := range duties {
		if d.Kind == duty.KindAttestation.String() {
			attestations = append(attestations, d)
		}
	}
	return attestations
}

func readUsage(pid string) (u usage) {
	threads, _ := filepath.Glob("/proc/" + pid + "/task/*/schedstat") // the pattern is well formed
	for _, thread := range threads {
		ns := numbersIn(thread, 2)
		u.Running, u.Queued = u.Running+ns[0]/1e6, u.Queued+ns[1]/1e6
	}
	u.InKernel = numbersIn("/proc/"+pid+"/stat", 15)[14] * 10
	return u
}

func readLoad() load {
	ticks := numbersIn("/proc/stat", 9) // after a word: user, nice, system, idle, iowait, irq, softirq and steal
	return load{time.Now().UnixMilli(), ticks[1] + ticks[2] + ticks[3] + ticks[6] + ticks[7] + ticks[8], ticks[4] + ticks[5]}
}

// numbersIn returns a file's first fields. One that is missing, or no number, is zero.
func numbersIn(path string, count int) []float64 {
	text, _ := os.ReadFile(path)
	numbers := make([]float64, count)
	for i, field := range strings.Fields(string(text)) {
		if i < count {
			numbers[i], _ = strconv.ParseFloat(field, 64)
		}
	}
	return numbers
}
