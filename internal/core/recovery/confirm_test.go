package recovery_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// addressees returns whom the frames of one kind go to.
func addressees[F wire.PlanFrame](sent []recovery.Outgoing) (members []cluster.OperatorID) {
	for _, out := range sent {
		if _, ok := out.Frame.(F); ok {
			members = append(members, out.To)
		}
	}
	return members
}

// isAskedBy has members ask for a confirmation, and nobody answer what the operator then asks.
func (o *operator) isAskedBy(s duty.Slot, source duty.Epoch, members ...cluster.OperatorID) []recovery.Outgoing {
	return o.receives(&wire.ConfirmationRequest{Plans: planOf(o.validator(0), s, source)}, members...)
}

func TestANewSourceIsConfirmedOnlyOnce2fPlus1MembersHaveItsPlan(t *testing.T) {
	for f, c := range committees() {
		t.Run(fmt.Sprint("f=", f), func(t *testing.T) {
			o := newOperator(t, 15, midSlot)
			o.cluster = c
			o.start(o.disk)
			o.runTo(50, midSlot)
			o.plans(55, 4)
			asker, last := cluster.OperatorID(3*f+1), cluster.OperatorID(2*f+1)
			o.isAskedBy(55, 4, asker)
			for id := cluster.OperatorID(2); id < last; id++ {
				o.hearsPlan(55, 4, id, id)
			}
			o.hearsPlan(55, 3, last)
			o.hearsPlan(56, 4, last)
			o.hearsPlan(55, 4, 1, 9)
			o.isAskedBy(55, 4, asker)
			expect(t, "confirmed to", len(addressees[*wire.Confirmations](o.sent)), 0)

			o.hearsPlan(55, 4, last)
			expect(t, "confirmed to", addressees[*wire.Confirmations](o.sent), []cluster.OperatorID{asker})
		})
	}
}

func TestALiarsRequestBindsNobody(t *testing.T) {
	o := keeper(t, 50)
	o.plans(55, 4)
	o.hearsPlan(55, 4, 4)
	o.isAskedBy(55, 4, 4)
	image := o.image()
	o.runTo(60, midSlot)
	o.plans(65, 1)

	// The start sets the lowest source to the plan's. A vouch can undo that only if nothing was confirmed.
	o = keeper(t, 53)
	o.start(image)
	o.hearsPlan(55, 4, 4)
	o.isAskedBy(55, 4, 4)
	o.runTo(60, midSlot)
	o.do(o.Vouch)
	o.plans(65, 1)
}

func TestASourceThatBindsUsAlreadyIsConfirmedAtOnce(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 3)
	o.signs(55, 3)
	o.runTo(60, midSlot)
	o.plans(65, 3)
	o.start(o.image())
	expect(t, "confirmed to", addressees[*wire.Confirmations](o.isAskedBy(65, 3, 2)), []cluster.OperatorID{2})
}

func TestRequestsHaveUsAskEachMemberOnceInASlot(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 4)
	expect(t, "asked", len(addressees[*wire.ReportRequest](o.isAskedBy(56, 4, 4))), 0)
	expect(t, "asked", addressees[*wire.ReportRequest](o.isAskedBy(55, 4, 4, 4, 4)), []cluster.OperatorID{3, 2})
	o.hearsPlan(55, 4, 2)
	o.runTo(51, midSlot)
	expect(t, "asked", addressees[*wire.ReportRequest](o.isAskedBy(55, 4, 4)), []cluster.OperatorID{3})
}
