package coordinator_test

import (
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestAResharingOfSevenLeavesNobodyOutUnasked(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(seven)
		w.nodes[6].kill()
		w.fails("--without op6", must(w.pool.Replace(w.Context(), 7, 8))) // the leaver is well
		w.nodes[6].start()
		w.done(w.pool.Resume(w.Context()))
		if got := w.signers(w.pool.Validators()[0]); len(got) != 7 {
			w.Errorf("%v hold a share", got)
		}
	})
}

func TestTheReplacementOfADeadMemberNamesWhomItLeavesOut(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(seven)
		w.nodes[6].kill()
		w.nodes[7].kill()
		if o := w.done(w.pool.Replace(w.Context(), 7, 8)); !strings.Contains(o.String(), "op6 HAS GOT NO SHARE") {
			w.Errorf("the command says:\n%v", o)
		}
	})
}

// The replacement may refuse, or wait, or the member may get its share later.
func TestAMemberThatIsAwayWhileADeadOneIsReplacedGetsAShare(t *testing.T) {
	known.Bug(t, "M25", `hold a share, want all seven`)
	inWorld(t, 8, func(w *world) {
		w.create(seven)
		w.nodes[6].kill()
		w.nodes[7].kill()
		must(w.pool.Replace(w.Context(), 7, 8))
		w.nodes[6].start()
		w.pass(3)
		w.done(w.pool.Resume(w.Context()))
		if got := w.signers(w.pool.Validators()[0]); len(got) != 7 {
			w.Errorf("%v hold a share, want all seven", got)
		}
	})
}
