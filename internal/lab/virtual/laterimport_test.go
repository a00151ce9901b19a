package virtual_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The set-up is in secondimport_test.go.

// interruptAtCommit runs a command whose certificates reach only some members.
func interruptAtCommit(n *virtual.Network, command virtual.Command, reached cluster.OperatorID) {
	cut := func(id cluster.OperatorID) error {
		if id == reached {
			return nil
		}
		return errors.New("the pool's link is down")
	}
	outcome, err := n.Pool.Try(virtual.Before(keyapi.Commit.Name, cut, command))
	if err != nil || outcome.Err() == nil || !strings.Contains(outcome.String(), "may sign") {
		n.T.Fatalf("the interrupted import says: %v %v", outcome, err)
	}
}

// The second import's history ends in six epochs. Nothing is signed before that, and the key signs afterwards.
func TestAFullerHistoryHoldsWhoeverHasMissedIt(t *testing.T) {
	t.Parallel()
	resume := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) }
	for name, importAgain := range map[string]func(*virtual.Network, virtual.Command){
		"its certificate reaches one member, and nobody resumes": func(n *virtual.Network, second virtual.Command) {
			interruptAtCommit(n, second, 4)
		},
		"it reaches nobody until the first check is long over": func(n *virtual.Network, second virtual.Command) {
			interruptAtCommit(n, second, 0)
			n.RunTo(24.7)
			if n.Operator(1).Shares().Count().DoppelgangerChecking == 0 {
				n.T.Error("the check has ended beside a fuller import")
			}
			n.Pool.Do(resume)
		},
		"the one member that has it is down while the rest are back from backups": func(n *virtual.Network, second virtual.Command) {
			var backups []virtual.Backup
			for _, o := range n.Operators(1, 2, 3) {
				backups = append(backups, o.BackUp())
			}
			before := n.Operator(1).Shares().Fingerprint()
			n.Pool.Do(second)
			if n.Operator(1).Shares().Fingerprint() == before {
				n.T.Error("the backup from before the second import is called current")
			}
			n.Operator(4).Kill()
			for i, o := range n.Operators(1, 2, 3) {
				o.Kill()
				o.RestoreAll(backups[i])
			}
			for _, o := range n.Operators(1, 2, 3) {
				o.Start()
			}
			n.RunTo(24.7)
			n.Operator(4).Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, oneImport(), func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 7}
				n.Pool.Do(importWith(secret, duty.Watermark{}))
				n.RunTo(1.7)
				importAgain(n, importWith(secret, history))

				n.RunTo(56)
				votes := votesOfTheImport(n)
				if len(votes) == 0 {
					n.T.Fatal("the key never signs")
				}
				if first := votes[0].Target.Epoch; first < history.Target {
					n.T.Errorf("the committee votes in epoch %d, and the history ends in %d", first, history.Target-1)
				}
			})
		})
	}
}

// `splitkey slashing export` lists these keys.
func TestAVaultFromBeforeAnImportExpectsItsKey(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		o := n.Operator(1)
		older := o.Shares()
		n.Pool.Do(importWith(secret, duty.Watermark{}))
		if keys, err := operator.ExpectedKeys(o.Dir, older); err != nil || !slices.Contains(keys, secret.PublicKey()) {
			n.T.Errorf("got %v, %v", keys, err)
		}
	})
}

// The members see a vote in the epoch of their restore. It is their own.
func TestAKeySignsAgainAfterARestoreToTheTimeOfItsCheck(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		n.Pool.Do(importWith(keyOnTheChain(n), duty.Watermark{}))
		var backups []virtual.Backup
		for _, o := range n.Operators() {
			backups = append(backups, o.BackUp())
		}
		n.RunTo(31.7)
		restoredIn := n.Epoch()
		if votes := votesOfTheImport(n); len(votes) == 0 || votes[len(votes)-1].Target.Epoch != restoredIn {
			n.T.Fatalf("the committee has no vote in epoch %d", restoredIn)
		}
		for i, o := range n.Operators() {
			o.Kill()
			o.RestoreAll(backups[i])
		}
		for _, o := range n.Operators() {
			o.Start()
		}

		n.RunTo(56)
		if votes := votesOfTheImport(n); votes[len(votes)-1].Target.Epoch == restoredIn {
			n.T.Errorf("the key signs no more: %+v", n.Operator(1).Shares().Count())
		}
	})
}
