package main

import (
	"fmt"
	"slices"
	"strings"
)

// sized is a fault of one size.
type sized struct{ name, do string }

var dead = sized{"dead", "do: kill"}

// sizedFaults returns each grey fault in sizes around those of a mixture.
func sizedFaults() (faults []sized) {
	for _, kind := range []struct {
		do, key string
		sizes   []int
	}{
		{"slow", "delay_ms", []int{300, 450, 650, 850, 1200}},
		{"slow_node", "delay_ms", []int{400, 800, 1200}},
		{"frozen_node", "freeze_ms", []int{1000, 2000, 3500}},
		{"late_block", "lag_ms", []int{13000, 30000}},
		{"slow_disk", "delay_ms", []int{700}},
	} {
		for _, size := range kind.sizes {
			faults = append(faults, sized{fmt.Sprint(kind.do, "-", size), fmt.Sprintf("do: %s, %s: %d", kind.do, kind.key, size)})
		}
	}
	return append(faults, sized{"cut", "do: cut, peers: {count: 1}"})
}

// varied returns a run for each pair of faults in a committee of four, and for each fault in most members of four and of seven.
func varied(s shape) (trials []trial) {
	add := func(members int, faults ...sized) {
		var names, events []string
		for i, f := range faults {
			names = append(names, f.name)
			events = append(events, fmt.Sprintf("{at: 1.5, who: {ids: [%d]}, %s}", i+1, f.do))
		}
		keys := fmt.Sprintf("{seed: %d, operators: %d, validators: 32, committee_sizes: {%[2]d: 1}, slots: %d, events: [%s]}",
			1000*s.seed+uint64(len(trials)), members, 2+members*s.runs, strings.Join(events, ", "))
		name := fmt.Sprintf("%dof%d-%s", len(faults), members, strings.Join(slices.Compact(names), "+"))
		trials = append(trials, trial{name, "varied", []string{keys}})
	}
	faults := sizedFaults()
	for i, f := range faults {
		add(4, f, dead)
		add(4, dead, f) // the order of the leaders matters
		for _, other := range faults[i:] {
			add(4, f, other)
		}
		add(4, f, f, f)
		add(4, f, f, f, f)
		add(7, f, dead, dead)
		add(7, f, f, f)
	}
	return trials
}
