package report

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Seat is what a member says of its share of one sharing.
type Seat struct {
	StopsAt duty.Epoch // for SeatStopping
	State   SeatState
	// Uncarried says, for SeatFenced, that the member awaits the pool's migration.
	Uncarried bool
	// Uncleared says, for SeatFenced, that the member awaits its start check.
	Uncleared bool
	// Unindexed says, for SeatSigning, that the member knows no index. That is as it should be before the deposit.
	Unindexed bool
}

// SeatState says whether a member may use its share, or why not.
type SeatState uint8

// The states of a seat.
const (
	SeatSilent    SeatState = iota
	SeatShareless           // a refresh gives it a share
	SeatUncertified
	SeatStopping             // it has handed over to a generation which has no certificate, and stops at its signing limit
	SeatDoppelgangerDetected // it saw the key sign elsewhere, and refuses to use it
	SeatDoppelgangerBlocked  // its beacon nodes refuse liveness requests
	SeatDoppelgangerChecking
	SeatFenced // it waits for an epoch plan, and does not attest
	SeatSigning
)

// SeatOf reads a member's answer to a survey, which is nil if the member gave none.
func SeatOf(sharing manifest.Digest, h *keyapi.Holding) Seat {
	switch {
	case h == nil:
		return Seat{State: SeatSilent}
	case !slices.Contains(h.Shares, sharing) && !slices.Contains(h.Pending, sharing):
		return Seat{State: SeatShareless}
	case !slices.Contains(h.Shares, sharing):
		return Seat{State: SeatUncertified}
	case h.DoppelgangerDetected:
		return Seat{State: SeatDoppelgangerDetected}
	case h.DoppelgangerBlocked:
		return Seat{State: SeatDoppelgangerBlocked}
	case h.DoppelgangerChecking:
		return Seat{State: SeatDoppelgangerChecking}
	case h.SigningLimit != nil: // after the check, which also holds up shares that have ended and must deal again
		return Seat{State: SeatStopping, StopsAt: h.SigningLimit.Target}
	case h.Fenced:
		return Seat{State: SeatFenced, Uncleared: h.Uncleared, Uncarried: h.Uncarried}
	}
	return Seat{State: SeatSigning, Unindexed: h.Unindexed}
}

// AddSeat takes note of the next member's seat.
func (s *ValidatorSummary) AddSeat(seat Seat) {
	if seat.State == SeatStopping && (s.In(SeatStopping) == nil || seat.StopsAt < s.StopsAt) {
		s.StopsAt = seat.StopsAt
	}
	if s.Seats = append(s.Seats, seat); seat.State == SeatSigning {
		s.Signing++
	}
}

// In returns the members whose seats are in one of some states.
func (s *ValidatorSummary) In(states ...SeatState) (members []cluster.OperatorID) {
	for place, seat := range s.Seats {
		if slices.Contains(states, seat.State) {
			members = append(members, s.Members[place])
		}
	}
	return members
}
