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
	// resharingsAtFirst is the most resharings that one operator has in a command's first batch.
	resharingsAtFirst = 32
	// fewestResharings is as far as slow operators can bring that number down.
	fewestResharings = 8
)

func (j *job) isResharing() bool { return j.generation > 0 }

// firstOf returns the first of some jobs, as many as fit into a batch with at most so many resharings for one operator.
func (r *runner) firstOf(jobs []*job, most int) []*job {
	seats := map[cluster.OperatorID]int{}
	resharings := map[cluster.OperatorID]int{}
	isFull := func(id cluster.OperatorID) bool { return seats[id] == mostAtOnce || resharings[id] == most }
	for i, j := range jobs {
		parties := r.parties(j)
		if i == keyapi.MaxQuestions || slices.ContainsFunc(parties, isFull) {
			return jobs[:i]
		}
		for _, id := range parties {
			seats[id]++
			if j.isResharing() {
				resharings[id]++
			}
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
		a.pace = min(a.pace*2, mostAtOnce)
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
