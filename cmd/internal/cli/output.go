package cli

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/fanout"
)

// Say prints a line of a command's result.
func Say(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintf(Words(cmd), format+"\n", args...)
}

// Counted returns "1 validator" or "2 validators".
func Counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// Progress says every few seconds how far long work has come. Quick work prints nothing.
type Progress struct {
	latest atomic.Pointer[string]
	ended  chan struct{}
}

// StartProgress begins to watch some work.
func StartProgress(cmd *cobra.Command) *Progress {
	start, p := time.Now(), &Progress{ended: make(chan struct{})}
	go func() {
		var shown string
		var shownAt time.Time
		for {
			select {
			case <-p.ended:
				return
			case <-time.After(3 * time.Second):
				if line := p.latest.Load(); line != nil && (*line != shown || time.Since(shownAt) > 30*time.Second) { // finality takes minutes
					shown, shownAt = *line, time.Now()
					cmd.PrintErrf("[%v] %s\n", time.Since(start).Round(time.Second), *line)
				}
			}
		}
	}()
	return p
}

// End returns once nothing more will be printed.
func (p *Progress) End() { p.ended <- struct{}{} }

// Show notes how far the work has come.
func (p *Progress) Show(step string, done, total int) {
	const width, worthABar = 20, 100
	line := fmt.Sprintf("%s; %d of %d done", step, done, total)
	if total >= worthABar {
		filled := width * min(max(done, 0), total) / total
		line += " [" + strings.Repeat("#", filled) + strings.Repeat("-", width-filled) + "]"
	}
	p.latest.Store(&line)
}

// Counter returns a function to call after each piece of the work. Any goroutine may call it.
func (p *Progress) Counter(step string, total int) func() {
	var done atomic.Int64
	p.Show(step, 0, total)
	return func() { p.Show(step, int(done.Add(1)), total) }
}

// InParallel calls do for each index under count, on at most workers goroutines, and shows progress.
// After a call fails, no new call starts.
func InParallel(cmd *cobra.Command, step string, workers, count int, do func(i int) error) error {
	p := StartProgress(cmd)
	defer p.End()
	faults, finished := make([]error, count), p.Counter(step, count)
	ctx := cmp.Or(cmd.Context(), context.Background())
	var failed atomic.Bool
	fanout.Over(min(workers, runtime.GOMAXPROCS(0)), count, func(i int) {
		if !failed.Load() {
			if faults[i] = cmp.Or(do(i), ctx.Err()); faults[i] != nil {
				failed.Store(true)
			}
			finished()
		}
	})
	return cmp.Or(faults...)
}

// Table lines up rows whose cells are parted by tabs.
func Table(cmd *cobra.Command, rows []string) {
	w := tabwriter.NewWriter(Words(cmd), 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, strings.Join(rows, "\n"))
	_ = w.Flush() // a failure to print cannot be printed either
}

// Printable removes control characters, so that text from a beacon node cannot send commands to the terminal.
func Printable(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(c rune) bool { return !unicode.IsPrint(c) }), " ")
}
