package beacon

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Ended reports whether the validator earns nothing more. It may still have a seat in the sync committee: see SyncSeats.
func (s ValidatorStatus) Ended() bool { return s.Exited() || s.Slashed() }

// MayOweSyncMessages reports whether the validator has Ended, and has a stake from which missed sync messages are paid.
func (s ValidatorStatus) MayOweSyncMessages() bool { return s.Ended() && s != "withdrawal_done" }

// SyncSeats returns those of some validators that sit in the sync committee of an epoch, or in the next committee.
// An exit ends no seat, and a validator that has exited gets none in any later committee.
// With an error it returns all of them, since any may have one.
func (c *Client) SyncSeats(
	ctx context.Context, chain *duty.Chain, epoch duty.Epoch, validators []duty.ValidatorIndex,
) (map[duty.ValidatorIndex]bool, error) {
	seated := map[duty.ValidatorIndex]bool{}
	if chain.SyncCommitteeSize == 0 {
		return seated, nil
	}
	for _, e := range []duty.Epoch{epoch, (epoch/chain.SyncPeriod + 1) * chain.SyncPeriod} {
		if chain.RulesIn(e).HashBased {
			break
		}
		for some := range slices.Chunk(validators, indicesAtOnce) {
			r := request{path: dutySource{chain: chain}.pathOf(listID{duty.KindSyncMessage, e}), body: encode(numbers(some))}
			seats, err := askOfState(ctx, c, r, func(ctx context.Context, n *node) ([]assignment, error) {
				return callForData[[]assignment](ctx, n, r)
			})
			if err != nil {
				for _, index := range validators {
					seated[index] = true
				}
				return seated, err
			}
			for _, seat := range seats {
				seated[seat.Validator] = seated[seat.Validator] || len(seat.SyncPlaces) > 0
			}
		}
	}
	return seated, nil
}
