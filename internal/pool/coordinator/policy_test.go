package coordinator_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/settings"
)

func TestAChangeOfPolicyLeavesTheRestOnItsSchedule(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		present, scheduled := duty.Address{2}, duty.Address{3}
		payTo := func(from duty.Epoch, to duty.Address) duty.Epoch {
			return must(w.pool.SetPolicy(w.Context(), from, func(p *manifest.Policy) { p.FeeRecipient = to }))
		}
		expect := func(epoch duty.Epoch, to duty.Address) {
			w.Helper()
			if got := w.pool.State().PolicyAt(manifest.Digest{}, epoch); got.FeeRecipient != to || got.Graffiti != "new" {
				w.Errorf("in epoch %d the fees go to %v, with the graffiti %q", epoch, got.FeeRecipient, got.Graffiti)
			}
		}

		payTo(later, scheduled)
		soon := must(w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.Graffiti = "new" }))
		expect(soon, present)
		expect(later, scheduled)

		payTo(0, present) // this calls the scheduled change off
		expect(later, present)

		payTo(later, scheduled)
		expect(payTo(0, scheduled), scheduled)
		expect(w.epoch()+poolstate.Lead, scheduled)
	})
}

// A change of the graffiti takes two mandates here. The first ends the scheduled policy, and the second brings it back.
func TestAChangeOfPolicyThatIsCutShortLosesNoSchedule(t *testing.T) {
	const later = 100_000
	scheduled := duty.Address{3}
	for name, c := range map[string]struct {
		between func(*world, context.CancelFunc)
		fails   string
	}{
		"another copy orders something else": {between: func(w *world, _ context.CancelFunc) {
			w.ok(w.order(mandate.Order{Vouch: &mandate.Vouch{Epoch: w.epoch()}}))
		}},
		"the command dies": {func(_ *world, interrupt context.CancelFunc) { interrupt() }, "canceled"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
				if err := w.changeGraffitiAround(c.between); c.fails == "" {
					w.ok(err)
				} else {
					w.refused(c.fails, err)
					w.reopen()
					must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
				}
				got := w.pool.State().PolicyAt(manifest.Digest{}, later)
				if got.FeeRecipient != scheduled || got.Graffiti != "new" {
					w.Errorf("the fees will go to %v, with the graffiti %q", got.FeeRecipient, got.Graffiti)
				}
			})
		})
	}
}

func TestAnOverduePolicyThatIsOwedComesBeforeALaterChange(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), w.epoch()+12, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
		w.pass(12)
		must(w.pool.SetPolicy(w.Context(), 1000, func(p *manifest.Policy) { p.Graffiti = "later" }))
		for epoch, graffiti := range map[duty.Epoch]string{w.epoch() + poolstate.Lead: "new", 1000: "later"} {
			if got := w.pool.State().PolicyAt(manifest.Digest{}, epoch); got.FeeRecipient != scheduled || got.Graffiti != graffiti {
				w.Errorf("in epoch %d the fees go to %v, with the graffiti %q", epoch, got.FeeRecipient, got.Graffiti)
			}
		}
	})
}

func TestAChangeOfPolicyThatARivalsCutsShortSaysSo(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		must(w.pool.SetPolicy(w.Context(), 100_000, func(p *manifest.Policy) { p.FeeRecipient = duty.Address{3} }))
		err := w.changeGraffitiAround(func(w *world, _ context.CancelFunc) {
			rivals := mandate.PoolPolicy{From: 50, Policy: w.pool.Definition().Policy}
			w.ok(w.order(mandate.Order{Policy: &rivals}))
		})
		w.refused("due in epoch 100000", err)
		must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
	})
}

func newGraffiti(p *manifest.Policy) { p.Graffiti = "new" }

// changeGraffitiAround does something before the second mandate of a change.
func (w *world) changeGraffitiAround(between func(*world, context.CancelFunc)) error {
	ctx, interrupt := context.WithCancel(w.Context())
	defer interrupt()
	var once sync.Once
	w.pool.Progress = func(step string, done, _ int) {
		if step == "sending the transactions" && done == 1 {
			once.Do(func() {
				time.Sleep(slotLength) // for the first one's block
				between(w, interrupt)
			})
		}
	}
	_, err := w.pool.SetPolicy(ctx, 0, newGraffiti)
	return err
}

// The log once had a policy scheduled for the epoch of an abandoned draft, and the guardian has called it off.
func TestAPlantedDraftForAnEpochThatWasCalledOffIsNotBroughtBack(t *testing.T) {
	wrong, right := duty.Address{6}, duty.Address{7}
	for name, c := range map[string]struct{ scheduled, drafted duty.Address }{
		"its fee recipient": {wrong, wrong},
		"its gas limit":     {wrong, right},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				policy := func(from duty.Epoch, to duty.Address, gas uint64) *mandatefile.File {
					p := mandate.PoolPolicy{From: from, Policy: w.pool.Definition().Policy}
					p.Policy.FeeRecipient, p.Policy.GasLimit = to, gas
					return w.signed(mandate.Order{Policy: &p})
				}
				w.ok(w.pool.Apply(w.Context(), policy(60, c.scheduled, 30_000_000)))
				inForce := policy(50, right, 30_000_000)
				w.ok(w.pool.Apply(w.Context(), inForce))
				abandoned := policy(60, c.drafted, 20_000_000)
				w.create(four)
				if w.pool.Apply(w.Context(), abandoned) == nil {
					w.Fatal("the abandoned draft can still be applied")
				}
				planted := mandatefile.File{Mandates: append(inForce.Mandates, abandoned.Mandates...)}
				w.ok(manifest.Save(w.path("pool", "unfinished-policy", "0.json"), planted))
				_, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti)
				if got := w.pool.State().PolicyAt(manifest.Digest{}, 100); got.FeeRecipient != right || got.GasLimit != 30_000_000 {
					w.Errorf("after a change of the graffiti (%v), the fees will go to %v, with the gas limit %d",
						err, got.FeeRecipient, got.GasLimit)
				}
			})
		})
	}
}

func TestAChangeOfPolicyThatIsCutShortTwiceLosesNoScheduleSilently(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		for range 2 {
			w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
			w.reopen()
			w.pass(1)
		}
		_, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti)
		t.Log(err)
		if w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient != scheduled {
			w.refused("due in epoch 100000", err)
		}
	})
}

// The guardian once signed a policy, which lost its turn and can never enter the log. Somebody who can write the folder
// puts it behind the policy in force, as if it were the rest of an unfinished change.
func TestAPlantedSeriesBringsNoAbandonedPolicyBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		policy := func(from duty.Epoch, to duty.Address) mandate.Order {
			p := mandate.PoolPolicy{From: from, Policy: w.pool.Definition().Policy}
			p.Policy.FeeRecipient = to
			return mandate.Order{Policy: &p}
		}
		wrong, right := duty.Address{6}, duty.Address{7}
		abandoned := w.signed(policy(60, wrong))
		inForce := w.signed(policy(50, right))
		w.ok(w.pool.Apply(w.Context(), inForce))
		planted := mandatefile.File{Mandates: append(inForce.Mandates, abandoned.Mandates...)}
		w.ok(manifest.Save(w.path("pool", "unfinished-policy", "0.json"), planted))

		_, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti)
		if got := w.pool.State().PolicyAt(manifest.Digest{}, 100).FeeRecipient; got != right {
			w.Errorf("after a change of the graffiti (%v), the fees will go to %v", err, got)
		}
	})
}

// Any mandate that is drafted after a policy names it, so the two follow each other without being a series.
func TestAPlantedDraftThatFollowsThePolicyInForceIsNotBroughtBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		policy := func(from duty.Epoch, to duty.Address) mandate.Order {
			p := mandate.PoolPolicy{From: from, Policy: w.pool.Definition().Policy}
			p.Policy.FeeRecipient = to
			return mandate.Order{Policy: &p}
		}
		wrong, right := duty.Address{6}, duty.Address{7}
		inForce := w.signed(policy(50, right))
		w.ok(w.pool.Apply(w.Context(), inForce))
		abandoned := w.signed(policy(60, wrong))
		w.create(four)
		t.Logf("apply of the abandoned: %v", w.pool.Apply(w.Context(), abandoned))
		planted := mandatefile.File{Mandates: append(inForce.Mandates, abandoned.Mandates...)}
		w.ok(manifest.Save(w.path("pool", "unfinished-policy", "0.json"), planted))
		_, err := w.pool.SetPolicy(w.Context(), 0, newGraffiti)
		if got := w.pool.State().PolicyAt(manifest.Digest{}, 100).FeeRecipient; got != right {
			w.Errorf("after a change of the graffiti (%v), the fees will go to %v", err, got)
		}
	})
}

// Somebody without a key copies a true series, and puts it back once its schedule has been called off.
func TestASeriesThatIsPutBackBringsNoCalledOffPolicyBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		right, wrong := w.pool.Definition().Policy.FeeRecipient, duty.Address{6}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = wrong }))
		w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
		w.reopen()
		folder, copied := w.path("pool", "unfinished-policy"), w.path("copied")
		w.ok(os.CopyFS(copied, os.DirFS(folder)))

		must(w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.FeeRecipient = right }))
		if w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient != right {
			w.Fatal("the schedule is still there")
		}
		w.ok(os.CopyFS(folder, os.DirFS(copied)))
		_, err := w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.GasLimit = 20_000_000 })
		if w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient != right {
			w.Errorf("after a change of the gas limit (%v), the fees will go to the recipient that was called off", err)
		}
	})
}

// A folder that does not know what is owed drafts a policy, which is applied in the folder that does.
func TestApplyingAPolicyForgetsNoOwedScheduleSilently(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
		w.reopen()
		drafted := mandate.PoolPolicy{From: 50, Policy: w.pool.State().PolicyAt(manifest.Digest{}, 50)}
		drafted.Policy.GasLimit = 20_000_000
		err := w.pool.Apply(w.Context(), w.signed(mandate.Order{Policy: &drafted}))
		owed, _, unread := w.pool.OwedPolicies()
		w.ok(unread)
		if err == nil && len(owed) == 0 && w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient != scheduled {
			w.Error("the scheduled fee recipient is forgotten, with no error")
		}
	})
}

// The draft from another folder is a series too, and is cut short as well.
func TestASecondUnfinishedSeriesHidesNothingThatTheFirstOwes(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = duty.Address{3} }))
		w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
		w.reopen()
		first := mandate.PoolPolicy{From: 50, Policy: w.pool.State().PolicyAt(manifest.Digest{}, 50)}
		second := mandate.PoolPolicy{From: 60, Policy: first.Policy}
		second.Policy.GasLimit = 20_000_000
		ctx, interrupt := context.WithCancel(w.Context())
		defer interrupt()
		w.pool.Progress = func(step string, done, _ int) {
			if step == "sending the transactions" && done == 1 {
				interrupt()
			}
		}
		drafts := w.signed(mandate.Order{Policy: &first}, mandate.Order{Policy: &second})
		w.refused("canceled", w.pool.Apply(ctx, drafts))
		w.pass(1)
		w.reopen()
		_, err := w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.Graffiti = "third" })
		w.refused("due in epoch 100000,", err)
		w.refused("due in epoch 60,", err)
	})
}

func TestAChangeOfPolicyThatIsCutShortTwiceLosesNoSchedule(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		const later = 100_000
		scheduled := duty.Address{3}
		must(w.pool.SetPolicy(w.Context(), later, func(p *manifest.Policy) { p.FeeRecipient = scheduled }))
		for range 2 {
			w.refused("canceled", w.changeGraffitiAround(func(_ *world, interrupt context.CancelFunc) { interrupt() }))
			w.reopen()
		}
		must(w.pool.SetPolicy(w.Context(), 0, newGraffiti))
		if got := w.pool.State().PolicyAt(manifest.Digest{}, later).FeeRecipient; got != scheduled {
			w.Errorf("the fees will go to %v", got)
		}
	})
}

func TestAChangeOfOwnPolicyKeepsTheRestAndItsSchedule(t *testing.T) {
	for _, cutShort := range []bool{false, true} {
		t.Run(fmt.Sprint("cut short ", cutShort), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				ctx := w.Context()
				made := w.create(four, four)
				payTo := func(v int, from duty.Epoch, account byte) {
					must(w.pool.ChangeOwnPolicy(ctx, []tbls.PublicKey{made[v].PublicKey}, from,
						func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{account} }))
				}
				soon, later := w.epoch()+40, w.epoch()+100
				payTo(0, 0, 4)
				payTo(1, 0, 5)
				payTo(1, later, 6)
				graffiti := func(own *manifest.OwnPolicy) { own.Graffiti = "x" }
				if cutShort {
					cut, interrupt := context.WithCancel(ctx)
					w.pool.Progress = func(step string, done, _ int) {
						if step == "sending the transactions" && done == 2 { // the next one brings the schedule back
							interrupt()
						}
					}
					w.refused("canceled", errorOf(w.pool.ChangeOwnPolicy(cut, nil, soon, graffiti)))
					interrupt()
					w.pass(1)
					w.reopen()
				}
				must(w.pool.ChangeOwnPolicy(ctx, nil, soon, graffiti))

				due := func(from duty.Epoch, account byte) poolstate.OwnPolicyChange {
					return poolstate.OwnPolicyChange{From: from, Own: manifest.OwnPolicy{FeeRecipient: duty.Address{account}, Graffiti: "x"}}
				}
				for v, want := range [][]poolstate.OwnPolicyChange{{due(soon, 4)}, {due(soon, 5), due(later, 6)}} {
					if got := w.pool.State().OwnPoliciesFrom(made[v].ValidatorID, soon); !slices.Equal(got, want) {
						w.Errorf("validator %d has %v, want %v", v, got, want)
					}
				}
				if left := manifest.Files(w.path("pool", "unfinished-own-policy")); len(left) > 0 {
					w.Errorf("%v is left", left)
				}
			})
		})
	}
}

func TestAPolicyWhoseBlockComesLateIsOrderedAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ledger.Hold(true)
		time.AfterFunc(3*w.pool.State().EpochLength(), func() { w.ledger.Hold(false) })
		from, err := w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.Graffiti = "new" })
		w.ok(err)
		w.equal("graffiti", w.pool.FinalState().PolicyAt(manifest.Digest{}, from).Graffiti, "new")
	})
}

func (w *world) changesIn(file string) []settings.Change {
	d := must(settings.Compare(strings.NewReader(file), must(w.pool.Settings(w.Context()))))
	w.equal("the problems", len(d.Problems), 0)
	return d.Changes
}

func TestAFileOfSettingsTakesOneRecordAndKeepsTheSchedule(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		made, later := w.create(four, four), w.epoch()+100
		must(w.pool.ChangeOwnPolicy(w.Context(), []tbls.PublicKey{made[1].PublicKey}, later,
			func(own *manifest.OwnPolicy) { own.FeeRecipient = duty.Address{7} }))
		file := fmt.Sprintf("pubkey,fee_recipient,builders,gas_limit\n%v,,yes,40000000\n%v,%v,no,\n",
			made[0].PublicKey, made[1].PublicKey, duty.Address{7})
		before := w.laneLength()
		w.killedAt("waiting for", 1, func(ctx context.Context) {
			w.refused("", errorOf(w.pool.ApplySettings(ctx, w.changesIn(file), coordinator.SettingsEpochs{})))
		})
		w.pass(1)
		must(w.pool.ApplySettings(w.Context(), w.changesIn(file), coordinator.SettingsEpochs{}))
		w.equal("the new records", w.laneLength()-before, 1)

		state := w.pool.FinalState()
		want := state.Definition.Policy
		want.Builder = false
		w.equal("the second's policy", state.PolicyAt(made[1].ValidatorID, later-1), want)
		want.FeeRecipient = duty.Address{7}
		w.equal("its later one", state.PolicyAt(made[1].ValidatorID, later), want)
		want = state.Definition.Policy
		want.Builder, want.GasLimit = true, 40_000_000
		w.equal("the first's policy", state.PolicyAt(made[0].ValidatorID, later-1), want)
	})
}

func TestThePastStaysWithTheFormerCustomer(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		v, before := w.create(four)[0], w.laneLength()
		give := func(name string, from *duty.Epoch) []customers.Term {
			changes := w.changesIn(fmt.Sprintf("pubkey,customer\n%v,%s", v.PublicKey, name))
			must(w.pool.ApplySettings(w.Context(), changes, coordinator.SettingsEpochs{Customers: from}))
			return must(w.pool.Customers()).Terms(v.ValidatorID)
		}
		w.equal("the first", give("Acme", nil), []customers.Term{{Name: "Acme"}})
		sold := w.epoch() + 1
		w.equal("the second", give("Bel", nil), []customers.Term{{Name: "Acme"}, {From: sold, Name: "Bel"}})
		w.pass(5)
		w.equal("a correction", give("Bell", &sold), []customers.Term{{Name: "Acme"}, {From: sold, Name: "Bell"}})
		w.equal("the records", w.laneLength(), before)
	})
}
