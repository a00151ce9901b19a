package ledger_test

import (
	"crypto/rand"
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/slashing"
)

func ok[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// dealt is operator 1 with validators 0 and 1. Validator 1 has a pending heir in which operator 5 takes the seat of 4.
func dealt() (*ledger.Contents, *dealer.Keys, deed.Record) {
	keys := ok(dealer.Deal(dealer.Order{
		Addresses: slices.Repeat([]string{"host:1"}, 5), Committees: [][]uint32{{1, 2, 3, 4}, {1, 2, 3, 4}}, Heirs: map[int][]uint32{1: {1, 2, 3, 5}},
	}, rand.Reader))
	cards, heir := ok(keys.Cards(2)), keys.Heirs[1]
	c, record := keys.Ledger(1, cards), keys.Record(&heir, cards)
	c.Peers[5], c.Pending[record.Digest()] = cards[5], ledger.Pending{Record: record, Share: keys.Secrets[1].Shares[heir.TermID()]}
	return c, keys, record
}

func TestEachEpochHasOneTermInService(t *testing.T) {
	c, keys, heir := dealt()
	generations := func() (got []int) {
		seats, shares, err := c.InService()
		if err != nil {
			t.Fatal(err)
		}
		for epoch := range duty.Epoch(4) {
			if v := seats.During(1, epoch); v == nil {
				got = append(got, -1)
			} else if got = append(got, int(v.Generation)); shares[v.TermID()] != keys.Secrets[1].Shares[v.TermID()] {
				t.Errorf("epoch %d has the wrong share", epoch)
			}
		}
		return got
	}
	for _, step := range []struct {
		do   func()
		want []int
	}{
		{func() {}, []int{0, 0, 0, 0}},
		{func() {
			c.Change(heir.PublicKey, func(v *ledger.Validator) { v.Newest().Lower(slashing.Floor{Target: 2}) })
		}, []int{0, 0, -1, -1}},
		{func() { c.Learn([]*deed.Certificate{{Record: heir, Floor: slashing.Floor{Target: 3}}}, false) }, []int{0, 0, -1, 1}},
		{func() { c.Erase(2) }, []int{0, 0, -1, 1}},
		{func() { c.Erase(3) }, []int{-1, -1, -1, 1}},
	} {
		if step.do(); !slices.Equal(generations(), step.want) {
			t.Fatalf("the generations by epoch are %v, want %v", generations(), step.want)
		}
	}
}

func TestValidatorThatMayNotSignStopsNoOther(t *testing.T) {
	for name, test := range map[string]struct {
		spoil     func(*ledger.Validator)
		malformed bool
	}{
		"unknown to the chain": {spoil: func(v *ledger.Validator) { v.Indexed = false }},
		"watched":              {spoil: func(v *ledger.Validator) { v.Watch.State = ledger.Watching }},
		"live elsewhere":       {spoil: func(v *ledger.Validator) { v.Watch.State = ledger.LiveElsewhere }},
		"a ceiling of zero": {spoil: func(v *ledger.Validator) {
			v.Newest().Lower(slashing.Floor{})
		}},
		"an impostor":     {func(v *ledger.Validator) { v.Newest().Members[2].Identity[0]++ }, true},
		"a share too few": {func(v *ledger.Validator) { v.Newest().Shares = v.Newest().Shares[1:] }, true},
	} {
		c, _, heir := dealt()
		c.Change(heir.PublicKey, test.spoil)
		if seats, _, err := c.InService(); seats.During(1, 1) != nil || seats.During(0, 1) == nil || (err != nil) != test.malformed {
			t.Errorf("%s: %d validators are in service: %v", name, len(seats.Validators()), err)
		}
	}
}

func TestPendingSharesCountAsSharedSeats(t *testing.T) {
	c, _, _ := dealt()
	if got, want := c.SharedSeats(), (map[cluster.OperatorID]int{1: 3, 2: 3, 3: 3, 4: 2, 5: 1}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestContentsComeBackFromTheVault(t *testing.T) {
	c, keys, heir := dealt()
	c.Change(keys.Cluster.Validator(0).PublicKey, func(v *ledger.Validator) {
		v.Watch, v.Former = ledger.Watch{State: ledger.Watching, Epoch: 4}, []cluster.OperatorID{9}
		v.Newest().Receipts, v.Newest().Heir = []deed.Signature{{}, {1}}, &deed.Heir{Record: heir}
		v.Newest().Lower(slashing.Floor{Source: 1, Target: 2, Slot: 3})
	})
	disk, password := memdisk.New(), keystore.PasswordOf("for tests only")
	ok(ledger.Create(disk, password, keystore.Light, c))
	if got := ok(ledger.Open(disk.Durable(), password)).Contents(); !reflect.DeepEqual(got, c) {
		t.Errorf("got %+v, want %+v", got, c)
	}
}
