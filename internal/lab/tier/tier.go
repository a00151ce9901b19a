// Package tier lets a test say, on its first lines, when it is to run.
//
// A test with no mark is quick, and no clock can fail it: `make test` runs it, however busy the machine is.
// A mark in a helper function counts for each test that calls the helper.
// lab/testrun reads the marks from the source, so their arguments must be literal. Plain `go test` runs every test.
package tier

import (
	"strings"
	"testing"
)

// Slow keeps a test out of `make test`. CI runs it in a process of its own.
func Slow(t testing.TB) { t.Attr("tier", "slow") }

// Quick puts a test into `make test` though its package is slow. If there are patterns, only the subtests that match one go there.
func Quick(t testing.TB, subtests ...string) { t.Attr("tier", "quick") }

// RealTime is for a test that reads the real clock, or whose real sockets have timeouts. It runs while the machine is idle.
func RealTime(t testing.TB) { t.Attr("tier", "real time") }

// Bursts is RealTime for a test that takes whole cores now and then, as when it derives keys from passwords.
// It shares no core with the tests that keep short slots.
func Bursts(t testing.TB) { t.Attr("tier", "bursts") }

// Alone is RealTime for a test that measures a link, or that takes all the processor that it can get.
// It shares its cores only with its like.
func Alone(t testing.TB) { t.Attr("tier", "alone") }

// Toolchain is for a test that runs the Go tool, and so depends on the build cache.
func Toolchain(t testing.TB) { t.Attr("tier", "toolchain") }

// Race has `make race` run the test once more, under the race detector.
func Race(t testing.TB) { t.Attr("tier", "race") }

// Also has `make TARGET` run the test once more, with these flags. $NAME in a flag stands for that variable of the environment.
func Also(t testing.TB, target string, flags ...string) {
	t.Attr("also", strings.Join(append([]string{target}, flags...), " "))
}

// Default gives marks to every test of a package, except Race to those that are marked Slow:
//
//	var _ = tier.Default(tier.Slow)
func Default(marks ...func(testing.TB)) struct{} { return struct{}{} }
