package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/node/operator"
)

type watermarks = map[tbls.PublicKey]duty.Watermark

func slashingCommand(o *options) *cobra.Command {
	return cli.Group("slashing", "Import or export slashing protection history, in the format of EIP-3076",
		slashingImportCommand(o), slashingExportCommand(o))
}

type historyResult struct {
	File       string `json:"file"`
	Validators int    `json:"validators"`
}

func slashingImportCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import HISTORY.json",
		Short: "From now on, refuse to sign anything that could conflict with a history",
		Long: `Add a history to the slashing store and to the vault, while the operator is stopped.
An import can only raise low watermarks, and cannot be undone.
So the command asks first if the history reaches into the future, if it has a source that the chain has not justified,
or if no beacon node can tell.`,
		Args: cli.WithUsage(cobra.ExactArgs(1)),
	}
	// Lets a script run this. Off, since a history from the future stops its validators until then, and cannot be
	// undone. Turn it on once you have checked the file's slots and epochs. Its gain was not measured, and it has no
	// journal entry.
	yes := cmd.Flags().Bool("yes", false, "do not compare the history with the present, and do not ask")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		record, err := o.operatorsRecord()
		if err != nil {
			return err
		}
		history, err := cli.ReadHistory(args[0], record.Network)
		if err != nil {
			return err
		}
		return o.whileStopped(func() error {
			if !*yes {
				if err := o.confirmIfFuture(cmd, record, highestOf(history)); err != nil {
					return err
				}
			}
			if err := o.importHistory(cmd, history); err != nil {
				return err
			}
			cli.Return(cmd, historyResult{args[0], len(history)})
			return nil
		})
	}
	cli.Returns[historyResult](cmd)
	return cmd
}

func highestOf(history watermarks) (highest duty.Watermark) {
	for _, watermark := range history {
		highest = highest.Max(watermark)
	}
	return highest
}

// confirmIfFuture asks the user before it accepts a low watermark in the future, which could keep a validator from
// signing for ever.
func (o *options) confirmIfFuture(cmd *cobra.Command, record manifest.OperatorRecord, watermark duty.Watermark) error {
	config, err := o.config(cmd)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), cli.ChainTimeout)
	defer cancel()
	now, err := readPresent(ctx, config, record)
	var source duty.Epoch
	if err == nil && watermark.Source > 0 && now.fence.Covers(watermark) {
		source, err = now.nextSource(ctx)
	}
	switch {
	case err != nil:
		cmd.PrintErrf("The history cannot be compared with the present: %v\n", err)
	case !now.fence.Covers(watermark):
		cmd.PrintErrf("The history reaches into the future: this is epoch %d, slot %d.\n", now.fence.Target-1, now.fence.Slot-1)
	case watermark.Source > source:
		cmd.PrintErrf("The chain has justified nothing after epoch %d. With this history, its validators attest no more here "+
			"until it justifies epoch %d or a later one.\n", source, watermark.Source)
	default:
		return nil
	}
	return cli.Confirm(cmd, fmt.Sprintf("forbid all before source epoch %d, target epoch %d and slot %d, "+
		"which cannot be undone", watermark.Source, watermark.Target, watermark.Slot), "forbid")
}

func (o *options) importHistory(cmd *cobra.Command, history watermarks) error {
	_, db, err := o.openFolder(cmd)
	if err != nil {
		return err
	}
	setAside, err := operator.ImportHistory(o.dir, db, history)
	if setAside != "" {
		cmd.PrintErrf("The slashing store was corrupt, and was set aside as %s. Check the disk, "+
			"and do not vouch for it.\n", setAside)
	}
	if err != nil {
		return err
	}
	highest := highestOf(history)
	cli.Say(cmd, "Imported the history of %s. It forbids nothing from source epoch %d, target epoch %d and slot %d on.",
		cli.Counted(len(history), "validator"), highest.Source, highest.Target, highest.Slot)
	cli.Say(cmd, "Run `splitkey backup` now: an older backup lacks this history.")
	return nil
}

func slashingExportCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export HISTORY.json",
		Short: "Write a history that covers all that this operator's validators may have signed",
		Long: `Write a history for another client. The disk may be old, and a committee can sign without one member, so
each validator is taken to have signed all that it could up to this moment, or what the disk says if that is more.
It covers nothing later: stop the committee, not only this operator, before another client takes over.`,
		Args: cli.WithUsage(cobra.ExactArgs(1)),
	}
	// Exports with no beacon node. Off, since the disk lacks what the committee signed without this member, so the next
	// client could be slashed. Turn it on only if no node answers. Its gain was not measured:
	// journal/decisions/exporting-history.md.
	diskOnly := cmd.Flags().Bool("disk-only", false,
		"write only what the disk says, with no beacon node; that can be too little")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return o.exportHistory(cmd, args[0], *diskOnly)
	}
	cli.Returns[historyResult](cmd)
	return cmd
}

func (o *options) exportHistory(cmd *cobra.Command, path string, diskOnly bool) error {
	config, db, err := o.openFolder(cmd)
	if err != nil {
		return err
	}
	record := operator.LatestRecord(o.dir, db.Contents())
	network := record.Network
	// The file may be an earlier export, whose watermarks must not be lowered.
	// Or the user may have named another file by mistake.
	history := watermarks{}
	if err := disk.CheckReplaceable(path); err != nil {
		return err
	}
	if _, err := os.Stat(path); err == nil {
		if history, err = cli.ReadHistory(path, network); err != nil {
			return fmt.Errorf("%w; it was left as it is", err)
		}
	}
	if err := o.addStore(history); errors.Is(err, slashing.ErrCorrupt) && !diskOnly {
		cmd.PrintErrln("The slashing store is corrupt, so the history goes by the clock alone.")
	} else if err != nil {
		return err
	}
	var fence duty.Watermark
	if !diskOnly {
		now, err := readPresent(cmd.Context(), config, record)
		if err != nil {
			return err
		}
		fence = now.fence
	}
	for key, v := range db.Contents().Validators.Scan {
		for _, held := range v.Generations {
			history[key] = history[key].Max(held.Floor()).Max(v.History)
		}
	}
	for key, imported := range db.Contents().Histories {
		history[key] = history[key].Max(imported)
	}
	if !diskOnly { // the disk says nothing of what these have signed
		expected, unread := operator.ExpectedKeys(o.dir, db.Contents())
		if unread != nil {
			cmd.PrintErrf("The history may lack validators, since a pool's files cannot be read: %v\n", unread)
		}
		for _, key := range expected {
			history[key] = history[key].Max(fence)
		}
	}
	for key := range history {
		history[key] = history[key].Max(fence)
	}
	err = cli.ExportHistory(history, path, network, func() ([]byte, error) {
		return migrate.MarshalInterchange(history, network.GenesisValidatorsRoot)
	})
	if err == nil {
		cli.Return(cmd, historyResult{path, len(history)})
		cli.Say(cmd, "Wrote the history of %s to %s. It does not cover what is signed from now on.",
			cli.Counted(len(history), "validator"), path)
		cli.Say(cmd, "If this folder is back from a backup, it knows later validators only once the operator has run, "+
			"and has caught up with its pools' logs.")
	}
	return err
}

// addStore raises a history to what the slashing store says.
func (o *options) addStore(history watermarks) error {
	fs, err := disk.OS(o.path(operator.DataDir))
	if err != nil {
		return err
	}
	stored, err := slashing.Read(fs)
	for key, watermark := range stored {
		history[key] = history[key].Max(watermark)
	}
	return err
}

// present is this moment, by an operator's clock or by its beacon node if that is later.
type present struct {
	node  *beacon.Client
	chain *duty.Chain
	fence duty.Watermark // of an operator that starts now
}

func readPresent(ctx context.Context, config operator.Config, record manifest.OperatorRecord) (present, error) {
	if record.ChainSpec().IsZero() {
		return present{}, operator.ErrNoChainSpec
	}
	node, err := beacon.New(config.Beacon...)
	if err != nil {
		return present{}, err
	}
	node.Require(record.Network, record.ChainSpec())
	ctx, cancel := context.WithTimeout(ctx, cli.ChainTimeout)
	defer cancel()
	chain, err := node.Chain(ctx)
	if err != nil {
		return present{}, fmt.Errorf("cannot learn the network, so nothing was changed: %w", err)
	}
	readings, err := node.ReadClocks(ctx)
	latest := time.Now()
	for _, r := range readings {
		if shown := r.Date.Add(time.Second); shown.After(latest) && !r.Untrusted {
			latest = shown
		}
	}
	// A history is for good, so one node's clock must not carry it into the future.
	if ahead := time.Until(latest); ahead > chain.SlotLength+time.Second {
		return present{}, fmt.Errorf("a beacon node's clock is %v ahead of ours, so nothing was changed: "+
			"`splitkey doctor` says which", ahead.Round(time.Second))
	}
	return present{node, chain, recovery.WorstCase(chain, latest, config.MaxClockSkew)}, err
}

// nextSource returns the source to expect of the first votes over the fence. That is the fence's own while the chain
// justifies each epoch, and otherwise the source of a vote now.
func (p present) nextSource(ctx context.Context) (duty.Epoch, error) {
	slot, _ := p.chain.SlotAt(time.Now())
	epoch := p.chain.EpochOf(slot)
	value, err := p.node.Fetch(ctx, duty.Query{Kind: duty.KindAttestation, Slot: slot, SeparatePayload: p.chain.RulesIn(epoch).SeparatePayload})
	vote, _ := value.(duty.Attestation)
	source := vote.Source.Epoch
	if err != nil { // as when the node's clock is in another slot
		source, err = p.node.Justified(ctx, epoch)
	}
	if source+1 >= epoch {
		source = p.fence.Source
	}
	return source, err
}
