package virtual_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// The set-up is in secondimport_test.go.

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
