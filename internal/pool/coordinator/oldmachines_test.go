package coordinator_test

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// imageMachines returns a function that leaves some operators off, with the vaults and logs that they have now.
func (w *world) imageMachines(operators ...id) (restore func()) {
	synctest.Wait() // so that no file is being replaced
	var restores []func()
	for _, m := range operators {
		n, logs := w.nodes[m], w.TempDir()
		vault := n.disk.Durable()
		w.ok(os.CopyFS(logs, os.DirFS(n.folder)))
		restores = append(restores, func() {
			n.kill()
			n.last.running.Wait()
			n.disk, n.folder = vault, logs
		})
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

// onlyRun has just these operators run.
func (w *world) onlyRun(operators ...id) {
	for m, n := range w.nodes {
		if !slices.Contains(operators, m) {
			n.kill()
		}
	}
	for _, m := range operators {
		if w.nodes[m].current() == nil {
			w.nodes[m].start()
		}
	}
}

func (w *world) importAt(ctx context.Context, keys []coordinator.WholeKey, members []id) (*report.Outcome, error) {
	ctx, giveUp := context.WithTimeout(ctx, 20*epochLength)
	defer giveUp()
	return w.pool.Import(ctx, keys, len(members), 0, planner.ValidatorOptions{Committee: members})
}

// A key is imported. Then its members are out of reach, and every other operator, the pool's whole folder and the
// guardian's key are from before. So nothing in reach but the chain knows of the import. The owner imports the key
// again, to other members.
func TestOldMachinesAndAnOldFolderLetNoSecondCommitteeIn(t *testing.T) {
	first, second := []id{5, 6, 7, 8}, []id{9, 10, 11, 12}
	restored := slices.Concat(four, second)
	stuck := func(before duty.Slot) ledger.Fault { return ledger.Fault{StuckAt: before} }
	deadFork := func(before duty.Slot) ledger.Fault { return ledger.Fault{ForkAfter: before, Sparse: true} }
	lying := func(before duty.Slot) ledger.Fault { return ledger.Fault{ForkAfter: before, Finalizes: true} }
	expired := func(duty.Slot) ledger.Fault { return ledger.Fault{NoHistory: true} }
	all := append([]id{poolsNode}, restored...)
	for name, c := range map[string]struct {
		nodes []id
		fault func(before duty.Slot) ledger.Fault
	}{
		"the nodes are sound":                {},
		"the operators' nodes go back too":   {restored, stuck},
		"the pool's node goes back too":      {[]id{poolsNode}, stuck},
		"all nodes go back too":              {all, stuck},
		"all nodes follow a dead fork":       {all, deadFork},
		"the pool's node and two others lie": {[]id{poolsNode, 9, 10}, lying},
		"all nodes have let the records go":  {all, expired},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 12, func(w *world) {
				keys := wholeKeys(1)
				w.pass(1)
				before, restore, guardian := w.slot(), w.imageMachines(restored...), must(os.ReadFile(w.path("guardian")))
				w.takeImage()
				w.onlyRun(slices.Concat(four[:3], first)...)
				w.done(w.importAt(w.Context(), keys, first))

				restore()
				for _, node := range c.nodes {
					w.ledger.SetFault(uint32(node), c.fault(before))
				}
				w.onlyRun(restored...)
				w.ok(os.WriteFile(w.path("guardian"), guardian, 0o600))
				w.restoreImage()
				if o, err := w.importAt(w.Context(), keys, second); err != nil || o.Err() != nil {
					w.Logf("the second import: %v %v", err, o) // a refusal will do
				}

				for _, node := range c.nodes {
					w.ledger.SetFault(uint32(node), ledger.Fault{})
				}
				w.onlyRun(w.everyone()...)
				w.pass(6)
				key := keys[0].Secret.PublicKey()
				w.oneCommittee(key)
				for _, m := range second {
					if len(w.nodes[m].shares(key)) > 0 {
						w.Errorf("operator %d has a share", m)
					}
				}
			})
		})
	}
}

// Two first imports of one key, to different members, each get into a block. A reorg drops the earlier one. Its members
// are images from before that reorg, and their nodes stay on its branch. Two of those nodes even call it final.
func TestMembersThatRememberADroppedImportAreNoSecondCommittee(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys, other := wholeKeys(1), w.open(w.copyFolder("second", folder.KeyFile))
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.importAt(ctx, keys, four) })
		key, records := w.theValidator().PublicKey, w.laneLength()
		restore := w.imageMachines(four...)
		if w.ledger.Reorg(2, true); w.laneLength() >= records {
			w.Fatal("the reorg has dropped nothing")
		}
		w.pool = other
		must(w.pool.Discard(w.Context()))
		w.done(w.importAt(w.Context(), keys, lastFour))

		restore()
		for _, m := range four {
			w.ledger.SetFault(uint32(m), ledger.Fault{ForkAfter: w.ledger.LastReorg(), Dropped: true, Finalizes: m <= 2})
		}
		w.onlyRun(four...)
		w.pass(8)
		for _, m := range four[2:] {
			if _, has := w.nodes[m].stored().Validators.Find(key); has {
				w.Errorf("operator %d has a certificate of the dropped import", m)
			}
		}
	})
}

// Two moves of one generation each get into a block, and a reorg drops the earlier one. All members hand over to the later
// one. They then go back to images from before the reorg, and so forget that. Their nodes stay on the dropped branch,
// and two of those call it final.
func TestMembersThatForgetTheirHandoverGiveNoSecondOne(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		old := w.create(four)[0]
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.Replace(ctx, 4, 5) })
		dropped := w.theValidator().Generation(1).Sharing
		restore := w.imageMachines(1, 2, 3, 4, 5)
		w.ledger.Reorg(2*slotsPerEpoch, true)
		w.done(w.pool.Replace(w.Context(), 3, 6))
		if w.theValidator().Generation(1).Sharing == dropped {
			w.Fatal("the reorg has dropped nothing")
		}

		restore()
		for m := range uint32(5) {
			w.ledger.SetFault(m+1, ledger.Fault{ForkAfter: w.ledger.LastReorg(), Dropped: true, Finalizes: m < 2 || m == 4})
		}
		w.onlyRun(1, 2, 3, 4, 5)
		w.pass(8)
		if _, err := w.nodes[1].current().Logs.Final(old.Pool).Find(new(w.nodes[1].stored().Pending[dropped].Sharing)); err != nil {
			w.Fatal(errors.Join(errors.New("the lying node has not deceived its operator"), err))
		}
		for _, m := range four {
			if _, stored := w.nodes[m].stored().Limit(sharedb.NameOf(&old.Sharing)); stored {
				w.Errorf("operator %d has handed one generation over to two successors", m)
			}
		}
	})
}

// Member 1 is back from before a second import, with its node. So it has no share of that, and can read no switch.
func TestAResumptionReachesAMemberThatHasOnlyAnEarlierImport(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		before, restore := w.slot(), w.imageMachines(1)
		w.setChecks(sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected}, four...)
		w.done(w.importKeys(keys))
		restore()
		w.ledger.SetFault(1, ledger.Fault{StuckAt: before})
		w.onlyRun(four...)
		w.equal("those that the command names", blamed(w.done(w.pool.Resume(w.Context()))), []id{1})
	})
}

// cutShort leaves a folder as the earlier release does, if it logs only the first of some policies.
// It returns the record that then migrates the pool.
func (w *world) cutShort(fixture released.Fixture, policies ...poollog.PoolPolicy) anchor.Append {
	f := must(folder.Open(w.Context(), fixture.Path("pool"), folder.Access{Password: released.Password}))
	guardian := must(folder.LoadGuardianKey(fixture.Path("guardian", "guardian.vault"), released.GuardianPassword))
	entries := must(f.Store.OldEntries())
	state := must(poollog.Fold(f.Definition, entries))
	opening := &mandate.OpenLane{HotKey: mandate.Ed25519(state.HotKey.Key), Lineage: poollog.Lineage(entries)}
	decide := func(m poollog.Mandate) {
		decided := poollog.Decided{Entry: oldlog.Next(state, poollog.Change{Mandate: &m})}
		for _, witness := range state.Witnesses.IDs() {
			identity := must(operator.OpenShareDB(fixture.Path(state.Operators[witness].Name), released.Password)).Contents().Identity
			decided.Quorum.Votes = append(decided.Quorum.Votes, poollog.SignVote(witness, identity, poollog.Commit, 0, decided.Digest()))
			end := mandate.SignedEnd{Witness: witness, Signature: poollog.SignEnd(identity, decided.Digest())}
			opening.End, opening.Witnesses = decided.Digest(), append(opening.Witnesses, end)
		}
		entries = append(entries, decided)
		state = must(poollog.Fold(f.Definition, entries))
	}
	var series []poollog.Mandate
	name := hmac.New(sha256.New, f.HotKey())
	name.Write([]byte("splitkey unfinished policy"))
	for i := range policies {
		m := *oldlog.Mandate(state, poollog.Order{Policy: &policies[i]}, guardian)
		if i > 0 {
			m.Previous, m.Signatures = series[i-1].Digest(), nil
			m.Sign(guardian)
		}
		digest := m.Digest()
		name.Write(digest[:])
		series = append(series, m)
	}
	w.ok(manifest.Save(f.Path("unfinished-policy", fmt.Sprintf("%x.json", name.Sum(nil))), poollog.MandateFile{Mandates: series}))
	decide(series[0])
	w.ok(f.Store.SaveOldEntries(entries))
	w.ok(f.Close())
	return oldlog.Seal((&oldlog.Pool{State: state, Entries: entries}).Lane(), opening, guardian)
}

func TestAScheduleThatIsOwedFromBeforeTheMigrationIsBroughtBack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const later = 100_000
		w, fixture, scheduled := &world{T: t}, released.Unpack(t, "943b0e31"), duty.Address{3}
		time.Sleep(time.Until(fixture.ChainStart.Add(5 * time.Minute)))
		opening := w.cutShort(fixture,
			poollog.PoolPolicy{From: fixture.Seen.Epoch, Policy: manifest.Policy{FeeRecipient: duty.Address{2}}},
			poollog.PoolPolicy{From: later, Policy: manifest.Policy{FeeRecipient: scheduled}})

		p := must(coordinator.Open(fixture.Path("pool"), released.Password))
		defer func() { w.ok(p.Close()) }()
		w.ok(p.UnlockGuardian(fixture.Path("guardian", "guardian.vault"), released.GuardianPassword))
		chain, spec := ledger.New(ledger.Config{}), must(p.ChainSpec())
		chain.Begin(spec, ledger.Steady(spec))
		chain.Submit(opening.Call())
		time.Sleep(time.Minute)
		p.Execution = chain.Connect(t.Context(), poolsNode)
		w.ok(errorOf(p.SetPolicy(t.Context(), 0, newGraffiti)))
		w.equal("the later policy", p.State().PolicyAt(manifest.Digest{}, later).FeeRecipient, scheduled)
	})
}
