package poolstate_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

const slot = 12 * time.Second

func TestASecondRecordWaitsForTheWholeDelay(t *testing.T) {
	for _, order := range []Order{
		admit(20), {Guardian: guardianOf("heir")}, {Delay: new(time.Hour)},
		{WithdrawalAddress: &duty.Address{9}}, {Version: new(uint32(2))},
	} {
		p := newPool(t)
		waiting := p.orders(order, nil)
		unconfirmed := *p.State
		unconfirmed.Waiting, unconfirmed.LastMandate = nil, p.State.Pool
		if essence(&unconfirmed) != essence(newPool(t).State) {
			t.Errorf("the order to %s holds at once", order.Summary())
		}
		p.Wait(manifest.DefaultDelay - slot)
		p.confirms(waiting, ErrNotRipe)
		p.confirms(manifest.Digest{1}, ErrNotWaiting)
		p.Wait(slot)
		p.confirms(waiting, nil)
		if !p.State.Halted() {
			p.confirms(waiting, ErrNotWaiting)
		}
	}
}

func TestALongerDelayHoldsAtOnceAndAShorterOneSpeedsUpNothingThatWaits(t *testing.T) {
	p := newPool(t)
	shorter := p.orders(Order{Delay: new(time.Hour)}, nil)
	p.Wait(manifest.DefaultDelay)
	admission := p.orders(admit(20), nil)
	p.confirms(shorter, nil)
	p.Wait(manifest.DefaultDelay - slot)
	p.confirms(admission, ErrNotRipe)
	p.orders(Order{Delay: new(2 * manifest.DefaultDelay)}, nil)
	p.Wait(manifest.DefaultDelay)
	p.confirms(admission, ErrNotRipe)
	p.Wait(slot)
	p.confirms(admission, nil)
}

func TestNoDelayRunsBeforeGenesis(t *testing.T) {
	p := pool{testpool.New(usualDefinition), t}
	admission := p.orders(admit(20), nil)
	p.confirms(admission, ErrNotRipe)
	p.InEpoch(1)
	p.confirms(admission, ErrNotRipe)
	p.Wait(manifest.DefaultDelay)
	p.confirms(admission, nil)

	atOnce := testpool.New(testpool.Definition(4, func(d *manifest.PoolDefinition) { d.Delay = 0 }))
	expect(t, atOnce.OrderAndWait(admit(20)), nil)
}

func TestOnlyTheGuardianCancelsAndAtAnyTime(t *testing.T) {
	p := newPool(t)
	late := p.orders(admit(20), nil)
	p.writes(Entry{Mandate: p.Mandate(Order{Cancel: digests{late}}, testpool.HotKey)}, ErrNotMandated)
	early := p.Mandate(admit(21))
	p.notices(Order{Cancel: digests{early.Digest()}}, nil)
	p.writes(Entry{Mandate: early}, nil) // after a reorg
	kept := p.orders(admit(22), nil)
	p.Wait(manifest.DefaultDelay)
	p.notices(Order{Cancel: digests{late}}, nil)
	if len(p.State.Waiting) != 1 {
		t.Errorf("%d mandates wait", len(p.State.Waiting))
	}
	p.confirms(late, ErrCancelled)
	p.confirms(early.Digest(), ErrCancelled)
	p.confirms(kept, nil)
}

func TestNothingOfAGuardianOutlastsIt(t *testing.T) {
	p := newPool(t)
	heir := p.orders(Order{Guardian: guardianOf("heir")}, nil)
	thiefs := p.orders(admit(20), nil)
	p.notices(Order{Cancel: digests{p.Mandate(admit(21)).Digest()}}, nil)
	p.Wait(manifest.DefaultDelay)
	p.confirms(heir, nil)
	p.confirms(thiefs, ErrNotWaiting)
	p.orders(harmless, ErrNotMandated)
	p.Guardian = []ed25519.PrivateKey{testpool.Key("heir")}
	expect(t, p.OrderAndWait(admit(21)), nil)
}

func TestOnlySoManyMandatesWait(t *testing.T) {
	p := newPool(t)
	p.orders(admit(20), nil)
	p.State.Waiting = slices.Repeat(p.State.Waiting, MostWaiting)
	expect(t, p.Order(admit(21)), "wait for the delay already")
	expect(t, p.Order(Order{Cancel: digests{p.State.Waiting[0].Digest}}), nil)
	expect(t, p.Order(admit(21)), nil)
}

func TestABuildStopsReadingAtAVersionThatItLacks(t *testing.T) {
	p := withKey(t)
	p.orders(reshare(1, otherFour), nil)
	expect(t, p.OrderAndWait(Order{Version: new(uint32(Version + 1))}), nil)
	_, _, err := p.State.Apply(p.Records[0])
	expect(t, err, ErrVersion)
	_, err = p.State.Draft(p.Now, harmless)
	expect(t, err, ErrVersion)
	_, err = Tips{Final: p.State, Head: p.State}.ToDeal(theID)
	expect(t, err, ErrVersion)
	expect(t, p.State.CheckExit(p.Exit(p.key().Named()), p.Now), ErrVersion)
	if !testpool.Must(Restore(usualDefinition, 0, p.State.Snapshot())).Halted() {
		t.Error("a snapshot has forgotten the version")
	}
}
