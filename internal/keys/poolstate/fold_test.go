package poolstate_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	. "github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAHeaderAloneVoidsARecord(t *testing.T) {
	p := newPool(t)
	entry := Entry{Expiry: 10, Mandate: p.Mandate(harmless)}
	genuine := p.Seal(p.HotKey, entry)
	forged := p.Seal(p.HotKey, entry)
	forged.Seal[50]++
	p.lands(genuine, nil)
	for name, c := range map[string]struct {
		record anchor.Append
		want   Reason
	}{
		"a stranger's":       {p.Seal(testpool.Key("stranger"), entry), ErrStranger},
		"an operator's":      {p.Seal(testpool.Identity(1), entry), ErrStranger},
		"a forged seal":      {forged, ErrStranger},
		"no seal":            {anchor.Append{}, ErrStranger},
		"another lane's":     {lane.Of([32]byte{1}).Seal(p.HotKey, []byte{1}), ErrStranger},
		"a copy":             {genuine, ErrCopy},
		"too large":          {p.State.Lane.Seal(p.HotKey, make([]byte, lane.MaxBody+1)), ErrTooLarge},
		"a guardian's large": {p.State.Lane.Seal(testpool.GuardianKey, make([]byte, MaxNotice+1)), ErrTooLarge},
	} {
		header := anchor.NewHeader(1, p.BlockTime(), c.record.Seal, c.record.Body)
		next, outcome, err := p.State.Apply(lane.Record{Header: header})
		if err != nil || p.State.Wants(header) || ReasonOf(outcome.Void) != c.want {
			t.Fatalf("%s: void for %v, with the error %v", name, outcome.Void, err)
		}
		if next.Word != p.State.Word.Next(header) || next.Records != 2 || next.Spent() != p.State.Spent() {
			t.Errorf("%s: the fold has come to %+v", name, next.Progress)
		}
	}
}

func TestAReaderNeverPassesOverWhatItCannotJudge(t *testing.T) {
	p := newPool(t)
	empty := p.State
	p.orders(harmless, nil)
	record := p.Records[0]
	for _, body := range [][]byte{nil, append(slices.Clone(record.Body), 0)} {
		_, _, err := empty.Apply(lane.Record{Header: record.Header, Body: body})
		expect(t, err, ErrNoBody)
	}

	definition := testpool.Definition(4, func(d *manifest.PoolDefinition) { d.ChainSpec.GenesisTime = 0 })
	early := testpool.New(definition)
	early.Create(firstFour, 1)
	genesis := uint32(testpool.Genesis.Unix())
	late := testpool.From(testpool.Must(Restore(definition, genesis, early.State.Snapshot()))).InEpoch(3)
	expect(t, late.Order(harmless), nil)
	stopped, err := early.State.Fold(late.Records...)
	if expect(t, err, ErrNoGenesis); stopped != early.State {
		t.Error("Fold has not returned the state before the record")
	}
	_, err = Restore(definition, genesis+1, late.State.Snapshot())
	expect(t, err, "another genesis time")
}

func TestGarbageIsVoidAndTheFoldGoesOn(t *testing.T) {
	p := newPool(t)
	l := p.State.Lane
	p.lands(l.Seal(p.HotKey, nil), ErrUnreadable)
	p.lands(l.Seal(p.HotKey, make([]byte, 100)), ErrUnreadable)
	if spent := p.State.Spent(); spent != 100 {
		t.Errorf("100 bytes of garbage have spent %d of the allowance", spent)
	}
	p.lands(testpool.Must(l.Write(p.HotKey, []byte("no entry"))), ErrUnreadable)
	p.writes(Entry{}, "exactly one change")
	p.writes(Entry{Mandate: p.Mandate(harmless), Confirm: &manifest.Digest{}}, "exactly one change")
	p.writes(Entry{Switches: &Switches{}}, "1 to 256 switches")
	p.orders(harmless, nil)
}

func TestTheHotKeysEntriesExpire(t *testing.T) {
	p := newPool(t)
	p.Wait(testpool.Epoch - 12*time.Second)
	for expiry, want := range map[duty.Epoch]any{9: ErrExpired, 10: nil, 26: nil, 27: ErrFarExpiry} {
		p.writes(Entry{Expiry: expiry, Mandate: p.Mandate(harmless)}, want)
	}
}

func TestABodyIsChargedOnceAndAVoidOneMayCountLater(t *testing.T) {
	p := newPool(t)
	ahead := p.fork()
	ahead.orders(harmless, nil)
	ahead.orders(admit(20), nil)
	first, second := ahead.Sent()[0], ahead.Sent()[1]
	p.lands(second, ErrStale)
	p.lands(second, ErrStale)
	p.lands(first, nil)
	if p.State.Counted(second.Body) {
		t.Error("a void body has counted")
	}
	p.lands(second, nil)
	p.lands(second, ErrCopy)
	if want := len(first.Body) + len(second.Body); p.State.Spent() != int64(want) || !p.State.Counted(second.Body) {
		t.Errorf("the hot key has spent %d bytes, want %d", p.State.Spent(), want)
	}
}

func TestEachValidatorAddsAnAllowanceForTenRefreshes(t *testing.T) {
	p := newPool(t)
	members := testpool.IDs(1, 7)
	dealt := p.Create(members, 16)
	p.State = p.State.WithSpent(Allowance + p.State.Spent())
	for range 10 {
		var order mandate.Order
		for _, d := range dealt {
			order.Reshare = append(order.Reshare, p.State.Validator(d.ValidatorID).MoveTo(members))
		}
		p.orders(order, nil)
		for i, d := range dealt {
			dealt[i] = p.Deal(d.ValidatorID, d.Whole)
		}
		expect(t, p.Switch(dealt...), nil)
	}
}

func TestAHotKeyHasAnAllowanceAndTheGuardianHasNone(t *testing.T) {
	p := newPool(t)
	ahead := p.fork()
	ahead.orders(harmless, nil)
	early := ahead.Seal(p.HotKey, Entry{Mandate: ahead.Mandate(admit(20))})
	first := ahead.Sent()[0]
	p.lands(early, ErrStale)
	p.State = p.State.WithSpent(Allowance - int64(len(first.Body)))
	p.lands(first, nil)
	p.orders(harmless, ErrOverAllowance)
	p.lands(early, nil) // it is paid for

	garbage := make([]byte, MaxNotice)
	for i := range 300 {
		garbage[0], garbage[1] = byte(i), byte(i>>8)
		expect(t, p.Land(p.State.Lane.Seal(testpool.GuardianKey, garbage)), ErrUnreadable)
	}
	p.HotKey = testpool.Key("new")
	p.notices(p.State.NewHotKey(manifest.KeyOf(p.HotKey), p.Now), nil)
	p.orders(harmless, nil)
}

// notices adds a mandate under the guardian's own seal.
func (p pool) notices(order Order, want any) {
	p.t.Helper()
	p.lands(testpool.Must((&Entry{Mandate: p.Mandate(order)}).Write(p.State.Lane, p.Guardian[0])), want)
}

func TestAGuardianKeySealsOnlyNotices(t *testing.T) {
	p := newPool(t)
	p.notices(harmless, ErrNoNotice)
	p.lands(p.Seal(testpool.GuardianKey, Entry{Confirm: &manifest.Digest{}}), ErrNoNotice)
	p.notices(Order{Cancel: digests{{1}}}, nil)
}

func TestANewHotKeyVoidsOnlyWhatTheOldOneSealsLater(t *testing.T) {
	p := withKey(t)
	hotKey := func(name string, number mandate.Moment) Order {
		return Order{HotKey: &mandate.HotKey{Number: number, Key: mandate.Ed25519(manifest.KeyOf(testpool.Key(name)))}}
	}
	now := mandate.MomentOf(p.Now)
	p.orders(reshare(1, otherFour), nil)
	p.notices(hotKey("new", now+1), ErrUntimely)
	p.notices(hotKey("guardian", now), "differ from the hot key")
	p.notices(hotKey("new", now), nil)
	p.notices(hotKey("new", now), ErrOldHotKey)
	p.notices(hotKey("hot", now-1), ErrOldHotKey)
	p.writes(p.proved(), ErrStranger)
	p.HotKey = testpool.Key("new")
	p.writes(p.proved(), nil)

	// The order of two notices with one number does not matter, and the next number is always free.
	rivals := []pool{p.fork(), p.fork()}
	for i, rival := range rivals {
		_ = rival.Land(rival.Seal(testpool.GuardianKey, Entry{Mandate: rival.Mandate(hotKey("ab"[i:i+1], now+1))}))
		_ = rival.Land(rival.Seal(testpool.GuardianKey, Entry{Mandate: rival.Mandate(hotKey("ba"[i:i+1], now+1))}))
	}
	if rivals[0].State.HotKey != rivals[1].State.HotKey || rivals[0].State.HotKey.Number != now+1 {
		t.Errorf("the hot keys are %v and %v", rivals[0].State.HotKey, rivals[1].State.HotKey)
	}

	// It outlasts its guardian, whose notices count no more.
	expect(t, p.OrderAndWait(Order{Guardian: guardianOf("heir")}), nil)
	p.orders(hotKey("thief", mandate.MomentOf(p.Now)), ErrNotMandated)
	p.notices(hotKey("thief", mandate.MomentOf(p.Now)), ErrStranger)
}

func TestAHotKeyCanBeReplacedBeforeGenesis(t *testing.T) {
	p := pool{testpool.New(usualDefinition), t}
	for _, name := range []string{"second", "third"} {
		p.notices(p.State.NewHotKey(manifest.KeyOf(testpool.Key(name)), testpool.Genesis.Add(-time.Hour)), nil)
	}
}

func TestTheLargestNoticeFitsAGuardianKeysRecord(t *testing.T) {
	var keys []ed25519.PrivateKey
	p := newPool(t, func(d *manifest.PoolDefinition) {
		d.Guardian = manifest.Guardian{Threshold: manifest.MaxGuardianKeys}
		for i := range byte(manifest.MaxGuardianKeys) {
			keys = append(keys, testpool.Key(string(i)))
			d.Guardian.Keys = append(d.Guardian.Keys, manifest.KeyOf(keys[i]))
		}
	})
	p.Guardian = keys
	p.notices(Order{Cancel: make(digests, mandate.MaxCancelled)}, nil)
}

func TestASnapshotGoesOnAsTheStateWould(t *testing.T) {
	p := newRuled(t, 4)
	p.orders(Order{Cancel: digests{{1}}}, nil)
	p.orders(admit(20), nil)
	p.orders(Order{Placement: &mandate.PlacementChange{Bar: ids{7}}}, nil)
	p.writes(p.Replacement(4, 10, theID), nil)
	p.writes(p.proved(), nil)
	p.lands(p.Sent()[2], ErrCopy)
	p.lands(p.Seal(p.HotKey, Entry{}), ErrUnreadable)
	p.lands(p.Sent()[len(p.Records)-1], ErrUnreadable)
	want := p.State.Snapshot()
	for cut := range p.Records {
		before := testpool.Must(testpool.Must(New(usualDefinition, 0)).Fold(p.Records[:cut]...))
		restored := testpool.Must(Restore(usualDefinition, 0, before.Snapshot()))
		if !bytes.Equal(testpool.Must(restored.Fold(p.Records[cut:]...)).Snapshot(), want) {
			t.Errorf("a snapshot after %d records leads to another state", cut)
		}
	}
	if restored := testpool.Must(Restore(usualDefinition, 0, want)); !restored.Cancelled(manifest.Digest{1}) {
		t.Error("the snapshot lacks a cancellation")
	}
	_, err := Restore(testpool.Definition(4), 0, want)
	expect(t, err, "another pool")
	_, err = Restore(usualDefinition, 0, want[:len(want)-1])
	expect(t, err, "damaged")
}
