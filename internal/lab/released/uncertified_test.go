package released_test

import (
	"math/rand/v2"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// A kill of v0.2.0's `pool create` leaves a key in the log whose members have no certificate.
func TestANewKeyThatTheMigrationCaughtUnfinishedIsGivenUp(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, released.Commits[1], func(r *revival) {
		guardian := testpool.Must(folder.LoadGuardianKey(r.Path("guardian", "guardian.vault"), released.GuardianPassword))
		state := testpool.Must(poollog.Fold(r.pool.Definition(), testpool.Must(r.pool.Folder().Store.OldEntries())))
		random := rand.NewChaCha8([32]byte{})
		whole := testpool.Must(tbls.GenerateKey(random))
		shares := testpool.Must(tbls.Split(whole, 4, 3, random))
		sharing := r.vaultOf("alice").Contents().Validators.Get(r.Seen.Validators[0].PublicKey).Newest().Sharing
		sharing.ValidatorID, sharing.PublicKey = manifest.Digest{9}, whole.PublicKey()
		sharing.Generation, sharing.Former, sharing.Shares = 0, nil, nil
		for _, share := range shares {
			sharing.Shares = append(sharing.Shares, share.PublicKey())
		}
		order := oldlog.Create(sharing.Members.IDs(), sharing.ValidatorID)
		order.Create.Credentials, order.Create.Gwei = sharing.Credentials, sharing.Gwei
		state = r.decide(state, poollog.Change{Mandate: oldlog.Mandate(state, order, guardian)})
		r.decide(state, poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&sharing, duty.Watermark{})}})
		for place, member := range sharing.Members {
			r.must(r.vaultOf(state.Operators[member.ID].Name).Update(func(c *sharedb.Contents) bool {
				c.Pending[sharing.Digest()] = sharedb.PendingShare{Sharing: sharing, Share: shares[place]}
				return true
			}))
		}
		r.startAll(released.Operators)
		r.must(r.pool.Migrate(r.ctx, migration.Choices{NamesAllStops: true, Accepted: []tbls.PublicKey{sharing.PublicKey}}, vault.Light, func(*migration.OldLog) {}))

		r.must(testpool.Must(r.pool.Create(r.ctx)).Err())
		if count := testpool.Must(r.pool.Discard(r.ctx)); count != 1 || !r.pool.State().Validator(sharing.ValidatorID).GivenUp {
			r.Errorf("%d keys are given up, and not just the unfinished one", count)
		}
	})
}
