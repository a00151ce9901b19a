package devnet

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
)

// watchForStalls records when the machine itself spoils the measured slots. Unlike beat, it never waits for the disk.
func (h *host) watchForStalls(ctx context.Context) {
	machine.WatchForStalls(ctx, func(what string, from, to time.Time) {
		if to.After(h.zero) || from.After(h.zero) {
			sentence := fmt.Sprintf("The machine of operators %v %s, %.1f s after slot 0 began.", h.Operators, what, from.Sub(h.zero).Seconds())
			h.check(h.journal.write(entry{Stall: sentence}))
		}
	})
}

// watchForCrash raises the alarm if a process ends that we did not end. That spoils the set-up,
// but a run goes on to its end, so that the record shows what followed.
func (h *host) watchForCrash(p *process, name, logPath string) {
	if <-p.Exited(); p.endedByUs.Load() {
		return
	}
	time.Sleep(4 * heartbeat) // if the power is going, it takes us too
	h.noteCrash(name, p.State().String(), logPath)
}

func (h *host) noteCrash(name, how, logPath string) {
	crash := fmt.Sprintf("operator %s stopped by itself (%s): see %s", name, how, logPath)
	say(h.Out, "FAILURE: %s\n%s", crash, logExcerpt(logPath))
	if !h.running.Load() {
		h.fail(fmt.Errorf("operator %s stopped before slot 0", name))
	}
	h.check(h.journal.write(entry{Crash: crash}))
}

// logExcerpt returns the start of a log's panic if it has one, and else its end.
func logExcerpt(logPath string) string {
	const shown = 12
	text, _ := os.ReadFile(logPath)
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	from := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") || strings.HasPrefix(line, "SIG")
	})
	if from < 0 {
		from = max(0, len(lines)-shown)
	}
	return "    " + strings.Join(lines[from:min(from+shown, len(lines))], "\n    ")
}
