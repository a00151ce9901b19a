package coordinator_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/api"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func delegation(validators, exits uint32) mandate.Delegation {
	return mandate.Delegation{Until: mandate.MomentOf(time.Now().Add(24 * time.Hour)), Validators: validators, Exits: exits}
}

// delegate leaves the pool with no guardian at hand.
func (w *world) delegate(terms mandate.Delegation) manifest.Key {
	key := must(w.pool.Delegate(w.Context(), terms))
	w.sendGuardianAway()
	return key
}

func (w *world) sendGuardianAway() {
	w.ok(w.pool.Close())
	w.pool = w.openOffline("pool")
}

// stealFolder returns a copy of the folder's keys.
func (w *world) stealFolder(key manifest.Key) *coordinator.Pool {
	return w.openOffline(w.copyFolder("stolen", folder.KeyFile, folder.PayerFile, folder.DelegatedKeyFile(key)))
}

func (w *world) createOnce(name string, count int) []deposit.Data {
	w.Helper()
	made, o, err := w.pool.CreateOnce(w.Context(), coordinator.Request{Name: name, Count: count})
	w.done(o, err)
	w.equal("deposits", len(made), count)
	return made
}

func lastError[A, B any](_ A, _ B, err error) error { return err }

func TestAnOfflineGuardianDelegatesAndRevokes(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 5, func(w *world) {
		ctx, terms := w.Context(), delegation(3, 2)
		terms.Operators, terms.Payees = []id{2, 3, 4, 5}, []mandate.Payee{{Withdrawal: duty.Address{1}, FeeRecipient: duty.Address{7}}}
		w.sendGuardianAway()
		granted := w.signOffline(errorOf(w.pool.Delegate(ctx, terms)))
		w.ok(w.pool.Apply(ctx, granted))
		revocation := w.signOffline(errorOf(w.pool.Revoke(ctx, nil)))
		longerDelay := w.signOffline(w.pool.SetDelay(ctx, 2*poolDelay))

		within, options, err := w.pool.WithinDelegation(3, planner.ValidatorOptions{})
		w.ok(err)
		w.ok(within.Plan(must(within.ChooseCommittees(ctx, []int{4, 4, 4}, nil)), options))
		w.done(w.pool.Create(ctx))
		made := w.deposits("pool")
		w.equal("deposits", len(made), 3)
		for _, c := range w.certificates() {
			w.equal("members", c.Members.IDs(), terms.Operators)
			w.equal("fee recipient", w.pool.State().PolicyAt(c.ValidatorID, w.epoch()).FeeRecipient, duty.Address{7})
		}

		keys := []tbls.PublicKey{made[0].PublicKey, made[1].PublicKey, made[2].PublicKey}
		records := w.laneLength()
		for range 2 {
			exits, o, err := w.pool.SignExits(ctx, keys[:2])
			w.done(o, err)
			w.equal("exits and records", []int{len(exits), w.laneLength()}, []int{2, records + 1})
		}
		beyond := lastError(w.pool.SignExits(ctx, keys[2:]))
		w.refused("only 2 exits", beyond)
		_, o, err := w.pool.SignMandatedExits(ctx, keys[2:], w.signOffline(beyond).Mandates)
		w.done(o, err)

		w.ok(w.pool.Apply(ctx, longerDelay))
		w.ok(w.openOffline(w.copyFolder("bare", folder.PayerFile)).Apply(ctx, revocation))
		w.ok(w.pool.Apply(ctx, revocation))
		w.equal("delegations", len(w.pool.Delegations()), 0)
		w.signOffline(lastError(w.pool.SignExits(ctx, keys[:1])))
		w.refused("revoked for good", w.pool.Apply(ctx, granted))
	})
}

func TestADelegationIsRenewedAndEndsWithTheHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		key := must(w.pool.Delegate(w.Context(), delegation(1, 0)))
		records := w.laneLength()
		w.equal("the repeat's key", w.delegate(delegation(1, 0)), key)
		w.equal("records", w.laneLength(), records)
		w.createOnce("a", 1)
		w.refused("0 of its 1", lastError(w.pool.CreateOnce(w.Context(), coordinator.Request{Name: "b", Count: 1})))
		w.reopen()
		w.pool = w.pool.With(coordinator.Options{Renew: true})
		w.equal("the renewal's key", w.delegate(delegation(1, 0)), key)
		w.createOnce("b", 1)

		w.reopen()
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		if w.pool.OwnDelegation() != nil || w.delegate(delegation(1, 0)) == key {
			w.Error("a key that lay beside the old hot key is in use")
		}
	})
}

func TestARequestMakesItsValidatorsOnceThroughKillsAndAnOldFolder(t *testing.T) {
	shape{operators: 5, capacity: 100}.run(t, func(w *world) {
		w.delegate(delegation(100, 0))
		var steps []string
		w.pool.Progress = func(step string, _, _ int) {
			if !slices.Contains(steps, step[:min(len(step), 18)]) {
				steps = append(steps, step[:min(len(step), 18)])
			}
		}
		w.createOnce("calm", 1)
		for i, step := range steps {
			w.killedAt(step, 1, func(ctx context.Context) {
				_ = lastError(w.pool.CreateOnce(ctx, coordinator.Request{Name: step, Count: 1}))
			})
			w.done(w.pool.Create(w.Context())) // which must leave the request's key alone
			w.sendGuardianAway()
			w.equal("deposits before the repeat", len(w.deposits("pool")), i+1)
			w.equal("a second repeat", w.createOnce(step, 1), w.createOnce(step, 1))
			w.equal("validators after a kill at "+step, w.pool.State().Count(), i+2)
		}
		w.takeImage()
		w.createOnce("forgotten", 1)
		w.restoreImage()
		w.sendGuardianAway()
		if err := lastError(w.pool.CreateOnce(w.Context(), coordinator.Request{Name: "forgotten", Count: 1})); !errors.Is(err, coordinator.ErrOrderedElsewhere) {
			w.Errorf("the old folder's repeat gives %v", err)
		}
		w.equal("validators", w.pool.State().Count(), len(steps)+2)
	})
}

func TestAFailedRequestHoldsNoOtherUp(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.delegate(delegation(4, 0))
		w.cutAt("store", nil, func() {
			if lastError(w.pool.CreateOnce(w.Context(), coordinator.Request{Name: "a", Count: 2})) == nil {
				w.Fatal("the request is done with no shares")
			}
		})
		w.nodes[5].kill()
		other := w.createOnce("b", 2)
		w.nodes[5].start()
		w.pass(1)
		w.equal("the folder's deposits", w.deposits("pool"), other)
		w.createOnce("a", 2)
		w.ok(os.RemoveAll(w.path("pool", folder.DepositsDir, "1")))
		w.refused("lacks the deposit", lastError(w.pool.CreateOnce(w.Context(), coordinator.Request{Name: "b", Count: 2})))
	})
}

func TestWhatAThiefOfTheDelegatedKeyOrdersGetsNoDeposit(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx, friends := w.Context(), []id{2, 3, 4, 5}
		thief := w.stealFolder(w.delegate(delegation(10, 0)))
		ours := w.createOnce("ours", 1)
		_, o, err := thief.CreateOnce(ctx, coordinator.Request{Name: "guessed", Count: 1})
		w.done(o, err)

		// It takes the id of a planned key for its friends, and leaves the dealing to us.
		w.plan(four)
		taken := must(w.pool.Folder().Plan())
		taken.Keys[0].Members = friends
		w.ok(thief.Folder().SavePlan(taken, folder.Order{Exchangeable: true}))
		w.cutAt("open", nil, func() { _, _ = thief.Create(ctx) })
		w.refused("from another folder", errorOf(w.pool.Create(ctx)))
		w.done(w.pool.Resume(ctx))
		w.equal("our unmade validators", len(w.pool.Batch("")), 0)
		w.refused("has not ordered them", lastError(w.pool.CreateOnce(ctx, coordinator.Request{Name: "guessed", Count: 1})))
		w.equal("batches", len(must(os.ReadDir(w.path("pool", folder.DepositsDir)))), 1)

		w.reopen()
		must(w.pool.Revoke(ctx, nil))
		w.sendGuardianAway()
		w.equal("given up by default", must(w.pool.Discard(ctx)), 0)
		w.ok(w.pool.Apply(ctx, w.signOffline(errorOf(w.pool.With(coordinator.Options{Revoked: true}).Discard(ctx)))))
		for v := range w.pool.State().Validators() {
			w.equal("its seats count", v.HasSeats() || v.Open != nil, v.PublicKey == ours[0].PublicKey)
		}
	})
}

func TestAThiefThatOvertakesOurCreationGetsNoDeposit(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		thief := w.stealFolder(w.delegate(delegation(10, 0)))
		w.plan(four)
		seen := must(w.pool.Folder().Plan())
		w.pool.Payment.ExportTo = w.path("never sent.json") // so the order is noted as ours
		w.refused("never sent.json", errorOf(w.pool.Create(w.Context())))
		w.pool.Payment.ExportTo = ""
		seen.Keys[0].Members = []id{2, 3, 4, 5}
		w.ok(thief.Folder().SavePlan(seen, folder.Order{Exchangeable: true}))
		w.done(thief.Create(w.Context()))
		w.refused("from another folder", errorOf(w.pool.Create(w.Context())))
		if _, err := os.Stat(w.path("pool", folder.DepositsDir)); err == nil {
			w.Error("the folder has a deposit for the thief's committee")
		}
	})
}

func TestTheAPIsWorkerWaitsForTheFolderAndExitsOnlyWhatIsNamed(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		var sent []deposits.Exit
		worker := api.Worker{
			Open: func(ctx context.Context) (*coordinator.Pool, error) {
				p, err := coordinator.OpenWith(ctx, w.path("pool"), folder.Access{Password: password, Cost: vault.Light})
				if err == nil {
					p.Beacon, p.Execution, p.Dial = w, w.ledger.Connect(ctx, poolsNode), w.dial
				}
				return p, err
			},
			Send: func(_ context.Context, exits []deposits.Exit) error { sent = append(sent, exits...); return nil },
		}
		do := func(order api.Order) ([]tbls.PublicKey, error) {
			_, keys, err := worker.Do(w.Context(), order, func(string) {})
			return keys, err
		}
		w.delegate(delegation(3, 2))
		time.AfterFunc(epochLength, func() { _ = w.pool.Close() })
		keys := must(do(api.Order{Name: "a", Create: &api.CreateRequest{Count: 3}}))
		w.equal("signed", must(do(api.Order{Exit: &api.ExitRequest{PublicKeys: keys[:1]}})), keys[:1])
		w.equal("sent unasked", len(sent), 0)
		w.equal("sent", must(do(api.Order{Exit: &api.ExitRequest{PublicKeys: keys[1:2], Send: true}})), keys[1:2])
		first := duty.ValidatorIndex(keys[0][9])
		w.equal("signed early", must(do(api.Order{Exit: &api.ExitRequest{PublicKeys: keys[:1], FirstIndex: &first}})), keys[:1])

		leaving := w.onChain[keys[1]]
		leaving.Status = "active_exiting"
		w.onChain[keys[1]] = leaving
		none, err := do(api.Order{Exit: &api.ExitRequest{PublicKeys: keys[1:2], Send: true}})
		w.ok(err)
		w.equal("exits of a leaver", len(none), 0)
		w.refused("only 2 exits", errorOf(do(api.Order{Exit: &api.ExitRequest{PublicKeys: keys[2:], Send: true}})))
		w.refused("no validator of this pool", errorOf(do(api.Order{Exit: &api.ExitRequest{PublicKeys: []tbls.PublicKey{{1}}}})))
		w.equal("sent in all", len(sent), 1)
	})
}

// The queue refuses a name with another body, but only while it has the first job's file.
func TestARequestsNameGivesNoDepositsToOtherTerms(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.delegate(delegation(10, 0))
		first := w.createOnce("a", 2)
		for name, change := range map[string]func(*coordinator.Request){
			"fewer":       func(r *coordinator.Request) { r.Count = 1 },
			"more":        func(r *coordinator.Request) { r.Count = 3 },
			"size":        func(r *coordinator.Request) { r.Size = 7 },
			"address":     func(r *coordinator.Request) { r.Withdrawal = duty.Address{9} },
			"compounding": func(r *coordinator.Request) { r.Compounding = true },
			"amount":      func(r *coordinator.Request) { r.Gwei = deposit.GweiPerEther },
			"graffiti":    func(r *coordinator.Request) { r.Graffiti = "other" },
			"customer":    func(r *coordinator.Request) { r.Customer = "other" },
		} {
			other := coordinator.Request{Name: "a", Count: 2}
			change(&other)
			if made, _, err := w.pool.CreateOnce(w.Context(), other); !errors.Is(err, coordinator.ErrOrderedElsewhere) {
				w.Errorf("%s: got %d deposits, and the error %v", name, len(made), err)
			}
		}
		w.equal("the true repeat", w.createOnce("a", 2), first)
	})
}

// One ether of the thief's own puts its key on the chain.
func TestATopUpOfAllFundsNoKeyOfADelegatedKeysThief(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		thief := w.stealFolder(w.delegate(delegation(10, 0)))
		ours := w.createOnce("ours", 1)[0]
		w.reopen()
		states := map[tbls.PublicKey]beacon.ValidatorState{ours.PublicKey: {Status: "pending_initialized", Credentials: ours.Credentials}}
		w.pool.Beacon = listedStates{w, states}
		topUp := func(ether uint64, keys ...tbls.PublicKey) error {
			return lastError(w.pool.TopUp(w.Context(), keys, ether*deposit.GweiPerEther))
		}
		w.ok(topUp(1))
		stolen, o, err := thief.CreateOnce(w.Context(), coordinator.Request{Name: "stolen", Count: 1})
		w.done(o, err)
		states[stolen[0].PublicKey] = states[ours.PublicKey]
		w.refused("may be a thief's", topUp(2))
		w.ok(topUp(3, ours.PublicKey, stolen[0].PublicKey))
	})
}
