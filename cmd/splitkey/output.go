package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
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

// say prints a line of a command's result.
func say(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
}

// counted returns "1 validator" or "2 validators".
func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}

// confirm has a person type a phrase.
func confirm(cmd *cobra.Command, action, phrase string) error {
	cmd.PrintErrf("To %s, type %q: ", action, phrase)
	if typed, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n'); strings.TrimSpace(typed) != phrase {
		return errors.New("not confirmed; nothing was changed")
	}
	return nil
}

// progress says every few seconds how far long work has come. Quick work prints nothing.
type progress struct {
	latest atomic.Pointer[string]
	ended  chan struct{}
}

func startProgress(cmd *cobra.Command) *progress {
	start, p := time.Now(), &progress{ended: make(chan struct{})}
	go func() {
		for {
			select {
			case <-p.ended:
				return
			case <-time.After(3 * time.Second):
				if line := p.latest.Load(); line != nil {
					cmd.PrintErrf("[%v] %s\n", time.Since(start).Round(time.Second), *line)
				}
			}
		}
	}()
	return p
}

// end returns once nothing more will be printed.
func (p *progress) end() { p.ended <- struct{}{} }

func (p *progress) show(step string, done, total int) {
	p.latest.Store(new(fmt.Sprintf("%s; %d of %d done", step, done, total)))
}

// counter returns a function to call after each piece of the work. Any goroutine may call it.
func (p *progress) counter(step string, total int) func() {
	var done atomic.Int64
	p.show(step, 0, total)
	return func() { p.show(step, int(done.Add(1)), total) }
}

// inParallel calls do for each index under count, on at most workers goroutines, and shows progress.
// After a call fails, no new call starts.
func inParallel(cmd *cobra.Command, step string, workers, count int, do func(i int) error) error {
	p := startProgress(cmd)
	defer p.end()
	faults, finished := make([]error, count), p.counter(step, count)
	var failed atomic.Bool
	fanout.Over(min(workers, runtime.GOMAXPROCS(0)), count, func(i int) {
		if !failed.Load() {
			if faults[i] = do(i); faults[i] != nil {
				failed.Store(true)
			}
			finished()
		}
	})
	return cmp.Or(faults...)
}

func jsonFlag(cmd *cobra.Command) *bool { return cmd.Flags().Bool("json", false, "print JSON") }

// show prints a result for a program or for a person.
func show[T any](cmd *cobra.Command, asJSON bool, result T, inWords func(*cobra.Command, T)) error {
	if asJSON {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	inWords(cmd, result)
	return nil
}

// table lines up rows whose cells are parted by tabs.
func table(cmd *cobra.Command, rows []string) {
	w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, strings.Join(rows, "\n"))
	_ = w.Flush() // a failure to print cannot be printed either
}

// printable removes control characters, so that text from a beacon node cannot send commands to the terminal.
func printable(text string) string {
	return strings.Join(strings.FieldsFunc(text, func(c rune) bool { return !unicode.IsPrint(c) }), " ")
}
