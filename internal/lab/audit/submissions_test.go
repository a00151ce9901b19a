package audit

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// again has an operator submit one more copy of validator 1's vote, which has landed.
func (f *fixture) again(operator uint32, ms int64) *record.Submission {
	s := f.submit(1, vote(1), ms)
	s.By, s.ReachedMS = operator, s.AtMS
	return s
}

func TestNoHonestMemberSubmitsLate(t *testing.T) {
	const limit = deadlineMS + writeMS
	late := []Rule{LateSubmission}
	paused := func(operator uint32, fromMS, toMS int64) func(*fixture) {
		return func(f *fixture) {
			f.again(2, deadlineMS+2000)
			f.fault(operator, scenario.Pause, at(1, fromMS), at(1, toMS))
		}
	}
	behind := func(ms int64) func(*fixture) {
		return func(f *fixture) {
			f.again(2, deadlineMS+400+ms)
			f.fault(2, scenario.Clock, at(1, 0), at(2, 0)).OffsetMS = -400 - ms
		}
	}
	tryEach(t, 4, []planted{
		{"400 ms late", func(f *fixture) { f.again(2, deadlineMS+400) }, late},
		{"just late", func(f *fixture) { f.again(2, limit+1) }, late},
		{"nearly late", func(f *fixture) { f.again(2, limit) }, nil},
		{"held up by its node", func(f *fixture) { f.again(2, limit+900).ReachedMS = at(1, 300) }, nil},
		{"by a liar", func(f *fixture) { f.again(2, limit+1); f.lie(2) }, nil},
		{"beside a liar", func(f *fixture) { f.again(2, limit+1); f.lie(3) }, late},
		{"paused in the act", paused(2, 300, deadlineMS+2000), nil},
		{"long after a pause", paused(2, 300, deadlineMS+1000), late},
		{"paused only after the deadline", paused(2, limit+1, deadlineMS+2000), late},
		{"another was paused", paused(3, 300, deadlineMS+2000), late},
		{"by a faulty clock", behind(2000), nil},
		{"by a healthy clock", behind(0), late},
	})
}

func TestNoHonestMemberSubmitsAWrongSignature(t *testing.T) {
	wrong := []Rule{WrongSignature}
	anothers := func(operator uint32, liars ...uint32) func(*fixture) {
		return func(f *fixture) {
			f.again(operator, 400).Signature = f.sign(2, theChain, vote(1))
			f.lie(liars...)
		}
	}
	tryEach(t, 4, []planted{
		{"another validator's", anothers(2), wrong},
		{"beside a liar", anothers(2, 3), wrong},
		{"by a liar", anothers(2, 2), nil},
		{"by somebody, among honest members", anothers(0), wrong},
		{"by somebody, beside a liar", anothers(0, 3), nil},
		{"no signature at all", func(f *fixture) { f.again(2, 400).Signature = record.Hex{1} }, wrong},
	})
}
