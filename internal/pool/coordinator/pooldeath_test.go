package coordinator_test

import (
	"database/sql"
	"testing"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// refuseCertificates stands in for a full disk.
func (w *world) refuseCertificates() {
	db := must(sql.Open("sqlite", w.path("pool", coordinator.StoreFile)))
	must(db.Exec(`CREATE TRIGGER full BEFORE INSERT ON certificates BEGIN SELECT RAISE(ABORT, 'disk is full'); END`))
	w.ok(db.Close())
}

func TestAResharingIsCommittedThoughItsCertificateCannotBeStored(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.refuseCertificates()
		o, err := w.pool.Refresh(w.Context(), nil)
		w.refused("disk is full", err)
		key := w.pool.Validators()[0].PublicKey
		for _, m := range four {
			if held := w.nodes[m].stored().Validators[key].Newest(); o.Done != 1 || held.Generation != 1 {
				w.Errorf("%d are done, and operator %d has generation %d", o.Done, m, held.Generation)
			}
		}
	})
}

func TestANewKeyWhoseCertificateCannotBeStoredIsNotDone(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.refuseCertificates()
		o, err := w.pool.Create(w.Context())
		w.refused("disk is full", err)
		w.fails("cannot be written", o)
	})
}
