//go:build unported

package virtual_test

import (
	"context"
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// twoImports is a key whose second import has a history, with what there was before that import.
type twoImports struct {
	*virtual.Network
	secret        *tbls.SecretKey
	history       duty.Watermark
	before, first uint64 // the log's height before the first import, and after it
	older         *virtual.Pool
	backups       []virtual.Backup
}

func importTwice(n *virtual.Network, proofs bool) *twoImports {
	n.RunTo(0.7)
	if !proofs {
		killAll(n, 5)
	}
	k := &twoImports{Network: n, secret: keyOnTheChain(n)}
	k.history = duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 40}
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		k.before = p.State().Height
		defer func() { k.first = p.State().Height }()
		members := planner.ValidatorOptions{Committee: []cluster.OperatorID{1, 2, 3, 4}}
		return p.Import(ctx, []coordinator.WholeKey{{Secret: k.secret}}, 4, 0, members)
	})
	n.RunTo(n.Now() + 1)
	k.older = n.Pool.Copy()
	for _, o := range n.Operators(1, 2, 3, 4) {
		k.backups = append(k.backups, o.BackUp())
	}
	if proofs {
		n.Pool.Do(importWith(k.secret, k.history))
	} else {
		k.importUnproved()
	}
	n.Pool.Do(func(_ context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		if p.State().HasProofs != proofs {
			n.T.Errorf("the log has proofs: %v", !proofs)
		}
		return nil, nil
	})
	if !proofs {
		startAll(n, 5)
	}
	return k
}

// importUnproved leaves what an earlier build's second import would: all members have it, and the log has no proof.
func (k *twoImports) importUnproved() {
	k.logHistoryUnproved()
	cut := func(cluster.OperatorID) error { return errors.New("the pool's link is down") }
	_, _ = k.Pool.Try(virtual.Before(keyapi.PrepareEntry.Name, cut, importWith(k.secret, k.history))) // it fails at the proof
	for _, o := range k.Operators(1, 2, 3, 4) {
		if !o.Shares().Validators[k.secret.PublicKey()].Newest().LowWatermark.Covers(k.history) {
			k.T.Fatalf("operator %d lacks the second import", o.ID)
		}
	}
}

// logHistoryUnproved logs the second import's watermark as an earlier build would. Its certificate then needs no entry.
func (k *twoImports) logHistoryUnproved() {
	writer := steal(k.Network)
	defer writer.Close()
	first := k.history.Target + sharedb.DoppelgangerEpochs
	slots := duty.Slot(writer.Log.State().Definition.ChainSpec.SlotsPerEpoch)
	watermark := duty.Watermark{Source: first - 1, Target: first, Slot: duty.Slot(first) * slots}
	c := writer.certificates[len(writer.certificates)-1]
	change := poollog.Change{Watermarks: []poollog.Outcome{poollog.OutcomeOf(&c.Sharing, watermark)}}
	if err := writer.Append(k.T.Context(), func(*poollog.State) (*poollog.Change, error) { return &change, nil }); err != nil {
		k.T.Fatal(err)
	}
}

func (k *twoImports) takeOver(kept uint64) {
	k.older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		confirm := func([]poollog.Decided) error { return nil }
		_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{Keep: &kept, Cost: vault.Light, Confirm: confirm})
		return nil, err
	})
}

func (k *twoImports) restoreMembers() {
	killAll(k.Network, 1, 2, 3, 4)
	for i, o := range k.Operators(1, 2, 3, 4) {
		o.RestoreAll(k.backups[i])
	}
	startAll(k.Network, 1, 2, 3, 4)
}

func (k *twoImports) keepsHistory() {
	k.T.Helper()
	if votes := votesOfTheImport(k.Network); len(votes) > 0 && votes[0].Target.Epoch < k.history.Target {
		k.T.Fatalf("the committee votes in epoch %d, and the history ends in %d", votes[0].Target.Epoch, k.history.Target-1)
	}
}

// The members go back, and wait for the second import when a takeover drops it. An operator that is away keeps the pool
// from logging proofs. If both imports are dropped, the first comes back before the second.
func TestRunningMembersKeepADroppedHistory(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ proofs, dropsBoth bool }{
		"with no proofs":                    {},
		"both imports come back":            {proofs: true, dropsBoth: true},
		"both come back, and have no proof": {dropsBoth: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := oneImport()
			options.Scenario = "{operators: 5, validators: 1, slots_per_epoch: 4, slots: 56, proposal_share: 0}"
			virtual.Run(t, options, func(n *virtual.Network) {
				k := importTwice(n, c.proofs)
				k.restoreMembers()
				n.RunTo(n.Now() + 4)
				if c.dropsBoth {
					k.takeOver(k.before)
				} else {
					k.takeOver(k.first)
				}
				n.RunTo(n.Now() + 24)
				k.keepsHistory()
				k.older.Do(applyDropped)
				n.RunTo(n.Now() + 12)
				k.keepsHistory()
			})
		})
	}
}

// Nothing tells the members that this takeover has dropped nothing.
func TestAKeyWhoseCheckATakeoverInterruptsSignsOnceItIsImportedAgain(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		k := &twoImports{Network: n, secret: keyOnTheChain(n), older: n.Pool}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			defer func() { k.first = p.State().Height }()
			return importWith(k.secret, duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 2})(ctx, p)
		})
		k.takeOver(k.first)
		n.RunTo(n.Now() + 24)
		if votes := votesOfTheImport(n); len(votes) > 0 {
			n.T.Fatalf("the committee votes in epoch %d", votes[0].Target.Epoch)
		}
		n.Pool.Do(importWith(k.secret, duty.Watermark{}))
		n.RunTo(n.Now() + 20)
		if len(votesOfTheImport(n)) == 0 {
			n.T.Error("the key never signs")
		}
	})
}
