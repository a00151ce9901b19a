package poollog_test

import (
	"math"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// returning returns the signed mandate that orders a move for one sharing.
func (r *replica) returning(order Order, sharing []Outcome) Change {
	dropped := map[manifest.Digest]manifest.Digest{sharing[0].Ticket: sharing[0].Sharing}
	drafts := testpool.Must(DraftReturns(r.State(), dropped, order))
	drafts[0].Sign(testpool.GuardianKey)
	return Change{Mandate: &drafts[0]}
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
		r.refuses(change, ErrNoQuorum.Error())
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

func TestTheLongestMandateForDroppedSharingsFitsAnEntry(t *testing.T) {
	r := newReplica(t)
	var imports Import
	for i := range MaxItems {
		key := theKey
		key[0] = byte(i)
		imports.Moves = append(imports.Moves, oldlog.Import(key, firstFour).Import.Moves...)
	}
	longest := testpool.Must(DraftReturns(r.State(), nil, Order{Import: &imports}))[0]
	for i := range longest.Import.Moves {
		longest.Import.Moves[i].Members = slices.Repeat(ids{math.MaxUint32}, 13)
	}
	longest.Signatures = make([]GuardianSignature, 2*manifest.MaxGuardianKeys)
	notice := Mandate{Order: Order{HotKey: &HotKey{}}, Signatures: longest.Signatures}
	entry := Decided{Entry: Entry{HotKey: &notice, Change: Change{Mandate: &longest}}}
	if size := len(DecidedFormat.Encode(&entry)); size > MaxEntry {
		t.Errorf("it takes %d bytes", size)
	}
}
