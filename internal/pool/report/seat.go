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
	State   SeatState
	StopsAt duty.Epoch // for SeatStopping
	// Uncleared says, for SeatFenced, that the member waits to be cleared.
	Uncleared bool
	// Unindexed says, for SeatSigning, that the member knows no index. That is as it should be before the deposit.
	Unindexed bool
}

// SeatState says whether a member may use its share, or why not.
type SeatState uint8

// The states of a seat. ValidatorSummary explains them.
const (
	SeatSilent SeatState = iota
	SeatShareless
	SeatUncertified
	SeatStopping
	SeatDoppelgangerDetected
	SeatDoppelgangerBlocked
	SeatDoppelgangerChecking
	SeatFenced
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
		return Seat{State: SeatFenced, Uncleared: h.Uncleared}
	}
	return Seat{State: SeatSigning, Unindexed: h.Unindexed}
}

// AddSeat takes note of the next member's seat.
func (s *ValidatorSummary) AddSeat(member cluster.OperatorID, seat Seat) {
	s.Seats = append(s.Seats, seat)
	switch seat.State {
	case SeatSilent:
		s.Silent = append(s.Silent, member)
	case SeatShareless:
		s.Shareless = append(s.Shareless, member)
	case SeatUncertified:
		// Needs says so.
	case SeatStopping:
		if len(s.Stopping) == 0 || seat.StopsAt < s.StopsAt {
			s.StopsAt = seat.StopsAt
		}
		s.Stopping = append(s.Stopping, member)
	case SeatDoppelgangerDetected:
		s.DoppelgangerDetected = append(s.DoppelgangerDetected, member)
	case SeatDoppelgangerBlocked:
		s.DoppelgangerBlocked = append(s.DoppelgangerBlocked, member)
	case SeatDoppelgangerChecking:
		s.DoppelgangerChecking = append(s.DoppelgangerChecking, member)
	case SeatFenced:
		s.Fenced = append(s.Fenced, member)
	case SeatSigning:
		s.Signing++
	}
}
