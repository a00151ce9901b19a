package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/splitkey/splitkey/internal/lab/catalog"
)

// lessGarbageCollection spares the compiler and the tests much of their time. Real operators run without it, as they do for users.
const lessGarbageCollection = "GOGC=300"

const eventsFile = "events.json"

// runner builds the packages' tests, and runs their processes.
type runner struct {
	cores       int
	environment []string
	scratch     string            // holds the programs
	programs    map[string]string // by package
	test2json   string

	mu            sync.Mutex
	events, times *os.File
	total         *tally
	err           error // of the runner itself
}

func newRunner(logs string, cores int) (r *runner, err error) {
	r = &runner{cores: cores, programs: map[string]string{}, total: newTally()}
	if err := os.MkdirAll(logs, 0o750); err != nil {
		return nil, err
	}
	if r.events, err = os.Create(filepath.Join(logs, eventsFile)); err != nil {
		return nil, err
	}
	if r.times, err = os.Create(filepath.Join(logs, timesFile)); err != nil {
		return nil, err
	}
	r.scratch, err = os.MkdirTemp("", "testrun")
	return r, err
}

func (r *runner) close() {
	_, _, _ = r.events.Close(), r.times.Close(), os.RemoveAll(r.scratch)
}

// output runs a program, and returns its standard output. What else it says goes to ours.
func output(ctx context.Context, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env, command.Stderr = append(os.Environ(), lessGarbageCollection), os.Stderr
	text, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w", program, arguments[0], err)
	}
	return strings.TrimSpace(string(text)), nil
}

// build links each package's tests once. A package that does not build fails its own processes, and no others.
func (r *runner) build(ctx context.Context, jobs []job, race bool) (err error) {
	if r.test2json, err = output(ctx, "go", "tool", "-n", "test2json"); err != nil {
		return err
	}
	// One call of the Go tool takes no two packages of the same name.
	var calls [][]string
	for _, j := range jobs {
		if r.programs[j.dir] != "" {
			continue
		}
		sameName := func(other string) bool { return path.Base(other) == path.Base(j.dir) }
		i := slices.IndexFunc(calls, func(call []string) bool { return !slices.ContainsFunc(call, sameName) })
		if i < 0 {
			i, calls = len(calls), append(calls, nil)
		}
		calls[i] = append(calls[i], "./"+j.dir)
		r.programs[j.dir] = filepath.Join(r.scratch, fmt.Sprint(i), path.Base(j.dir)+".test")
	}
	began := time.Now()
	for i, packages := range calls {
		// `make lint` runs go vet.
		arguments := []string{"test", "-c", "-vet=off", "-ldflags=-s -w", fmt.Sprint("-race=", race), "-o", fmt.Sprint(r.scratch, "/", i, "/")}
		if _, err := output(ctx, "go", append(arguments, packages...)...); err != nil {
			fmt.Println("FAIL", err)
		}
	}
	fmt.Printf("The tests of %d packages took %.0f s to build.\n", len(r.programs), time.Since(began).Seconds())
	return nil
}

// run begins the processes in their order, as the cores come free.
func (r *runner) run(ctx context.Context, jobs []job) {
	room := int64(r.cores + 1 + r.cores/4) // many tests wait for the disk or for a clock
	free := semaphore.NewWeighted(room)
	var running sync.WaitGroup
	for _, j := range jobs {
		share := min(int64(j.cores), room)
		if free.Acquire(ctx, share) != nil {
			break
		}
		running.Go(func() {
			defer free.Release(share)
			r.runOne(ctx, j)
		})
	}
	running.Wait()
}

// runUnderLoad keeps cores busy meanwhile: all of them, or half beside tests that keep real time.
func (r *runner) runUnderLoad(ctx context.Context, jobs []job) {
	if len(jobs) == 0 {
		return
	}
	busy := r.cores
	if jobs[0].lane != catalog.Busy {
		busy /= 2
	}
	loading, stop := context.WithCancel(ctx)
	defer stop()
	for range busy {
		go func() {
			for loading.Err() == nil {
				continue
			}
		}()
	}
	r.run(ctx, jobs)
}

func (r *runner) runOne(ctx context.Context, j job) {
	command := r.command(ctx, j)
	var events, said bytes.Buffer
	t := newTally()
	t.verbose = *verbose
	// A process that runs by itself may take long, so it shows its failures as they come.
	var live io.Writer = &said
	if j.cores == everyCore {
		live = os.Stdout
	}
	began := time.Now()
	stdout, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err == nil {
		err = t.read(io.TeeReader(stdout, &events), live)
		err = errors.Join(err, command.Wait())
	}
	t.conclude(j.dir, j.tests, err, live)

	verdict, seconds := "ok  ", 0.0
	if len(t.failed) > 0 {
		verdict = "FAIL"
	}
	if state := command.ProcessState; state != nil {
		seconds = (state.UserTime() + state.SystemTime()).Seconds()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Printf("%s%s %5.1f s, %5.1f s of CPU  %s\n", &said, verdict, time.Since(began).Seconds(), seconds, j)
	r.total.add(t)
	_, err = r.events.Write(events.Bytes())
	r.err = errors.Join(r.err, err)
	if j.lane != catalog.Busy {
		seconds = time.Since(began).Seconds()
	}
	if j.key != "" {
		_, err = fmt.Fprintf(r.times, "%.1f %s\n", seconds, j.key)
		r.err = errors.Join(r.err, err)
	}
}

// command runs a package's tests as `go test -json` would.
func (r *runner) command(ctx context.Context, j job) *exec.Cmd {
	arguments := []string{
		"-t", "-p", j.dir, r.programs[j.dir], "-test.v=test2json", "-test.paniconexit0", fmt.Sprint("-test.timeout=", *timeout),
		fmt.Sprint("-test.parallel=", max(j.threads, 8)), // many subtests wait
	}
	// On a crowded machine the short processes give way to the long ones, which would otherwise end alone.
	niceness := "0"
	if j.lane == catalog.Busy && j.cores == 1 {
		niceness = "5"
	}
	command := exec.CommandContext(ctx, "nice", slices.Concat([]string{"-n", niceness, r.test2json}, arguments, j.arguments())...)
	command.Dir, command.Stderr = j.dir, os.Stderr
	command.Env = slices.Clone(r.environment)
	if j.dir != endToEnd {
		command.Env = append(command.Env, lessGarbageCollection, fmt.Sprint("GOMAXPROCS=", j.threads))
	}
	return command
}
