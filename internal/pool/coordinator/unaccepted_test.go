package coordinator_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
)

func TestARefreshLetsThePolicyFillNoFurtherSeat(t *testing.T) {
	underRule(t, lastFour, func(w *world) {
		w.nodes[8].kill()
		w.runReplacer(4 + poolstate.Lead)
		v := w.theValidator()
		spare, other := v.Members()[3], id(9+10)-v.Members()[3]
		w.done(w.refresh(), nil)
		w.nodes[7].kill()
		w.says(w.runReplacer(14+poolstate.Lead), "sign the policy without a spare that you accept")
		w.isWith(5, 6, 7, spare)

		// A thief of the hot key asks the members itself.
		accusation := poolstate.Accusation{
			Rule: w.pool.State().Rule.Mandate, Leaver: 7, At: mandate.MomentOf(time.Now()), Move: w.theValidator().MoveTo([]id{5, 6, 9, 10}),
		}
		conns := w.pool.Caller().Connect(w.Context(), nil)
		var refusal error
		calls.Ask(conns, keyapi.Accuse, []id{5}, func(member id, ask calls.Asker[poolstate.Accusation, manifest.Signature]) {
			ask(member, accusation, func(_ manifest.Signature, err error) { refusal = err })
		})
		conns.Close()
		w.refused(string(poolstate.ErrSparesUnaccepted), refusal)

		w.setRule(other)
		w.says(w.runReplacer(4+poolstate.Lead), "has replaced op7")
	})
}
