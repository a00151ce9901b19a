package poolcli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"
	"golang.org/x/sys/unix"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/store"
)

var errSamePassword = errors.New("the guardian needs a password of its own, or whoever steals one key has both")

type poolMade struct {
	cli.PoolResult
	File string `json:"definition"`
	New  bool   `json:"new"` // false if an earlier command has made it
}

func initCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init RECORD.json...",
		Short: "Make a pool of four or more operators: its keys, and a pool definition to hand to them",
		Long: `Make a pool's folder, from the records of its first operators.
Later operators wait for the delay, so name spares now.
The guardian signs a mandate for every change, and the hot key in the folder only carries mandates out.
--guardian makes a guardian of one new file: keep it on another disk, under another password.
For a guardian of several keys, make each with "pool guardian-key", and name them with --guardian-key.
"pool withdrawal-address" adds further addresses, for later validators.
The same command again changes nothing.

` + aboutWithdrawalAddresses,
		Example: `  splitkey pool init --dir tidewell --name tidewell --beacon http://localhost:5052 \
    --withdrawal-address 0x... --fee-recipient 0x... --guardian /media/usb/guardian.vault records/*.json`,
		Args: cli.WithUsage(cobra.MinimumNArgs(1)),
	}
	var options folder.InitOptions
	newPoolFlags(cmd, &options)
	o.guardianFlags(cmd)
	namedGuardian := guardianKeyFlags(cmd, "guardian-key", "guardian-threshold")
	cli.RequireFlags(cmd, "name", "withdrawal-address", "fee-recipient")
	cmd.MarkFlagsOneRequired("guardian", "guardian-key")
	cmd.MarkFlagsMutuallyExclusive("guardian", "guardian-key")
	cmd.RunE = func(cmd *cobra.Command, paths []string) (err error) {
		options.Definition.Operators, err = loadRecords(paths)
		if err != nil {
			return err
		}
		if len(o.guardians) == 0 {
			options.Definition.Guardian, err = namedGuardian()
			if err != nil {
				return err
			}
		}
		if made, isMade := o.madeAlready(options.Definition); isMade {
			return o.repeatInit(cmd, made)
		}
		if err := o.preparePool(cmd, &options); err != nil {
			return err
		}
		definition, err := o.makePool(cmd, options)
		if err != nil {
			return err
		}
		cli.Return(cmd, poolMade{cli.ResultOfPool(definition), o.path(folder.DefinitionFile), true})
		cli.Say(cmd, "Hand %s to the operators. Back up this folder, and keep the guardian apart from it.",
			o.path(folder.DefinitionFile))
		cli.Say(cmd, "Each change costs gas. `splitkey pool payer` shows the account that pays, which you must fund.")
		return nil
	}
	cli.Returns[poolMade](cmd)
	return cmd
}

// madeAlready returns the folder's pool if the command line asks for just that. It does not open a guardian's file.
func (o *poolOptions) madeAlready(asked manifest.PoolDefinition) (manifest.PoolDefinition, bool) {
	made, err := manifest.LoadPoolDefinition(o.path(folder.DefinitionFile))
	config, configErr := o.loadConfig()
	if err != nil || configErr != nil || len(o.guardians) > 1 {
		return made, false
	}
	asked.Network, asked.ChainSpec, asked.HotKey = made.Network, made.ChainSpec, made.HotKey
	asked.FoldVersion = made.FoldVersion
	if len(o.guardians) == 1 && checkGuardianExists(o.guardians[0]) == nil {
		asked.Guardian = made.Guardian
	}
	return made, asked.ID() == made.ID() && config.Store == o.storeURL &&
		slices.Equal(config.Beacon, o.beacons) && slices.Equal(config.Execution, o.executions)
}

// repeatInit succeeds only if the passwords open the pool's keys. Otherwise somebody would keep the wrong password or file.
func (o *poolOptions) repeatInit(cmd *cobra.Command, made manifest.PoolDefinition) error {
	password, err := o.password(vault.ReadPassword)
	if err == nil {
		err = folder.CheckPassword(o.dir, password)
	}
	if err != nil {
		return err
	}
	err = o.eachGuardianFile(vault.ReadPassword, func(path string, password vault.Password) error {
		key, err := folder.LoadGuardianKey(path, password)
		if err == nil && !slices.Equal(made.Guardian.Keys, []manifest.Key{manifest.KeyOf(key)}) {
			return cli.Conflict.Errorf("%s exists already, with another guardian than %s, so nothing was changed",
				o.path(folder.DefinitionFile), path)
		}
		return err
	})
	if err == nil {
		cli.Say(cmd, "This pool exists already, so nothing was changed.")
		cli.DescribeDefinition(cmd, made)
		cli.Return(cmd, poolMade{cli.ResultOfPool(made), o.path(folder.DefinitionFile), false})
	}
	return err
}

// newPoolFlags are for a command that makes a pool.
func newPoolFlags(cmd *cobra.Command, options *folder.InitOptions) {
	definition := &options.Definition
	cmd.Flags().StringVar(&definition.Name, "name", "", "what operators will call this pool")
	cmd.Flags().Var(addressFlag{&definition.Withdrawal}, "withdrawal-address",
		"the account that gets the stake and the rewards")
	cmd.Flags().DurationVar(&definition.Delay, "delay", manifest.DefaultDelay,
		"how long a new operator, guardian or withdrawal address waits, so that you can cancel a thief's")
	policyFlags(cmd, &definition.Policy)
	cli.ChainSpecFlag(cmd)
}

// preparePool checks the folder, and gives the options their network and their passwords. It writes nothing.
func (o *poolOptions) preparePool(cmd *cobra.Command, options *folder.InitOptions) (err error) {
	if err := o.checkNewFolder(); err != nil {
		return err
	}
	definition := &options.Definition
	definition.Network, definition.ChainSpec, err = cli.LearnNetwork(cmd, o.seams, o.beacons)
	if err != nil {
		return err
	}
	if err := definition.CheckTerms(); err != nil {
		return err
	}
	options.Cost = vault.Strong
	return o.choosePasswords(cmd, options)
}

func (o *poolOptions) checkNewFolder() error {
	if err := folder.Check(o.dir); err != nil {
		return err
	}
	switch {
	case o.has(folder.DefinitionFile):
		return cli.Conflict.Errorf("%s exists already, so nothing was changed; to start anew, name another folder with --dir",
			o.path(folder.DefinitionFile))
	case len(o.beacons) == 0:
		return cli.Usage.Errorf("name a beacon node with --beacon, so that the pool knows its network")
	case o.storeURL != "" && !store.IsURL(o.storeURL):
		return errNoStoreURL
	case len(o.guardians) > 1:
		return cli.Usage.Errorf("--guardian makes one key; make several with `splitkey pool guardian-key`, " +
			"and name them with --guardian-key")
	case len(o.guardians) == 1:
		return o.checkNewGuardian(o.guardians[0])
	}
	return nil
}

func (o *poolOptions) choosePasswords(cmd *cobra.Command, options *folder.InitOptions) (err error) {
	if len(o.guardians) > len(o.guardianPasswordFiles) {
		cmd.PrintErrln("The pool's folder and the guardian each need a password of their own. " +
			"Write both down: nobody can recover them.")
	}
	options.Password, err = o.password(vault.ChoosePassword)
	if err != nil {
		return err
	}
	chooseAnother := func(file, what string) (vault.Password, error) {
		for {
			password, err := vault.ChoosePassword(file, what)
			if err != nil || !bytes.Equal(options.Password.Plaintext(), password.Plaintext()) {
				return password, err
			}
			if file != "" {
				return vault.Password{}, errSamePassword
			}
			cmd.PrintErrf("That will not do: %v\n", errSamePassword)
		}
	}
	return o.eachGuardianFile(chooseAnother, func(path string, password vault.Password) error {
		options.GuardianFile = path
		options.GuardianPassword = password
		return nil
	})
}

func (o *poolOptions) makePool(cmd *cobra.Command, options folder.InitOptions) (manifest.PoolDefinition, error) {
	config, err := yaml.Marshal(poolConfig{Beacon: o.beacons, Execution: o.executions, Store: o.storeURL})
	if err != nil {
		return manifest.PoolDefinition{}, err
	}
	options.Files = map[string][]byte{poolConfigFile: config}
	definition, err := folder.Init(o.dir, options)
	if err != nil {
		return definition, err
	}
	cli.DescribeDefinition(cmd, definition)
	if len(definition.Policy.Builders.Keys()) > 0 {
		warnOfUncheckedKeys(cmd, "here: `splitkey pool policy` does that")
	}
	cmd.PrintErrln(aboutWithdrawalAddresses)
	return definition, nil
}

// checkNewGuardian makes sure that the guardian key will be this pool's alone, and in no backup of its folder.
func (o *poolOptions) checkNewGuardian(path string) error {
	dir, _ := filepath.Abs(o.dir)
	file, _ := filepath.Abs(path)
	within, _ := filepath.Rel(dir, file)
	switch info, err := os.Stat(path); {
	case filepath.IsLocal(within):
		return fmt.Errorf("%s is inside the pool's folder, so whoever steals that has both keys: "+
			"name a file elsewhere with --guardian, or a new folder for the pool with --dir", path)
	case strings.HasSuffix(path, "/") || err == nil && info.IsDir():
		return cli.Usage.Errorf("--guardian takes a file, such as %s, and not a folder",
			filepath.Join(path, "guardian.vault"))
	case err == nil && !folder.BeganGuardian(o.dir): // otherwise Init looks whether it is ours
		return fmt.Errorf("%s exists already and may be another pool's, so nothing was changed: "+
			"name a new file with --guardian", path)
	}
	return checkCanCreate(file)
}

// checkCanCreate fails if we may not write to the nearest folder that exists above a file.
func checkCanCreate(file string) error {
	folder := filepath.Dir(file)
	err := unix.Access(folder, unix.W_OK|unix.X_OK)
	if errors.Is(err, os.ErrNotExist) {
		return checkCanCreate(folder)
	}
	if err != nil {
		return fmt.Errorf("the guardian cannot be written to %s: %w; mount its disk, or name another file", folder, err)
	}
	return nil
}

func checkGuardianExists(path string) error {
	if _, err := os.Stat(path); err != nil {
		return fmt.Errorf("the guardian key: %w; bring its disk, or name its file with --guardian", err)
	}
	return nil
}
