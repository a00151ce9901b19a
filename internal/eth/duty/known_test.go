package duty

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func TestMainnetIsAsItsSpecificationSays(t *testing.T) {
	var published []byte
	files := []string{"configs/mainnet.yaml", "presets/mainnet/phase0.yaml", "presets/mainnet/altair.yaml"}
	for _, name := range files {
		published = append(published, must(os.ReadFile(filepath.Join(vectors.Dir(t, "consensus-config-v1.7.5"), name)))...)
	}
	mainnet := knownNetworks[0]
	for key, builtIn := range map[string]any{
		"GENESIS_FORK_VERSION":             mainnet.Network.GenesisForkVersion,
		"SLOT_DURATION_MS":                 mainnet.Spec.SlotMS,
		"SLOTS_PER_EPOCH":                  mainnet.Spec.SlotsPerEpoch,
		"ATTESTATION_DUE_BPS":              mainnet.Spec.AttestationDue,
		"AGGREGATE_DUE_BPS":                mainnet.Spec.AggregateDue,
		"SYNC_COMMITTEE_SIZE":              mainnet.Spec.SyncCommitteeSize,
		"EPOCHS_PER_SYNC_COMMITTEE_PERIOD": mainnet.Spec.SyncPeriod,
		"CAPELLA_FORK_VERSION":             mainnet.Spec.CapellaVersion,
		"ELECTRA_FORK_VERSION":             mainnet.Forks[0].Version,
		"ELECTRA_FORK_EPOCH":               mainnet.Forks[0].Epoch,
		"FULU_FORK_VERSION":                mainnet.Forks[1].Version,
		"FULU_FORK_EPOCH":                  mainnet.Forks[1].Epoch,
		"GLOAS_FORK_VERSION":               mainnet.Forks[2].Version,
		"GLOAS_FORK_EPOCH":                 mainnet.Forks[2].Epoch,
	} {
		if !regexp.MustCompile(fmt.Sprintf(`(?m)^%s: %v\b`, key, builtIn)).Match(published) {
			t.Errorf("%s is not %v", key, builtIn)
		}
	}
}

func TestMainnetsSchedulesAreThePublishedOnes(t *testing.T) {
	var published struct {
		Blobs []map[string]uint64 `yaml:"BLOB_SCHEDULE"`
		Gas   []map[string]uint64 `yaml:"GAS_LIMIT_SCHEDULE"`
	}
	file := filepath.Join(vectors.Dir(t, "consensus-config-v1.7.5"), "configs/mainnet.yaml")
	noError(t, yaml.Unmarshal(must(os.ReadFile(file)), &published))
	mainnet := knownNetworks[0]
	chain := NewChain(mainnet.Network, mainnet.Spec)
	chain.SetForks(mainnet.Forks)
	if len(published.Blobs) != len(mainnet.BlobLimits) || len(published.Gas) != len(mainnet.GasLimits) {
		t.Fatalf("the published schedules are %+v", published)
	}
	for _, entry := range published.Blobs {
		if from := Epoch(entry["EPOCH"]); chain.MaxBlobs(from) != entry["MAX_BLOBS_PER_BLOCK"] {
			t.Errorf("%v: we allow %d", entry, chain.MaxBlobs(from))
		}
	}
	for _, entry := range published.Gas {
		first := chain.FirstSlot(Epoch(entry["EPOCH"]))
		before, after := chain.GasLimitFor(ProposerConfig{}, first-1), chain.GasLimitFor(ProposerConfig{}, first)
		if before == after || after != entry["GAS_LIMIT"] || chain.GasLimitFor(ProposerConfig{GasLimit: 7}, first) != 7 {
			t.Errorf("%v: we ask for %d, and then for %d", entry, before, after)
		}
	}
}

// A genesis time is in no configuration file, but each network announced the moment at which Fulu would begin.
func TestFuluBeganWhenEachKnownNetworkAnnounced(t *testing.T) {
	announced := map[string]string{
		"mainnet": "2025-12-03 21:49:11 +0000 UTC",
		"sepolia": "2025-10-14 07:36:00 +0000 UTC",
		"hoodi":   "2025-10-28 18:53:12 +0000 UTC",
	}
	for _, known := range knownNetworks {
		chain := NewChain(known.Network, known.Spec)
		began := chain.Start(chain.FirstSlot(known.Forks[1].Epoch)).UTC().String()
		if began != announced[known.Name] || known.Spec.Check() != nil {
			t.Errorf("%s: Fulu began at %s; the chain spec's error is %v", known.Name, began, known.Spec.Check())
		}
	}
}

func TestABuiltInChainSpecGoesBeforeASignedOne(t *testing.T) {
	signed := ChainSpec{GenesisTime: 1}
	mainnet := knownNetworks[0]
	if mainnet.Network.Spec(signed) != mainnet.Spec || (Network{}).Spec(signed) != signed {
		t.Error("the wrong chain spec was chosen")
	}
}
