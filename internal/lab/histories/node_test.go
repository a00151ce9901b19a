package histories

import (
	"context"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// lie is what is wrong with a beacon node. The empty one is nothing.
type lie string

const (
	oldSource   lie = "names an old source"
	undueSource lie = "names the last epoch as justified, whatever the chain does"
	earlySource lie = "names the present epoch as justified"
	farSource   lie = "names a source of 900,000,000"
	slotAhead   lie = "is a slot ahead"
	epochAhead  lie = "is an epoch ahead"
	epochBehind lie = "is an epoch behind"
	dayAhead    lie = "is a day ahead"
	noAnswer    lie = "does not answer"
)

var (
	lies = []lie{oldSource, undueSource, earlySource, farSource, slotAhead, epochAhead, epochBehind, dayAhead, noAnswer}

	nodeOffsets = map[lie]time.Duration{
		slotAhead: slotLength, epochAhead: epochLength, epochBehind: -epochLength, dayAhead: 24 * time.Hour,
	}
)

// beaconNode stands where the beacon client does, so its lies pass none of that client's checks.
type beaconNode struct {
	w     *world
	whose string
	lie   lie
}

// view returns the slot that the node is in, and the source that it names.
func (n *beaconNode) view() (slot duty.Slot, source duty.Epoch, _ error) {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	if n.lie != "" {
		n.w.cameUp(caseOfLie(n.whose, n.lie))
	}
	slot = n.w.slotAt(time.Now().Add(nodeOffsets[n.lie]))
	source = n.w.source()
	switch n.lie {
	case oldSource:
		source -= 2
	case undueSource, epochAhead, dayAhead:
		source = n.w.chain.EpochOf(slot) - 1
	case earlySource:
		source = n.w.chain.EpochOf(slot)
	case farSource:
		source = 900_000_000
	case noAnswer:
		return 0, 0, errors.New("connection refused")
	}
	return slot, source, nil
}

func (n *beaconNode) Chain(context.Context) (*duty.Chain, error) { return n.w.chain, nil }

func (n *beaconNode) CurrentSlot(context.Context) (beacon.Slots, error) {
	slot, _, err := n.view()
	return beacon.Slots{Earliest: slot, Latest: slot}, err
}

func (n *beaconNode) HeadSlot() duty.Slot {
	slots, _ := n.CurrentSlot(context.Background())
	return slots.Latest
}

func (n *beaconNode) Justified(context.Context, duty.Epoch) (duty.Epoch, error) {
	_, source, err := n.view()
	return source, err
}

// Validators knows every key as an active validator.
func (n *beaconNode) Validators(
	_ context.Context, keys []tbls.PublicKey,
) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	known := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, key := range keys {
		if n.w.indices[key] == 0 {
			n.w.indices[key] = duty.ValidatorIndex(len(n.w.indices) + 1)
		}
		known[key] = beacon.ValidatorState{Index: n.w.indices[key], Status: "active_ongoing"}
	}
	return known, nil
}

// Liveness shows the votes of every committee that could sign.
func (n *beaconNode) Liveness(
	_ context.Context, epoch duty.Epoch, _ []duty.ValidatorIndex,
) (map[duty.ValidatorIndex]bool, error) {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	live := map[duty.ValidatorIndex]bool{}
	for key, index := range n.w.indices {
		live[index] = len(n.w.signingIn(key, epoch)) > 0
	}
	return live, nil
}

func (n *beaconNode) Rewards(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex) ([]beacon.Reward, error) {
	live, err := n.Liveness(ctx, epoch, indices)
	return testpool.RewardsOf(live), err
}
