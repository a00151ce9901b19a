package beacon

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

type deafListener struct{ Listener }

func (deafListener) PayloadStatus(duty.Root, bool)             {}
func (deafListener) Head(duty.Slot, duty.Root)                 {}
func (deafListener) Duties(duty.Kind, duty.Epoch, []duty.Duty) {}

// The head is two epochs old, so its event names no root of this epoch's lists.
func TestAReorgBeforeAnEmptyEpochRefetches(t *testing.T) {
	chain := &duty.Chain{Genesis: time.Unix(1_700_000_000, 0), SlotLength: 12 * time.Second, SlotsPerEpoch: 8, Deadline: 4 * time.Second}
	chain.SetForks([]duty.Fork{{Name: duty.Electra}})
	lists, now := NewLists(chain, deafListener{}), chain.Start(17)
	lists.HearHead(0, 7, duty.Root{1}, duty.Root{}, duty.Root{})
	first, _ := lists.Due(now, 0)
	for _, r := range first {
		lists.Fetched(r, duty.Root{1}, nil)
	}
	lists.HearHead(0, 7, duty.Root{2}, duty.Root{}, duty.Root{})
	again, _ := lists.Due(now, 0)
	if len(first) != 2 || !slices.EqualFunc(first, again, func(a, b ListRequest) bool { return a.Kind == b.Kind && a.Epoch == b.Epoch }) {
		t.Errorf("fetched %v before the reorg, and %v after it", first, again)
	}
}
