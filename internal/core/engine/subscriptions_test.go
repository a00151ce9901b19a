package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The member is back once the early selections for the next two slots are over.
func TestAMemberThatHasJustStartedSubscribesAhead(t *testing.T) {
	const start = firstSlot + 1
	b := newBusyNetwork(t, committeeLength)
	b.runTo(start, 11*time.Second)
	clear(b.subscribed)
	b.restart(2)
	b.runTo(start+3, 0)
	for s := duty.Slot(start + 1); s <= start+2; s++ {
		if asked := b.subscribed[s]; !slices.Contains(asked, s-1) {
			t.Errorf("for slot %d it subscribed in %v, want the slot before", s, asked)
		}
	}
}

func TestAnAggregatorThatIsReshuffledIsSubscribedForAgain(t *testing.T) {
	const slot = firstSlot + 1
	b := newBusyNetwork(t, committeeLength)
	b.runTo(slot, 0)
	clear(b.subscribed)
	moved := duty.Duty{Kind: duty.KindAttestation, Slot: slot, Validator: 1, CommitteeIndex: 1, CommitteeLength: committeeLength}
	for _, id := range b.committee().Members {
		b.post(id, engine.Duties{Kind: moved.Kind, Epoch: chain.EpochOf(slot), Duties: []duty.Duty{moved}})
	}
	b.runTo(slot+1, 0)
	if asked := b.subscribed[slot]; len(asked) != len(b.members) {
		t.Errorf("%d subscriptions for the new committee, want one from each member", len(asked))
	}
}
