package poolcli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func poolInitCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a pool: its two keys, and a pool definition to hand to operators",
		Long: `Make a pool's folder. The pool key creates and exits validators. Moving shares takes the guardian key as well,
so keep that on another disk, under another password. The withdrawal address can never be changed.`,
		Example: `  splitkey pool init --dir tidewell --name tidewell --beacon http://localhost:5052 \
    --withdrawal-address 0x... --fee-recipient 0x... --guardian /media/usb/guardian.vault`,
		Args: cobra.NoArgs,
	}
	f := coordinator.InitOptions{Cost: vault.Strong}
	cmd.Flags().StringVar(&f.Definition.Name, "name", "", "what operators will call this pool")
	cmd.Flags().Var(addressFlag{&f.Definition.Withdrawal}, "withdrawal-address", "the account that gets the stake and the rewards")
	cmd.Flags().Var(addressFlag{&f.Definition.FeeRecipient}, "fee-recipient", "the account that gets the fees of blocks")
	cmd.Flags().StringVar(&f.Definition.Graffiti, "graffiti", "", "the graffiti of blocks")
	cli.ChainSpecFlag(cmd)
	o.guardianFlags(cmd)
	cli.RequireFlags(cmd, "name", "withdrawal-address", "fee-recipient")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.has(coordinator.DefinitionFile) {
			return fmt.Errorf("%s exists already, so nothing was changed; to start anew, name another folder with --dir",
				o.path(coordinator.DefinitionFile))
		}
		if err := cmp.Or(coordinator.CheckOldNames(o.dir), o.checkNewGuardian()); err != nil {
			return err
		}
		if len(o.beacons) == 0 {
			return errors.New("name a beacon node with --beacon, so that the pool knows its network")
		}
		var err error
		f.Definition.Network, f.Definition.ConfirmedSpec, err = cli.LearnNetwork(cmd, o.beacons)
		if err != nil {
			return err
		}
		f.GuardianFile = o.guardian
		if f.Password, err = o.password(vault.ChoosePassword); err != nil {
			return err
		}
		if f.GuardianPassword, err = o.guardianPassword(vault.ChoosePassword); err != nil {
			return err
		}
		if bytes.Equal(f.Password.Plaintext(), f.GuardianPassword.Plaintext()) {
			return errors.New("the guardian needs a password of its own, or whoever steals one key has both")
		}
		definition, err := coordinator.Init(o.dir, f)
		if err != nil {
			return err
		}
		cli.DescribeDefinition(cmd, definition)
		cli.Say(cmd, "Hand %s to operators. Back up this folder, and keep %s apart from it.", o.path(coordinator.DefinitionFile), o.guardian)
		config, err := yaml.Marshal(poolConfig{o.beacons})
		return errors.Join(err, disk.Save(o.path(poolConfigFile), config))
	}
	return cmd
}

// checkNewGuardian makes sure that the guardian key will be this pool's alone, and in no backup of its folder.
func (o *poolOptions) checkNewGuardian() error {
	dir, _ := filepath.Abs(o.dir)
	file, _ := filepath.Abs(o.guardian)
	within, _ := filepath.Rel(dir, file)
	switch info, err := os.Stat(o.guardian); {
	case filepath.IsLocal(within):
		return fmt.Errorf("%s is inside the pool's folder, so whoever steals that has both keys: name a file elsewhere with --guardian", o.guardian)
	case strings.HasSuffix(o.guardian, "/") || err == nil && info.IsDir():
		return fmt.Errorf("--guardian takes a file, such as %s, and not a folder", filepath.Join(o.guardian, "guardian.vault"))
	case err == nil:
		return fmt.Errorf("%s exists already and may be another pool's, so nothing was changed: name a new file with --guardian", o.guardian)
	}
	return nil
}
