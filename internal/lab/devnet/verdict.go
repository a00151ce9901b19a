package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/report"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Audit judges the record in dir, writes its reports, prints the verdict, and reports whether the promises held.
func Audit(ctx context.Context, dir string, out io.Writer) (held bool, err error) {
	result, err := unlessDone(ctx, func() (*audit.Result, error) { return audit.Judge(dir) })
	if err != nil {
		return false, err
	}
	say(out, "\nThe report, with charts: %s", filepath.Join(dir, report.File))
	_, _ = io.WriteString(out, "\n"+result.Summary())
	return result.Held(), errors.Join(record.ReportFile.Save(dir, result.Report), report.Save(dir, result))
}

// slotLine tells how a slot went, and how many operators each event touched before its deadline.
func slotLine(plan *scenario.Plan, slot chain.SlotStats, slashed int) string {
	line := fmt.Sprintf("slot %3d  attestations %4d/%-4d  proposals %d/%d  p50 %4d ms  p99 %4d ms", slot.Number,
		slot.Attestations.Landed, slot.Attestations.Owed, slot.Proposals.Landed, slot.Proposals.Owed, slot.P50.Milliseconds(), slot.P99.Milliseconds())
	if plan.SyncCommittee > 0 {
		line += fmt.Sprintf("  sync %d/%d", slot.SyncMessages.Landed, slot.SyncMessages.Owed)
	}
	if plan.SyncCommittee > 0 || plan.Aggregation {
		line += fmt.Sprintf("  last slot's aggregates %d", slot.EarlierAggregates)
	}
	startMS, touched := int64(slot.Number)*plan.SlotMS, map[scenario.Action]int{}
	for _, f := range plan.Faults {
		if f.Touches(startMS, startMS+plan.DeadlineMS-1) {
			touched[f.Do]++
		}
	}
	for _, do := range slices.Sorted(maps.Keys(touched)) {
		line += fmt.Sprintf("  %s:%d", do, touched[do])
	}
	if slashed > 0 {
		line += fmt.Sprintf("  SLASHED:%d", slashed)
	}
	return line
}

// watch raises the alarm if a process ends that we did not end. That spoils the set-up,
// but a run goes on to its end, so that the record shows what followed.
func (h *host) watch(l *life, name, logPath string) {
	if <-l.Exited(); l.doomed.Load() {
		return
	}
	time.Sleep(4 * heartbeat) // if the power is going, it takes us too
	crash := fmt.Sprintf("operator %s stopped by itself (%v): see %s", name, l.State(), logPath)
	say(h.Out, "FAILURE: %s\n%s", crash, lastWords(logPath))
	if !h.running.Load() {
		h.fail(fmt.Errorf("operator %s stopped before slot 0", name))
	}
	h.check(h.journal.write(entry{Crash: crash}))
}

// lastWords returns the start of a log's panic if it has one, and else its end.
func lastWords(logPath string) string {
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
