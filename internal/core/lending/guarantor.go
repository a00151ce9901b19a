package lending

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Guarantor answers the lenders' questions. It keeps one question of each peer about a slot, and answers that once. A start must drop it.
type Guarantor struct {
	step      *instance.Stepper
	questions []question
}

type question struct {
	wire.SlotQuestion
	from     cluster.OperatorID
	came     time.Duration // on the monotonic clock
	answered bool
}

// NewGuarantor returns a guarantor that has had no question.
func NewGuarantor(step *instance.Stepper) *Guarantor { return &Guarantor{step: step} }

// Hear takes a question about the present slot, or the next. It reports whether that needs the nodes asked the time now.
func (w *Guarantor) Hear(from cluster.OperatorID, q *wire.SlotQuestion, present duty.Slot) (readClocks bool) {
	w.questions = slices.DeleteFunc(w.questions, func(old question) bool { return old.Slot < present })
	repeats := slices.ContainsFunc(w.questions, func(old question) bool { return old.from == from && old.Slot == q.Slot })
	if repeats || q.Slot != present && q.Slot != present+1 || w.step.Reached(w.step.Chain.Start(q.Slot).Add(lastQuestion)) {
		return false
	}
	w.questions = append(w.questions, question{SlotQuestion: *q, from: from, came: w.step.Now.Mono})
	return q.Slot == present // the next slot begins with a request
}

// HearClocks takes the nodes' latest readings, once all were asked at began, and waited for.
// Call it only while the nodes have confirmed the slot, and one is in sync.
func (w *Guarantor) HearClocks(confirmed duty.Slot, began time.Duration, readings []recovery.Reading) {
	isLater := func(r recovery.Reading) bool { return !r.Untrusted && r.Date.After(w.step.Chain.Start(confirmed)) }
	if slices.ContainsFunc(readings, isLater) {
		return
	}
	for i := range w.questions {
		if q := &w.questions[i]; q.Slot == confirmed && !q.answered && began >= q.came {
			q.answered = true
			w.step.Send(q.from, (*wire.SlotAnswer)(&q.SlotQuestion))
		}
	}
}
