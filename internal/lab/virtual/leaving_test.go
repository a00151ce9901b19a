package virtual_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// importNew puts some new keys on the chain, and imports them.
func importNew(n *virtual.Network, count int) (secrets []*tbls.SecretKey, keys []tbls.PublicKey) {
	var whole []coordinator.WholeKey
	for range count {
		secret, _ := tbls.GenerateKey(rand.Reader)
		whole = append(whole, coordinator.WholeKey{Secret: secret})
		secrets = append(secrets, secret)
		keys = append(keys, secret.PublicKey())
	}
	if _, err := n.Lab.Add(n.T.Context(), keys); err != nil {
		n.T.Fatal(err)
	}
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Import(ctx, whole, 4, 0, planner.ValidatorOptions{})
	})
	return secrets, keys
}

func holds(o *virtual.Operator, key tbls.PublicKey) bool {
	shares, known := o.Shares().Validators.Find(key)
	return known && shares.Held()
}

// One member is down during the stop, and another comes back from a backup. Both then have a share with no limit.
func TestAStoppedValidatorAttestsUpToItsHistoryAndNeverOverIt(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	options := virtual.Options{
		Scenario: "{validators: 1, slots_per_epoch: 4, slots: 68, proposal_share: 0}", Allow: mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, keys := importNew(n, 1)
		n.RunTo(28.7)
		backup := n.Operator(1).BackUp()
		n.Operator(4).Kill()
		var history duty.Watermark
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			histories, outcome, err := p.Stop(ctx, secrets)
			history = histories[keys[0]]
			return outcome, err
		})
		n.RunTo(52)
		n.Operator(1).Kill()
		n.Operator(1).RestoreAll(backup)
		n.Operator(1).Start()
		n.Operator(4).Start()
		n.RunTo(68)
		for _, o := range n.Operators() {
			if holds(o, keys[0]) {
				n.T.Errorf("operator %d has not erased its share", o.ID)
			}
		}

		var last duty.Attestation
		err := record.Submissions.Each(n.Dir, func(s record.Submission) {
			if vote, isVote := s.Message.(duty.Attestation); isVote && s.Validator == 1 && vote.Slot > last.Slot {
				last = vote
			}
		})
		if err != nil || last.Target.Epoch+1 != history.Target || last.Source.Epoch > history.Source {
			n.T.Errorf("the history is %+v, and the last vote %+v (error: %v)", history, last, err)
		}
	})
}

// The pool's node and one member's first node show every validator as paid out.
func TestEveryWayOffTheChainFreesItsSeatsAndNoLyingNodeDoes(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{validators: 5, slots_per_epoch: 2, slots: 114, proposal_share: 0}", WithdrawalEpochs: 1,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		_, keys := importNew(n, 5)
		staying := keys[0]
		leaving := keys[1:]
		n.RunTo(16.7)
		for _, departure := range []chain.Departure{
			{Key: staying, Caller: chain.BareKeysAddress, Target: staying},
			{Key: leaving[0], Caller: chain.BareKeysAddress, Target: staying},
			{Key: leaving[1], Caller: chain.BareKeysAddress},
			{Key: leaving[2], Slashed: true},
		} {
			if err := n.Lab.Depart(n.T.Context(), departure); err != nil {
				n.T.Fatal(err)
			}
		}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			exits, outcome, err := p.SignExits(ctx, leaving[3:])
			if err != nil || len(exits) != 1 {
				return outcome, err
			}
			node := p.Beacon.(*beacon.Client)
			return outcome, node.SubmitExit(ctx, exits[0].Message.Epoch, exits[0].Message.Index, exits[0].Signature)
		})
		paidOut := virtual.Edit("/validators", func(answer virtual.Object) {
			for _, entry := range answer["data"].([]any) {
				entry.(virtual.Object)["status"] = "withdrawal_done"
			}
		})
		unfiltered := virtual.On("/validators", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"statuses"`), []byte(`"nothing!"`))))
			next.ServeHTTP(w, r)
		})
		for _, node := range []*virtual.Node{n.Pool.Node, n.Operator(1).Nodes[0]} {
			node.Use(paidOut)
			node.Use(unfiltered)
		}
		expectFreed := func(freed, unconfirmed int) {
			n.T.Helper()
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				freeing, err := p.Free(ctx, nil)
				if len(freeing.Freed) != freed || freeing.Unconfirmed != unconfirmed {
					n.T.Errorf("in slot %.0f the pool has %+v", n.Now(), freeing)
				}
				return nil, err
			})
		}

		n.RunTo(24.7) // three have exited, and the withdrawals are not final
		expectFreed(0, 10)
		if seats := len(n.Operator(1).Shares().Taken()); seats != 0 || !holds(n.Operator(1), staying) {
			n.T.Errorf("on its node's word operator 1 has %d seats, or has erased a share", seats)
		}
		n.RunTo(40.7)
		expectFreed(3, 7)
		n.RunTo(100.7) // the slashed one has waited longer
		expectFreed(1, 6)
		n.RunTo(112)
		for _, o := range n.Operators() {
			if left := o.Shares().Validators.Len(); left != 6 || !holds(o, staying) {
				n.T.Errorf("operator %d is left with %d validators", o.ID, left)
			}
		}
		if overview, err := n.Lab.Overview(n.T.Context()); err != nil || overview.Validators[5].Gwei != 64e9 {
			n.T.Errorf("after the consolidation the chain has %+v (error: %v)", overview.Validators, err)
		}
	})
}
