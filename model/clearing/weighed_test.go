package clearing

import "testing"

// These tests have rules that the product lacks. Each holds at first sight, and then breaks where today's rules hold.

func TestAStartNeedNotHearAnExcusedWitness(t *testing.T) {
	expect(t, "the rule", excusing{}, holds)
	expect(t, "answersUnsaved", excusing{answersUnsaved: true}, forgetsNoVote)
	expect(t, "endsUntold", excusing{endsUntold: true}, forgetsNoVote)
	expect(t, "today, beside the guardian's word", excusing{today: true, word: true}, holds)
	expect(t, "the rule, beside the guardian's word", excusing{word: true}, forgetsNoVote)
}

func TestAShortExcuseLeavesNoDoubt(t *testing.T) {
	expect(t, "deep: the rule", pause{f: 1, shortExcuses: true}, holds)
	expect(t, "deep: today, with a clock that makes up", pause{f: 1, clockMakesUp: true}, holds)
	expect(t, "the rule, with a clock that makes up", pause{f: 1, shortExcuses: true, clockMakesUp: true}, forgetsNoVote)
}

func TestASnapshotForgetsItsPromise(t *testing.T) {
	expect(t, "the rule", committee{epochs: 2, promising: promising{promiseLength: 2, resumes: true}}, noOverlap)
}

func TestALaterWatermarkWithNoCommand(t *testing.T) {
	three := committee{epochs: 3}
	expect(t, "today", later{committee: three}, resumesAlone)
	expect(t, "with no entry", later{committee: three, unlogged: true}, noOverlap)
	expect(t, "on the word of f+1 that cannot sign", later{committee: three, onWord: true}, resumesAlone)
	expect(t, "on the word of their fellows too", later{committee: three, onWord: true, wordOfPeer: true}, holds)
}
