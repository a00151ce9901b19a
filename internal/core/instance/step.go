package instance

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Action is something for the driver to do, without making the machine wait.
type Action interface{ IsAction() }

type (
	// Send is a frame for a peer. It may be lost.
	Send struct {
		To    cluster.OperatorID
		Frame []byte
	}
	// Caught says that a peer has provably lied, in one of a pool's duties or in a step towards one.
	Caught struct {
		Peer cluster.OperatorID
		Pool [32]byte
		Slot duty.Slot
	}
	// Notice is something that a person should know.
	Notice struct {
		Level slog.Level
		Text  string
	}
)

func (Send) IsAction()   {}
func (Caught) IsAction() {}
func (Notice) IsAction() {}

// Counters count from the engine's start.
type Counters struct {
	Partials uint64 `json:"partials_released"`
	Refused  uint64 `json:"partials_refused"`
	Combines uint64 `json:"combines"` // times that the partials did not all come and fit, so a pairing was needed
	Timeouts uint64 `json:"round_timeouts"`
	// RoundChanges counts the instances of attestations that left their first round, by a timeout or on a split.
	RoundChanges uint64 `json:"attestation_round_changes"`
	// Instances counts the attestations and sync messages for which a committee's ballot did not do.
	Instances uint64 `json:"head_vote_instances"`

	// Input that was dropped.
	Malformed    uint64 `json:"frames_malformed"`
	Untimely     uint64 `json:"frames_untimely"`
	Crowded      uint64 `json:"frames_over_allowance"`
	BadVotes     uint64 `json:"bad_votes"`
	BadPartials  uint64 `json:"bad_partials"`
	BeaconErrors uint64 `json:"beacon_errors"`
}

// Stepper is what all of an operator's machines share: the present moment, and the actions of the present step.
type Stepper struct {
	Self  cluster.OperatorID
	Chain *duty.Chain

	Now      recovery.Instant
	Actions  []Action
	Counters Counters
	Busy     bool // the operator has so many tasks that it does their costly steps in batches: see Instance.OnBeat
	Load     int  // how many duties those tasks have

	DoubtUntil duty.Slot                        // before this slot, a peer may not have heard of the shares that we have just taken up
	liedIn     map[cluster.OperatorID]duty.Slot // when each peer was last caught in a lie
	Catches    uint64                           // counts those times

	nearness time.Duration // a running mean of how much nearer than farGraces each frame's sender is

	sleepers sleepers
	made     uint64 // counts the instances
}

// Reached reports whether a moment has come. It changes nothing.
func (s *Stepper) Reached(moment time.Time) bool { return !s.Now.Wall.Before(moment) }

// Do adds an action to the present step.
func (s *Stepper) Do(a Action) { s.Actions = append(s.Actions, a) }

// Send sends a frame to one operator.
func (s *Stepper) Send(to cluster.OperatorID, f wire.Frame) {
	s.Do(Send{to, wire.Encode(s.Now.Wall, f)})
}

// Broadcast sends a frame to each of some operators, except ourselves.
func (s *Stepper) Broadcast(to []cluster.OperatorID, f wire.Frame) {
	frame := wire.Encode(s.Now.Wall, f)
	for _, id := range to {
		if id != s.Self {
			s.Do(Send{id, frame})
		}
	}
}

// Notice tells a person something.
func (s *Stepper) Notice(level slog.Level, format string, args ...any) {
	s.Do(Notice{level, fmt.Sprintf(format, args...)})
}
