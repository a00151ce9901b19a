package released_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// generatedKey puts one of the fixture's generated keys together from its shares.
func (h *history) generatedKey() (validator int, whole *tbls.SecretKey) {
	vault := h.vaultOf("alice").Contents()
	for i, v := range h.Seen.Validators {
		if vault.Validators.Get(v.PublicKey).Newest().ValidatorID != manifest.ImportID(v.PublicKey) {
			validator = i
		}
	}
	var xs []int
	var shares []*tbls.SecretKey
	for _, name := range committees[0][:3] {
		c := h.vaultOf(name).Contents()
		held := c.Validators.Get(h.Seen.Validators[validator].PublicKey).Newest()
		xs, shares = append(xs, held.Members.Place(c.Record.ID)+1), append(shares, held.Share)
	}
	return validator, testpool.Must(tbls.CombineSecrets(xs, shares))
}

// before returns the log up to the entry that creates a key.
func (b *oldBranch) before(key tbls.PublicKey) oldBranch {
	creates := func(e poollog.Decided) bool {
		return slices.ContainsFunc(e.Sharings, func(o poollog.Outcome) bool { return o.PublicKey == key })
	}
	entries := b.entries[:slices.IndexFunc(b.entries, creates)]
	return oldBranch{b.fleet, testpool.Must(poollog.Fold(b.fleet.pool.Definition(), entries)), entries}
}

// A takeover has dropped the key's creation and its move. The first committee is restored to between the two.
func TestAnOpeningThatLacksAGeneratedKeyBringsBackNoFormerMembers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			validator, whole := h.generatedKey()
			short := log.before(whole.PublicKey())
			h.takeImages(committees[0]...)
			log.admitSecondCommittee()
			log.move(whole)
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			time.Sleep(4 * epoch)
			h.restore(committees[0], true)
			short.takeOver(1, committees[0])
			short.admitSecondCommittee()
			h.start(committees[0]...)
			time.Sleep(2 * epoch)
			if h.migrateAnyhow(false); h.openedIn == 0 {
				h.Fatal("the pool has not migrated")
			}
			time.Sleep(2 * epoch)
			before := h.overview().Validators[validator].Attestations.Landed
			h.expectEveryKeyToSign("after the migration", validator)
			if votes := h.overview().Validators[validator].Attestations.Landed - before; votes > 0 {
				h.Errorf("the left-out key has landed %d votes", votes)
			}
			h.judge()
			for _, name := range []string{"alice", "frank"} {
				h.expectConcern(name, "the migration of tidewell has left out 1 validator")
			}
		})
	})
}

// A restart of the service comes with no check of the vault. Nothing here marks a folder as upgraded.
func TestAStartIsRefusedWhereTheOldEntriesShowALeftOutKey(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			_, whole := h.generatedKey()
			short := log.before(whole.PublicKey())
			short.takeOver(1, committees[0])
			short.admitSecondCommittee()
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			time.Sleep(2 * epoch)
			if h.migrateAnyhow(false); h.openedIn == 0 {
				h.Fatal("the pool has not migrated")
			}
			time.Sleep(2 * epoch)
			h.must(operator.CheckDowntime(h.Path("alice"))) // its log was overwritten, where an operator would have kept the rest
			dropped := h.Path("alice", operator.PoolsDir, fmt.Sprintf("%x.dropped", log.state.Pool[:]))
			h.must(os.WriteFile(dropped, nil, 0o600))
			for i := range log.entries {
				h.appendFrame(dropped, poollog.DecidedFormat.Encode(&log.entries[i]))
			}
			if err := operator.CheckDowntime(h.Path("alice")); err == nil || !strings.Contains(err.Error(), "has left out") {
				h.Errorf("the upgrade gives %v", err)
			}
		})
	})
}

// The folders have lain idle, as those do that are restored to before a stop. The key's next pool signs with it.
func TestAnOpeningThatLacksAStopBringsBackNoKeyThatIsLiveElsewhere(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			imported, vault := 0, h.vaultOf("alice").Contents()
			for !vault.Validators.Get(h.Seen.Validators[imported].PublicKey).Newest().Imported() {
				imported++
			}
			h.must(h.lab.SetElsewhere(h.ctx, h.Seen.Validators[imported].PublicKey, true))
			time.Sleep(4 * epoch)
			h.setNodes(committees[0], true, 0, 1)
			h.start(committees[0]...)
			time.Sleep(2 * epoch)
			h.migrateAnyhow(false)
			time.Sleep(4 * epoch)
			h.stop(committees[0]...)
			if h.votes[vote{imported, h.overview().Epoch - 1, 0}] {
				h.Error("the former members vote beside the key's next pool")
			}
		})
	})
}

// A takeover has dropped the key's move, so the opening has ended its holders' shares. The dealing makes two of those peers.
func TestAKeyWhoseMoveIsLeftOutSignsOnAfterADealingWithItsHolders(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	known.Bug(t, "C1894", "after the dealing, the key has landed no vote")
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			validator, whole := h.generatedKey()
			log.admitSecondCommittee()
			short, mixed := log, h.idsOf(everybody[2:6]...)
			h.takeImages(committees[0]...)
			log.move(whole)
			h.restore(committees[0], true)
			short.takeOver(1, committees[0])
			short.saveAt(committees[0]...)
			time.Sleep(4 * epoch)
			h.setNodes(everybody, true, 0, 1)
			h.start(everybody...)
			time.Sleep(2 * epoch)
			h.migrateAnyhow(true)
			if time.Sleep(2 * epoch); h.votesIn(2)[validator] == 0 {
				h.Fatal("the former members do not sign after the migration")
			}
			ctx, cancel := context.WithTimeout(h.ctx, 4*epoch)
			defer cancel()
			_, _ = h.pool.Move(ctx, []tbls.PublicKey{whole.PublicKey()}, mixed) // the holders refuse it
			if time.Sleep(4 * epoch); h.votesIn(2)[validator] == 0 {
				h.Error("after the dealing, the key has landed no vote")
			}
		})
	})
}
