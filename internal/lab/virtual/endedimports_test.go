package virtual_test

import (
	"context"
	"database/sql"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// forgetCertificates leaves a pool's store as one that was lost, and then rebuilt from the log.
func forgetCertificates(pool *virtual.Pool) {
	store := must(sql.Open("sqlite", filepath.Join(pool.Dir, folder.StoreFile)))
	must(store.Exec("DELETE FROM certificates"))
	must(0, store.Close())
}

func TestWhetherAStoppedKeyWasRefusedIsKnownOrAGap(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 2, slots_per_epoch: 4, slots: 80, proposal_share: 0}", Allow: mayMissDuties}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		secrets, keys := importNew(n, 2)
		must(0, n.Lab.SetElsewhere(n.T.Context(), keys[0], true))
		n.RunTo(36.7)
		_, _ = n.Pool.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { // it says that a key is live
			_, outcome, err := p.Stop(ctx, secrets)
			return outcome, err
		})
		n.RunTo(75.7)
		book := func() *accounts.Report {
			return reportAccounts(n, n.T.TempDir(), accounts.Query{By: accounts.ByValidator, From: new(epochAt(n, 0))})
		}
		expectTheSecondKey := func(source string) {
			if r := book(); r.Err() != nil || len(r.Rows) != 3 || *r.Rows[2].PublicKey != keys[1] || r.UnseenStops != nil {
				n.T.Errorf("by %s alone there are %d rows and the unseen stops %v: %v", source, len(r.Rows), r.UnseenStops, r.Err())
			}
		}
		notes := filepath.Join(n.Pool.Dir, "tenures.cbor")
		forgetCertificates(n.Pool)
		must(0, os.Rename(notes, notes+".aside"))
		expectTheSecondKey("the members")

		killAll(n, 1, 2, 3, 4)
		if r := book(); len(r.Gaps) != 1 || !strings.Contains(r.Gaps[0].Detail, "who held") || r.Gaps[0].To == r.To || len(r.UnseenStops) != 2 {
			n.T.Errorf("with nobody to tell, the gaps up to epoch %d are %v, and the unseen stops %v", r.To, r.Gaps, r.UnseenStops)
		}
		must(0, os.Rename(notes+".aside", notes))
		expectTheSecondKey("the folder")
	})
}
