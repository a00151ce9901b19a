package customers

import (
	"reflect"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestTheGroupsKeepEachValidatorsNotes(t *testing.T) {
	book, now := Book{}, time.Unix(1, 0)
	book.Assign(manifest.Digest{1}, Term{0, "seller"}, now)
	book.Redate(manifest.Digest{1}, Term{0, "buyer"}, 11, now.Add(time.Second))
	book.Assign(manifest.Digest{2}, Term{0, "buyer"}, now.Add(time.Second))
	book.AssignFirst(manifest.Digest{3}, "buyer", 9, now.Add(time.Second))
	if got := BookOf(book.Groups()); !reflect.DeepEqual(got, book) {
		t.Errorf("got %v, want %v", got, book)
	}
}

func TestAHistoryOfAnEarlierReleaseStaysUnnotedUpToItsLastChange(t *testing.T) {
	v, then := manifest.Digest{1}, time.Unix(5, 0)
	book := BookOf([]Group{{History{[]Term{{0, "buyer"}}, then.UnixNano()}, []manifest.Digest{v}}}, nil, nil)
	book.Redate(v, Term{20, "third"}, 11, then.Add(time.Hour))
	book = BookOf(book.Groups())
	other := Book{}
	other.Assign(v, Term{0, "fourth"}, then.Add(2*time.Hour))
	other.Merge(book)
	if book[v].UnnotedUntil != then.UnixNano() || other[v].UnnotedUntil != then.UnixNano() {
		t.Errorf("after a change: %v; after a merge: %v", book[v], other[v])
	}
}
