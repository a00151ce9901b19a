// Package search visits every state of a small model that is written in Go.
package search

import (
	"slices"
	"strings"
	"testing"
)

// Steps calls next with the name and the result of each step that can be taken from a state.
type Steps[S comparable] func(from S, next func(name string, to S))

// All searches breadth first, and stops at the first bad state. It returns a shortest run to that, or "" if there is none.
func All[S comparable](first S, steps Steps[S], bad func(S) bool) (states int, run string) {
	parents, queue := map[S]int32{first: -1}, []S{first}
	for i := 0; i < len(queue); i++ {
		if bad(queue[i]) {
			return len(queue), tell(queue[i], steps, func(s S) (S, bool) { return queue[max(parents[s], 0)], parents[s] >= 0 })
		}
		steps(queue[i], func(_ string, to S) {
			if _, known := parents[to]; !known {
				parents[to], queue = int32(i), append(queue, to)
			}
		})
	}
	return len(queue), ""
}

func tell[S comparable](last S, steps Steps[S], parentOf func(S) (S, bool)) string {
	var names []string
	for parent, found := parentOf(last); found; parent, found = parentOf(last) {
		taken := ""
		steps(parent, func(name string, to S) {
			if to == last && taken == "" {
				taken = name
			}
		})
		names, last = append(names, taken), parent
	}
	names = append(names, "begin")
	slices.Reverse(names)
	return strings.Join(names, "; ")
}

// Check fails a test unless a survey finds no bad run under the rules, and one under each control.
func Check[Flaw ~string](t *testing.T, survey func(Flaw) (states int, run string), rules Flaw, controls ...Flaw) {
	t.Helper()
	states, run := survey(rules)
	if t.Logf("%d states", states); run != "" {
		t.Error(run)
	}
	for _, control := range controls {
		_, run := survey(control)
		if t.Log(run); run == "" {
			t.Errorf("%s: it breaks nothing", control)
		}
	}
}
