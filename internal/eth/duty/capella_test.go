package duty

import "testing"

// StakeWise's oracles check an exit's signature for these epochs: SHAPELLA_EPOCH in sw-utils, which lacks Sepolia.
func TestCapellasEpochIsBuiltInOrFromTheSchedule(t *testing.T) {
	want := map[string]Epoch{"mainnet": 194048, "sepolia": 56832, "hoodi": 0}
	for _, known := range knownNetworks {
		chain := NewChain(known.Network, known.Spec)
		chain.SetForks([]Fork{{Version: chain.CapellaVersion, Epoch: 7}})
		if got := chain.CapellaEpoch(); got != want[known.Name] {
			t.Errorf("%s: epoch %d", known.Name, got)
		}
		if chain.GenesisValidatorsRoot[0]++; chain.CapellaEpoch() != 7 {
			t.Errorf("a private network: epoch %d", chain.CapellaEpoch())
		}
	}
}
