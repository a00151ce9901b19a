package driver

import (
	"crypto/rand"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/dealer"
)

// shelf is a share database, and a beacon client that only notes whom it follows.
type shelf struct {
	ShareDB
	Beacon
	contents *sharedb.Contents
	followed beacon.Followed
}

func (s *shelf) Contents() *sharedb.Contents          { return s.contents }
func (s *shelf) SetFollowed(followed beacon.Followed) { s.followed = followed }

func TestSeatsThatWereBuiltAheadAreNeverOlderThanTheVault(t *testing.T) {
	order := dealer.Order{Addresses: slices.Repeat([]string{"host:1"}, 4), Committees: slices.Repeat([][]uint32{{1, 2, 3, 4}}, 3)}
	keys, err := dealer.Deal(order, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	records, err := keys.Records(3)
	if err != nil {
		t.Fatal(err)
	}
	s := &shelf{contents: keys.ShareDB(1, records)}
	ahead := SeatsOf(s.contents)
	d := &Driver{cfg: Config{Beacon: s}, folder: &Folder{ShareDB: s, Seats: ahead}}
	if served, _ := d.takeSeats(ahead); served != ahead.cluster || !slices.Equal(s.followed.Rest, []duty.ValidatorIndex{0, 1, 2}) {
		t.Fatalf("the seats were built again, or we follow %v", s.followed.Rest)
	}

	erased, superseded, kept := keys.Cluster.Validator(0), keys.Cluster.Validator(1), keys.Cluster.Validator(2)
	s.contents = s.contents.Clone()
	s.contents.Validators.Delete(erased.PublicKey)
	s.contents.Change(superseded.PublicKey, func(v *sharedb.ValidatorShares) { v.Newest().Superseded = true })
	served, shares := d.takeSeats(ahead)
	if held := shares.ByPlace(served); len(held) != 1 || held[0] != keys.Secrets[1].Shares[kept.GenerationID()] {
		t.Errorf("the signer gets %d shares, and should get that of validator 2", len(held))
	}
	if f := s.followed; len(f.Listed) != 1 || f.Listed[0].PublicKey != superseded.PublicKey || len(f.Rest) != 1 ||
		f.Find(f.Rest[0]).PublicKey != kept.PublicKey {
		t.Errorf("we follow %v and %v", f.Listed, f.Rest)
	}
	if d.Reseat(); d.folder.Seats != nil {
		t.Error("an erased share stays in memory until the engine starts")
	}
}
