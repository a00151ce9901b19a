package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// cost is what one command has taken.
type cost struct {
	wall time.Duration
	// busy is the part of that in which the command and the real operators used over half a core together. The rest is
	// the wait for blocks, for finality and for the handover's epoch.
	busy           time.Duration
	own, operators usage
	output         string
}

// usage is what Linux has counted for some processes.
type usage struct {
	cpu           time.Duration
	peak, written int64 // bytes; the peak is that of the largest
}

const tick = 10 * time.Millisecond // of /proc's clock

// field returns a number from a file of /proc, or zero once the process has ended.
func field(pid int, file, name string) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	_, rest, _ := bytes.Cut(text, []byte("\n"+name+":"))
	var number int64
	_, _ = fmt.Sscan(string(rest), &number)
	return number
}

// workerOf returns the id of the process that does a command's work. For `splitkey run`, that is the keeper's child.
func workerOf(cmd *exec.Cmd) int {
	if slices.Contains(cmd.Args, "run") {
		text, _ := os.ReadFile(filepath.Join(cmd.Args[slices.Index(cmd.Args, "--dir")+1], operator.RunDir, keeper.PIDFile))
		if pid, err := strconv.Atoi(string(bytes.TrimSpace(text))); err == nil {
			return pid
		}
	}
	return cmd.Process.Pid
}

func usageOf(processes ...*exec.Cmd) (sum usage) {
	const userTime, systemTime = 13, 14
	for _, cmd := range processes {
		pid := workerOf(cmd)
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if fields := strings.Fields(string(text)); len(fields) > systemTime {
			sum.cpu += tick * time.Duration(must(strconv.Atoi(fields[userTime]))+must(strconv.Atoi(fields[systemTime])))
		}
		sum.peak = max(sum.peak, field(pid, "status", "VmHWM")<<10)
		sum.written += field(pid, "io", "write_bytes")
	}
	return sum
}

// run runs a command to its end. It must succeed.
func (w *world) run(arguments ...string) (c cost) {
	const sample = 5 * tick
	var output bytes.Buffer
	cmd := w.command(arguments...)
	cmd.Stdout, cmd.Stderr = &output, &output
	before, began := usageOf(w.running...), time.Now()
	check(cmd.Start())
	ended := make(chan error)
	go func() { ended <- cmd.Wait() }()
	used, sampled := before.cpu, began
	for {
		select {
		case err := <-ended:
			if err != nil {
				panic(fmt.Sprintf("splitkey %.200s: %v\n%s", strings.Join(arguments, " "), err, &output))
			}
			c.wall, c.output = time.Since(began), output.String()
			c.busy += time.Since(sampled)
			c.own.cpu = cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
			c.operators = usageOf(w.running...)
			c.operators.cpu -= before.cpu
			c.operators.written -= before.written
			return c
		case now := <-time.After(sample):
			own := usageOf(cmd)
			c.own.peak, c.own.written = max(c.own.peak, own.peak), max(c.own.written, own.written)
			all := own.cpu + usageOf(w.running...).cpu
			if 2*(all-used) > now.Sub(sampled) {
				c.busy += now.Sub(sampled)
			}
			used, sampled = all, now
		}
	}
}

// saying fails unless the command has printed something, so that no failure passes for a quick success.
func (c cost) saying(pattern string, arguments ...any) cost {
	if wanted := fmt.Sprintf(pattern, arguments...); !regexp.MustCompile(wanted).MatchString(c.output) {
		panic(fmt.Sprintf("the command did not say %q:\n%s", wanted, c.output))
	}
	return c
}

func (w *world) show(what string, c cost) {
	fmt.Printf("%-34s %6.2f s, busy %6.2f s | CPU %6.2f s, %4d MiB, wrote %6.1f MB | operators: CPU %6.1f s, wrote %6.1f MB\n",
		what, c.wall.Seconds(), c.busy.Seconds(), c.own.cpu.Seconds(), c.own.peak>>20, float64(c.own.written)/1e6,
		c.operators.cpu.Seconds(), float64(c.operators.written)/1e6)
	check(os.WriteFile(w.path(strings.ReplaceAll(what, " ", "-")+".log"), []byte(c.output), 0o600))
}
