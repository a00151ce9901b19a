package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A takeover of v0.1.0 leaves a key's creation open. A thief of the hot key logs a digest of its choice as the first sharing.
func TestAMemberSignsNoDigestOfAThiefsChoice(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		first := w.create(four)[0]
		kept := w.pool.State().Height - 1
		w.done(w.pool.Refresh(w.Context(), nil))
		w.pass(2)
		second := w.certificateOf(first.PublicKey)
		w.takeOverByAnEarlierBuild(kept)

		chosen := manifest.Digest{6, 6, 6} // it could be that of a vote, or of a handover
		thief := w.hotKey()
		log := func(o poollog.Outcome) error {
			thief.writer.Sync(w.Context())
			defer thief.writer.Spread(w.Context())
			return thief.writer.Append(w.Context(), func(*poollog.State) (*poollog.Change, error) {
				if v := thief.state().Validators[o.Ticket]; v.Open == nil {
					return nil, nil
				}
				return &poollog.Change{Sharings: []poollog.Outcome{o}}, nil
			})
		}
		w.ok(log(poollog.Outcome{Ticket: first.Ticket, PublicKey: first.PublicKey, Sharing: chosen}))
		w.status()
		w.Log("apply --dropped:", w.pool.AppendDropped(w.Context()))
		thief.writer.Sync(w.Context())
		if v := thief.state().Validators[first.Ticket]; len(v.Generations) < 2 {
			_, err := w.pool.Refresh(w.Context(), nil)
			w.Log("refresh:", err)
			w.Log("the thief logs the second sharing:", log(poollog.OutcomeOf(&second.Sharing, second.LowWatermark)))
		}
		for _, m := range four {
			shown := must(put(thief.connect(m), keyapi.Show, keyapi.SharingName{PublicKey: first.PublicKey, Digest: chosen}))
			if shown.Receipt != nil && thief.state().Operators[m].Identity.Signed(chosen, shown.Receipt.Signature) {
				w.Errorf("operator %d has signed the thief's digest with its identity key", m)
			}
		}
	})
}
