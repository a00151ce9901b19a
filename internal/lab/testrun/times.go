package main

import (
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/lab/catalog"
)

// timesFile has a line for a process: its CPU-seconds, or the seconds that it took if it keeps real time, and its key.
// The times only decide what begins first and on how many cores. No test is chosen by them.
const timesFile = "times.txt"

//go:embed times.txt
var recorded string

func recordedTimes() map[string]float64 { return parseTimes(recorded) }

// parseTimes adds up the lines of one key, which are those of a batch that was split.
func parseTimes(text string) map[string]float64 {
	times := map[string]float64{}
	for line := range strings.Lines(text) {
		number, key, _ := strings.Cut(strings.TrimSpace(line), " ")
		if seconds, err := strconv.ParseFloat(number, 64); err == nil {
			times[key] += seconds
		}
	}
	return times
}

// recordTimes lays the times of some runs over the record, and drops those of tests that are gone.
func recordTimes(tests []catalog.Test, folders []string) error {
	times := recordedTimes()
	for _, folder := range folders {
		text, err := os.ReadFile(filepath.Join(folder, timesFile))
		if err != nil {
			return err
		}
		maps.Copy(times, parseTimes(string(text)))
	}
	current := map[string]bool{}
	for _, j := range append(plan(tests, "all", nil, 1), plan(tests, "race", nil, 1)...) {
		current[j.key] = true
	}
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(times)) {
		if current[key] && times[key] > usualSeconds {
			fmt.Fprintf(&text, "%.0f %s\n", times[key], key)
		}
	}
	return errors.Join(os.WriteFile(filepath.Join("internal/lab/testrun", timesFile), []byte(text.String()), 0o600), recordTurns(folders))
}

var turnLine = regexp.MustCompile(`"Test":"([^"]+)","Output":"[^"]*its turn took \d+ units of room for (\d+) s`)

// recordTurns writes down how long each test of e2e/ held its cores, which orders that package's own queue.
func recordTurns(folders []string) error {
	turns := map[string]string{}
	for _, folder := range folders {
		events, err := os.ReadFile(filepath.Join(folder, eventsFile))
		if err != nil {
			return err
		}
		for _, match := range turnLine.FindAllSubmatch(events, -1) {
			turns[string(match[1])] = string(match[2])
		}
	}
	if len(turns) == 0 {
		return nil
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(turns)) {
		fmt.Fprintln(&text, turns[name], name)
	}
	return os.WriteFile(filepath.Join(endToEnd, "testdata/turns.txt"), []byte(text.String()), 0o600)
}
