package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// changeValidator hands the operator a cluster in which only validator 0 is left, and changed.
func (o *operator) changeValidator(change func(*cluster.Validator)) {
	v := *o.validator(0)
	change(&v)
	c, err := cluster.New(o.cluster.Network, o.cluster.Operators(), []cluster.Validator{v})
	expect(o.t, "the error", err, nil)
	o.cluster = c
	o.do(func() { o.SetCluster(c) })
}

func (o *operator) poolVouches(epoch duty.Epoch) {
	o.changeValidator(func(v *cluster.Validator) { v.Vouched = epoch })
}

// fencedSinceEpoch5 has confirmed source 2, has restarted in epoch 5, and is in epoch 6.
func fencedSinceEpoch5(t *testing.T) *operator {
	o := keeper(t, 30)
	o.plans(35, 2)
	o.confirms(35, 2, true)
	o.runTo(53, midSlot)
	o.start(o.image())
	o.runTo(60, midSlot)
	o.refuses(65, 2)
	return o
}

func TestAPoolsVouchLowersTheLowestSourceToWhatTheDiskShows(t *testing.T) {
	o := fencedSinceEpoch5(t)
	o.sees(65, 1)
	o.poolVouches(6)
	o.refuses(65, 1)
	o.plans(65, 2)
}

func TestAPoolsVouchFreesNoProcessThatStartedInItsEpochOrLater(t *testing.T) {
	for name, start := range map[string]func(*operator){
		"a restart": func(o *operator) { o.start(o.image()) },
		"a stall":   func(o *operator) { o.stall(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			o := fencedSinceEpoch5(t)
			o.sees(65, 1) // so that the vouch leads to no plan
			o.poolVouches(6)
			start(o)
			o.runTo(70, midSlot)
			o.refuses(75, 2)
			o.poolVouches(7)
			o.plans(75, 2)
		})
	}
}

func TestAPoolsVouchWaitsForItsEpoch(t *testing.T) {
	o := fencedSinceEpoch5(t)
	o.poolVouches(7)
	o.refuses(65, 2)
	o.runTo(70, midSlot)
	o.plans(75, 2)
}

func TestAPoolsVouchIsRefusedForAStoreThatIsNewerThanTheShare(t *testing.T) {
	o := startedIn(t, 53)
	o.runTo(60, midSlot)
	o.poolVouches(6)
	o.refuses(65, 2)
}

// An earlier image had the watermark of epoch 5, and may have voted from 4 to 5. A vote from 1 to 6 would surround
// that.
func TestALaterWatermarkDoesNotFreeARestoredMemberOfItsFence(t *testing.T) {
	o := startedIn(t, 55)
	o.changeValidator(func(v *cluster.Validator) {
		v.Generation = 1
		v.LowWatermark = o.limitAt(1, 6)
		v.FirstEpoch = 5
	})
	o.runTo(60, midSlot)
	o.sees(65, 1)
	o.allows(65, 1, slashing.ErrAwaitingPlan)
}

// Any pool can have us judge a limit for any key, with any first epoch.
func TestJudgingALimitChangesNothing(t *testing.T) {
	o := startedIn(t, 55)
	o.do(o.hearClocks)
	claimed := *o.validator(0)
	claimed.Generation = 1
	claimed.FirstEpoch = 99
	expect(t, "the error", o.CheckSigningLimit(&claimed, o.limitAt(0, 6)), slashing.ErrSealed) // and so high enough
	o.changeValidator(func(v *cluster.Validator) { v.Generation = 1 })
	o.runTo(60, midSlot)
	o.refuses(65, 1)
	o.plans(65, 4)
}
