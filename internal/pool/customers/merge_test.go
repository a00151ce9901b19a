package customers

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestASaleInACopyThatNeverKnewTheSellerKeepsItsEpochs(t *testing.T) {
	v, earlier, later := manifest.Digest{1}, time.Unix(1, 0), time.Unix(2, 0)
	sold := []Term{{0, "seller"}, {9, "buyer"}}
	for name, c := range map[string]struct {
		change func(Book)
		want   []Term
	}{
		"as a first customer": {func(b Book) { b.AssignFirst(v, "buyer", 9, later) }, sold},
		"from an epoch":       {func(b Book) { b.Assign(v, Term{9, "buyer"}, later) }, sold},
		"from the start":      {func(b Book) { b.Assign(v, Term{0, "buyer"}, later) }, []Term{{0, "buyer"}}},
	} {
		first, second := Book{}, Book{}
		first.Assign(v, Term{Name: "seller"}, earlier)
		c.change(second)
		for _, copies := range [][]Book{{first, second, second}, {second, first, second}} {
			merged := Book{}
			for _, one := range copies {
				merged.Merge(BookOf(one.Groups()))
			}
			if !slices.Equal(merged.Terms(v), c.want) {
				t.Errorf("%s: got %v, want %v", name, merged.Terms(v), c.want)
			}
		}
	}
}
