package watch

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// DepositQueue is what the chain's queue of deposits says of our keys that have no account. It never changes.
// A deposit can wait there for weeks, and whoever is told that it is missing pays twice.
type DepositQueue struct {
	Waiting map[tbls.PublicKey]bool // lacks the keys that were not looked for
	Problem string                  // why it could not be read

	epoch  duty.Epoch
	length int
}

// shortQueue is the most deposits that are worth a request in every slot. A longer queue is read once an epoch.
const shortQueue = 500

// readDepositQueue returns last if that still answers for all the keys with no account.
func readDepositQueue(
	ctx context.Context, node *beacon.Client, accounts map[tbls.PublicKey]*Account, epoch duty.Epoch,
	genesis duty.Version, last DepositQueue,
) DepositQueue {
	var awaited []tbls.PublicKey
	current := last.epoch == epoch && last.length > shortQueue
	for key, account := range accounts {
		if account == nil {
			_, looked := last.Waiting[key]
			awaited, current = append(awaited, key), current && looked
		}
	}
	if len(awaited) == 0 {
		return DepositQueue{}
	}
	if current {
		return last
	}
	all, err := node.QueuedDeposits(ctx)
	if err != nil {
		return DepositQueue{Problem: err.Error()}
	}
	queued := last.signedIn(all, awaited, genesis)
	queue := DepositQueue{Waiting: map[tbls.PublicKey]bool{}, epoch: epoch, length: len(all)}
	var left []tbls.PublicKey // their deposits may have been credited since the accounts were read
	for _, key := range awaited {
		queue.Waiting[key] = queued[key]
		if waited, looked := last.Waiting[key]; !queued[key] && (waited || !looked) {
			left = append(left, key)
		}
	}
	credited, err := node.Validators(ctx, left)
	if err != nil {
		return DepositQueue{Problem: err.Error()}
	}
	for key := range credited {
		queue.Waiting[key] = true
	}
	return queue
}

// signedIn is beacon.DepositQueue.Signed, and checks no signature again for a key that has waited in q.
func (q DepositQueue) signedIn(all beacon.DepositQueue, keys []tbls.PublicKey, genesis duty.Version) map[tbls.PublicKey]bool {
	signed := all.Signed(slices.DeleteFunc(slices.Clone(keys), func(key tbls.PublicKey) bool { return q.Waiting[key] }), genesis)
	for _, d := range all {
		if q.Waiting[d.PublicKey] {
			signed[d.PublicKey] = true
		}
	}
	return signed
}

// readDeposit gives a status to a validator that has no account.
func (j *judge) readDeposit(v *Validator) {
	switch queue := j.Registry.Deposits; {
	case queue.Problem != "":
		j.findings.count(v, depositsUnread, subject{text: queue.Problem})
	case queue.Waiting[v.PublicKey]:
		v.Status = DepositQueued
	default:
		v.Status = NotDeposited
	}
}
