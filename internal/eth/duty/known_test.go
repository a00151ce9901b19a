package duty

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/vectors"
)

func TestMainnetIsAsItsSpecificationSays(t *testing.T) {
	var published []byte
	files := []string{"configs/mainnet.yaml", "presets/mainnet/phase0.yaml", "presets/mainnet/altair.yaml"}
	for _, name := range files {
		published = append(published, must(os.ReadFile(filepath.Join(vectors.Dir(t, "consensus-config"), name)))...)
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
	} {
		if !regexp.MustCompile(fmt.Sprintf(`(?m)^%s: %v\b`, key, builtIn)).Match(published) {
			t.Errorf("%s is not %v", key, builtIn)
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
