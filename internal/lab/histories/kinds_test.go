package histories

import "testing"

// firstFullSeed is the first of the seeds whose histories have the whole of an operator's rules, every fault, and only
// the excuses of twins_test.go. Lower seeds stay as they were, since tests and mutants name them.
const firstFullSeed = 2_000_001

// kind is a way to draw a history.
type kind struct {
	run   func(*testing.T, uint64)
	ruled bool
}

// kindOf gives the kinds their turns, from firstFullSeed on. A change here changes the meaning of those seeds.
func kindOf(seed uint64) kind {
	if seed < firstFullSeed {
		return kind{runHistory, seed >= firstRuledSeed}
	}
	oldDisks := kind{run: runOldDisksHistory}
	turns := []kind{
		oldDisks, {run: runHistory}, oldDisks, {run: runImportHistory}, oldDisks,
		{run: runLeavingHistory}, oldDisks, {run: runTakeoverHistory}, {run: runHistory}, {run: runHistory, ruled: true},
	}
	return turns[(seed-firstFullSeed)%uint64(len(turns))]
}

func (w *world) isFull() bool { return w.seed >= firstFullSeed }

func TestOneHistoryOfEachKind(t *testing.T) {
	for _, turn := range []uint64{0, 1, 3, 5, 7, 9} {
		runSeed(t, firstFullSeed+turn)
	}
}
