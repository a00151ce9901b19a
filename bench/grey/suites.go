package main

import (
	_ "embed"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

//go:embed base.yaml
var base string

// trial is one run of a suite.
type trial struct {
	name  string
	group string   // the runs of one group are added up
	keys  []string // YAML mappings, of which each replaces the keys of those before
}

func (t trial) scenario() ([]byte, error) {
	all := map[string]any{}
	for _, text := range append([]string{base, "name: " + t.name}, t.keys...) {
		var keys map[string]any
		if err := yaml.Unmarshal([]byte(text), &keys); err != nil {
			return nil, err
		}
		maps.Copy(all, keys)
	}
	return yaml.Marshal(all)
}

// shape is what the command line says of a suite's runs.
type shape struct {
	seed        uint64
	runs, slots int
	faultShare  float64
}

var suites = map[string]func(shape) []trial{
	"gloas": func(s shape) []trial { return mixtures("gloas", s, "committee_sizes: {4: 5, 7: 1}") },
	"izar": func(s shape) []trial {
		return mixtures("izar", s, "{committee_sizes: {4: 1}, heze_epoch: 0, izar_epoch: 0}")
	},
	"one-faulty": oneFaulty,
	"far":        far,
	"varied":     varied,
}

const (
	mixtureOperators  = 24
	mixtureValidators = 64

	shortestFault, longestFault = 2, 64 // in slots
)

// greyKinds are the faults of a mixture.
var greyKinds = []string{
	"do: kill",
	"do: kill, graceful: true",
	"do: slow, delay_ms: 650",
	"do: cut, peers: {share: 0.5}",
	"do: slow_node, delay_ms: 600",
	"do: frozen_node, freeze_ms: 3500",
	"do: late_block, lag_ms: 30000",
}

// mixtures returns runs in which each operator is in some fault for a share of the time, whatever the others are in.
func mixtures(group string, s shape, fork string) (trials []trial) {
	for run := range s.runs {
		seed := 1000*s.seed + uint64(run)
		events := drawFaults(rand.New(scenario.Stream(seed, "grey faults")), s)
		pool := fmt.Sprintf("{seed: %d, operators: %d, validators: %d, operator_skew: 0.5, slots: %d, events: [%s]}",
			seed, mixtureOperators, mixtureValidators, s.slots, strings.Join(events, ", "))
		trials = append(trials, trial{fmt.Sprint(group, "-", seed), group, []string{pool, fork}})
	}
	return trials
}

// drawFaults has each operator be sound and faulty in turn. The kinds are dealt from a pack, so their shares stay equal.
// A run has few faults, so their time would vary by a quarter. Of many draws, the one that is nearest to the share is taken.
func drawFaults(random *rand.Rand, s shape) (events []string) {
	const draws = 100
	leastError := math.Inf(1)
	for range draws {
		drawn, slots := drawTurns(random, s.faultShare, float64(s.slots))
		if off := math.Abs(slots - s.faultShare*float64(s.slots*mixtureOperators)); off < leastError {
			events, leastError = drawn, off
		}
	}
	return events
}

// drawTurns also returns for how many slots its faults last in all.
func drawTurns(random *rand.Rand, share, slots float64) (events []string, faulty float64) {
	const meanFault = (shortestFault + longestFault) / 2.0
	var pack []int
	for id := 1; id <= mixtureOperators; id++ {
		// The turns begin long before slot 0, so that slot 0 is like any other.
		for end := -8.0 * longestFault; ; {
			begin := end + random.ExpFloat64()*meanFault*(1-share)/share
			if end = begin + shortestFault + random.Float64()*(longestFault-shortestFault); begin >= slots {
				break
			}
			if begin = math.Max(begin, 0); end <= begin {
				continue
			}
			if len(pack) == 0 {
				pack = random.Perm(len(greyKinds))
			}
			events = append(events, fmt.Sprintf("{at: %.3f, for: %.3f, who: {ids: [%d]}, %s}", begin, end-begin, id, greyKinds[pack[0]]))
			pack = pack[1:]
			faulty += min(end, slots) - begin
		}
	}
	return events, faulty
}

// everyKind holds each of the lab's faults that virtual time can show, by name. A flood takes real processors.
func everyKind() (kinds [][2]string) {
	for _, do := range []string{
		"kill", "pause", "isolate, direction: both", "isolate, direction: in", "isolate, direction: out", "partition",
		"slow, delay_ms: 650", "slow, delay_ms: 2500", "slow_disk, delay_ms: 1500", "full_disk", "clock, offset_ms: 2000",
		"clock, offset_ms: -2000", "beacon_down", "syncing", "optimistic", "twin", "fork", "bait, with: proposal",
		"late_block, lag_ms: 30000", "cut, peers: {share: 0.5}", "cut, peers: {count: 1}, direction: out",
		"flap, down_ms: 3000, up_ms: 4000", "slow_node, delay_ms: 600", "frozen_node, freeze_ms: 3500",
	} {
		words := strings.Fields(strings.ReplaceAll(do, ",", " "))
		name := words[0]
		if len(words) > 1 {
			name += "-" + strings.Trim(words[len(words)-1], "}")
		}
		kinds = append(kinds, [2]string{name, "do: " + do})
	}
	for _, how := range append([]string{scenario.LieWrongTarget, scenario.LieTakeFees}, scenario.Lies...) {
		if how != scenario.LieFlood {
			kinds = append(kinds, [2]string{"lie-" + how, "do: lie, how: " + how})
		}
	}
	return kinds
}

// oneFaulty returns a run for each kind of fault, in one member of a committee of four.
func oneFaulty(s shape) (trials []trial) {
	for i, kind := range everyKind() {
		keys := fmt.Sprintf("{seed: %d, operators: 4, validators: 8, committee_sizes: {4: 1}, slots: %d, events: [{at: 0, who: {count: 1}, %s}]}",
			1000*s.seed+uint64(i), 14*s.runs, kind[1])
		trials = append(trials, trial{kind[0], "one-faulty", []string{keys}})
	}
	return trials
}

// farSeven is a committee of seven on five continents.
const farSeven = `{operators: 7, validators: 8, committee_sizes: {7: 1}, build_ms: 1100, bid_spread: 0.05, network: {jitter_ms: 10, rtt_ms:
	[[10, 100, 200, 270, 140], [100, 10, 160, 220, 200], [200, 160, 10, 280, 280], [270, 220, 280, 10, 280], [140, 200, 280, 280, 10]]}}`

// far returns runs in which two liars lead in a row, with builders' bids and with large self-built blocks.
func far(s shape) (trials []trial) {
	for _, blocks := range [][2]string{{"far-bids", "{}"}, {"far-self-built", "{builder_share: 0, listed_builders: 0, block_kb: 200, blobs: 21}"}} {
		for i, how := range []string{scenario.LieStall, scenario.LieWithhold, scenario.LieEquivocate, scenario.LieMixed, scenario.LieTakeFees} {
			liars := fmt.Sprintf("{seed: %d, slots: %d, events: [{at: 0, who: {ids: [1, 2]}, do: lie, how: %s}]}", 1000*s.seed+uint64(i), 14*s.runs, how)
			trials = append(trials, trial{blocks[0] + "-" + how, blocks[0], []string{farSeven, blocks[1], liars}})
		}
	}
	return trials
}
