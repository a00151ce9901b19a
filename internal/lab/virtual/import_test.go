package virtual_test

import (
	"context"
	"crypto/rand"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// An owner who is told that an import has failed goes back to the old client. So either the committee must not sign,
// or the command must say that it may. Its set-up is in secondimport_test.go.
func TestAnImportThatFailsSignsNothingOrSaysSo(t *testing.T) {
	t.Parallel()
	for _, step := range []string{keyapi.Store.Name, keyapi.Commit.Name} {
		t.Run("one member dies before the step "+step, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, oneImport(), func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				oneDies := func(id cluster.OperatorID) error {
					if id == 4 && n.Operator(4).Running() {
						n.Operator(4).Kill()
					}
					return nil
				}
				outcome, err := n.Pool.Try(virtual.Before(step, oneDies, importWith(secret, duty.Watermark{})))
				if err != nil {
					n.T.Fatal(err)
				}
				n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
					count, err := p.Discard(ctx)
					n.T.Logf("pool discard: gave up what was planned for %d validators", count)
					return nil, err
				})

				n.RunTo(56)
				warned := outcome.Done > 0 || strings.Contains(outcome.String(), "may sign")
				if votes := votesOfTheImport(n); len(votes) > 0 && !warned {
					n.T.Errorf("the committee votes with the key from epoch %d on, and the import said only:\n%v%v",
						votes[0].Target.Epoch, outcome, outcome.Err())
				}
			})
		})
	}
}

// The backups and the pool's folder are from the moment before the import's certificate. The key has been refreshed since.
func TestAnImportedKeySignsAgainFromItsFirstShares(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string][]uint32{"all hold theirs": {1, 2, 3, 4}, "one has a later one": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := oneImport()
			options.Scenario = "{validators: 1, slots_per_epoch: 4, slots: 120, proposal_share: 0}"
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				importKey := importWith(keyOnTheChain(n), duty.Watermark{})
				older := n.Pool.Copy()
				n.Pool.DieAtSwitch(importKey)
				var backups []virtual.Backup
				for _, o := range n.Operators(restored...) {
					backups = append(backups, o.BackUp())
				}
				n.Pool.Do(importKey)
				n.RunTo(n.Now() + 20)
				n.Pool.Do(refreshAll)
				n.RunTo(n.Now() + 8)
				killAll(n, restored...)
				for i, o := range n.Operators(restored...) {
					o.RestoreAll(backups[i])
				}
				startAll(n, restored...)
				n.RunTo(n.Now() + 2)
				before := len(votesOfTheImport(n))

				runEpochs(n, 3)
				if len(votesOfTheImport(n)) != before {
					n.T.Fatal("the first shares sign")
				}
				try(n, older, importKey) // that deals nothing, since the first shares can
				older.Do(resume)
				n.RunTo(n.Now() + 16)
				if len(votesOfTheImport(n)) == before {
					n.T.Error("the key never signs again")
				}
			})
		})
	}
}

// `pool import` says so. The check needs a block of the first epoch, so a vote that is due as that begins comes too soon.
func TestAnImportedKeyFirstVotesInItsFirstEpochOrTheNext(t *testing.T) {
	t.Parallel()
	t.Run("it is active", func(t *testing.T) { checkFirstVotes(t, 12.7) })
	t.Run("it is still pending", func(t *testing.T) { checkFirstVotes(t, 0.8) })
}

func checkFirstVotes(t *testing.T, importAt float64) {
	t.Parallel()
	options := oneImport()
	options.Scenario = "{validators: 12, slots_per_epoch: 4, slots: 56, proposal_share: 0}" // for room
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		var keys []coordinator.WholeKey
		for range 12 {
			keys = append(keys, coordinator.WholeKey{Secret: keyOnTheChain(n)})
		}
		active := n.Epoch() + chain.Lookahead
		n.RunTo(importAt)
		var first duty.Epoch
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			outcome, err := p.Import(ctx, keys, 4, 0, planner.ValidatorOptions{})
			if err == nil {
				first = max(outcome.Epoch, active+sharedb.DoppelgangerEpochs)
			}
			return outcome, err
		})
		n.RunTo(44)
		began := map[duty.ValidatorIndex]duty.Attestation{}
		err := record.Submissions.Each(n.Dir, func(s record.Submission) {
			vote, isVote := s.Message.(duty.Attestation)
			if _, has := began[s.Validator]; isVote && s.Validator >= 12 && !has {
				began[s.Validator] = vote
			}
		})
		if err != nil || len(began) != len(keys) {
			n.T.Fatalf("%d of %d keys vote: %v", len(began), len(keys), err)
		}
		for v, vote := range began {
			n.T.Logf("validator %d first votes in slot %d, of epoch %d", v, vote.Slot, vote.Target.Epoch)
			if epoch := vote.Target.Epoch; epoch != first && epoch != first+1 {
				n.T.Errorf("validator %d begins in epoch %d, want %d or the next", v, epoch, first)
			}
		}
	})
}

// slashingImport does what `splitkey slashing import` does. Keep it in step with that command.
func slashingImport(n *virtual.Network, o *virtual.Operator, key tbls.PublicKey, history duty.Watermark) {
	db := must(operator.OpenShareDB(o.Dir, passwordOf(o)))
	if _, err := operator.ImportHistory(o.Dir, db, map[tbls.PublicKey]duty.Watermark{key: history}); err != nil {
		n.T.Fatal(err)
	}
}

// A key's history turns up after its import, and has a vote whose target is twenty epochs on. Every member runs
// `splitkey slashing import`, which "cannot be undone". "An old data/ folder, or none, is safe."
// The set-up is in secondimport_test.go.
func TestAnImportedHistoryOutlivesTheStore(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string][]uint32{"control: no store is lost": {}, "three stores are lost in turn": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, oneImport(), func(n *virtual.Network) {
				n.RunTo(0.7)
				secret := keyOnTheChain(n)
				lastVote := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 20}
				n.Pool.Do(importWith(secret, duty.Watermark{}))
				n.RunTo(13.5) // the members know its index
				for _, o := range n.Operators() {
					o.Kill()
					slashingImport(n, o, secret.PublicKey(), duty.Watermark{Source: lastVote.Source, Target: lastVote.Target + 1})
					o.Start()
				}
				for i, id := range lost {
					n.RunTo(24.5 + 4*float64(i))
					o := n.Operator(id)
					o.Kill()
					o.EmptyStore()
					o.Start()
				}

				n.RunTo(56)
				if votes := votesOfTheImport(n); len(votes) > 0 {
					n.T.Errorf("the history's vote (source %d, target %d) surrounds the committee's (source %d, target %d)",
						lastVote.Source, lastVote.Target, votes[0].Source.Epoch, votes[0].Target.Epoch)
				}
			})
		})
	}
}

// The key's former client has voted since its history was exported, and until the check began. No node tells the source.
func TestAnImportedKeyTakesItsLowestSourceFromItsBlock(t *testing.T) {
	t.Parallel()
	for name, hasHistory := range map[string]bool{"no history": false, "an old history": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: "{slots_per_epoch: 4, slots: 14}"}, func(n *virtual.Network) {
				n.RunTo(0.7)
				n.Pool.Node.Use(virtual.Edit("/finality_checkpoints", func(answer virtual.Object) {
					addTo(dataOf(answer)["current_justified"].(virtual.Object), "epoch", -500)
				}))
				secret := must(tbls.GenerateKey(rand.Reader))
				var history duty.Watermark
				if hasHistory {
					history = duty.Watermark{Source: n.Epoch() - 6, Target: n.Epoch() - 5}
				}
				n.Pool.Do(importWith(secret, history))

				shares := n.Operator(1).Shares()
				v := shares.Validators.Get(secret.PublicKey())
				unseen := v.Current().Doppelganger.Epoch - 1 // the last epoch in which the check cannot see a vote
				if low := shares.Describe(v, 0).LowWatermark; low.Source < unseen-1 {
					n.T.Errorf("the former client may vote in epoch %d, and the low watermark is %+v", unseen, low)
				}
			})
		})
	}
}
