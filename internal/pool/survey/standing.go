package survey

import (
	"errors"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Standing says whether a validator's key can sign, or else why not. Stake moves only towards a key that can.
type Standing int

// The standings.
const (
	Signs    Standing = iota
	Unseen            // too few members show that they could sign, which may pass
	Spent             // its leanXMSS key has no leaf left
	Lost              // its members have lost its leanXMSS key
	Refused           // its members have found it live elsewhere
	Stopping          // its stop is open
	Halted            // by the migration
	Stopped           // it has left the pool
)

var standingErrors = map[Standing]error{
	Unseen:   errors.New("too few of its members show that they can sign for it: see `splitkey pool status`"),
	Spent:    errors.New("its leanXMSS key has run out, so it can never sign again"),
	Lost:     errors.New("its members have lost its leanXMSS key, so it cannot sign"),
	Refused:  errors.New("its members refuse to sign for it, since they have found its key live elsewhere"),
	Stopping: errors.New("its stop is open, after which the pool signs nothing for it"),
	Halted:   poolstate.ErrHalted,
	Stopped:  errors.New("it is stopped, so the pool signs nothing for it"),
}

// Err says why the key cannot be counted on. It is nil for Signs.
func (s Standing) Err() error { return standingErrors[s] }

// IsBarred reports whether the key is known not to go on signing, so that waiting does not help.
func (s Standing) IsBarred() bool { return s != Signs && s != Unseen }

// Evidence is what the log, the certificates and the members say of a validator's keys. Only Standing weighs it.
type Evidence struct {
	Stopped, Stopping, Halted bool
	Refused                   bool // over f members have found the key live elsewhere
	SharesUnseen              bool // fewer than a threshold show a share that is past its doppelganger check

	XMSSUnseen bool       // fewer than three members show that they could sign with its leanXMSS key
	XMSSLost   bool       // two answer without their secrets, or no copy of the table is left
	XMSSEnd    duty.Epoch // the first epoch for which that key has no leaves; zero if there is no such key
}

// Standing says whether the validator can sign in an epoch. Its leanXMSS key counts only under Izar.
func (e Evidence) Standing(epoch duty.Epoch, underIzar bool) Standing {
	switch {
	case e.Stopped:
		return Stopped
	case e.Halted:
		return Halted
	case underIzar && e.XMSSLost:
		return Lost
	case underIzar && e.XMSSEnd != 0 && e.XMSSEnd <= epoch:
		return Spent
	case e.Stopping:
		return Stopping
	case e.Refused:
		return Refused
	case e.SharesUnseen, underIzar && e.XMSSUnseen:
		return Unseen
	}
	return Signs
}

// EvidenceOf returns what the log and the present members' seats say. It has nothing of a leanXMSS key.
func EvidenceOf(v *poolstate.Validator, seats []report.Seat) Evidence {
	var able, refusing int
	for _, seat := range seats {
		switch seat.State {
		case report.SeatSigning, report.SeatStopping, report.SeatFenced: // a handover and a fence end by themselves
			able++
		case report.SeatDoppelgangerDetected:
			refusing++
		default:
		}
	}
	f := cluster.Tolerated(len(seats))
	return Evidence{Stopped: v.Stopped(), Stopping: v.Stopping(), Halted: v.Halted, Refused: refusing > f, SharesUnseen: able <= 2*f}
}

// Seats returns those of the generation that has begun.
func (k *Key) Seats() (seats []report.Seat) {
	g := k.Generation(k.begun())
	for _, id := range g.Members {
		seats = append(seats, report.SeatOf(k.sharingOf(g), k.Holdings[id]))
	}
	return seats
}

// BLSStanding returns the validator's standing in any epoch before Izar.
func (k *Key) BLSStanding() Standing { return EvidenceOf(k.Validator, k.Seats()).Standing(0, false) }
