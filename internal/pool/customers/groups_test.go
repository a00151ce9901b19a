package customers

import (
	"reflect"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// v0.3.0 takes the stored terms as they are, and has our With and At.
func TestTheEarlierReleaseKeepsTheNotesAndSeesTheSameCustomers(t *testing.T) {
	v, now := manifest.Digest{1}, time.Unix(1, 0)
	for name, begin := range map[string]func(Book){
		"a backdated sale": func(b Book) {
			b.Assign(v, Term{0, "seller"}, now)
			b.Redate(v, Term{9, "buyer"}, 11, now)
		},
		"an assumed past": func(b Book) { b.AssignFirst(v, "buyer", 9, now) },
		"an undone sale": func(b Book) {
			b.Assign(v, Term{9, "buyer"}, now)
			b.Assign(v, Term{9, ""}, now)
		},
	} {
		for _, change := range []Term{{5, "third"}, {9, "third"}, {12, "third"}, {12, ""}} {
			ours := Book{}
			begin(ours)
			theirs := Book{v: {History: ours.Groups()[0].History}}
			for epoch := range duty.Epoch(14) {
				if got, want := theirs.At(v, epoch), ours.At(v, epoch); got != want {
					t.Errorf("%s: it gives epoch %d to %q, want %q", name, epoch, got, want)
				}
			}
			ours.Assign(v, change, now)
			written := []Group{{History{theirs.With(v, change), ours[v].Changed}, []manifest.Digest{v}}}
			if got := BookOf(written); !reflect.DeepEqual(got, ours) {
				t.Errorf("%s, then %v: got %v, want %v", name, change, got[v], ours[v])
			}
		}
	}
}
