package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
)

// ReadHistory reads a file in the format of EIP-3076, and returns a watermark over all that each key has signed.
func ReadHistory(path string, network duty.Network) (map[tbls.PublicKey]duty.Watermark, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	history, err := migrate.ParseInterchange(data, network.GenesisValidatorsRoot)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return history, nil
}

// DescribeDefinition prints what a person should compare of a pool definition.
func DescribeDefinition(cmd *cobra.Command, c manifest.PoolDefinition) {
	Say(cmd, "pool %s\n  pool key            %v\n  guardian key        %v\n  withdrawal address  %v\n  fee recipient       %v\n  network             %v",
		c.Name, c.Key, c.Guardian, c.Withdrawal, c.FeeRecipient, c.Network.GenesisValidatorsRoot)
	if !c.ChainSpec().IsZero() {
		Say(cmd, "  chain spec          %s", manifest.Fingerprint(c.Network, c.ChainSpec()))
	}
}
