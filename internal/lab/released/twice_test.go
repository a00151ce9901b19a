package released_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/wallet"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// A pool gets a new guardian, migrates, and stops a key. Then every folder comes back from before all that, and the
// status tells the owner to migrate. To those folders the first opening is a stranger's record, and so is the stop.
func TestARestoredPoolDoesNotMigrateASecondTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	migrateTwice(t, func(*revival) {})
}

// A thief has the keys of the guardian that was replaced, and uses no command. The restored witnesses sign their end.
func TestAFormerGuardiansWordDoesNotMigrateAPoolASecondTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	migrateTwice(t, func(r *revival) {
		entries := testpool.Must(r.pool.Folder().Store.OldEntries())
		old := oldlog.Pool{State: testpool.Must(poollog.Fold(r.pool.Definition(), entries)), Entries: entries}
		order := &mandate.OpenLane{End: old.State.Entry, HotKey: mandate.Ed25519(old.State.HotKey.Key), Lineage: poollog.Lineage(entries)}
		for _, id := range old.State.Witnesses.IDs() {
			identity := r.vaultOf(old.State.Operators[id].Name).Contents().Identity
			order.Witnesses = append(order.Witnesses, mandate.SignedEnd{Witness: id, Signature: poollog.SignEnd(identity, order.End)})
		}
		former := testpool.Must(folder.LoadGuardianKey(r.Path("guardian", "guardian.vault"), released.GuardianPassword))
		record := oldlog.Seal(old.Lane(), order, former)
		r.must(old.Lane().Land(record)) // so it would open an empty lane
		_, err := wallet.New(r.pool.Execution, wallet.DeriveKey(nil, "thief"), wallet.Options{Poll: time.Second}).Land(r.ctx, record.Call())
		r.must(err)
	})
}

func migrateTwice(t *testing.T, meanwhile func(*revival)) {
	revive(t, "943b0e31", func(r *revival) {
		r.startChain()
		key, history := r.migrateAndStopACopy()
		r.connect()
		meanwhile(r)
		for _, name := range released.Operators {
			r.startOperator(name)
		}
		time.Sleep(2 * epoch)
		if err := r.pool.Migrate(r.ctx, migration.Choices{NamesAllStops: true}, vault.Light, func(*migration.OldLog) {}); !errors.Is(err, poolstate.ErrLaneUsed) {
			r.Errorf("the second migration gives %v", err)
		}
		time.Sleep(6 * epoch)
		for _, v := range r.overview().Validators {
			if v.PublicKey == key && v.LastAttested >= history.Target {
				r.Errorf("the pool has voted in epoch %d for a key that its owner has run since epoch %d", v.LastAttested, history.Target)
			}
		}
	})
}

// migrateAndStopACopy runs a second copy of the fixture on the same chain, and returns the imported key and its history.
func (r *revival) migrateAndStopACopy() (tbls.PublicKey, duty.Watermark) {
	ctx, cancel := context.WithCancel(r.ctx)
	live := &revival{T: r.T, Fixture: released.Unpack(r, "943b0e31"), ctx: ctx, host: r.host, beaconURL: r.beaconURL, lab: r.lab}
	live.pool = testpool.Must(coordinator.Open(live.Path("pool"), released.Password))
	defer func() {
		cancel()
		live.running.Wait()
		r.must(live.pool.Close())
	}()
	live.changeGuardian()
	for _, name := range released.Operators {
		live.startOperator(name)
	}
	time.Sleep(4 * epoch)
	live.connect()
	hotKey := manifest.KeyOf(live.pool.Folder().HotKey())
	if live.migrate(); live.pool.FinalState().HotKey.Key == hotKey || live.pool.CheckHotKey() != nil {
		r.Error("the migration has not given the folder a new hot key")
	}
	keystore := testpool.Must(os.ReadFile(live.Path("owner", "keystore.json")))
	secrets := testpool.Must(migrate.DecryptKeystore(keystore, vault.PasswordOf("not-for-real-stake")))
	histories, outcome, err := live.pool.Stop(ctx, secrets)
	r.must(err)
	r.must(outcome.Err())
	return secrets[0].PublicKey(), histories[secrets[0].PublicKey()]
}

// changeGuardian has the witnesses log a new guardian, whose key takes the place of the old one's file.
func (r *revival) changeGuardian() {
	path := r.Path("guardian", "guardian.vault")
	former := testpool.Must(folder.LoadGuardianKey(path, released.GuardianPassword))
	r.must(os.Remove(path))
	next := testpool.Must(folder.MakeGuardianKey(path, released.GuardianPassword, vault.Light))
	state := testpool.Must(poollog.Fold(r.pool.Definition(), testpool.Must(r.pool.Folder().Store.OldEntries())))
	order := poollog.Order{Guardian: &manifest.Guardian{Keys: []manifest.Key{next}, Threshold: 1}}
	state = r.decide(state, poollog.Change{Mandate: oldlog.Mandate(state, order, former)})
	r.decide(state, poollog.Change{Confirm: new(state.LastMandate)})
}

// decide has all witnesses vote for a change, and puts its entry into Alice's log.
func (r *revival) decide(state *poollog.State, change poollog.Change) *poollog.State {
	decided := decideWith(state, change, func(id cluster.OperatorID) ed25519.PrivateKey {
		return r.vaultOf(state.Operators[id].Name).Contents().Identity
	})
	r.appendFrame(r.Path("alice", "pools", fmt.Sprintf("%x.log", state.Pool[:])), poollog.DecidedFormat.Encode(&decided))
	return testpool.Must(state.Next(&decided.Entry))
}

func decideWith(state *poollog.State, change poollog.Change, identityOf func(cluster.OperatorID) ed25519.PrivateKey) poollog.Decided {
	decided := poollog.Decided{Entry: oldlog.Next(state, change)}
	kind, voters := poollog.Commit, state.Witnesses.IDs()
	if takeover := decided.Takeover(); takeover != nil {
		kind, voters = poollog.Endorse, takeover.Witnesses
	}
	for _, id := range voters {
		decided.Quorum.Votes = append(decided.Quorum.Votes, poollog.SignVote(id, identityOf(id), kind, 0, decided.Digest()))
	}
	return decided
}

// A new hot key was only a notice at the operators until the next entry. So another copy of the folder lacks it.
func TestAMigrationFromAStaleFolderBringsNoRevokedHotKeyBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		guardian := testpool.Must(folder.LoadGuardianKey(r.Path("guardian", "guardian.vault"), released.GuardianPassword))
		state := testpool.Must(poollog.Fold(r.pool.Definition(), testpool.Must(r.pool.Folder().Store.OldEntries())))
		notice := oldlog.Mandate(state, poollog.Order{HotKey: &poollog.HotKey{Number: 1, Key: manifest.KeyOf(testpool.HotKey)}}, guardian)
		r.startChain()
		for _, name := range released.Operators {
			notes := r.Path(name, "pools", fmt.Sprintf("%x.notes", state.Pool[:]))
			r.must(os.WriteFile(notes, nil, 0o600))
			r.appendFrame(notes, poollog.NotesFormat.Encode(&poollog.Notes{HotKey: notice}))
			r.startOperator(name)
		}
		time.Sleep(epoch)
		r.connect()
		r.migrate()
		if r.must(r.pool.CheckHotKey()); r.pool.FinalState().HotKey.Key == state.HotKey.Key {
			r.Error("the revoked key is the pool's hot key again")
		}
	})
}
