package poollog_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
)

// withPostponedMove returns a replica in which generation 1 is dealt again, and a move to operator 8 waits for that.
func withPostponedMove(t *testing.T) *replica {
	r := withKey(t)
	r.order(Order{Witnesses: firstFour})
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.order(reshare(2, ids{1, 2, 5, 8}))
	r.order(reshare(1, otherFour))
	return r
}

func TestAPostponedMoveOpensAgainUnlessItsNewcomerIsRetiredOrItIsWithdrawn(t *testing.T) {
	r := withPostponedMove(t)
	r.order(Order{Retire: ids{5}}) // it has a seat already
	r.refuses(Change{Sharings: outcome(2, 4, 6)}, "no mandate for it is open")
	r.change(Change{Sharings: outcome(1, 3, 6)})
	r.change(Change{Sharings: outcome(2, 4, 7)})

	r = withPostponedMove(t)
	r.order(Order{Retire: ids{8}})
	r.change(Change{Sharings: outcome(1, 3, 6)})
	r.refuses(Change{Sharings: outcome(2, 4, 7)}, "no mandate for it is open")

	r = withPostponedMove(t)
	r.order(Order{Withdraw: []manifest.Digest{theID}})
	r.refuses(Change{Sharings: outcome(1, 3, 6)}, "no mandate for it is open")
	r.refuses(Change{Sharings: outcome(2, 4, 7)}, "no mandate for it is open")
}

func TestARetirementClosesTheMoveOfAKeyWithNoShares(t *testing.T) {
	r := newReplica(t)
	r.order(Order{Witnesses: firstFour})
	r.order(oldlog.Import(theKey, otherFour))
	r.order(Order{Retire: ids{5}})
	r.refuses(Change{Sharings: outcome(0, 1, 3)}, "no mandate for it is open")
}

func TestAnEarlierWatermarkTakesATakeoverAndAMandate(t *testing.T) {
	r := withKey(t)
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 7)})
	r.order(reshare(1, otherFour))
	r.refuses(Change{Sharings: outcome(1, 3, 5)}, ErrEpochUsed.Error())

	r.must(r.offer(endorsed(r.takeover(firstFour), 1, 2, 3)))
	r.refuses(Change{Watermarks: outcome(1, 2, 5)}, ErrEpochUsed.Error())
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.refuses(Change{Sharings: outcome(1, 2, 4)}, "no mandate for it is open")
	r.refuses(Change{Watermarks: outcome(1, 2, 6)}, ErrEpochUsed.Error())
}
