package virtual_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The validators go from 1-4 to 5-8, and on to 9-12. Operators 5 to 8 are then restored from backups that have no share
// at all, so no old share can sign. `pool refresh` runs while two of the present members are away.
// It must not give 5 to 8 shares that sign beside the present members. Nobody lies.
func TestARefreshDoesNotBringAnEndedGenerationBackToLife(t *testing.T) {
	t.Parallel()
	for name, away := range map[string][]uint32{"one member is away": {9}, "two members are away": {9, 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{
				Scenario:  "{operators: 12, validators: 6, slots_per_epoch: 4, slots: 96, proposal_share: 1}",
				Committee: []uint32{1, 2, 3, 4},
				Allow:     []audit.Rule{audit.Liveness, audit.KeysAndRecord, audit.Overlap},
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				moveTo := func(members ...cluster.OperatorID) {
					n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
						return p.Move(ctx, n.Pool.Keys(), members)
					})
				}
				n.RunTo(2)
				images := map[uint32]virtual.Backup{}
				for _, o := range n.Operators(5, 6, 7, 8) {
					images[o.ID] = o.BackUp()
				}
				moveTo(5, 6, 7, 8)
				for _, o := range n.Operators(1, 2, 3, 4) {
					o.Kill() // before they erase. Each keeps its signing limit
				}
				runEpochs(n, 2)
				moveTo(9, 10, 11, 12)

				runEpochs(n, 3)
				for _, o := range n.Operators(5, 6, 7, 8) {
					o.Kill()
				}
				for _, o := range n.Operators(5, 6, 7, 8) {
					o.RestoreAll(images[o.ID])
					o.Start()
				}
				for _, o := range n.Operators(1, 2, 3, 4) {
					o.Start()
				}
				for _, o := range n.Operators(away...) {
					o.Kill()
				}
				runEpochs(n, 2)
				if outcome, err := n.Pool.Try(refreshAll); err == nil { // a refusal would be right
					n.T.Logf("pool refresh: %d done, error: %v", outcome.Done, outcome.Err())
				}
				for _, o := range n.Operators(away...) {
					o.Start()
				}
				n.RunTo(96)
			})
		})
	}
}

// A member looks at the chain at each deadline, and proofs end with their epoch. Here the last look of an epoch leaves too
// little of it for a question to arrive, as on a busy machine that has many proofs to check.
func TestOldSharesAreErasedAlthoughAnEpochsLastLookComesTooLate(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{operators: 4, validators: 1, slots_per_epoch: 2, slots: 16, slot_ms: 2000, deadline_ms: 1980, " +
			"ethereum_times: false, proposal_share: 0, network: {rtt_ms: [[60]]}}",
		Allow: mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		n.Pool.Do(refreshAll)
		n.RunTo(15)
		for i, o := range n.Operators(1, 2, 3, 4) {
			if len(o.Shares().Replaced()) > 0 {
				n.T.Errorf("operator %d has kept its old share", i+1)
			}
		}
	})
}

// "A member that is back from such a backup signs with its old share until a peer tells it of the change."
// Operator 3 runs throughout, and tells the others at once. Nobody lies.
func TestOldSharesStopOnceAPeerTellsOfALaterGeneration(t *testing.T) {
	t.Parallel()
	for name, refreshed := range map[string]bool{"moved": false, "moved and refreshed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{
				Scenario:  "{operators: 7, slots_per_epoch: 4, slots: 56, proposal_share: 0.5}",
				Committee: []uint32{1, 2, 3, 4},
				Allow:     []audit.Rule{audit.Liveness},
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(2)
				images := map[uint32]virtual.Backup{}
				for _, id := range []uint32{1, 2, 7} {
					images[id] = n.Operator(id).BackUp()
				}
				restore := func(id uint32) {
					n.Operator(id).Kill()
					n.Operator(id).RestoreAll(images[id])
					n.Operator(id).Start()
				}
				n.Operator(4).Kill()
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{3, 5, 6, 7})
				})
				restore(7) // it loses its new shares, so the old ones are not erased

				runEpochs(n, 3)
				if refreshed {
					n.Pool.Do(refreshAll)
				}
				restore(1)
				restore(2)
				n.Operator(4).Start()

				n.RunTo(n.Now() + 1.9)
				for _, o := range n.Operators(1, 2, 4) {
					if newest := o.Shares().Validators.Get(n.Pool.Keys()[0]).Newest(); newest.Generation == 0 {
						n.T.Errorf("operator %d knows generation %d", o.ID, newest.Generation)
					}
				}
			})
		})
	}
}

// "A member that is back from such a backup signs with its old share until a peer tells it of the change."
// Operator 3 keeps its seat and runs throughout, so it tells the others at once. Nobody lies. The audit judges.
func TestOldSharesStopOnceAPeerTellsOfAnyLaterGeneration(t *testing.T) {
	t.Parallel()
	for name, refreshed := range map[string]bool{"one generation behind": false, "two generations behind": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{
				Scenario:  "{operators: 7, slots_per_epoch: 16, slots: 80, proposal_share: 0.5}",
				Committee: []uint32{1, 2, 3, 4},
				Allow:     []audit.Rule{audit.Liveness},
			}
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(2)
				restored := n.Operators(1, 2)
				images := []virtual.Backup{restored[0].BackUp(), restored[1].BackUp()}
				n.Operator(4).Kill()
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{3, 5, 6, 7})
				})

				n.RunTo(50)
				if refreshed {
					n.Pool.Do(refreshAll)
				}
				for i, o := range restored {
					o.Kill()
					o.RestoreAll(images[i])
				}
				for _, o := range n.Operators(1, 2, 4) {
					o.Start()
				}

				n.RunTo(51.9)
				for _, o := range n.Operators(1, 2, 4) {
					if o.Shares().Validators.Get(n.Pool.Keys()[0]).Newest().Generation == 0 {
						n.T.Errorf("operator %d has not been told", o.ID)
					}
				}
			})
		})
	}
}

// After `splitkey serve --stop`, or a restore of the vault alone, a member has no log of the pool, and goes on with
// its duties. It must still stop once a peer tells it of a change. Operator 3 keeps its seat, and runs throughout.
// The last change has long taken effect when the old shares come back. Nobody lies. The audit judges.
func TestAMemberThatHasStoppedServingStopsOnceAPeerTellsIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ refreshed, serves bool }{
		"control: it serves, and is two generations behind":        {true, true},
		"control: it does not serve, and is one generation behind": {false, false},
		"it does not serve, and is two generations behind":         {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := virtual.Options{
				Scenario:  "{operators: 7, slots_per_epoch: 8, slots: 96, proposal_share: 0.5}",
				Committee: []uint32{1, 2, 3, 4},
				Allow:     []audit.Rule{audit.Liveness},
			}
			var unlimited []uint32
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(2)
				restored := n.Operators(1, 2)
				images := []virtual.Backup{restored[0].BackUp(), restored[1].BackUp()}
				n.Operator(4).Kill()
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{3, 5, 6, 7})
				})
				n.RunTo(26)
				if c.refreshed {
					n.Pool.Do(refreshAll)
				}

				n.RunTo(50)
				for i, o := range restored {
					o.Kill()
					o.RestoreAll(images[i])
				}
				for _, o := range n.Operators(1, 2, 4) {
					for _, definition := range manifest.Files(filepath.Join(o.Dir, operator.PoolsDir)) {
						if !c.serves && os.Remove(definition) != nil { // which is all that `serve --stop` does
							n.T.Fatal("the definition is not removed")
						}
					}
					o.Start()
				}

				n.RunTo(95)
				for _, o := range n.Operators(1, 2, 4) {
					served, _, _ := o.Shares().InService()
					for _, v := range served.Validators() {
						if v.SigningLimit.Target == 0 {
							unlimited = append(unlimited, o.ID)
							break
						}
					}
				}
			})
			if len(unlimited) > 0 {
				t.Errorf("after five epochs, operators %v still have old shares with no limit", unlimited)
			}
		})
	}
}

// Member 1 stands still with its memory, as a snapshot does, once a block has a move. Its twin carries on, hands over,
// and ends. The snapshot then resumes with no limit, beside two members from older images. The execution nodes of all
// three have gone back with them, and all who know better are off.
func TestAResumedSnapshotAndTwoOldImagesDoNotSignBesideTheirSuccessors(t *testing.T) {
	t.Parallel()
	const taken, resumed = 8, 32
	options := virtual.Options{
		Scenario: fmt.Sprintf("{operators: 8, validators: 1, slots_per_epoch: 4, slots: 56, proposal_share: 0.5, "+
			"events: [{at: %d, for: %d, who: {ids: [1]}, do: twin}]}", taken, resumed-taken-1),
		Committee: firstFour, Allow: mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(1)
		restore := takeImages(n, 2, 3)
		first := n.Pool.DieAtSwitch(moveTo(n, 5, 6, 7, 8))
		n.RunTo(taken - 0.01)
		n.Operator(1).Pause()
		n.RunTo(resumed)
		expectVotes(n, true, first+1, n.Epoch(), 0)
		expectLimits(n, 0, 1)

		killAll(n, 2, 3, 4, 5, 6, 7, 8)
		restore()
		from := n.Epoch()
		for _, o := range n.Operators(1, 2, 3) {
			n.Ledger.SetFault(o.ID, ledger.Fault{StuckAt: n.Slot(1)})
		}
		n.Operator(1).Resume()
		startAll(n, 2, 3)
		runEpochs(n, 5)
		expectVotes(n, false, from, n.Epoch(), 0)
	})
}
