package histories

import "testing"

// These once ended with a key or a log that no command brought back: see M115, M116 and M105 in journal/bugs.
// The last takes the way to its bug in one run of three.
func TestSeedsThatOnceEndedStopped(t *testing.T) {
	for _, seed := range []uint64{2_018_698, 2_017_753, 2_014_121, 3_005_265} {
		runSeed(t, seed)
	}
}
