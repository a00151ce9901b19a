package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
)

// ReadHistory reads a file in the format of EIP-3076, and returns a watermark over all that each key has signed.
func ReadHistory(path string, network duty.Network) (map[tbls.PublicKey]duty.Watermark, error) {
	data, err := typed.ReadFile(path)
	if err != nil {
		return nil, err
	}
	history, err := migrate.ParseInterchange(data, network.GenesisValidatorsRoot)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return history, nil
}

// RaiseHistory raises a history to what a file says.
func RaiseHistory(history map[tbls.PublicKey]duty.Watermark, path string, network duty.Network) error {
	more, err := ReadHistory(path, network)
	for key, watermark := range more {
		history[key] = history[key].Max(watermark)
	}
	return err
}

// ExportHistory raises a history to what a file says, if there is one, and then writes it there by marshal.
// So it loses nothing that another command has exported meanwhile.
func ExportHistory(
	history map[tbls.PublicKey]duty.Watermark, path string, network duty.Network, marshal func() ([]byte, error),
) error {
	return disk.Update(path, func() ([]byte, error) {
		if err := RaiseHistory(history, path, network); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		return marshal()
	})
}

// DescribeDefinition prints what a person should compare of a pool definition.
func DescribeDefinition(cmd *cobra.Command, d manifest.PoolDefinition) {
	Say(cmd, "pool %s", d.Name)
	Say(cmd, "  id                  %v", d.ID())
	Say(cmd, "  withdrawal address  %v", d.Withdrawal)
	Say(cmd, "  network             %v", d.Network.GenesisValidatorsRoot)
	Say(cmd, "  chain spec          %s", manifest.Fingerprint(d.Network, d.ChainSpec))
	Say(cmd, "  it began with       %s, a guardian of %d of %s, and a delay of %v",
		Counted(len(d.Operators), "operator"), d.Guardian.Threshold, Counted(len(d.Guardian.Keys), "key"), d.Delay)
}

// PoolResult is DescribeDefinition for a program.
type PoolResult struct {
	Name       string          `json:"name"`
	ID         manifest.Digest `json:"pool_id"`
	Withdrawal duty.Address    `json:"withdrawal_address"`
	Network    duty.Root       `json:"network"`
	ChainSpec  string          `json:"chain_spec"`
}

// ResultOfPool returns what a program should compare of a pool definition.
func ResultOfPool(d manifest.PoolDefinition) PoolResult {
	return PoolResult{d.Name, d.ID(), d.Withdrawal, d.Network.GenesisValidatorsRoot, manifest.Fingerprint(d.Network, d.ChainSpec)}
}
