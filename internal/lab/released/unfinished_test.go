package released_test

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/oldlog"
	"github.com/splitkey/splitkey/internal/lab/released"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// The earlier release's command died after its entry, when only two members had handed over. So the key stands still.
func TestTheMigrationFinishesAHalfHandedOverChange(t *testing.T) {
	tier.Slow(t)
	for name, isStop := range map[string]bool{"a resharing": false, "a stop": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			revive(t, "943b0e31", func(r *revival) {
				next := r.leaveUnfinished(isStop)
				r.startAll(released.Operators)
				r.migrate(next.PublicKey)
				if time.Sleep(4 * epoch); !isStop {
					r.expectEveryKeyToSign("after the migration")
				}
				if newest := r.vaultOf("erin").Contents().Validators.Get(next.PublicKey).Newest(); newest.Digest() != next.Digest() {
					r.Errorf("the key is in generation %d, want %d", newest.Generation, next.Generation)
				}
			})
		})
	}
}

// The stop had failed, so its owner may have destroyed the keystore since. The members' shares are then all that is left.
func TestAMigrationErasesNoSharesWithoutTheKeystore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		keys := []tbls.PublicKey{r.leaveUnfinished(true).PublicKey}
		r.startAll(released.Operators)
		err := r.pool.Migrate(r.ctx, migration.Choices{NamesAllStops: true}, vault.Light, func(*migration.OldLog) {})
		if err == nil || !strings.Contains(err.Error(), "--finish-stop") {
			r.Errorf("it does not ask for the keystore: %v", err)
		}
		r.must(r.pool.Migrate(r.ctx, migration.Choices{NamesAllStops: true, Accepted: keys}, vault.Light, func(*migration.OldLog) {}))
		time.Sleep(8 * epoch)
		for _, name := range []string{"alice", "bob", "carol", "erin"} {
			if !r.vaultOf(name).Contents().Validators.Get(keys[0]).Held() {
				r.Errorf("%s has erased its share", name)
			}
		}
		r.expectExit(keys[0])
	})
}

// The earlier release's command gave the certificate to Erin alone, who is away while the migration asks for it.
func TestACertificateThatTurnsUpAfterTheDraftStillCounts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revive(t, "943b0e31", func(r *revival) {
		next := r.leaveUnfinished(false)
		erin := r.certifyAt("erin", next)
		r.startAll(released.Operators[:4])
		r.must(r.pool.Migrate(r.ctx, migration.Choices{NamesAllStops: true, Gone: []cluster.OperatorID{erin}}, vault.Light, func(*migration.OldLog) {
			r.startOperator("erin")
			time.Sleep(10 * epoch)
		}))
		r.expectEveryKeyToSign("after the migration")
		r.expectExit(next.PublicKey)
		ctx, cancel := context.WithTimeout(r.ctx, 20*epoch)
		defer cancel()
		outcome, err := r.pool.Refresh(ctx, []tbls.PublicKey{next.PublicKey})
		r.must(err)
		r.must(outcome.Err())
		if newest := r.vaultOf("erin").Contents().Validators.Get(next.PublicKey).Newest(); newest.Generation != next.Generation+1 {
			r.Errorf("after a resharing, the key is in generation %d", newest.Generation)
		}
	})
}

func (r *revival) startAll(operators []string) {
	r.startChain()
	for _, name := range operators {
		r.startOperator(name)
	}
	time.Sleep(2 * epoch)
	r.connect()
}

func (r *revival) expectExit(key tbls.PublicKey) {
	exits, outcome, err := r.pool.SignExits(r.ctx, []tbls.PublicKey{key})
	if r.must(err); len(exits) != 1 {
		r.Errorf("the key cannot exit: %v", outcome.Err())
	}
}

// certifyAt gives one operator the earlier release's certificate of what leaveUnfinished has dealt.
func (r *revival) certifyAt(name string, next manifest.Sharing) (id cluster.OperatorID) {
	cert := &manifest.Certificate{Sharing: next, LowWatermark: r.unfinishedAt(), OfOldLog: true}
	identities := map[cluster.OperatorID]ed25519.PrivateKey{}
	for _, name := range released.Operators {
		c := r.vaultOf(name).Contents()
		identities[c.Record.ID] = c.Identity
	}
	for _, member := range next.Former {
		cert.Handovers = append(cert.Handovers, cert.SignOldHandover(member.ID, identities[member.ID], cert.LowWatermark))
		cert.Receipts = append(cert.Receipts, manifest.Sign(identities[member.ID], next.Digest()))
	}
	r.must(cert.Verify())
	r.must(r.vaultOf(name).Update(func(c *sharedb.Contents) bool {
		id = c.Record.ID
		return c.Learn(sharedb.Backed{Certificate: cert, Logged: &poolstate.Generation{}, FirstEpoch: cert.LowWatermark.Target}, false)
	}))
	return id
}

func (r *revival) unfinishedAt() duty.Watermark {
	return manifest.WatermarkOf(r.Seen.Epoch+2, uint64(openChain.SlotsPerEpoch))
}

func (r *revival) vaultOf(name string) *sharedb.DB {
	return testpool.Must(operator.OpenShareDB(r.Path(name), released.Password))
}

// leaveUnfinished changes the imported key. Only Alice's log gets the entries, so the others and the pool must fetch them.
func (r *revival) leaveUnfinished(isStop bool) manifest.Sharing {
	keystore := testpool.Must(os.ReadFile(r.Path("owner", "keystore.json")))
	whole := testpool.Must(migrate.DecryptKeystore(keystore, vault.PasswordOf("not-for-real-stake")))[0]
	guardian := testpool.Must(folder.LoadGuardianKey(r.Path("guardian", "guardian.vault"), released.GuardianPassword))
	state := testpool.Must(poollog.Fold(r.pool.Definition(), testpool.Must(r.pool.Folder().Store.OldEntries())))
	vaults := map[string]*sharedb.DB{}
	for _, id := range state.Witnesses.IDs() { // which are the members too
		vaults[state.Operators[id].Name] = r.vaultOf(state.Operators[id].Name)
	}
	decide := func(change poollog.Change) { state = r.decide(state, change) }

	next := vaults["alice"].Contents().Validators.Get(whole.PublicKey()).Newest().Sharing
	next.Generation, next.Former, next.Shares = next.Generation+1, next.Members, nil
	shares := testpool.Must(tbls.Split(whole, len(next.Members), next.Members.Threshold(), rand.NewChaCha8([32]byte{})))
	for _, share := range shares {
		next.Shares = append(next.Shares, share.PublicKey())
	}
	move := poollog.Move{ValidatorID: next.ValidatorID, PublicKey: next.PublicKey, Generation: next.Generation, Members: next.Members.IDs()}
	order := poollog.Order{Reshare: []poollog.Move{move}}
	if isStop {
		order = poollog.Order{Stop: []poollog.Stop{testpool.Must(poollog.NewStop(state.Pool, whole, next.Generation))}}
	}
	if decide(poollog.Change{Mandate: oldlog.Mandate(state, order, guardian)}); isStop {
		next = testpool.Must(state.StopSharing(state.Validators[next.ValidatorID]))
	}
	watermark := r.unfinishedAt()
	decide(poollog.Change{Sharings: []poollog.Outcome{poollog.OutcomeOf(&next, watermark)}})

	for place, member := range next.Former {
		r.must(vaults[state.Operators[member.ID].Name].Update(func(c *sharedb.Contents) bool {
			if !isStop {
				c.Pending[next.Digest()] = sharedb.PendingShare{Sharing: next, Share: shares[place]}
			}
			if place < 2 {
				ending := sharedb.GenerationName{Pool: state.Pool, PublicKey: next.PublicKey, Generation: next.Generation - 1}
				c.End(ending, watermark, sharedb.OldSuccessors(next.Members))
			}
			return true
		}))
	}
	return next
}

func (r *revival) appendFrame(path string, record []byte) {
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(record))), record...)
	frame = binary.BigEndian.AppendUint32(frame, crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli)))
	r.must(os.WriteFile(path, append(testpool.Must(os.ReadFile(path)), frame...), 0o600))
}
