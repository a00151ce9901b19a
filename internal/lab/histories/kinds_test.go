package histories

import "testing"

// firstMixedSeed is the first of the seeds that give each kind of history its turns.
const firstMixedSeed = 2_000_001

// kind is a way to draw a history.
type kind struct {
	run   func(*testing.T, uint64)
	ruled bool
}

// kindOf gives the kinds their turns, from firstMixedSeed on. A change here changes the meaning of those seeds.
func kindOf(seed uint64) kind {
	if seed < firstMixedSeed {
		return kind{runHistory, seed >= firstRuledSeed}
	}
	if seed >= firstDelegatedSeed {
		return kind{run: runDelegatedHistory}
	}
	oldDisks := kind{run: runOldDisksHistory}
	turns := []kind{
		oldDisks, {run: runHistory}, {run: runEdgeHistory}, {run: runImportHistory}, {run: runThiefHistory},
		{run: runLeavingHistory}, oldDisks, {run: runReorgHistory}, {run: runTwoPoolsHistory}, {run: runHistory, ruled: true},
	}
	return turns[(seed-firstMixedSeed)%uint64(len(turns))]
}

func TestOneHistoryOfEachKind(t *testing.T) {
	for _, turn := range []uint64{0, 1, 2, 3, 4, 5, 7, 8, 9} {
		runSeed(t, firstMixedSeed+turn)
	}
}
