// Package chainlog checks, by exhaustive search, the rules of a pool's log that Ethereum orders. README.md has the rules,
// and says what each file searches. Run `go test -v`.
//
// No model has queues. A step may fire whenever what it needs exists, and never has to. That covers any delay, loss and
// absence. Signatures cannot be forged, and are never lost. A liar signs everything, and helps nobody.
package chainlog

import (
	"fmt"
	"slices"
	"strings"
)

// label describes a step. It is formatted only for a trace.
type label func() string

func say(text string) label { return func() string { return text } }

type model[S comparable] interface {
	start() S
	steps(from S, take func(S, label))
	// broken names the properties that a state breaks.
	broken(S) []string
}

// canonical merges states that differ only in the names of like members, if the model knows how.
func canonical[S comparable](m model[S], s S) S {
	if merging, can := m.(interface{ canonical(S) S }); can {
		return merging.canonical(s)
	}
	return s
}

// stepper offers the step that changes a state in some way, unless that changes nothing.
type stepper[S comparable] func(change func(*S), format string, args ...any)

func stepsFrom[S comparable](from S, take func(S, label)) stepper[S] {
	return func(change func(*S), format string, args ...any) {
		next := from
		if change(&next); next != from {
			take(next, func() string { return fmt.Sprintf(format, args...) })
		}
	}
}

// failing returns the names of the conditions that hold, in order.
func failing(conditions map[string]bool) (names []string) {
	for name, holds := range conditions {
		if holds {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

const holds = "holds"

type result struct {
	broken string // or holds
	states int
	trace  []string // a shortest one
}

// search visits every state, until one breaks the wanted property. If holds is wanted, any property counts.
func search[S comparable](m model[S], wanted string) result {
	states := []S{canonical(m, m.start())}
	parents := []int32{0}
	seen := map[S]struct{}{states[0]: {}}
	for at := 0; at < len(states); at++ {
		for _, property := range m.broken(states[at]) {
			if wanted == property || wanted == holds && !isGoal(property) {
				return result{property, len(states), replay(m, states, parents, at)}
			}
		}
		m.steps(states[at], func(next S, _ label) {
			next = canonical(m, next)
			if _, known := seen[next]; !known {
				seen[next] = struct{}{}
				states = append(states, next)
				parents = append(parents, int32(at))
			}
		})
	}
	return result{broken: holds, states: len(states)}
}

// searchStuck visits every state, and looks for one from which no steps lead to a good one.
func searchStuck[S comparable](m model[S], property string, good func(S) bool) result {
	states, parents, before := []S{m.start()}, []int32{0}, [][]int32{nil}
	index := map[S]int32{states[0]: 0}
	for at := int32(0); int(at) < len(states); at++ {
		m.steps(states[at], func(next S, _ label) {
			i, known := index[next]
			if !known {
				i = int32(len(states))
				index[next] = i
				states, parents, before = append(states, next), append(parents, at), append(before, nil)
			}
			before[i] = append(before[i], at)
		})
	}
	leadsOn := make([]bool, len(states))
	var todo []int32
	for i, s := range states {
		if good(s) {
			leadsOn[i] = true
			todo = append(todo, int32(i))
		}
	}
	for ; len(todo) > 0; todo = todo[1:] {
		for _, i := range before[todo[0]] {
			if !leadsOn[i] {
				leadsOn[i] = true
				todo = append(todo, i)
			}
		}
	}
	if stuck := slices.Index(leadsOn, false); stuck >= 0 {
		return result{property, len(states), replay(m, states, parents, stuck)}
	}
	return result{broken: holds, states: len(states)}
}

// Goals are good states. A search for one shows that the bounds leave room for the story in question.
const (
	lastGenerationSigns = "goal: the last generation signs"
	stopIsCertified     = "goal: a stop is certified"
	secondImportSigns   = "goal: a second import signs"
	importedAgain       = "goal: a stopped key is imported again"
)

func isGoal(property string) bool { return strings.HasPrefix(property, "goal: ") }

// replay takes the steps to a state again, so that each member keeps its name throughout.
func replay[S comparable](m model[S], states []S, parents []int32, end int) (trace []string) {
	var path []S
	for ; end != 0; end = int(parents[end]) {
		path = append(path, states[end])
	}
	now := m.start()
	for _, goal := range slices.Backward(path) {
		found := false
		m.steps(now, func(next S, l label) {
			if !found && canonical(m, next) == goal {
				found = true
				now = next
				trace = append(trace, l())
			}
		})
		if !found {
			panic("the search has merged states that differ")
		}
	}
	return trace
}

func count(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
