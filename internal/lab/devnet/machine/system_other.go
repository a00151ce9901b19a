//go:build !linux

package machine

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"time"
)

func usageOf(pid int) Usage {
	var kib, minutes int64
	var seconds float64
	text, _ := exec.Command("ps", "-o", "rss=", "-o", "time=", "-p", strconv.Itoa(pid)).Output()
	_, _ = fmt.Sscanf(string(text), "%d %d:%f", &kib, &minutes, &seconds) // zero if it has just exited
	return Usage{CPU: time.Duration((float64(60*minutes) + seconds) * float64(time.Second)), PeakRSS: kib << 10}
}

// sysctl returns a kernel setting, or 0 if there is none.
func sysctl(name string) (n int64) {
	text, _ := exec.Command("sysctl", "-n", name).Output()
	_, _ = fmt.Sscan(string(text), &n)
	return n
}

const tasksInProcess = 1

func availableMemory() int64          { return sysctl("hw.memsize") }
func openFilesInAll() int64           { return sysctl("kern.maxfiles") }
func tasksInAll() int64               { return sysctl("kern.maxproc") }
func ephemeralPorts() (low, high int) { return 49152, 65535 }

// Only Linux lets a program choose one thread's priority, and its cores.

func raiseThreadPriority()     {}
func allowedCores() []int      { return nil }
func confine(int, []int) error { return errors.ErrUnsupported }

func cpuOf(pid int) time.Duration { return usageOf(pid).CPU }

func privateMemory(int) int64 { return 0 }
