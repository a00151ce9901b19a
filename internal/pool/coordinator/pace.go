package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// A resharing runs beside duties, and operators leave it only the end of each slot. So its batches begin small, and
// grow only while each step fits into a slot. journal/decisions/pace.md has the reasons and the numbers.

const (
	// mostAtOnce is the most validators that one operator has in a batch.
	// An operator holds all of their sessions in memory.
	mostAtOnce = 2048
	// defaultFirstBatch is how many resharings a command begins with. Each batch may have to wait for an epoch, so
	// a few hundred are not worth splitting.
	defaultFirstBatch = 512
	// fewestResharings is as far as slow operators can bring a batch down.
	fewestResharings = 8
)

func (j *job) isResharing() bool { return j.generation > 0 }

// firstOf returns the first of some jobs, as many as fit into a batch with at most so many resharings.
func (r *runner) firstOf(jobs []*job, most int) []*job {
	seats := map[cluster.OperatorID]int{}
	resharings := 0
	isFull := func(id cluster.OperatorID) bool { return seats[id] == mostAtOnce }
	for i, j := range jobs {
		parties := r.parties(j)
		if i == keyapi.MaxQuestions || resharings == most || slices.ContainsFunc(parties, isFull) {
			return jobs[:i]
		}
		for _, id := range parties {
			seats[id]++
		}
		if j.isResharing() {
			resharings++
		}
	}
	return jobs
}

// adaptPace sizes the next batch by the slowest step of this attempt.
func (a *attempt) adaptPace(jobs []*job) {
	if !slices.ContainsFunc(jobs, (*job).isResharing) {
		return
	}
	slot := time.Duration(a.Definition().ChainSpec.SlotMS) * time.Millisecond
	switch {
	case a.conns.slowestStep > slot:
		a.pace = max(a.pace/2, fewestResharings)
	case a.conns.slowestStep <= slot*3/4 && !a.retry:
		a.pace = min(a.pace*2, keyapi.MaxQuestions)
	}
}

// answerTime is how long one operator took over its questions in a step.
type answerTime struct {
	questions int
	took      time.Duration
}

// stepTime returns when two thirds of a step's questions had their answers. So f slow members do not set the pace.
func stepTime(answers []answerTime) time.Duration {
	slices.SortFunc(answers, func(a, b answerTime) int { return cmp.Compare(a.took, b.took) })
	var all, answered int
	for _, a := range answers {
		all += a.questions
	}
	for _, a := range answers {
		answered += a.questions
		if 3*answered >= 2*all {
			return a.took
		}
	}
	return 0
}
