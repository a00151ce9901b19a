package operator

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

func TestNoChainSpecRenumbersTheSlotsOfAPoolsShares(t *testing.T) {
	const otherSlots, lost = "has shares of pool", "definition is lost"
	late := func(s *duty.ChainSpec) { s.GenesisTime += 84 }
	for name, test := range map[string]struct {
		change                 func(*duty.ChainSpec)
		file                   string // of the definition
		noShares, beforeChain  bool
		atConfirming, atAStart string // what the refusals say
	}{
		"a late genesis":             {change: late, file: "pool.json", atConfirming: otherSlots, atAStart: otherSlots},
		"an early genesis":           {change: func(s *duty.ChainSpec) { s.GenesisTime-- }, file: "pool.json", atConfirming: otherSlots, atAStart: otherSlots},
		"a stopped pool":             {change: late, file: "pool.json" + logkeeper.StoppedSuffix, atConfirming: otherSlots, atAStart: otherSlots},
		"a lost definition":          {change: late, file: "lost", atConfirming: lost, atAStart: lost},
		"only another deadline":      {change: func(s *duty.ChainSpec) { s.AttestationDue++ }, file: "pool.json"},
		"no shares yet":              {change: late, file: "pool.json", noShares: true},
		"a pool from before genesis": {change: late, file: "pool.json", beforeChain: true},
		"its slots are longer": {
			change: func(s *duty.ChainSpec) { s.SlotMS *= 2 }, file: "pool.json", beforeChain: true, atConfirming: otherSlots, atAStart: otherSlots,
		},
	} {
		t.Run(name, func(t *testing.T) {
			definition, password := testpool.Definition(4), vault.PasswordOf("for tests only")
			spec, record := definition.ChainSpec, testpool.Record(1)
			if record.ConfirmedSpec = spec; test.beforeChain {
				definition = testpool.Definition(4, func(d *manifest.PoolDefinition) { d.ChainSpec.GenesisTime = 0 })
			}
			dir, contents := t.TempDir(), sharedb.NewContents(testpool.Identity(1), testpool.Must(record.Sign(testpool.Identity(1))))
			if held := (sharedb.CertifiedShare{Share: testpool.Secret(9)}); !test.noShares {
				held.Pool = definition.ID()
				contents.Validators.Set(held.PublicKey, sharedb.ValidatorShares{Generations: []sharedb.CertifiedShare{held}})
			}
			testpool.Must(sharedb.Create(testpool.Must(disk.OS(dir)), password, vault.Light, contents))
			pools := filepath.Join(dir, PoolsDir)
			err := errors.Join(os.Mkdir(pools, 0o700), manifest.Save(filepath.Join(pools, test.file), definition), ConfirmChainSpec(dir, contents, spec))
			if err != nil {
				t.Fatal(err)
			}
			expect := func(what string, err error, want string) {
				if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
					t.Errorf("%s: got %v, want %q", what, err, want)
				}
			}

			test.change(&spec)
			expect("confirming", ConfirmChainSpec(dir, contents, spec), test.atConfirming)
			if changed := testpool.Must(LoadRecord(dir)).ChainSpec() == spec; changed != (test.atConfirming == "") {
				t.Errorf("the record has changed: %v", changed)
			}
			record.ConfirmedSpec = spec // as v0.3.1 confirms it
			expect("a start", (&operator{dir: dir, record: record}).openShareDB(password), test.atAStart)
		})
	}
}
