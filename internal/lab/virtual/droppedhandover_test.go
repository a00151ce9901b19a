//go:build unported

package virtual_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// All in one epoch: a move to 9 to 12 is logged, and its command dies. The witnesses die, a takeover drops that move
// unseen, and the members hand over to 13 to 16. Then they go back to older disks, and reach only 9 to 12, who have not
// heard of the takeover. Nobody lies, and no witness loses an entry. They might begin the dropped move themselves, and
// a thief of the hot key asks them for it.
func TestRestoredMembersHandNothingOverByAnEntryThatATakeoverHasDropped(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: `{operators: 16, validators: 2, slots_per_epoch: 16, slots: 20, events: [
			{at: 3, for: 6, do: partition, who: {ids: [9, 10, 11, 12]}},
			{at: 9, for: 11, do: partition, who: {ids: [1, 2, 3, 4, 9, 10, 11, 12]}}]}`,
		Committee: firstFour,
		Allow:     mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		first, second := []cluster.OperatorID{9, 10, 11, 12}, []cluster.OperatorID{13, 14, 15, 16}
		moveTo := func(members []cluster.OperatorID) virtual.Command {
			return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				return p.Move(ctx, n.Pool.Keys(), members)
			}
		}
		nameWitnesses(n)
		n.RunTo(2)
		restore, older := takeImages(n, 1, 2, 3, 4), n.Pool.Copy()
		killAll(n, 13, 14, 15, 16)
		goDown := sync.OnceFunc(func() { killAll(n, 1, 2, 3, 4) })
		leaveOpen(n, virtual.Before(keyapi.Store.Name, func(cluster.OperatorID) error { goDown(); return nil }, moveTo(first)))
		thief := steal(n)
		killAll(n, 5, 6, 7, 8)
		n.RunTo(3.5)

		startAll(n, 1, 2, 3, 4, 13, 14, 15, 16)
		n.RunTo(5.5)
		for _, id := range firstFour {
			if err := vouch(n, id); err != nil {
				n.T.Fatal(err)
			}
		}
		older.Do(outOfReach(first, func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			confirm := func([]poollog.Decided) error { return nil }
			_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{Witnesses: second, Cost: vault.Light, Confirm: confirm})
			return nil, err
		}))
		older.Do(outOfReach(first, moveTo(second)))

		killAll(n, 1, 2, 3, 4)
		restore()
		n.RunTo(9.5)
		startAll(n, 1, 2, 3, 4)
		n.RunTo(11)
		thief.askForHandovers(first)
		n.RunTo(17)
		for _, id := range first {
			if certified := len(n.Operator(uint32(id)).Shares().Validators); certified > 0 {
				n.T.Errorf("operator %d has got %d validators too", id, certified)
			}
		}
	})
}

// handoverRequest is for the first validator's logged move, to these members.
func (th *thief) handoverRequest(members []cluster.OperatorID) keyapi.HandoverRequest {
	logged := th.Log.State().InOrder()[0]
	sharing := logged.Newest().Sharings[0]
	name := keyapi.SharingName{PublicKey: logged.PublicKey, Digest: sharing.Digest}
	r := keyapi.HandoverRequest{Watermark: sharing.Watermarks[0], Epoch: th.n.Epoch()}
	for _, id := range members {
		conn := th.connect(id)
		receipt := must(thiefAsks(conn, keyapi.Show, name)).Receipt
		r.Sharing, r.Receipts = receipt.Sharing, append(r.Receipts, receipt.Signature)
		r.Proofs = append(r.Proofs, must(thiefAsks(conn, keyapi.Prove, keyapi.ProofRequest{SharingName: name, Epoch: r.Epoch})))
		_ = conn.Close()
	}
	return r
}

// askForHandovers brings 1 to 4 that request.
func (th *thief) askForHandovers(members []cluster.OperatorID) {
	r := th.handoverRequest(members)
	for _, id := range firstFour[:3] {
		conn := th.connect(cluster.OperatorID(id))
		if _, err := thiefAsks(conn, keyapi.Handover, r); err == nil || !strings.Contains(err.Error(), "witnesses") {
			th.n.T.Errorf("operator %d does not refuse the thief for want of the witnesses: %v", id, err)
		}
		_ = conn.Close()
	}
}

func outOfReach(away []cluster.OperatorID, command virtual.Command) virtual.Command {
	return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		dial := p.Dial
		p.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
			if slices.Contains(away, to.ID) {
				return nil, errors.New("no route to host")
			}
			return dial(ctx, to, key)
		}
		return command(ctx, p)
	}
}
