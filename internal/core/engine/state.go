package engine

import (
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// State is how an engine is doing.
type State struct {
	Slot duty.Slot `json:"slot"`
	recovery.State
	// PeersAheadMS is how far most peers' clocks seem ahead of ours, or behind if it is negative. It is 0 while they seem to agree.
	PeersAheadMS int64    `json:"peers_ahead_ms"`
	StoreFailing bool     `json:"store_failing"`
	Counters     Counters `json:"counters"`
}

// Counters count from the engine's start.
type Counters struct {
	Partials uint64 `json:"partials_released"`
	Refused  uint64 `json:"partials_refused"`
	Combines uint64 `json:"combines"` // times that the partials did not all come and fit, so a pairing was needed
	Timeouts uint64 `json:"round_timeouts"`
	// RoundChanges counts the instances of attestations that left their first round, by a timeout or on a split.
	RoundChanges uint64 `json:"attestation_round_changes"`

	// Input that was dropped.
	Malformed    uint64 `json:"frames_malformed"`
	Untimely     uint64 `json:"frames_untimely"`
	Crowded      uint64 `json:"frames_over_allowance"`
	BadVotes     uint64 `json:"bad_votes"`
	BadPartials  uint64 `json:"bad_partials"`
	BeaconErrors uint64 `json:"beacon_errors"`
}

// State returns how the engine is doing. Like Step, it is for the driver's one goroutine.
func (e *Engine) State() State {
	s := State{State: e.recovery.State(), PeersAheadMS: e.peersAhead.Milliseconds(), StoreFailing: e.storeFailing, Counters: e.counters}
	if e.slot != nil {
		s.Slot = e.slot.number
	}
	return s
}
