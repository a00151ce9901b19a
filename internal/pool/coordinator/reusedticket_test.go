package coordinator_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The pool has a second address. A thief of both keys drops a key from the log, and logs it again with that address.
// A deposit that the members signed for it could reach the chain before the owner's, and so take the stake.
func TestATakeoverGivesNoKeyAnotherWithdrawalAddress(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		other := duty.Address{9}
		w.ok(w.pool.AddWithdrawalAddress(w.Context(), other))
		time.Sleep(poolDelay)
		w.ok(w.pool.ReadAndConfirm(w.Context()))
		kept := w.pool.State().Height
		made := w.create(four)[0]

		agree := func([]poollog.Decided) error { return nil }
		must(w.pool.TakeOver(w.Context(), coordinator.TakeoverOptions{Keep: &kept, Confirm: agree}))
		time.Sleep(poolDelay)
		if !must(w.pool.TakeOver(w.Context(), coordinator.TakeoverOptions{})) {
			w.Fatal("the takeover is not finished")
		}

		thief := w.bothKeys()
		credentials := must(deposit.NewCredentials(deposit.Execution, other))
		moves := []poollog.Move{{Ticket: made.Ticket, Members: four}}
		w.ok(thief.order(poollog.Order{Create: &poollog.Create{Credentials: credentials, Gwei: 32e9, Moves: moves}}))
		outcome := poollog.Outcome{Ticket: made.Ticket, PublicKey: made.PublicKey, Sharing: manifest.Digest{1}}
		w.ok(thief.append(poollog.Change{Sharings: []poollog.Outcome{outcome}}))
		topUp := poollog.TopUp{Ticket: made.Ticket, PublicKey: made.PublicKey, Credentials: credentials, Gwei: 1e9}
		w.ok(thief.order(poollog.Order{TopUp: []poollog.TopUp{topUp}}))
		for _, m := range four {
			request := keyapi.TopUpRequest{TopUp: topUp, Sharing: made.Digest()}
			w.refused("another withdrawal address", ask(thief.connect(m), keyapi.TopUp, request))
		}
	})
}
