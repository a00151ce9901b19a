package audit

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

var laterRecipient = duty.Address{0xfd}

// changePolicy has validator 0 pay another account from the second epoch on, with the graffiti "yo".
func (f *fixture) changePolicy() {
	f.addExtras()
	policy := record.Policy{FromEpoch: vote(4).Target.Epoch, FeeRecipient: laterRecipient, Graffiti: "yo", Builder: true}
	f.policies = append(f.policies, policy)
	for s := 4; s < len(f.blocks); s++ {
		f.blocks[s].FeeRecipient = laterRecipient
		f.blocks[s].Graffiti = duty.Root{'y', 'o'}
	}
}

func TestEachPolicyHoldsFromItsEpoch(t *testing.T) {
	change := time.UnixMilli(at(4, 0))
	spoilt := func(spoil func(*fixture)) func(*fixture) {
		return func(f *fixture) {
			f.changePolicy()
			f.registerAt(0, laterRecipient, change)
			spoil(f)
		}
	}
	wrong := []Rule{WrongBlock}
	tryEach(t, 4, []planted{
		{"a clean change", spoilt(func(*fixture) {}), nil},
		{"the old recipient is paid on", spoilt(func(f *fixture) { f.blocks[4].FeeRecipient = recipient }), wrong},
		{"the new one is paid early", spoilt(func(f *fixture) { f.blocks[3].FeeRecipient = laterRecipient }), wrong},
		{"the old graffiti stays", spoilt(func(f *fixture) { f.blocks[4].Graffiti = graffiti }), wrong},
		{"the old recipient is registered anew", spoilt(func(f *fixture) { f.registerAt(0, recipient, change) }), wrong},
		{"the new one is registered early", spoilt(func(f *fixture) { f.register(0, laterRecipient) }), wrong},
	})
}

func TestEachPolicyOwesARegistration(t *testing.T) {
	f := newFixture(t, 4, 4, 12)
	f.changePolicy()
	got := f.expect().Report.Extras.Registrations // a small group may miss one
	if got.Owed != 5 || got.Landed != 4 {
		t.Errorf("%+v", got)
	}
}
