package scenario

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func withEvent(event string) string {
	return "{validators: 1, operators: 9, slots: 4, events: [{" + event + "}]}"
}

func TestAFaultThatComesAndGoesIsOneFaultForEachOutage(t *testing.T) {
	for event, want := range map[string]string{
		"at: 1, for: 1, do: flap, down_ms: 3000, up_ms: 2000": "12000-15000 17000-20000 22000-24000",
		"at: 0.25, for: 2, do: frozen_node, freeze_ms: 3500":  "3000-3500 12000-15500 24000-27000",
		"at: 2.5, do: frozen_node, freeze_ms: 3500":           "36000-39500",
		"at: 1, for: 2, do: slow_node, delay_ms: 600":         "12000-36000",
	} {
		var got []string
		for _, f := range plan(t, withEvent("who: {ids: [1]}, "+event)).Faults {
			got = append(got, fmt.Sprintf("%d-%d", f.FromMS, f.ToMS))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s gives %v, want %s", event, got, want)
		}
	}
}

func TestPeersAreDrawnAmongTheOthers(t *testing.T) {
	for peers, want := range map[string]int{"all": 8, "{share: 0.5}": 4, "{count: 8}": 8, "{region: 0}": 8} {
		text := withEvent("who: all, do: cut, direction: out, peers: " + peers)
		for _, f := range plan(t, text).Faults {
			if len(f.Peers) != want || slices.Contains(f.Peers, f.Operator) {
				t.Fatalf("peers: %s gives operator %d the peers %v", peers, f.Operator, f.Peers)
			}
			if peer := f.Peers[0]; !f.LosesPackets(peer, DirectionOut) || f.LosesPackets(peer, DirectionIn) || f.CutsOff(peer, DirectionOut) {
				t.Errorf("%+v loses other traffic than its direct packets to %d", f, peer)
			}
		}
		s := parse(t, text)
		if written, err := s.Marshal(); err != nil || !reflect.DeepEqual(parse(t, string(written)), s) {
			t.Errorf("peers: %s is written as %s: %v", peers, written, err)
		}
	}
}

func TestBadGreyEventsSayWhatToDo(t *testing.T) {
	for event, want := range map[string]string{
		"do: cut":                            "peers must be one of",
		"do: cut, peers: tolerated":          "peers must be one of",
		"do: cut, peers: {busiest: 1}":       "peers must be one of",
		"do: cut, peers: [2]":                "peers: write `key: value` pairs",
		"do: cut, peers: {ids: [1]}":         "who and peers are both operator 1",
		"do: cut, peers: {ids: [10]}":        "an id in peers is 10: make it from 1 to 9",
		"do: cut, peers: {ids: [2, 2]}":      "peers has the id 2 twice",
		"do: cut, peers: {count: 9}":         "peers: count is 9: make it from 1 to 8",
		"do: cut, peers: all, direction: up": `direction is "up"`,
		"do: cut, peers: all, up_ms: 5":      `the key "up_ms" does not go with`,
		"do: isolate, peers: all":            `the key "peers" does not go with`,
		"do: flap, up_ms: 5":                 "down_ms is 0",
		"do: flap, down_ms: 5":               "up_ms is 0",
		"do: slow_node":                      "delay_ms (at most slot_ms) is 0",
		"do: frozen_node, freeze_ms: 12001":  "freeze_ms (at most slot_ms) is 12001",
		"do: frozen_node, freeze_ms: 3.5":    "freeze_ms takes whole numbers",
	} {
		if _, err := Parse([]byte(withEvent("who: {ids: [1]}, " + event))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", event, err, want)
		}
	}
}
