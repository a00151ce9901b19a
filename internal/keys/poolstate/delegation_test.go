package poolstate_test

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

var (
	delegatedKey = manifest.KeyOf(testpool.DelegatedKey)
	revocation   = Order{Revoke: []mandate.SigningKey{mandate.Ed25519(delegatedKey)}}
	// The pool has both addresses, and the delegation lists only the customer's.
	customer, unlisted, customersFees = duty.Address{8}, duty.Address{9}, duty.Address{7}
)

// withDelegation returns a pool that has theKey, two generated keys and a delegation.
func withDelegation(t *testing.T, changes ...func(*mandate.Delegation)) (_ pool, generated []mandate.Named) {
	p := withKey(t)
	for _, dealt := range p.Create(firstFour, 2) {
		generated = append(generated, p.State.Validator(dealt.ValidatorID).Named())
	}
	expect(t, p.OrderAndWait(Order{WithdrawalAddress: &customer}), nil)
	expect(t, p.OrderAndWait(Order{WithdrawalAddress: &unlisted}), nil)
	terms := p.Delegation(1, 2, 3, 4, 6, 7, 8, 13)
	terms.Payees = append(terms.Payees, mandate.Payee{Withdrawal: customer, FeeRecipient: customersFees})
	for _, change := range changes {
		change(terms)
	}
	p.orders(Order{Delegate: terms}, nil)
	return p, generated
}

func (p pool) delegateOrders(order Order, want any) {
	p.t.Helper()
	p.writes(Entry{Mandate: p.Delegated(order)}, want)
}

func creation(withdrawal, feeRecipient duty.Address) Order {
	order := testpool.Create(firstFour, manifest.Digest{1})
	order.Create.Credentials = testpool.Must(deposit.NewCredentials(deposit.Execution, withdrawal))
	order.Create.Own.FeeRecipient = feeRecipient
	return order
}

func exitOf(p *testpool.Pool, validators ...mandate.Named) Order {
	order := p.Exit(validators...).Order
	order.Exit.Until = mandate.MomentOf(p.Now.AddDate(5, 0, 0))
	return order
}

func TestADelegatedKeyGivesNoOtherOrder(t *testing.T) {
	p, generated := withDelegation(t)
	p.orders(testpool.Create(firstFour, manifest.Digest{1}), nil)
	first := p.State.Validator(generated[0].ValidatorID)
	wider := p.Delegation(firstFour...)
	wider.Validators = 1000
	orders := []Order{
		testpool.Import(testpool.Secret(77).PublicKey(), firstFour), reshare(1, otherFour), {Stop: move(1, nil)},
		{Withdraw: digests{{1}}}, {GiveUp: digests{first.ValidatorID}}, {Free: generated},
		{TopUp: []mandate.TopUp{{ValidatorID: first.ValidatorID, Key: generated[0].Key, Credentials: first.Credentials, Gwei: 2e9}}},
		poolPolicy(1<<30, 3), ownPolicy(1<<30, 4), harmless, {Retire: ids{9}}, {Placement: &mandate.PlacementChange{Bar: ids{8}}},
		usualRule, admit(20), {Guardian: guardianOf("thief")}, {Delay: new(time.Hour)}, {WithdrawalAddress: &duty.Address{6}},
		{Version: new(uint32(2))}, p.State.NewHotKey(manifest.Key{1}, p.Now), {Cancel: digests{{1}}}, {Delegate: wider}, revocation,
		{OwnPolicies: []mandate.ValidatorsPolicy{*ownPolicy(1<<30, 4).OwnPolicy}},
	}
	for _, order := range orders {
		p.fork().orders(order, nil)
		p.delegateOrders(order, ErrNotDelegated)
		p.writes(Entry{Mandate: p.Mandate(order, testpool.DelegatedKey)}, ErrNotDelegated)
		p.writes(Entry{Mandate: p.Mandate(order, testpool.DelegatedKey, p.HotKey)}, ErrNotMandated)
	}
	p.delegateOrders(Order{OpenLane: &mandate.OpenLane{HotKey: wider.Key}}, ErrNotDelegated)
	ceremony := &mandate.Ceremony{HotKey: mandate.Ed25519(p.State.HotKey.Key), Until: wider.Until}
	expect(t, p.State.CheckCeremony(p.Delegated(Order{Ceremony: ceremony}), p.Now), mandate.ErrNoQuorum)
	if tried := len(orders) + len([]string{"an opening", "a ceremony", "a creation", "an exit"}); tried != reflect.TypeFor[Order]().NumField() {
		t.Errorf("only %d kinds of order are tried", tried)
	}
}

func TestADelegatedCreationKeepsToItsTerms(t *testing.T) {
	p, _ := withDelegation(t)
	p.orders(testpool.Create(firstFour, manifest.Digest{9}), nil)
	p.orders(Order{Retire: ids{8}}, nil)
	for _, c := range []struct {
		order Order
		want  any
	}{
		{creation(customer, customersFees), nil},
		{creation(unlisted, duty.Address{}), "does not list the withdrawal address"},
		{creation(customer, duty.Address{}), "fixes the fee recipient"},
		{creation(p.State.Definition.Withdrawal, customersFees), "fixes the fee recipient"},
		{testpool.Create(otherFour, manifest.Digest{1}), "does not list the operator"},
		{testpool.Create(ids{1, 2, 3, 8}, manifest.Digest{1}), "is retired"},
		{testpool.Create(ids{1, 2, 3, 13}, manifest.Digest{1}), "provider=acme"},
		{testpool.Create(firstFour, manifest.Digest{9}), "has this validator id already"},
		{testpool.Create(firstFour, digests{{1}, {2}, {3}}...), "2 of its 2 new validators left"},
	} {
		p.fork().delegateOrders(c.order, c.want)
	}
	forged := p.Delegated(creation(customer, customersFees))
	forged.Signatures[0].Signature[0]++
	p.writes(Entry{Mandate: forged}, ErrNotMandated)
	p.lands(p.Seal(testpool.DelegatedKey, Entry{Mandate: p.Delegated(creation(customer, customersFees))}), ErrStranger)
	p.Wait(367 * 24 * time.Hour)
	p.delegateOrders(creation(customer, customersFees), "expired")

	p, _ = withDelegation(t, func(d *mandate.Delegation) { d.LeastSize = 7 })
	p.delegateOrders(creation(customer, customersFees), "at least 7 members")
}

func TestADelegatedCreationCountsOnceAndLeavesTheGuardiansDraftsFresh(t *testing.T) {
	p, _ := withDelegation(t)
	withdrawal, first := p.Mandate(Order{Withdraw: digests{{1}}}), p.Delegated(testpool.Create(firstFour, manifest.Digest{1}))
	p.writes(Entry{Mandate: first}, nil)
	p.writes(Entry{Mandate: withdrawal}, nil)
	p.writes(Entry{Mandate: first}, ErrStale)
	p.delegateOrders(testpool.Create(firstFour, manifest.Digest{2}), nil)
	p.delegateOrders(testpool.Create(firstFour, manifest.Digest{3}), "0 of its 2")
	expect(t, p.Switch(p.Deal(manifest.Digest{2}, testpool.Secret(78))), nil)
}

func TestWhatEndsADelegation(t *testing.T) {
	begun, _ := withDelegation(t)
	begun.delegateOrders(testpool.Create(firstFour, digests{{1}, {2}}...), nil)
	expect(t, begun.Switch(begun.Deal(manifest.Digest{2}, testpool.Secret(78))), nil)
	begun.orders(testpool.Create(firstFour, manifest.Digest{3}), nil)
	overlapping := mandate.GuardianOf(begun.State.Guardian)
	overlapping.Keys = append(overlapping.Keys, guardianOf("heir").Keys...)
	for name, end := range map[string]func(pool){
		"a revocation":   func(p pool) { p.lands(p.Seal(testpool.GuardianKey, Entry{Mandate: p.Mandate(revocation)}), nil) },
		"a new guardian": func(p pool) { expect(t, p.OrderAndWait(Order{Guardian: overlapping}), nil) },
		"a new hot key": func(p pool) {
			p.orders(p.State.NewHotKey(manifest.KeyOf(testpool.Key("next")), p.Now), nil)
			p.HotKey = testpool.Key("next")
		},
	} {
		p := begun.fork()
		end(p)
		p.State = testpool.Must(Restore(usualDefinition, 0, p.State.Snapshot()))
		p.orders(Order{Delegate: p.Delegation(firstFour...)}, nil) // a thief has held it back
		p.delegateOrders(testpool.Create(firstFour, manifest.Digest{4}), ErrNotMandated)
		if has := func(id byte) bool { return p.State.Validator(manifest.Digest{id}) != nil }; has(1) || !has(2) || !has(3) {
			t.Errorf("%s has not closed just the open creation of the delegated key", name)
		}
	}
}

func TestADelegationsTermsAreChecked(t *testing.T) {
	p, _ := withDelegation(t)
	for want, spoil := range map[string]func(*mandate.Delegation){
		"must differ":        func(d *mandate.Delegation) { d.Key = mandate.Ed25519(p.State.HotKey.Key) },
		"the guardian's":     func(d *mandate.Delegation) { d.Key = mandate.Ed25519(p.State.Guardian.Keys[0]) },
		"expired already":    func(d *mandate.Delegation) { d.Until = 1 },
		"not among":          func(d *mandate.Delegation) { d.Payees[0].Withdrawal = duty.Address{6} },
		"two fee recipients": func(d *mandate.Delegation) { d.Payees = append(d.Payees, d.Payees[0]); d.Payees[0].FeeRecipient[0]++ },
		"not admitted":       func(d *mandate.Delegation) { d.Operators = ids{20} },
	} {
		terms := p.Delegation()
		spoil(terms)
		p.orders(Order{Delegate: terms}, want)
	}
	another := func(name int, want any) {
		terms := p.Delegation()
		terms.Key = mandate.Ed25519(manifest.KeyOf(testpool.Key(fmt.Sprint(name))))
		p.orders(Order{Delegate: terms}, want)
	}
	for name := range mandate.MaxDelegations - 1 {
		another(name, nil)
	}
	another(99, "revoke one")
	p.Wait(367 * 24 * time.Hour)
	p.orders(harmless, nil)
	another(99, nil)
}

func TestADelegatedExitIsCountedAndNeedsAFinalRecord(t *testing.T) {
	p, generated := withDelegation(t)
	p.delegateOrders(exitOf(p.Pool, p.key().Named()), "does not cover")
	p.orders(creation(unlisted, duty.Address{}), nil)
	expect(t, p.Switch(p.Deal(manifest.Digest{1}, testpool.Secret(78))), nil)
	p.delegateOrders(exitOf(p.Pool, p.State.Validator(manifest.Digest{1}).Named()), "does not cover")
	p.delegateOrders(exitOf(p.Pool, generated...), "only 1 exits")
	before, both := p.State, p.Delegated(exitOf(p.Pool, generated...))
	p.delegateOrders(exitOf(p.Pool, generated[0]), nil)
	p.delegateOrders(exitOf(p.Pool, generated[0]), nil)
	p.delegateOrders(exitOf(p.Pool, generated[1]), "only 1 exits")

	settled := Tips{Final: p.State, Head: p.State}
	permit := testpool.Must(settled.PermitExit(both, p.Now))
	expect(t, settled.MayExit(permit, generated[0].ValidatorID, p.Now), nil)
	expect(t, settled.MayExit(permit, generated[1].ValidatorID, p.Now), ErrNotFinal)
	expect(t, settled.MayExit(permit, generated[0].ValidatorID, p.Now.AddDate(2, 0, 0)), "expired")
	expect(t, Tips{Final: before, Head: p.State}.MayExit(permit, generated[0].ValidatorID, p.Now), ErrNotFinal)
	p.orders(revocation, nil)
	expect(t, Tips{Final: settled.Final, Head: p.State}.MayExit(permit, generated[0].ValidatorID, p.Now), ErrNoDelegation)

	p, _ = withDelegation(t, func(d *mandate.Delegation) { d.ExitsAny = true })
	p.delegateOrders(exitOf(p.Pool, p.key().Named()), nil)
}

// delegatedLane has a delegation's records, and void ones.
func delegatedLane() *testpool.Pool {
	p := testpool.New(usualDefinition).InEpoch(10)
	made := p.Create(firstFour, 2)
	other := p.Delegation()
	other.Key = mandate.Ed25519(manifest.Key{1})
	for _, order := range []Order{{Delegate: p.Delegation(firstFour...)}, {Delegate: other}, {Revoke: []mandate.SigningKey{other.Key}}} {
		_ = p.Order(order)
	}
	for _, order := range []Order{
		testpool.Create(firstFour, manifest.Digest{1}), testpool.Create(otherFour, manifest.Digest{2}), harmless,
		exitOf(p, p.State.Validator(made[0].ValidatorID).Named()), exitOf(p, p.State.Validator(made[1].ValidatorID).Named()),
	} {
		_ = p.Write(Entry{Mandate: p.Delegated(order)})
	}
	return p
}

func TestDraftsOfADelegatedKeyCount(t *testing.T) {
	p, _ := withDelegation(t, func(d *mandate.Delegation) { d.Validators = mandate.MaxItems + 1 })
	var tickets digests
	for i := range mandate.MaxItems + 2 {
		tickets = append(tickets, testpool.ValidatorID(1000+i))
	}
	before := p.State.Snapshot()
	_, err := p.State.DraftDelegated(p.Now, delegatedKey, testpool.Create(firstFour, tickets...))
	expect(t, err, ErrNotDelegated)
	drafts := testpool.Must(p.State.DraftDelegated(p.Now, delegatedKey, testpool.Create(firstFour, tickets[1:]...)))
	if len(drafts) != 2 || !bytes.Equal(before, p.State.Snapshot()) {
		t.Fatalf("there are %d drafts, or drafting has changed the state", len(drafts))
	}
	mandate.SignAll(drafts, testpool.DelegatedKey)
	p.writes(Entry{Mandate: &drafts[0]}, nil)
	p.writes(Entry{Mandate: &drafts[1]}, nil)
}
