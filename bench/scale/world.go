package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

const (
	password         = "the benchmark's password"
	guardianPassword = "the guardian's own password"
	address          = "0x1111111111111111111111111111111111111111"
)

// world is a chain, a pool and its operators.
type world struct {
	options
	ctx       context.Context
	node      *node
	crowd     *crowd // nil if nothing is made up
	chainSpec string
	folders   int // of real operators, which are numbered from 1
	dealt     int // how many validators those have made
	running   []*exec.Cmd
}

func (w *world) path(name ...string) string { return filepath.Join(w.dir, filepath.Join(name...)) }

func nameOf(number int) string { return fmt.Sprint("real-", number) }

func (w *world) begin() {
	check(os.MkdirAll(w.dir, 0o700))
	check(os.WriteFile(w.path("password"), []byte(password), 0o600))
	check(os.WriteFile(w.path("guardian-password"), []byte(guardianPassword), 0o600))
	w.node = startNode(w)
	shown := w.run("chain-spec", "show", w.node.url(0)).output
	w.chainSpec = regexp.MustCompile(`(?m)^chain spec +(\S+)`).FindStringSubmatch(shown)[1]
	var records []string
	for range w.real {
		records = append(records, w.initOperator())
	}
	if w.validators > 0 {
		w.crowd = startCrowd(w)
		for _, record := range w.crowd.records {
			records = append(records, w.path("records", record.Name+".json"))
			check(manifest.Save(records[len(records)-1], record))
		}
	}
	w.mandated(append([]string{
		"init", "--name", "bench", "--chain-spec", w.chainSpec, "--delay", "0s",
		"--withdrawal-address", address, "--fee-recipient", address,
	}, records...)...)
	if w.crowd != nil {
		w.crowd.fill(w)
		w.show("the pool's first fold", w.pool("plan", "--validators", "1"))
		w.mandated("discard")
	}
	for number := 1; number <= w.real; number++ {
		w.startOperator(number)
	}
	for number := 1; number <= w.real; number++ {
		w.awaitLog(number)
	}
}

// initOperator makes the next real operator's folder, and returns the path of its record.
func (w *world) initOperator() string {
	w.folders++
	name := nameOf(w.folders)
	w.run("init", "--dir", w.path(name), "--name", name, "--id", fmt.Sprint(w.folders), "--capacity", "1000000",
		"--address", w.node.freeAddress(), "--beacon", w.node.url(w.folders), "--chain-spec", w.chainSpec)
	return w.path(name, operator.RecordFile)
}

func (w *world) startOperator(number int) *exec.Cmd {
	dir := w.path(nameOf(number))
	w.run("serve", "--dir", dir, w.path("pool", folder.DefinitionFile))
	log := must(os.Create(dir + ".log"))
	defer func() { check(log.Close()) }()
	cmd := w.command("run", "--dir", dir)
	cmd.Stderr = log
	check(cmd.Start())
	w.running = append(w.running, cmd)
	return cmd
}

// awaitLog returns once an operator answers, and has read all that was made up.
func (w *world) awaitLog(number int) {
	w.until(func() bool {
		client, err := monitor.Find(w.path(nameOf(number), operator.StatusFile))
		if err != nil {
			return false
		}
		if w.crowd == nil {
			return client.CheckAlive(w.ctx) == nil
		}
		status, err := client.Status(w.ctx)
		return err == nil && len(status.Logs) == 1 && status.Logs[0].FinalRecords >= w.crowd.logged && status.Logs[0].HeadEpoch != nil
	})
}

func (w *world) until(isDone func() bool) {
	for !isDone() {
		wait.Sleep(w.ctx, 20*time.Millisecond)
		check(w.ctx.Err())
	}
}

func stop(cmd *exec.Cmd) {
	_ = cmd.Process.Signal(syscall.SIGKILL) // it may have ended
	_ = cmd.Wait()
}

func (w *world) stopOperators() {
	for _, cmd := range w.running {
		stop(cmd)
	}
}

func (w *world) command(arguments ...string) *exec.Cmd {
	cmd := exec.CommandContext(w.ctx, filepath.Join(w.bin, "splitkey"), arguments...)
	cmd.Env = append(os.Environ(), "SPLITKEY_PASSWORD_FILE="+w.path("password"))
	return cmd
}

func (w *world) poolArguments(arguments ...string) []string {
	return append(append([]string{"pool"}, arguments...), "--dir", w.path("pool"), "--beacon", w.node.url(0))
}

func (w *world) pool(arguments ...string) cost { return w.run(w.poolArguments(arguments...)...) }

// mandated runs a pool's command with the guardian at hand.
func (w *world) mandated(arguments ...string) cost {
	return w.pool(append(arguments, "--guardian", w.path("guardian.vault"), "--guardian-password-file", w.path("guardian-password"))...)
}

// onlyReal adds the flag that gives no seat to an operator that is made up, and so cannot deal.
func (w *world) onlyReal(arguments ...string) []string {
	var names []string
	for number := w.real + 1; number <= w.folders; number++ {
		names = append(names, nameOf(number))
	}
	if w.crowd != nil {
		for _, record := range w.crowd.records {
			names = append(names, record.Name)
		}
	}
	if len(names) == 0 {
		return arguments
	}
	return append(arguments, "--leave-out", strings.Join(names, ","))
}

func (w *world) lane() lane.Lane {
	return lane.Of(must(manifest.LoadPoolDefinition(w.path("pool", folder.DefinitionFile))).ID())
}
