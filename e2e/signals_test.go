package e2e

import (
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// signal sends a signal to an operator's process, behind the devnet's back.
func (r *run) signal(id uint32, signal syscall.Signal) {
	r.Helper()
	pid, err := strconv.Atoi(r.await(filepath.Join("operators", strconv.Itoa(int(id)), "pid")))
	r.must(err)
	r.must(syscall.Kill(pid, signal))
}

// awaitLog returns when an operator's log was first seen to have a text.
func (r *run) awaitLog(id uint32, text string) time.Time {
	r.Helper()
	for limit := time.Now().Add(time.Minute); !strings.Contains(r.log(id), text); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			r.Fatalf("the log of operator %d does not say %q:\n%s", id, text, r.log(id))
		}
	}
	return time.Now()
}

// With --no-partials, the operators are the production program.
func TestSignalsReloadAndStopAnOperator(t *testing.T) {
	t.Parallel()
	r := committee(t, "validators: 8\nslots: 12\n", "--no-partials")
	defer r.interrupt()
	r.await("cluster.json")
	clock := r.cluster()
	edge := time.UnixMilli(clock.StartMS(clock.FirstSlot + 4))
	time.Sleep(time.Until(time.UnixMilli(clock.StartMS(clock.FirstSlot))))

	dir := record.OperatorDir(r.dir, 3)
	config, err := operator.LoadConfig(filepath.Join(dir, operator.ConfigFile))
	r.must(err)
	config.LogLevel = slog.LevelDebug
	config.Listen = "127.0.0.1:1"
	r.must(config.Save(filepath.Join(dir, operator.ConfigFile)))
	r.signal(3, syscall.SIGHUP)
	r.awaitLog(3, `reloaded" changed=[log_level]`)
	output, code := splitkey(t, "", "reload", "--dir", dir)
	if code != 0 || !strings.Contains(output, "restart: listen") {
		t.Errorf("splitkey reload, exit %d:\n%s", code, output)
	}

	time.Sleep(time.Until(time.UnixMilli(clock.StartMS(clock.FirstSlot + 2))))
	const waits, stopped = "we wait until the plans for epoch", "msg=stopped"
	r.signal(1, syscall.SIGTERM)
	r.signal(2, syscall.SIGTERM)
	r.awaitLog(1, waits)
	r.awaitLog(2, waits)
	r.signal(2, syscall.SIGTERM)
	if at := r.awaitLog(2, stopped); at.After(edge) {
		t.Errorf("after a second signal, the operator stayed until %v past the epoch's edge", at.Sub(edge))
	}
	if at := r.awaitLog(1, stopped); at.Before(edge) || strings.Contains(r.log(1), "waited four slots") {
		t.Errorf("after one signal, the operator left %v past the epoch's edge:\n%s", at.Sub(edge), r.log(1))
	}
}
