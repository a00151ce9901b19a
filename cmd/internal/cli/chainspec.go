package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const chainSpecVariable = "SPLITKEY_CHAIN_SPEC"

// ChainTimeout is how long a command waits for a beacon node to say what its chain is.
const ChainTimeout = 10 * time.Second

// ChainSpecFlag adds --chain-spec to a command and its subcommands.
func ChainSpecFlag(cmd *cobra.Command) {
	cmd.PersistentFlags().String("chain-spec", "",
		"the `FINGERPRINT` of the chain spec, if the network is not built in "+
			"(default: $"+chainSpecVariable+", or ask)")
}

// ReadClaims returns what beacon nodes say of their network.
func ReadClaims(ctx context.Context, seams beacon.Seams, urls []string) (beacon.Claim, error) {
	node, err := beacon.NewWith(seams, urls...)
	if err != nil {
		return beacon.Claim{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, ChainTimeout)
	defer cancel()
	claim, err := node.ReadClaims(ctx)
	if err != nil {
		return claim, fmt.Errorf("cannot learn the network, so nothing was changed: %w\n"+
			"See that the beacon node runs, and that its HTTP API is at that URL", err)
	}
	return claim, nil
}

// LearnNetwork returns the beacon nodes' network, with a chain spec that is built in or that a person has confirmed.
func LearnNetwork(cmd *cobra.Command, seams beacon.Seams, urls []string) (duty.Network, duty.ChainSpec, error) {
	claim, err := ReadClaims(cmd.Context(), seams, urls)
	if err != nil {
		return duty.Network{}, duty.ChainSpec{}, err
	}
	spec, err := confirmClaim(cmd, claim)
	return claim.Network, spec, err
}

// ConfirmChainSpecOf is LearnNetwork for a folder that has its network already.
func ConfirmChainSpecOf(cmd *cobra.Command, network duty.Network, urls []string) (duty.ChainSpec, error) {
	claim, err := ReadClaims(cmd.Context(), beacon.System, urls)
	if err != nil {
		return duty.ChainSpec{}, err
	}
	if claim.Network != network {
		return duty.ChainSpec{}, fmt.Errorf("the beacon node is on network %v, and this folder on %v: "+
			"nothing was changed",
			claim.Network.GenesisValidatorsRoot, network.GenesisValidatorsRoot)
	}
	return confirmClaim(cmd, claim)
}

// confirmClaim returns the chain spec to sign, given what the beacon nodes say.
func confirmClaim(cmd *cobra.Command, claim beacon.Claim) (duty.ChainSpec, error) {
	known, builtIn := claim.Network.Known()
	if builtIn && (claim.Network != known.Network || !claim.Spec.CountsSlotsLike(known.Spec)) {
		return duty.ChainSpec{}, fmt.Errorf("the beacon node claims to be on %s, "+
			"but its genesis or its slots are not "+
			"that network's: do not use it. It says:\n%s", known.Name, DescribeChainSpec(claim.Network, claim.Spec))
	}
	if builtIn {
		return known.Spec, nil
	}
	description := DescribeChainSpec(claim.Network, claim.Spec)
	flag, _ := cmd.Flags().GetString("chain-spec") // ChainSpecFlag has defined it
	given := strings.TrimSpace(cmp.Or(flag, typed.Getenv(chainSpecVariable)))
	if given == manifest.Fingerprint(claim.Network, claim.Spec) {
		return claim.Spec, nil
	}
	if given != "" {
		return duty.ChainSpec{}, fmt.Errorf("the beacon node's chain spec is not %.40q, so nothing was changed. "+
			"It says:\n%s",
			given, description)
	}
	cmd.PrintErrf("This network is not built in. The beacon node says:\n%s\n", description)
	cmd.PrintErrln("A wrong chain spec can get validators slashed. Compare it with a source other than this node.")
	if err := Confirm(cmd, "confirm it", "yes"); err != nil {
		return duty.ChainSpec{}, fmt.Errorf("%w; a script can give the fingerprint with --chain-spec", err)
	}
	return claim.Spec, nil
}

// DescribeChainSpec returns a chain spec in words, with its fingerprint.
func DescribeChainSpec(network duty.Network, s duty.ChainSpec) string {
	return fmt.Sprintf(`chain spec %s
  network         %v, with genesis fork version %v
  time            %s
  deadlines       attestations at %d and aggregates at %d basis points of a slot
  aggregators     %d for a committee and %d for a sync subnet
  sync committee  %d seats for %d epochs
  exits           signed with fork version %v`,
		manifest.Fingerprint(network, s), network.GenesisValidatorsRoot, network.GenesisForkVersion, s.Timing(),
		s.AttestationDue, s.AggregateDue, s.AggregatorsPerCommittee, s.AggregatorsPerSyncSubnet,
		s.SyncCommitteeSize, s.SyncPeriod, s.CapellaVersion)
}
