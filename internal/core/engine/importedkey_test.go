package engine_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The key's earlier client may have registered until it stopped, and a relay ignores an older registration.
func TestAnImportedKeysRegistrationIsDatedAfterItsEarlierClient(t *testing.T) {
	expectRegistrationAfterWatermark(t, 0)
}

// The import's own registration may never have got through.
func TestAResharedKeysRegistrationIsDatedAfterItsEarlierClient(t *testing.T) {
	expectRegistrationAfterWatermark(t, 1)
}

func expectRegistrationAfterWatermark(t *testing.T, generation uint32) {
	b := newBusyNetwork(t, 0)
	imported := chain.EpochOf(firstSlot)
	for id, m := range b.members {
		served := m.Cluster
		var validators []cluster.Validator
		for _, v := range served.Validators() {
			seat := *v
			seat.Generation, seat.LowWatermark.Target = generation, imported
			validators = append(validators, seat)
		}
		reseated, _, err := cluster.Sift(served.Network, served.Operators(), validators)
		if err != nil {
			t.Fatal(err)
		}
		b.post(id, engine.Reseat{Cluster: reseated})
	}
	b.intercept = func(m *member, action engine.Action) bool {
		submit, _ := action.(engine.Submit)
		if r, registers := submit.Message.(duty.Registration); registers && int64(r.Timestamp) < chain.Start(chain.FirstSlot(imported)).Unix() {
			t.Errorf("the registration is dated %d s before the import", chain.Start(chain.FirstSlot(imported)).Unix()-int64(r.Timestamp))
		}
		return b.serve(m, action)
	}
	b.expectDone(duty.KindRegistration, firstSlot+1, 4, 10, 11)
}
