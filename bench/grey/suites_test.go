package main

import (
	"math"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

func TestEachSuiteGivesScenariosOfItsSize(t *testing.T) {
	for name, leastBlocks := range map[string]int{"gloas": 2000, "izar": 2000, "one-faulty": 2000, "far": 560, "varied": 2000} {
		blocks := 0
		for _, trial := range suites[name](shape{seed: 1, runs: 4, slots: 512, faultShare: 0.03}) {
			text, err := trial.scenario()
			if err != nil {
				t.Fatal(err)
			}
			s, err := scenario.Parse(text)
			if err != nil {
				t.Fatalf("%s: %v", trial.name, err)
			}
			blocks += s.Slots
			if share := faultShare(s); s.Operators == mixtureOperators && math.Abs(share-0.03) > 0.001 {
				t.Errorf("%s has its operators in a fault for %.4f of the time", trial.name, share)
			}
		}
		if blocks < leastBlocks {
			t.Errorf("%s has %d blocks, want %d or more", name, blocks, leastBlocks)
		}
	}
}
