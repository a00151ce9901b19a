package released_test

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// withWitnesses runs the first committee, in a pool that has named other witnesses on v0.2.0.
func withWitnesses(t *testing.T, witnesses []string, test func(*history)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		runUpgrade(t, 0, func(h *history) {
			log := h.oldLog()
			log.admitSecondCommittee()
			log.order(poollog.Order{Witnesses: h.idsOf(witnesses...)})
			log.saveAt(everybody...)
			h.takeImages(everybody...)
			h.setNodes(everybody, true, 0, 1)
			h.start(committees[0]...)
			time.Sleep(2 * epoch)
			test(h)
		})
	})
}

func (h *history) migrateWithout(gone ...string) error {
	return h.pool.Migrate(h.ctx, migration.Choices{Gone: h.idsOf(gone...)}, vault.Light, func(*migration.OldLog) {})
}

func TestAPoolMigratesWithoutHalfOfItsWitnesses(t *testing.T) {
	withWitnesses(t, []string{"alice", "bob", "frank", "grace"}, func(h *history) {
		if err := h.migrateWithout("frank"); !errors.Is(err, migration.ErrNotUpgraded) || h.pool.Unmigrated().State.Takeover != 0 {
			h.Fatalf("while the guardian still awaits one of them, the migration gives %v", err)
		}
		h.stop("erin")
		h.must(h.migrateWithout("frank", "grace"))
		h.expectDeadEnd(true)
		h.start("erin")
		h.expectEveryKeyToSign("after the migration")
		h.refresh()
	})
}

func TestAPoolMigratesWithoutAnyOfItsWitnesses(t *testing.T) {
	withWitnesses(t, committees[1], func(h *history) {
		h.must(h.migrateWithout(committees[1]...))
		h.start(committees[1]...)
		h.expectEveryKeyToSign("after the migration, and the witnesses' return")
	})
}

func TestNoOperatorEndorsesARescueThatCouldHideAnything(t *testing.T) {
	t.Parallel()
	for refusal, meanwhile := range map[string]func(*history){
		"may be an old one":  func(h *history) { time.Sleep(4 * epoch); h.restore(committees[0], true); h.start(committees[0]...) },
		"our execution node": func(h *history) { h.setNodes(committees[0], false, 1) },
		"have answered us":   func(h *history) { h.start(committees[1]...) },
		"guardian":           func(h *history) { h.guardian = testpool.HotKey },
	} {
		t.Run(refusal, func(t *testing.T) {
			withWitnesses(t, committees[1], func(h *history) {
				h.must(h.pool.ReadLog(h.ctx))
				meanwhile(h)
				time.Sleep(2 * epoch)
				err := h.pool.Unmigrated().Rescue(h.ctx, h.idsOf(committees[1]...), manifest.KeyOf(testpool.HotKey), []ed25519.PrivateKey{h.guardian})
				if !errors.Is(err, migration.ErrNoRescue) || !strings.Contains(err.Error(), refusal) {
					h.Errorf("the rescue gives %v", err)
				}
			})
		})
	}
}
