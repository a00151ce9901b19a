package machine

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func usageOf(pid int) Usage {
	return Usage{CPU: cpuOf(pid), PeakRSS: kibField(fmt.Sprintf("/proc/%d/status", pid), "VmHWM:")}
}

func privateMemory(pid int) int64 { return kibField(fmt.Sprintf("/proc/%d/status", pid), "RssAnon:") }

func cpuOf(pid int) time.Duration {
	// The process's CPU clock counts nanoseconds, where /proc counts ticks of 10 ms.
	const schedulerClock = 2
	var cpu unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpu) // zero if it has just exited
	return time.Duration(cpu.Nano())
}

// kibField returns in bytes a line such as "VmHWM: 12 kB", or 0 if there is none.
func kibField(path, name string) (bytes int64) {
	text, _ := os.ReadFile(path)
	_, rest, _ := strings.Cut(string(text), name)
	_, _ = fmt.Sscan(rest, &bytes)
	return bytes << 10
}

// number returns the number that a file holds, or 0 if there is none.
func number(path string) int64 {
	text, _ := os.ReadFile(path)
	n, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return n
}

func availableMemory() int64 {
	return lowest(kibField("/proc/meminfo", "MemAvailable:"),
		number("/sys/fs/cgroup/memory.max"), number("/sys/fs/cgroup/memory/memory.limit_in_bytes"))
}

func openFilesInAll() int64 { return number("/proc/sys/fs/file-max") }

// Linux counts each thread against its limits on processes.
const tasksInProcess = 8

func tasksInAll() int64 {
	return lowest(number("/proc/sys/kernel/threads-max"), number("/proc/sys/kernel/pid_max"), number("/sys/fs/cgroup/pids.max"))
}

func ephemeralPorts() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &low, &high); err != nil {
		return 32768, 60999
	}
	return low, high
}

// raiseThreadPriority asks for real time, so that the processes that a signal wakes do not push the thread aside.
func raiseThreadPriority() {
	if unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0) != nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20)
	}
}

func allowedCores() []int {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	var allowed []int
	for core := 0; len(allowed) < set.Count(); core++ {
		if set.IsSet(core) {
			allowed = append(allowed, core)
		}
	}
	return allowed
}

// confine moves every thread of a process to these cores. A thread not yet moved may
// start another, so it goes on until a pass finds none that is new.
func confine(pid int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	moved := map[int]bool{}
	for before := -1; before < len(moved); {
		before = len(moved)
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // none if it has exited
		for _, thread := range threads {
			tid, err := strconv.Atoi(thread.Name())
			if err != nil || moved[tid] {
				continue
			}
			moved[tid] = true
			if err := unix.SchedSetaffinity(tid, &set); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("moving process %d to cores %v: %w", pid, cores, err)
			}
		}
	}
	return nil
}
