package poollog_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// returning returns the signed mandate that orders a move for one sharing.
func (r *replica) returning(order Order, sharing []Outcome) Change {
	change := r.mandate(order)
	change.Mandate.Dropped = []manifest.Digest{sharing[0].Sharing}
	change.Mandate.Sign(testpool.GuardianKey)
	return change
}

func TestOnlyTheSharingThatItsMandateNamesClosesAMove(t *testing.T) {
	r := newReplica(t)
	r.change(r.returning(oldlog.Import(theKey, firstFour), outcome(0, 1, 3)))
	r.refuses(Change{Sharings: outcome(0, 9, 3)}, ErrOnlyForDropped.Error())
	r.change(Change{Sharings: outcome(0, 1, 3)})
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 5)})

	// That outlasts a postponement.
	r.change(r.returning(reshare(2, firstFour), outcome(2, 4, 7)))
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 3, 6)})
	r.refuses(Change{Sharings: outcome(2, 9, 7)}, ErrOnlyForDropped.Error())
	r.change(Change{Sharings: outcome(2, 4, 7)})
}

func TestTheHotKeyCannotChangeWhichSharingsAMandateNames(t *testing.T) {
	r := withKey(t)
	for _, dropped := range [][]manifest.Digest{nil, {{9}}} {
		change := r.returning(reshare(1, otherFour), outcome(1, 2, 5))
		change.Mandate.Dropped = dropped
		r.refuses(change, mandate.ErrNoQuorum.Error())
	}
}

func TestAMandateNamesOneDroppedSharingForEachKey(t *testing.T) {
	r := withKey(t)
	once := reshare(1, otherFour)
	for _, order := range []Order{once, {Reshare: slices.Repeat(once.Reshare, 2)}, {Vouch: &Vouch{}}} {
		change := r.mandate(order)
		change.Mandate.Dropped = []manifest.Digest{{1}, {2}}
		change.Mandate.Sign(testpool.GuardianKey)
		r.refuses(change, "one move for each")
	}
}
