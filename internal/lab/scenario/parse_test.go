package scenario

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

const everything = `
validators: 20
operators: 13
committee_sizes: {7: 1, 13: 0.5}
block_ms: [10, 2000]
build_ms: 5
own_blocks: true
dialects: [zero, distance]
gloas_epoch: null
heze_epoch: null
network: {rtt_ms: [[1, 90], [91, 0.5]], jitter_ms: 2, loss_percent: 0, uplink_mbit: 0}
events:
  - {who: all, do: kill, for: 0, move: false}
  - {at: 1.5, for: 2, every: 30, who: tolerated, do: kill, disk: stale, stale_slots: 2}
  - {who: &few {count: 2}, do: pause}
  - {who: *few, do: isolate}
  - {who: {region: 0}, do: partition}
  - {who: {share: 0.2}, do: slow, delay_ms: 5}
  - {who: {busiest: 1}, do: slow_disk, delay_ms: 5}
  - {who: {ids: [1]}, do: full_disk}
  - {who: {ids: [1]}, do: clock, offset_ms: -5}
  - {who: {ids: [1]}, do: beacon_down}
  - {who: {ids: [1]}, do: twin}
  - {who: {ids: [1]}, do: lie, how: mixed}
  - {who: {ids: [1]}, do: lie, how: wrong_target}
  - {who: {ids: [1]}, do: late_block, lag_ms: 5}
  - {who: {ids: [1]}, do: pin, cores: 1}
  - {who: {ids: [1]}, do: fork}
  - {who: {ids: [1]}, do: bait, with: surround}
  - {do: reshuffle}
  - {do: no_finality}
`

func parse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestDefaults(t *testing.T) {
	for _, text := range []string{"", "# nothing\n", "---\n", "{}", "events:\nnetwork:\n"} {
		if got := parse(t, text); !reflect.DeepEqual(got, Default()) {
			t.Errorf("%q gives %+v", text, got)
		}
	}
	s := parse(t, everything)
	if !reflect.DeepEqual(s.CommitteeSizes, map[int]float64{7: 1, 13: 0.5}) {
		t.Errorf("sizes are %v: the file's must replace the default's", s.CommitteeSizes)
	}
	if s.Events[0].Disk != DiskIntact || s.Events[3].Direction != DirectionBoth {
		t.Errorf("events are %+v", s.Events)
	}
}

func TestEthereumTimesAreRoundedDown(t *testing.T) {
	for slot, want := range map[string][3]int64{"12000": {4000, 4000, 8000}, "2000": {666, 666, 1333}} {
		s := parse(t, "ethereum_times: true\nslot_ms: "+slot)
		if got := [3]int64{s.WaitMS(), s.ProposalDeadlineMS(), s.DeadlineMS}; got != want {
			t.Errorf("slots of %s ms have the times %v, want %v", slot, got, want)
		}
	}
}

func TestNetwork(t *testing.T) {
	n := parse(t, everything).Network
	if n.OneWay(2, 3) != 45*time.Millisecond || n.OneWay(1, 3) != 250*time.Microsecond || n.MaxRTTMS() != 95 {
		t.Errorf("got %v, %v and %d", n.OneWay(2, 3), n.OneWay(1, 3), n.MaxRTTMS())
	}
}

func TestProjectScenariosLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.yaml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scenarios: %v", err)
	}
	for _, path := range paths {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestErrorsNameTheMistake(t *testing.T) {
	for text, want := range map[string]string{
		"validator: 3":                    `unknown key "validator"`,
		"network: {rtt: 3}":               `network: line 1: unknown key "rtt"`,
		"[1]":                             "key: value",
		"seed: 1\nseed: 2":                "already defined",
		"seed: 1\n---\nseed: 2":           "one scenario",
		"slots: many":                     "slots",
		"slots: 2.5":                      "slots takes whole numbers",
		"validators: 0":                   "validators is 0",
		"operators: 6":                    "committee of 7",
		"committee_sizes: {5: 1}":         "size 5",
		"committee_sizes: {4.5: 1}":       "whole numbers",
		"committee_sizes: {}":             "weight above 0",
		"operator_skew: .nan":             "operator_skew",
		"slot_ms: 2000":                   "deadline_ms",
		"block_ms: [0, 2001]":             "block_ms",
		"block_ms: [9, 8]":                "block_ms",
		"block_ms: [9]":                   "block_ms",
		"first_block_ms: [0, 2001]":       "first_block_ms",
		"first_block_ms: [0, 1.5]":        "whole numbers",
		"import_spread_ms: 1501":          "import_spread_ms",
		"empty_share: 1.1":                "empty_share",
		"proposal_share: 1.1":             "proposal_share",
		"network: {rtt_ms: [[1, 2]]}":     "rtt_ms",
		"network: {rtt_ms: [[-1]]}":       "rtt_ms",
		"build_ms: -1":                    "build_ms",
		"dialects: []":                    "dialects is empty",
		"dialects: [latin]":               `dialects is "latin"`,
		"gloas_epoch: -1":                 "gloas_epoch is -1",
		"heze_epoch: 0":                   "needs a gloas_epoch",
		"{gloas_epoch: 2, heze_epoch: 1}": "that is no later",
		"{gloas_epoch: 1, heze_epoch: 2, unknown_fork_epoch: 2}": "follows Heze",
		"payload_committee: 4":            "set gloas_epoch",
		"{gloas_epoch: 1, fulu_epoch: 2}": "follows Fulu",
		"network: {loss_percent: 101}":    "loss_percent is 101",
		"network: {uplink_mbit: -1}":      "uplink_mbit (0 for no limit) is -1",
		"events: [{do: melt, who: all}]":  `event 1: do is "melt"`,
		"events: [{do: pause}]":           "who must be",
		"events: [{do: pause, who: any}]": "who must be",

		"{ethereum_times: true, deadline_ms: 8000}":              "remove deadline_ms",
		"{ethereum_times: true, slot_ms: 2500}":                  "whole seconds",
		"{ethereum_times: true, block_ms: [0, 6001]}":            "half of slot_ms",
		"{ethereum_times: true, first_block_ms: [0, 6001]}":      "half of slot_ms",
		"events: [{do: pause, who: all, until: 3}]":              `unknown key "until"`,
		"events: [{do: pause, who: all, delay_ms: 0}]":           `"delay_ms" does not go with`,
		"events: [{do: reshuffle, who: all}]":                    `remove the key "who"`,
		"events: [{do: pause, who: {id: 3}}]":                    `unknown key "id"`,
		"events: [{do: pause, who: {count: 1, share: 1}}]":       "who must be",
		"events: [{do: pause, who: {ids: [601]}}]":               "601",
		"events: [{do: pause, who: {ids: [3, 3]}}]":              "twice",
		"events: [{do: pause, who: {count: 601}}]":               "count",
		"events: [{do: pause, who: {region: 1}}]":                "region",
		"events: [{do: pause, who: all, at: -1}]":                "at is -1",
		"events: [{do: pause, who: all, for: -1}]":               "for is -1",
		"events: [{do: pause, who: all, every: 0}]":              "every is 0",
		"events: [{do: kill, who: all, disk: stale}]":            "stale_slots",
		"events: [{do: kill, who: all, stale_slots: 1}]":         "disk: stale",
		"events: [{do: kill, who: all, disk: wet}]":              `disk is "wet"`,
		"events: [{do: isolate, who: all, direction: sideways}]": "direction",
		"events: [{do: pause, who: all, move: true}]":            `"move" does not go with`,
		"events: [{do: nat, who: all, at: 1}]":                   "lasts the whole run",
		"events: [{do: nat, who: all, for: 1}]":                  "lasts the whole run",
		"events: [{do: lie, who: all}]":                          "how",
		"events: [{do: slow, who: all}]":                         "delay_ms",
		"events: [{do: bait, who: all, with: worms}]":            "with",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}

// FuzzParse also holds Marshal to giving back the scenario that was read.
func FuzzParse(f *testing.F) {
	f.Add(everything)
	f.Add("{ethereum_times: true, first_block_ms: [1, 6000], import_spread_ms: 9, empty_share: 1, dialects: [caching]}")
	f.Add("seed: 18446744073709551615\nname: '12'")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse([]byte(text))
		if err != nil {
			if text == everything {
				t.Fatal(err)
			}
			return
		}
		written, err := s.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if again := parse(t, string(written)); !reflect.DeepEqual(again, s) {
			t.Fatalf("%+v came back as %+v from\n%s", s, again, written)
		}
	})
}

func TestALeadingZeroMeansNothing(t *testing.T) {
	s, err := Parse([]byte("{slots: 0100, operators: 010, events: [{at: 010, do: kill, who: {ids: [010]}}]}"))
	if err != nil || s.Slots != 100 || s.Operators != 10 || s.Events[0].Who.IDs[0] != 10 {
		t.Errorf("%+v: %v", s, err)
	}
}
