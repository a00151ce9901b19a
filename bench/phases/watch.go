package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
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
	operator uint32
	slot     duty.Slot
}

// usage is what a worker's threads have done, in milliseconds.
type usage struct{ running, queued, inKernel float64 }

// load is the whole machine's processor time up to a moment, in ticks.
type load struct {
	atMS       int64
	busy, idle float64
}

// seen is what was sampled during a run.
type seen struct {
	mu     sync.Mutex
	duties map[shift][]tracker.Duty // the attestations
	usages map[shift]usage
	loads  []load
}

// watch samples a run until its last slot has ended.
func watch(ctx context.Context, dir string, c *record.Cluster) *seen {
	s, end := &seen{duties: map[shift][]tracker.Duty{}, usages: map[shift]usage{}}, c.FirstSlot+duty.Slot(c.Slots)
	operators := map[uint32]bool{}
	for _, v := range c.Validators {
		for _, id := range v.Operators {
			operators[id] = true
		}
	}
	var all sync.WaitGroup
	all.Go(func() {
		for ; time.Now().UnixMilli() < c.StartMS(end); time.Sleep(20 * time.Millisecond) {
			s.loads = append(s.loads, readLoad())
		}
	})
	for id := range operators {
		all.Go(func() { s.follow(ctx, record.OperatorDir(dir, id), id, c) })
	}
	all.Wait()
	return s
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
		if s.duties[shift{id, slot - 1}] = duties; pid == formerPID && now.running > before.running {
			s.usages[shift{id, slot}] = usage{now.running - before.running, now.queued - before.queued, now.inKernel - before.inKernel}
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
		u.running, u.queued = u.running+ns[0]/1e6, u.queued+ns[1]/1e6
	}
	u.inKernel = numbersIn("/proc/"+pid+"/stat", 15)[14] * 10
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
