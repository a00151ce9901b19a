package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tpm"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

type operatorMade struct {
	recordResult
	New bool `json:"new"` // false if an earlier command has made it
}

func initCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make an operator: its identity, its configuration, and an operator record to hand to pools",
		Long: `Make an operator's folder. The identity, and later every share, is kept in keys.vault under one
password.
The operator record, record.json, is public. The beacon node must be up, because the operator learns its network from
it.
If that network is not built in, you are asked to confirm its chain spec: see "splitkey chain-spec --help".
The settings that are given here, by flag or variable, are written to config.yaml.
The same command again changes nothing.`,
		Example: `  splitkey init --dir alice --name alice --address alice.example.org:7535 \
    --beacon http://localhost:5052 --capacity 500 --label provider=acme --label region=eu`,
		Args: cobra.NoArgs,
	}
	var record manifest.OperatorRecord
	newOperatorFlags(cmd, &record)
	cli.RequireFlags(cmd, "name", "address", "capacity")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if made, err := o.madeAlready(cmd, record); err != nil {
			return err
		} else if made != nil {
			cli.Say(cmd, "Operator %s exists already, so nothing was changed.", made.Name)
			cli.Return(cmd, operatorMade{o.resultOf(*made), false})
			return nil
		}
		config, err := o.prepareOperator(cmd, &record)
		if err != nil {
			return err
		}
		made, err := o.makeOperator(cmd, record, config)
		if err != nil {
			return err
		}
		cli.Return(cmd, operatorMade{o.resultOf(made), true})
		cli.Say(cmd, "Hand %s to pools.", o.path(operator.RecordFile))
		return nil
	}
	cli.Returns[operatorMade](cmd)
	return cmd
}

// madeAlready returns the folder's operator if the command line asks for just that, with its password. Otherwise it returns nil.
func (o *options) madeAlready(cmd *cobra.Command, asked manifest.OperatorRecord) (*manifest.OperatorRecord, error) {
	config, unfit := firstConfig(cmd, asked.Address)
	if isCandidate := unfit == nil && o.has(sharedb.File) && config.IsSavedIn(o.path(operator.ConfigFile)); !isCandidate {
		return nil, nil
	}
	db, err := o.openShareDB(config)
	if err != nil {
		return nil, fmt.Errorf("%s exists already, so nothing was changed: %w", o.path(sharedb.File), err)
	}
	made := operator.LatestRecord(o.dir, db.Contents())
	if made.Name != asked.Name || made.ID != cmp.Or(asked.ID, made.ID) || made.Capacity != asked.Capacity ||
		!slices.Equal(made.Addresses(), asked.Addresses()) || !maps.Equal(made.Labels, asked.Labels) ||
		wantsTPM(cmd) != (made.TPMIndex != 0) {
		return nil, nil
	}
	return &made, o.finishRecord(cmd)
}

// finishRecord writes the operator record, if the command that made the vault was killed before that.
func (o *options) finishRecord(cmd *cobra.Command) error {
	if err := operator.CheckRecordName(o.dir); err != nil || o.has(operator.RecordFile) {
		return err
	}
	config, err := o.config(cmd)
	if err != nil {
		return err
	}
	db, err := o.openShareDB(config)
	if err != nil {
		return err
	}
	return manifest.Save(o.path(operator.RecordFile), operator.LatestRecord(o.dir, db.Contents()))
}

// newOperatorFlags are for a command that makes an operator.
func newOperatorFlags(cmd *cobra.Command, record *manifest.OperatorRecord) {
	recordFlags(cmd, record)
	cmd.PreRun = func(*cobra.Command, []string) { dropEmpty(record.Labels) }
	cmd.Flags().StringVar(&record.Name, "name", "", "what pools will call this operator")
	cmd.Flags().Uint32Var((*uint32)(&record.ID), "id", 0, "the operator's number, "+
		"which must differ from those of all its peers (default: derived from its identity key)")
	// Proves starts after a reboot too. Off, since the operator can then never move to another machine. Turn it on
	// on hardware of your own. journal/decisions/keeper.md has what it gains.
	cmd.Flags().Bool("tpm", false, "bind the operator to this machine's TPM for good, so that a reboot needs no vouch "+
		"while the chain does not finalise")
	cli.ChainSpecFlag(cmd)
	settingFlags(cmd)
	cmd.Flags().Lookup("listen").Usage += " (default: the port of --address, " +
		"on every interface unless that is a loopback address)"
}

// prepareOperator checks the folder and the settings, and gives the record its network. It writes nothing.
func (o *options) prepareOperator(cmd *cobra.Command, record *manifest.OperatorRecord) (operator.Config, error) {
	err := cmp.Or(
		o.checkUnused(sharedb.File, operator.RecordFile),
		operator.CheckRecordName(o.dir),
	)
	if err != nil {
		return operator.Config{}, err
	}
	if wantsTPM(cmd) {
		if err := o.machine.CheckUsable(); err != nil {
			return operator.Config{}, fmt.Errorf("--tpm: %w; nothing was changed", err)
		}
		record.TPMIndex = tpm.NewIndex()
	}
	config, err := firstConfig(cmd, record.Address)
	if err != nil {
		return config, err
	}
	// An attempt that was killed may have left these very settings.
	if !config.IsSavedIn(o.path(operator.ConfigFile)) {
		if err := o.checkUnused(operator.ConfigFile); err != nil {
			return config, fmt.Errorf("%w, or remove that file", err)
		}
	}
	record.Network, record.ConfirmedSpec, err = cli.LearnNetwork(cmd, beacon.System, config.Beacon)
	return config, err
}

func wantsTPM(cmd *cobra.Command) bool { return cmd.Flags().Lookup("tpm").Value.String() == "true" }

// makeOperator gives a prepared record a new identity, and writes the operator's folder.
func (o *options) makeOperator(
	cmd *cobra.Command, record manifest.OperatorRecord, config operator.Config,
) (manifest.OperatorRecord, error) {
	_, identity, err := ed25519.GenerateKey(nil)
	if err != nil {
		return record, err
	}
	record, err = record.OfThisBuild().Sign(identity)
	if err != nil {
		return record, err
	}
	if err := o.createOperator(sharedb.NewContents(identity, record), config); err != nil {
		return record, err
	}
	cli.Say(cmd, "Made operator %s, number %d, with identity %v.", record.Name, record.ID, record.Identity)
	if record.TPMIndex != 0 {
		cli.Say(cmd, "It is bound to this machine's TPM, at index %#x. Never clear that TPM.", record.TPMIndex)
	}
	cli.Say(cmd, "Back up %s with `splitkey backup`, and keep its password apart: nobody can recover it.", o.path(sharedb.File))
	return record, nil
}

// firstConfig returns the settings that init writes: those that were given, and a default only for listen.
func firstConfig(cmd *cobra.Command, address string) (operator.Config, error) {
	config := operator.Config{Listen: sockets.ListenFor(address)}
	if err := config.Apply(overrides(cmd)...); err != nil {
		return config, err
	}
	if len(config.Beacon) == 0 {
		return config, cli.Usage.Errorf("name the operator's beacon node with --beacon URL")
	}
	_, err := config.Complete()
	return config, err
}

func (o *options) createOperator(contents *sharedb.Contents, config operator.Config) error {
	password, err := o.newPassword()
	if err != nil {
		return err
	}
	return o.whileStopped(func() error {
		fs, err := disk.OS(o.dir)
		if err != nil {
			return err
		}
		if err := o.checkUnused(sharedb.File); err != nil { // another init may have come first
			return err
		}
		// In this order, a kill leaves a folder in which init can be run again, or else `splitkey record`.
		if err := config.Save(o.path(operator.ConfigFile)); err != nil {
			return err
		}
		if err := o.createVault(fs, password, contents); err != nil {
			return err
		}
		return manifest.Save(o.path(operator.RecordFile), contents.Record)
	})
}

// createVault first makes the operator's cell in the TPM, if its record names one. No vault then names a cell that is missing.
func (o *options) createVault(fs disk.FS, password vault.Password, contents *sharedb.Contents) (err error) {
	if index := contents.Record.TPMIndex; index != 0 {
		cell := keeper.CellOf(o.machine.Device, index, contents.Identity)
		if err := cell.Define(); err != nil {
			return fmt.Errorf("--tpm: %w", err)
		}
		defer func() {
			if err != nil && !o.has(sharedb.File) {
				err = errors.Join(err, cell.Remove())
			}
		}()
	}
	_, err = sharedb.Create(fs, password, vault.Strong, contents)
	return err
}
