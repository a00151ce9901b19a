package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const (
	chainSpecVariable = "SPLITKEY_CHAIN_SPEC"
	chainTimeout      = 10 * time.Second

	chainSpecHelp = `A chain spec holds a network's genesis time, the lengths of slots and epochs, and the deadlines.
A wrong one can get validators slashed, so Splitkey does not take it on a beacon node's word.
Those of mainnet, Sepolia and Hoodi are built in. For any other network you confirm it once.
Compare its fingerprint with that of a beacon node which somebody else runs, or with the pool's.`
)

func chainSpecCommand(o *options) *cobra.Command {
	cmd := commandGroup("chain-spec", "Show or confirm the genesis time and slot length of a network",
		showChainSpecCommand(), confirmChainSpecCommand(o))
	cmd.Long = chainSpecHelp
	return cmd
}

func showChainSpecCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show URL",
		Short:   "Print what a beacon node says that its chain spec is, with the fingerprint",
		Example: "  splitkey chain-spec show http://localhost:5052",
		Args:    withUsage(cobra.ExactArgs(1)),
		RunE: func(cmd *cobra.Command, urls []string) error {
			claim, err := readClaims(cmd.Context(), urls)
			if err == nil {
				say(cmd, "%s", describeChainSpec(claim.Network, claim.Spec))
			}
			return err
		},
	}
}

func confirmChainSpecCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm",
		Short: "Sign the chain spec into the operator record",
		Long: chainSpecHelp + `

A new operator gets it from "splitkey init". This command is for a folder from an earlier build, or to mend a mistake.
An operator that waits for its chain spec takes it up at once. One that had another must be restarted.`,
		Args: cobra.NoArgs,
	}
	chainSpecFlag(cmd)
	settingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := o.config(cmd)
		if err != nil {
			return err
		}
		db, err := o.openShareDB(config)
		if err != nil {
			return err
		}
		before := operator.LatestRecord(o.dir, db.Contents())
		spec, err := confirmChainSpecOf(cmd, before.Network, config.Beacon)
		if err != nil {
			return err
		}
		if err := operator.ConfirmChainSpec(o.dir, db.Contents(), spec); err != nil {
			return err
		}
		say(cmd, "%s has chain spec %s.", o.path(operator.RecordFile), manifest.Fingerprint(before.Network, spec))
		if before.ChainSpec().Contradicts(spec) {
			say(cmd, "It had another before. Restart the operator, and hand the new record to your pools.")
		}
		return nil
	}
	return cmd
}

func poolConfirmChainSpecCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm-chain-spec",
		Short: "Sign the chain spec into the pool definition",
		Long: chainSpecHelp + `

A new pool gets it from "splitkey pool init". This command is for a folder from an earlier build, or to mend a mistake.
Operators that serve the pool need not take the new definition.`,
		Args: cobra.NoArgs,
	}
	chainSpecFlag(cmd)
	o.guardianFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return o.withPool(cmd, func(_ context.Context, p openPool) error {
			urls, err := o.beaconURLs()
			if err != nil {
				return err
			}
			spec, err := confirmChainSpecOf(cmd, p.Definition().Network, urls)
			if err != nil {
				return err
			}
			if err := p.ConfirmChainSpec(spec); err != nil {
				return err
			}
			describeDefinition(cmd, p.Definition())
			return nil
		})
	}
	return cmd
}

func chainSpecFlag(cmd *cobra.Command) {
	cmd.Flags().String("chain-spec", "",
		"the `FINGERPRINT` of the chain spec, if the network is not built in (default: $"+chainSpecVariable+", or ask)")
}

func readClaims(ctx context.Context, urls []string) (beacon.Claim, error) {
	node, err := beacon.New(urls...)
	if err != nil {
		return beacon.Claim{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, chainTimeout)
	defer cancel()
	claim, err := node.ReadClaims(ctx)
	if err != nil {
		return claim, fmt.Errorf("cannot learn the network, so nothing was changed: %w", err)
	}
	return claim, nil
}

// learnNetwork returns the beacon nodes' network, with a chain spec that is built in or that a person has confirmed.
func learnNetwork(cmd *cobra.Command, urls []string) (duty.Network, duty.ChainSpec, error) {
	claim, err := readClaims(cmd.Context(), urls)
	if err != nil {
		return duty.Network{}, duty.ChainSpec{}, err
	}
	spec, err := confirmClaim(cmd, claim)
	return claim.Network, spec, err
}

// confirmChainSpecOf is learnNetwork for a folder that has its network already.
func confirmChainSpecOf(cmd *cobra.Command, network duty.Network, urls []string) (duty.ChainSpec, error) {
	claim, err := readClaims(cmd.Context(), urls)
	if err != nil {
		return duty.ChainSpec{}, err
	}
	if claim.Network != network {
		return duty.ChainSpec{}, fmt.Errorf("the beacon node is on network %v, and this folder on %v",
			claim.Network.GenesisValidatorsRoot, network.GenesisValidatorsRoot)
	}
	return confirmClaim(cmd, claim)
}

// confirmClaim returns the chain spec to sign, given what the beacon nodes say.
func confirmClaim(cmd *cobra.Command, claim beacon.Claim) (duty.ChainSpec, error) {
	known, builtIn := claim.Network.Known()
	if builtIn && (claim.Network != known.Network || !claim.Spec.CountsSlotsLike(known.Spec)) {
		return duty.ChainSpec{}, fmt.Errorf("the beacon node claims to be on %s, but its genesis or its slots are not "+
			"that network's: do not use it. It says:\n%s", known.Name, describeChainSpec(claim.Network, claim.Spec))
	}
	if builtIn {
		return known.Spec, nil
	}
	description := describeChainSpec(claim.Network, claim.Spec)
	flag, _ := cmd.Flags().GetString("chain-spec") // chainSpecFlag has defined it
	given := cmp.Or(flag, os.Getenv(chainSpecVariable))
	if given == manifest.Fingerprint(claim.Network, claim.Spec) {
		return claim.Spec, nil
	}
	if given != "" {
		return duty.ChainSpec{}, fmt.Errorf("the beacon node's chain spec is not %.40q, so nothing was changed. "+
			"It says:\n%s", given, description)
	}
	cmd.PrintErrf("This network is not built in. The beacon node says:\n%s\n", description)
	cmd.PrintErrln("A wrong chain spec can get validators slashed. Compare it with a source other than this node.")
	if err := confirm(cmd, "confirm it", "yes"); err != nil {
		return duty.ChainSpec{}, fmt.Errorf("%w; a script can give the fingerprint with --chain-spec", err)
	}
	return claim.Spec, nil
}

func describeChainSpec(network duty.Network, s duty.ChainSpec) string {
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
