package coordinator_test

import (
	"context"
	"encoding/json"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

const consolidate = "pool request consolidate --outside"

// The first pool's members are down, as they would be if it were lost for good. Neither time nor a stop that they have not
// certified shows that they can never sign.
func TestAPoolWhoseMembersAreGoneKeepsItsClaim(t *testing.T) {
	withRival(t, func(r rivals) {
		r.done(r.importInto(r.Context(), r.pool))
		r.pass(3)
		r.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _, _ = r.pool.Stop(ctx, r.secrets()) })
		for _, m := range four {
			r.nodes[m].kill()
		}
		r.pass(20)
		r.equal("released", r.release(), 0)
		r.equal("the stop is final", r.pool.FinalState().Validator(r.validatorID()).Stopped(), true)
		r.refused(consolidate, errorOf(r.importInto(r.Context(), r.other)))
		r.equal("dealt", r.dealt(), four)
		r.equal("the claim", r.claim(), claimOf(r.pool, 1))

		for _, m := range four {
			r.nodes[m].start()
		}
		r.pass(2)
		r.stop()
		r.equal("released once they are back", r.release(), 1)
		r.done(r.importInto(r.Context(), r.other))
	})
}

// noteDealt writes the note of an import from before the migration, as that release did.
func (w *world) noteDealt(path string, key coordinator.WholeKey, members manifest.Committee) {
	var file map[string]any
	w.ok(json.Unmarshal(must(os.ReadFile(released.Unpack(w.T, "943b0e31").Path("pool", "dealt-imports.json"))), &file))
	var listed []any
	for _, m := range members {
		listed = append(listed, map[string]any{"id": m.ID, "identity": m.Identity})
	}
	file["imports"] = []any{map[string]any{"pool_id": w.pool.State().Pool, "pubkey": key.Secret.PublicKey(), "members": listed}}
	w.ok(os.WriteFile(path, must(json.Marshal(file)), 0o600))
}

func TestAKeyThatOnlyAnOldNoteShowsAsDealtWaitsForItsHoldersUpgrade(t *testing.T) {
	shape{operators: 6, strangers: 2}.run(t, func(w *world) {
		keys := wholeKeys(1)
		holders := must(w.pool.State().Operators.Committee(four))
		notes := []string{w.path("guardian.dealt-imports.json"), w.path("pool", "dealt-imports.json")}
		w.greetAsV031(3, 4)
		for _, note := range notes {
			w.noteDealt(note, keys[0], holders)
			w.refused(note+" says", errorOf(w.importKeys(keys)))
		}
		w.greetAsV031(5) // the key may have moved on to these two
		w.nodes[6].kill()
		w.refused("[5 6] may still sign", errorOf(w.importKeys(keys)))

		w.greetAsV031()
		w.noteDealt(notes[0], keys[0], append(holders[:3:3], w.records(7)[0].Member()))
		w.refused("[6 7] may still sign", errorOf(w.importKeys(keys)))
		w.equal("records", w.laneLength(), 0)
		w.done(w.importAt(w.Context(), wholeKeys(1), four))

		w.noteDealt(notes[0], keys[0], holders)
		w.done(w.importAt(w.Context(), keys, four))
	})
}
