package sim

import (
	"bytes"
	"runtime"
	"testing"
)

func TestPromisesHold(t *testing.T) {
	const seeds = 36
	var total Counts
	for result := range Soak(t.Context(), 1, seeds, min(runtime.GOMAXPROCS(0), 4)) {
		total.Add(result.Counts)
		for _, v := range result.Violations {
			t.Errorf("seed %d: %v\nreplay: bin/devnet soak --from %[1]d --trace", result.Seed, v)
		}
	}
	t.Logf("\n%v", total)
	if total.Seeds != seeds || total.ConsensusOff == 0 || total.Required == 0 || total.Baits == 0 ||
		len(total.Faults) < 15 || len(total.Lies) < 5 || len(total.Refusals) < 2 {
		t.Error("these seeds test too little")
	}
}

func TestPromisesHoldWithEveryDuty(t *testing.T) {
	t.Parallel()
	var total Counts
	for seed := uint64(firstBusySeed); seed < firstBusySeed+8; seed += 2 {
		result := Run(seed, nil)
		total.Add(result.Counts)
		for _, v := range result.Violations {
			t.Errorf("seed %d: %v\nreplay: bin/devnet soak --from %[1]d --trace", seed, v)
		}
	}
	for _, kind := range []string{"sync message", "aggregate", "contribution", "registration"} {
		if total.Extras[kind+" required"] == 0 {
			t.Errorf("no %s had to land:\n%v", kind, total)
		}
	}
}

func TestPromisesHoldThroughHandovers(t *testing.T) {
	t.Parallel()
	var total Counts
	for seed := uint64(firstHandoverSeed + 1); seed < firstHandoverSeed+64; seed += 4 {
		result := Run(seed, nil)
		total.Add(result.Counts)
		for _, v := range result.Violations {
			t.Errorf("seed %d: %v\nreplay: bin/devnet soak --from %[1]d --trace", seed, v)
		}
	}
	if total.RequiredOfSuccessors == 0 || total.Faults["old vault"] == 0 || len(total.Lies) == 0 {
		t.Errorf("these seeds test too little:\n%v", total)
	}
}

func TestOneSeedGivesOneTrace(t *testing.T) {
	var last []byte
	for _, seed := range []uint64{0, 1, 2, 3, firstBusySeed + 2, firstHandoverSeed + 1} {
		var first, second bytes.Buffer
		Run(seed, &first)
		Run(seed, &second)
		if !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave two different traces", seed)
		}
		if first.Len() < 10_000 || bytes.Equal(first.Bytes(), last) {
			t.Errorf("seed %d's trace is nearly empty, or the same as another's", seed)
		}
		last = first.Bytes()
	}
}
