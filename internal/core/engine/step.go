package engine

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// stepper is what all parts of the engine share: the present moment, the alarm, and the actions of the present Step.
type stepper struct {
	self  cluster.OperatorID
	chain *duty.Chain

	now      Instant
	alarm    time.Time // when the slot's tasks are next advanced
	actions  []Action
	counters Counters
	liedIn   map[cluster.OperatorID]duty.Slot // when each peer was last caught in a lie

	badBlockIn map[cluster.OperatorID]duty.Slot // when each peer last proposed a Gloas block that no honest one would
	refusedIn  map[cluster.OperatorID]duty.Slot // when our node last refused a peer's block, once it was signed
	boastedIn  map[cluster.OperatorID]duty.Slot // when each last reported a lone bid, and did not show it

	doubtUntil duty.Slot // before this slot, a peer may not have heard of the shares that we have just taken up
}

// reached reports whether a moment has come. It changes nothing.
func (s *stepper) reached(moment time.Time) bool { return !s.now.Wall.Before(moment) }

// wakeAt has the slot's tasks advanced again at a moment, or sooner.
func (s *stepper) wakeAt(moment time.Time) {
	if moment.Before(s.alarm) {
		s.alarm = moment
	}
}

// awaited reports whether a moment has come. If it has not, the slot's tasks are advanced again then.
func (s *stepper) awaited(moment time.Time) bool {
	if s.reached(moment) {
		return true
	}
	s.wakeAt(moment)
	return false
}

func (s *stepper) do(a Action) { s.actions = append(s.actions, a) }

func (s *stepper) send(to cluster.OperatorID, f wire.Frame) {
	s.do(Send{to, wire.Encode(s.now.Wall, f)})
}

// broadcast sends a frame to each of some operators, except ourselves.
func (s *stepper) broadcast(to []cluster.OperatorID, f wire.Frame) {
	frame := wire.Encode(s.now.Wall, f)
	for _, id := range to {
		if id != s.self {
			s.do(Send{id, frame})
		}
	}
}

func (s *stepper) notice(level slog.Level, format string, args ...any) {
	s.do(Notice{level, fmt.Sprintf(format, args...)})
}
