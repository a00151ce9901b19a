package recovery_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// underIzar is keeper, on a chain that has Izar.
func underIzar(t *testing.T, s duty.Slot) *operator {
	o := newOperator(t, 15, midSlot)
	o.chain = &duty.Chain{Genesis: o.chain.Genesis, SlotLength: o.chain.SlotLength, SlotsPerEpoch: o.chain.SlotsPerEpoch}
	o.chain.SetForks([]duty.Fork{{Name: duty.Izar}})
	o.cluster = o.cluster.For(o.self)
	o.validator(0).Izar = new(cluster.IzarKey)
	o.noteShares()
	o.start(o.disk)
	o.runTo(s, midSlot)
	return o
}

func TestUnderIzarAVouchNeverGivesTheStartEpoch(t *testing.T) {
	o := underIzar(t, 51)
	old := o.image()
	o.plans(52, 4)
	o.runTo(53, midSlot)
	o.start(old)
	o.do(o.Vouch)
	o.refuses(55, 4)
	o.runTo(60, midSlot)
	o.plans(65, 5)
}

func TestUnderIzarAValidatorThatDoesNotAttestHasAPlan(t *testing.T) {
	o := underIzar(t, 51)
	o.do(func() { o.HearAttesters(5, nil) }) // which withdraws the list
	o.do(func() { o.HearSource(o.vote(51, 4)) })
	expect(t, "a plan with no list", o.hasPlan(5), false)
	o.do(func() { o.HearAttesters(5, []duty.Duty{}) })
	expect(t, "a plan in its report", o.report().Reports[0].Planned, true)
}

func TestUnderIzarAProofNeverGivesTheStartEpoch(t *testing.T) {
	o := underIzar(t, 30)
	o.plans(35, 2)
	o.restartProven(73, midSlot, 1)
	o.refuses(75, 6)
	o.runTo(80, midSlot)
	o.plans(85, 7)
}
