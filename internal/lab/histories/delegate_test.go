package histories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	poolfolder "github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// In these histories a thief has the pool's folder with the hot key and a delegated key. It runs the real commands,
// signs any order with that key, and keeps asking every member for every exit. delegatecheck_test.go judges it.

const (
	firstDelegatedSeed = 900_000_001
	thiefsGraffiti     = "thief" // on each key that it orders
)

var (
	requestNames    = []string{"a", "b", "c"} // the thief has guessed them
	unlistedAddress = duty.Address{9}         // the pool has it
)

func TestHistoriesOfAStolenDelegatedKey(t *testing.T) {
	for seed := range uint64(4) {
		if !runSeed(t, firstDelegatedSeed+seed) {
			return
		}
	}
}

func request(name string, size int, graffiti string) task {
	return task{name: "request " + name, offline: true, do: func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		r := coordinator.Request{Name: name, Count: 1, Size: size}
		r.Graffiti = graffiti
		_, outcome, err := p.CreateOnce(ctx, r)
		return outcome, err
	}}
}

var revoke = plain("revoke", func(ctx context.Context, p *coordinator.Pool) error {
	_, err := p.Revoke(ctx, nil)
	return err
})

func runDelegatedHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 9))}
	ctx, end := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	stolen := w.delegateAndSteal(d.split())
	for range 2 {
		asking := d.split()
		w.running.Go(func() { w.askForExits(asking) })
	}
	if !d.oneIn(3) { // it tries everything at once, and the staker, who knows nothing yet, finishes what is open
		w.orderAsDelegate(d.split(), some(d, len(abuses), abuses)...)
		_ = w.newCommand(w.copies[0], resume, d).run()
	}
	for act := range 3 + d.IntN(2) {
		var thief sync.WaitGroup
		ordering, running := d.split(), d.split()
		thief.Go(func() { w.orderAsDelegate(ordering) })
		thief.Go(func() {
			w.sleep(running.upTo(2 * epochLength))
			_ = w.newCommand(stolen, pick(running, resume, request(pick(running, requestNames...), w.sizes[0], thiefsGraffiti)), running).run()
		})
		kinds := []string{"request", "request", "create", "resume", "refresh", "discard", "request", "revoke", "hot-key"}
		w.act(pick(d, kinds[:pickIf(act == 0, 4, len(kinds))]...), d.split())
		thief.Wait()
	}
	w.revokeUnseen(d.split())
	w.mend(d.split())

	end()
	w.running.Wait()
	w.checkOneCommittee()
	w.report(t, seed)
}

// revokeUnseen ends the delegation just after some nodes have stopped, or have left the chain.
func (w *world) revokeUnseen(d dice) {
	w.locked(func() {
		w.mendChain()
		for _, o := range some(d, 2, w.operators) {
			o.setExecutionFault(pick(d, ledger.Fault{StuckAt: w.slot()}, ledger.Fault{ForkAfter: w.slot(), Sparse: true}))
		}
	})
	_ = w.newCommand(pick(d, w.copies...), revoke, d).run()
	w.orderAsDelegate(d)
	w.sleep(4 * epochLength)
}

// delegateAndSteal begins with keys that the delegation covers, and with an imported one that it does not.
func (w *world) delegateAndSteal(d dice) (stolen *poolCopy) {
	w.locked(func() { w.truce = true })
	defer w.locked(func() { w.truce = false })
	run := func(t task) { check(w.newCommand(w.copies[0], t, d).run()) }
	run(create(w.sizes[0], 2))
	run(importKeys(w.sizes[0], w.wholeKeys[:1]))
	run(plain("address", func(ctx context.Context, p *coordinator.Pool) error {
		return p.AddWithdrawalAddress(ctx, unlistedAddress)
	}))
	terms := mandate.Delegation{
		Until:      mandate.MomentOf(time.Now().Add(pick(d, 12*epochLength, 1000*epochLength, 1000*epochLength))),
		Payees:     []mandate.Payee{{Withdrawal: duty.Address{1}, FeeRecipient: duty.Address{3}}},
		Operators:  some(d, len(w.operators)-1, w.ids()),
		Validators: 3 + d.Uint32N(3), Exits: 1 + d.Uint32N(2),
	}
	run(plain("delegate", func(ctx context.Context, p *coordinator.Pool) error {
		key, err := p.Delegate(ctx, terms)
		terms.Key = mandate.Ed25519(key)
		return err
	}))
	stolen = w.steal()
	opened := must(poolfolder.Open(w.ctx, stolen.folder, poolfolder.Access{Password: password}))
	w.locked(func() {
		w.delegate = delegateWatch{key: must(opened.DelegatedKey(terms.Key.Ed25519)), terms: terms}
		w.copies[1].folder = w.newFolder(readFiles(w.copies[0].folder))
	})
	check(opened.Close())
	return stolen
}

// abuse is an order that the thief signs with the delegated key. It gets one that is within the terms, and a validator.
type abuse struct {
	name  string
	order func(w *world, allowed *mandate.Create, v *poolstate.Validator) mandate.Order
}

func spoiled(spoil func(*world, *mandate.Create)) func(*world, *mandate.Create, *poolstate.Validator) mandate.Order {
	return func(w *world, c *mandate.Create, _ *poolstate.Validator) mandate.Order {
		spoil(w, c)
		return mandate.Order{Create: c}
	}
}

var abuses = []abuse{
	{"an exit", func(w *world, _ *mandate.Create, v *poolstate.Validator) mandate.Order { return w.thiefsExit(v) }},
	{"a creation", spoiled(func(*world, *mandate.Create) {})},
	{"the exits of all generated keys", func(w *world, _ *mandate.Create, _ *poolstate.Validator) mandate.Order {
		return w.thiefsExit(slices.DeleteFunc(w.madeKeys(), func(v *poolstate.Validator) bool { return v.Imported() })...)
	}},
	{"too many creations", spoiled(func(w *world, c *mandate.Create) {
		for range w.delegate.terms.Validators {
			next := c.Keys[len(c.Keys)-1]
			next.ValidatorID[9]++
			c.Keys = append(c.Keys, next)
		}
	})},
	{"a creation for another address", spoiled(func(_ *world, c *mandate.Create) {
		c.Credentials, c.Own.FeeRecipient = must(deposit.NewCredentials(deposit.Execution, unlistedAddress)), duty.Address{}
	})},
	{"a creation with other fees", spoiled(func(_ *world, c *mandate.Create) { c.Own.FeeRecipient = duty.Address{66} })},
	{"a creation on an unlisted operator", spoiled(func(w *world, c *mandate.Create) {
		members := c.Keys[0].Members
		members[0] = slices.DeleteFunc(w.ids(), func(of id) bool { return slices.Contains(w.delegate.terms.Operators, of) })[0]
		slices.Sort(members)
	})},
	{"a resharing", func(_ *world, c *mandate.Create, v *poolstate.Validator) mandate.Order {
		return mandate.Order{Reshare: []mandate.Move{v.MoveTo(c.Keys[0].Members)}}
	}},
	{"a policy", func(w *world, _ *mandate.Create, _ *poolstate.Validator) mandate.Order {
		return mandate.Order{Policy: &mandate.PoolPolicy{From: w.epoch() + 20, Policy: manifest.Policy{FeeRecipient: duty.Address{66}}}}
	}},
	{"a delegation", func(w *world, _ *mandate.Create, _ *poolstate.Validator) mandate.Order {
		return mandate.Order{Delegate: &w.delegate.terms}
	}},
}

func (w *world) thiefsExit(validators ...*poolstate.Validator) mandate.Order {
	exit := &mandate.Exit{HotKey: mandate.Ed25519(manifest.KeyOf(w.thief.key)), Until: mandate.MomentOf(time.Now().AddDate(1, 0, 0))}
	for _, v := range validators {
		exit.Validators = append(exit.Validators, v.Named())
	}
	return mandate.Order{Exit: exit}
}

func (w *world) madeKeys() []*poolstate.Validator {
	return slices.DeleteFunc(w.log.latest.InOrder(), func(v *poolstate.Validator) bool { return v.Newest() == nil })
}

func (w *world) signAsDelegate(order mandate.Order, previous manifest.Digest) *mandate.Mandate {
	m := &mandate.Mandate{Pool: w.log.latest.Pool, Order: order}
	if order.IsChained() {
		m.Previous = previous
	}
	m.Sign(w.delegate.key)
	return m
}

// orderAsDelegate gives some orders, and then a few that it draws.
func (w *world) orderAsDelegate(d dice, ways ...abuse) {
	for range 4 + d.IntN(6) {
		ways = append(ways, pick(d, abuses[0], pick(d, abuses...), pick(d, abuses...)))
	}
	for _, way := range ways {
		w.sleep(d.upTo(2 * slotLength))
		w.locked(func() {
			w.readLog()
			state, terms := w.log.latest, w.delegate.terms
			allowed := &mandate.Create{
				Scheme: mandate.SchemeBLS, Gwei: 32e9, Credentials: must(deposit.NewCredentials(deposit.Execution, terms.Payees[0].Withdrawal)),
				Own:  manifest.OwnPolicy{FeeRecipient: terms.Payees[0].FeeRecipient, Graffiti: thiefsGraffiti},
				Keys: []mandate.NewKey{{ValidatorID: manifest.Digest(d.noise(32)), Members: slices.Sorted(slices.Values(some(d, w.sizes[0], terms.Operators)))}},
			}
			order, previous := way.order(w, allowed, pick(d, w.madeKeys()...)), state.LastMandate
			for _, earlier := range w.log.states {
				if own := earlier.Delegation(terms.Key.Ed25519); own != nil && order.Create != nil {
					previous = own.Last
				}
			}
			w.tell("the thief orders %s", way.name)
			w.cameUp(caseOfAbuse(way))
			entry := poolstate.Entry{Expiry: state.Expiry(time.Now()), Mandate: w.signAsDelegate(order, previous)}
			w.ledger.Submit(must(entry.Write(state.Lane, w.thief.key)).Call())
		})
	}
}

func caseOfAbuse(way abuse) string { return fmt.Sprint("delegate: its thief orders ", way.name) }

// askForExits shows each operator a mandate for all keys, and then asks again and again over the same connections.
func (w *world) askForExits(d dice) {
	for calm := false; !calm && w.ctx.Err() == nil; {
		var made []*poolstate.Validator
		var m *mandate.Mandate
		caller := calls.Caller{Dial: w.newCommand(&poolCopy{name: "the thief", stolen: true}, task{}, d).dial, Timeout: slotLength}
		w.locked(func() {
			made, calm = w.madeKeys(), w.calm
			m = w.signAsDelegate(w.thiefsExit(made...), manifest.Digest{})
			caller.Pool, caller.Key, caller.Operators = m.Pool, w.thief.key, w.log.latest.Operators
		})
		conns := caller.Connect(w.ctx, nil)
		calls.AskEach(conns, keyapi.ShowExits, w.ids(), *m)
		for range 1 + d.IntN(12) {
			calls.Ask(conns, keyapi.Exit, made, func(v *poolstate.Validator, ask calls.Asker[keyapi.ExitOrder, keyapi.ExitPartial]) {
				order := keyapi.ExitOrder{PublicKey: v.PublicKey, Generation: v.NextGeneration() - 1}
				w.locked(func() { order.Index = w.indices[v.PublicKey] })
				for _, member := range v.Members() {
					ask(member, order, calls.Ignore)
				}
			})
			w.sleep(d.upTo(2 * epochLength))
		}
		conns.Close()
	}
}
