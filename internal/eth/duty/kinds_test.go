package duty

import (
	"math"
	"testing"
)

// Frames and signed names hold these numbers. A new kind adds a line here, and no line ever changes.
var kindNames = map[Kind]string{
	1:  "attestation",
	2:  "reveal",
	3:  "proposal",
	4:  "early selection",
	5:  "selection",
	6:  "aggregate",
	7:  "sync message",
	8:  "sync selection",
	9:  "contribution",
	10: "registration",
	12: "payload attestation",
	13: "proposer preferences",
	14: "builder auth",
	15: "envelope",
	16: "early reveal",
}

func TestEachKindKeepsItsNumber(t *testing.T) {
	for number := range math.MaxUint8 + 1 {
		kind := Kind(number)
		if got, want := kinds[kind].name, kindNames[kind]; got != want {
			t.Errorf("number %d is the kind %q, and other builds take it for %q", number, got, want)
		}
	}
}
