package sharedb_test

import (
	"crypto/rand"
	"reflect"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func ok[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// dealt is operator 1 with validators 0 and 1. Validator 1 has a pending reshare in which operator 5 takes the seat of 4.
func dealt() (*sharedb.Contents, *dealer.Keys, manifest.Sharing) {
	keys := ok(dealer.Deal(dealer.Order{
		Addresses: slices.Repeat([]string{"host:1"}, 5), Committees: [][]uint32{{1, 2, 3, 4}, {1, 2, 3, 4}}, Successors: map[int][]uint32{1: {1, 2, 3, 5}},
	}, rand.Reader))
	records, next := ok(keys.Records(2)), keys.Successors[1]
	c, sharing := keys.ShareDB(1, records), keys.Sharing(&next, records)
	sharing.Former = c.Validators.Get(next.PublicKey).Newest().Members
	c.Peers[5], c.Pending[sharing.Digest()] = records[5], sharedb.PendingShare{Sharing: sharing, Share: keys.Secrets[1].Shares[next.GenerationID()]}
	return c, keys, sharing
}

func TestEachEpochHasOneGenerationInService(t *testing.T) {
	c, keys, next := dealt()
	generations := func() (got []int) {
		served, shares, err := c.InService()
		if err != nil {
			t.Fatal(err)
		}
		for epoch := range duty.Epoch(4) {
			if v := served.During(1, epoch); v == nil {
				got = append(got, -1)
			} else if got = append(got, int(v.Generation)); shares[v.Place()] != keys.Secrets[1].Shares[v.GenerationID()] {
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
			c.End(sharedb.NameBefore(&next), duty.Watermark{Target: 2}, next.Digest())
		}, []int{0, 0, -1, -1}},
		{func() {
			c.Learn(backed(next), false)
		}, []int{0, 0, -1, 1}},
		{func() { c.Erase([]*sharedb.CertifiedShare{&c.Validators.Get(next.PublicKey).Generations[0]}) }, []int{0, 0, -1, 1}},
		{func() { c.Erase([]*sharedb.CertifiedShare{c.Validators.Get(next.PublicKey).Newest()}) }, []int{-1, -1, -1, 1}},
	} {
		if step.do(); !slices.Equal(generations(), step.want) {
			t.Fatalf("the generations by epoch are %v, want %v", generations(), step.want)
		}
	}
}

func TestValidatorThatMayNotSignStopsNoOther(t *testing.T) {
	for name, test := range map[string]struct {
		spoil     func(*sharedb.ValidatorShares)
		malformed bool
	}{
		"unknown to the chain":       {spoil: func(v *sharedb.ValidatorShares) { v.Indexed = false }},
		"under a doppelganger check": {spoil: func(v *sharedb.ValidatorShares) { v.Newest().Doppelganger.State = sharedb.DoppelgangerChecking }},
		"doppelganger detected":      {spoil: func(v *sharedb.ValidatorShares) { v.Newest().Doppelganger.State = sharedb.DoppelgangerDetected }},
		"a check that was never set": {spoil: func(v *sharedb.ValidatorShares) { v.Newest().Doppelganger = sharedb.DoppelgangerCheck{} }},
		"an impostor":                {func(v *sharedb.ValidatorShares) { v.Newest().Members[2].Identity[0]++ }, true},
		"a share too few":            {func(v *sharedb.ValidatorShares) { v.Newest().Shares = v.Newest().Shares[1:] }, true},
	} {
		c, _, next := dealt()
		c.Change(next.PublicKey, test.spoil)
		if served, _, err := c.InService(); served.During(1, 1) != nil || served.During(0, 1) == nil || (err != nil) != test.malformed {
			t.Errorf("%s: %d validators are in service: %v", name, len(served.Validators()), err)
		}
	}
}

func TestASigningLimitOfZeroStopsOnlyItsValidator(t *testing.T) {
	c, _, next := dealt()
	c.End(sharedb.NameBefore(&next), duty.Watermark{}, next.Digest())
	if served, _, err := c.InService(); served.During(1, 1) != nil || served.During(0, 1) == nil || err != nil {
		t.Errorf("%d validators are in service: %v", len(served.Validators()), err)
	}
}

// backed gives a sharing a certificate from epoch 3.
func backed(s manifest.Sharing) sharedb.Backed {
	return sharedb.Backed{
		Certificate: &manifest.Certificate{Sharing: s, LowWatermark: duty.Watermark{Target: 3}},
		Logged:      &poolstate.Generation{Kind: poolstate.Reshare, Sharing: s.Digest()},
	}
}

func TestPendingSharesCountAsSharedSeats(t *testing.T) {
	c, _, _ := dealt()
	if got, want := c.SharedSeats(), (map[cluster.OperatorID]int{1: 3, 2: 3, 3: 3, 4: 2, 5: 1}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestContentsComeBackFromTheVault(t *testing.T) {
	c, keys, next := dealt()
	c.Change(keys.Cluster.Validator(0).PublicKey, func(v *sharedb.ValidatorShares) {
		v.Newest().Doppelganger, v.Former = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: 4}, []manifest.Key{{9}}
		v.Newest().Receipts = []manifest.Signature{{}, {1}}
	})
	c.End(sharedb.NameBefore(&next), duty.Watermark{Source: 1, Target: 2, Slot: 3}, next.Digest())
	disk, password := memdisk.New(), vault.PasswordOf("for tests only")
	ok(sharedb.Create(disk, password, vault.Light, c))
	if got := ok(sharedb.Open(disk.Durable(), password)).Contents(); !sharedb.Equal(got, c) {
		t.Errorf("got %+v, want %+v", got, c)
	}
}

// A newcomer that gets an import's first certificate begins a check, and may take the committee's own votes for a
// doppelganger's. No peer could overrule that verdict once the next generation's first epoch lay after it.
func TestAResharingEndsADoppelgangerCheck(t *testing.T) {
	c, _, next := dealt()
	c.Change(next.PublicKey, func(v *sharedb.ValidatorShares) {
		v.Newest().Doppelganger = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: 2}
	})
	c.Learn(backed(next), false)
	if served, _, _ := c.InService(); served.During(1, 3) == nil {
		t.Error("the new share is not in service")
	}
}

// A slow member may get a sharing's certificate from a peer, and only then the request to store its share.
func TestAShareThatComesAfterItsCertificateGoesIntoService(t *testing.T) {
	c, _, next := dealt()
	late := c.Pending[next.Digest()]
	clear(c.Pending)
	c.Learn(backed(next), false)
	c.Pending[next.Digest()] = late
	c.Learn(backed(next), false)
	if served, _, _ := c.InService(); served.During(1, 3) == nil || len(c.Pending) > 0 {
		t.Error("the share is still pending")
	}
}
