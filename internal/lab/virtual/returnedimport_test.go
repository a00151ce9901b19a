//go:build unported

package virtual_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// withFarWitnesses imports a key once to 1 to 4, under the witnesses 5 to 8.
func withFarWitnesses(t *testing.T, test func(*twoImports)) { withFarWitnessesFor(t, 56, test) }

func withFarWitnessesFor(t *testing.T, slots int, test func(*twoImports)) {
	farWitnesses{slots: slots}.run(t, test)
}

type farWitnesses struct {
	slots     int
	beside    int  // further validators of the committee
	oneIsAway bool // a ninth operator, which is neither member nor witness, is down throughout
}

func (shape farWitnesses) run(t *testing.T, test func(*twoImports)) {
	operators := 8
	if shape.oneIsAway {
		operators++
	}
	options := oneImport()
	options.Scenario = fmt.Sprintf("{operators: %d, validators: %d, slots_per_epoch: 4, slots: %d, proposal_share: 0}",
		operators, 1+shape.beside, shape.slots)
	options.Committee = firstFour
	virtual.Run(t, options, func(n *virtual.Network) {
		nameWitnesses(n)
		n.RunTo(0.7)
		if shape.oneIsAway {
			killAll(n, 9)
		}
		k := &twoImports{Network: n, secret: keyOnTheChain(n)}
		k.history = duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 40}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			k.before = p.State().Height
			members := planner.ValidatorOptions{Committee: []cluster.OperatorID{1, 2, 3, 4}}
			return p.Import(ctx, []coordinator.WholeKey{{Secret: k.secret}}, 4, 0, members)
		})
		n.RunTo(n.Now() + 1)
		k.older = n.Pool.Copy()
		test(k)
	})
}

// interruptSecondImport has the command lose the members as it logs the history. The witnesses then die.
func (k *twoImports) interruptSecondImport() {
	var voting atomic.Bool
	begin := func(cluster.OperatorID) error { voting.Store(true); return nil }
	cut := func(id cluster.OperatorID) error {
		if voting.Load() && id <= 4 {
			return errors.New("the pool's link is down")
		}
		return nil
	}
	second := virtual.Before(keyapi.PrepareEntry.Name, begin, importWith(k.secret, k.history))
	if try(k.Network, k.Pool, virtual.Before(keyapi.Offer.Name, cut, virtual.Before(keyapi.Commit.Name, cut, second))) {
		k.T.Fatal("the import was not interrupted")
	}
	killAll(k.Network, 5, 6, 7, 8)
}

// forgetSecondImport has the members go back to before it, once the witnesses have died.
func (k *twoImports) forgetSecondImport() {
	restore := takeImages(k.Network, 1, 2, 3, 4)
	k.Pool.Do(importWith(k.secret, k.history))
	killAll(k.Network, 1, 2, 3, 4, 5, 6, 7, 8)
	restore()
	startAll(k.Network, 1, 2, 3, 4)
}

func TestRunningMembersEndNoCheckWhileOnlyDeadWitnessesHaveAFullerImport(t *testing.T) {
	t.Parallel()
	withFarWitnesses(t, func(k *twoImports) {
		k.interruptSecondImport()
		k.RunTo(k.Now() + 24)
		k.keepsHistory()
	})
}

func TestACheckEndsOnceEnoughWitnessesAreBack(t *testing.T) {
	t.Parallel()
	withFarWitnesses(t, func(k *twoImports) {
		killAll(k.Network, 5, 6)
		k.RunTo(k.Now() + 24)
		if len(votesOfTheImport(k.Network)) > 0 {
			k.T.Fatal("the key signs, although only two witnesses can have answered")
		}
		startAll(k.Network, 5)
		k.RunTo(k.Now() + 16)
		if len(votesOfTheImport(k.Network)) == 0 {
			k.T.Error("the key never signs")
		}
	})
}

// Only the dead witnesses have the second import. A takeover drops both, and the first comes back.
func TestAnImportThatHasComeBackEndsNoCheckBesideAnUnseenHistory(t *testing.T) {
	t.Parallel()
	for name, importAgain := range map[string]func(*twoImports){
		"the second import was interrupted": (*twoImports).interruptSecondImport,
		"the members were restored":         (*twoImports).forgetSecondImport,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withFarWitnesses(t, func(k *twoImports) {
				importAgain(k)
				k.RunTo(k.Now() + 1)
				k.older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{
						Keep: &k.before, Witnesses: []cluster.OperatorID{1, 2, 3, 4},
						Cost: vault.Light, Confirm: func([]poollog.Decided) error { return nil },
					})
					return nil, err
				})
				k.older.Do(applyDropped)
				k.RunTo(k.Now() + 24)
				k.keepsHistory()
				_, _ = k.older.Try(refreshAll) // a refusal would do
				k.RunTo(k.Now() + 12)
				k.keepsHistory()
			})
		})
	}
}

// Nothing tells the members that no fuller import was dropped with theirs.
func TestAnImportThatHasComeBackSignsOnceItIsImportedAgain(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		k := &twoImports{Network: n, secret: keyOnTheChain(n), older: n.Pool}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			k.before = p.State().Height
			return importWith(k.secret, duty.Watermark{})(ctx, p)
		})
		k.takeOver(k.before)
		n.Pool.Do(applyDropped)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			summary, err := p.Summary(ctx)
			if err == nil && summary.Validators[1].Needs != report.NeedsImport {
				n.T.Errorf("the key needs %q", summary.Validators[1].Needs)
			}
			return nil, err
		})
		n.Pool.Do(importWith(k.secret, duty.Watermark{})) // in the same epoch, so it would choose the same watermark
		n.RunTo(n.Now() + 24)
		if len(votesOfTheImport(n)) == 0 {
			n.T.Error("the key never signs")
		}
	})
}
