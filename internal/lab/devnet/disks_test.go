package devnet

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// The audit would hold validator 0's partials against that key's lower watermark.
func TestAKeyWithNoIndexIsNotTakenForValidatorZero(t *testing.T) {
	dir := t.TempDir()
	zero, fresh := ok(tbls.SecretKeyFromBytes(append(make([]byte, 31), 1))), ok(tbls.SecretKeyFromBytes(append(make([]byte, 31), 2)))
	contents := sharedb.NewContents(testpool.Identity(1), testpool.Record(1))
	store := ok(slashing.Open(ok(disk.OS(filepath.Join(dir, operator.DataDir))), slashing.Owner{}))
	for secret, target := range map[*tbls.SecretKey]duty.Epoch{zero: 9, fresh: 3} {
		share := sharedb.CertifiedShare{Share: secret}
		share.PublicKey = secret.PublicKey()
		contents.Validators.Set(share.PublicKey, sharedb.ValidatorShares{
			Generations: []sharedb.CertifiedShare{share}, Indexed: secret == zero,
		})
		store.Raise(share.PublicKey, duty.Watermark{Target: target})
	}
	must(t, store.Commit(), store.Close(), writeVault(dir, contents))

	want := []record.StoredWatermark{{Validator: 0, Target: 9}}
	if got := ok(lookAtStore(dir, 1)).Watermarks; !slices.Equal(got, want) {
		t.Errorf("the look has %+v, want %+v", got, want)
	}
}

// A twin that serves no pool never passes its start check, and so would test nothing.
func TestATwinServesTheSamePools(t *testing.T) {
	original, twin := t.TempDir(), t.TempDir()
	definition := filepath.Join(operator.PoolsDir, "devnet.json")
	config := operator.Config{Listen: ":7535", Beacon: operator.URLs{"http://127.0.0.1:1"}}
	must(t, config.Save(filepath.Join(original, operator.ConfigFile)), disk.Save(filepath.Join(original, definition), []byte("{}")))
	must(t, CopyForTwin(original, twin))
	ok(os.Stat(filepath.Join(twin, definition)))
}
