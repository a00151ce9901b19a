package main

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/operator"
)

func recordFlags(cmd *cobra.Command, record *manifest.OperatorRecord) {
	cmd.Flags().StringVar(&record.Address, "address", "", "the `HOST:PORT` at which other operators and pools reach "+
		"this one. The usual port is "+manifest.DefaultPort+". If NAT shuts it, other operators forward")
	cmd.Flags().StringSliceVar(&record.MoreAddresses, "other-address", nil,
		"another `HOST:PORT`, such as one of IPv6, which is tried after --address; repeat the flag for more")
	cmd.Flags().IntVar(&record.Capacity, "capacity", 0, "the most validators to serve, for all pools together")
	cmd.Flags().StringToStringVar(&record.Labels, "label", nil, "a `NAME=VALUE` for something that can make several "+
		"operators fail together, such as provider=acme; repeat the flag for more")
}

// dropEmpty removes each label that was given with no value.
func dropEmpty(labels map[string]string) {
	maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
}

// recordResult is what the operator record says.
type recordResult struct {
	Name      string             `json:"name"`
	ID        cluster.OperatorID `json:"id"`
	Identity  manifest.Key       `json:"identity"`
	Addresses []string           `json:"addresses"`
	Capacity  int                `json:"capacity"`
	Labels    map[string]string  `json:"labels,omitempty"`
	Sequence  int                `json:"sequence"`
	File      string             `json:"record"`
}

func (o *options) resultOf(r manifest.OperatorRecord) recordResult {
	return recordResult{r.Name, r.ID, r.Identity, r.Addresses(), r.Capacity, r.Labels, r.Sequence, o.path(operator.RecordFile)}
}

func recordCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "record",
		Short: "Change the addresses, capacity or labels in the operator record",
		Long: `Sign the operator record with the next sequence number, and write it to record.json.
The operator must be stopped.
What the flags do not name is kept. --other-address replaces all former other addresses. There can be three.
New addresses reach the other operators and the pools by themselves, once the operator runs again.
For a new capacity or label, hand the new file to your pools.
A label with no value is removed. With no flag, the record is written again as it is.`,
		Example: "  splitkey record --dir alice --capacity 800 --label region=us",
		Args:    cobra.NoArgs,
	}
	var asked manifest.OperatorRecord
	recordFlags(cmd, &asked)
	cmd.Flags().IntVar(&asked.Sequence, "sequence", 0,
		"raise the sequence number to this, if a pool has a later record than this folder")
	// Leaves one address. Off, since a change of the first address says nothing of the others. Turn it on if they have
	// gone too. Its gain was not measured: journal/decisions/typed-input.md.
	noOthers := cmd.Flags().Bool("no-other-addresses", false, "drop every address but that of --address")
	cmd.MarkFlagsMutuallyExclusive("other-address", "no-other-addresses")
	amend := func(record manifest.OperatorRecord) manifest.OperatorRecord {
		if asked.Address != "" || len(asked.MoreAddresses) > 0 || *noOthers {
			first, others := cmp.Or(asked.Address, record.Address), asked.MoreAddresses
			if len(others) == 0 && !*noOthers {
				others = slices.DeleteFunc(slices.Clone(record.MoreAddresses), func(a string) bool { return a == first })
			}
			addresses := append([]string{first}, others...)
			// Even the same addresses count as a move: this folder may be a backup, and know nothing of a later one.
			record = record.MovedTo(addresses, time.Now())
		}
		if cmd.Flags().Changed("capacity") {
			record.Capacity = asked.Capacity
		}
		if len(asked.Labels) > 0 {
			labels := map[string]string{}
			maps.Copy(labels, record.Labels)
			maps.Copy(labels, asked.Labels)
			dropEmpty(labels)
			record.Labels = labels
		}
		record.Sequence = max(record.Sequence, asked.Sequence)
		return record
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := o.config(cmd)
		if err != nil {
			return err
		}
		return o.whileStopped(func() error {
			record, err := o.reissueRecord(config, amend)
			if err == nil {
				cli.Return(cmd, o.resultOf(record))
				cli.Say(cmd, "Wrote sequence number %d of %s: %s, capacity %d. The operator listens on %s, as %s says.",
					record.Sequence, o.path(operator.RecordFile), strings.Join(record.Addresses(), " and "),
					record.Capacity, config.Listen, operator.ConfigFile)
			}
			return err
		})
	}
	cli.Returns[recordResult](cmd)
	return cmd
}

// reissueRecord signs the record with a higher sequence number if amend changes anything. It writes the record's file either way.
func (o *options) reissueRecord(
	config operator.Config, amend func(manifest.OperatorRecord) manifest.OperatorRecord,
) (record manifest.OperatorRecord, err error) {
	if err := operator.CheckRecordName(o.dir); err != nil {
		return record, err
	}
	db, err := o.openShareDB(config)
	if err != nil {
		return record, err
	}
	last := operator.LatestRecord(o.dir, db.Contents())
	if err := operator.CheckSlotsOf(o.dir, db.Contents(), last); err != nil { // the vault's record is about to be replaced
		return record, err
	}
	if record = amend(operator.WithLatestAddresses(o.dir, last)); !reflect.DeepEqual(record, last) {
		record.Sequence = max(record.Sequence, last.Sequence+1)
		if record, err = record.Sign(db.Contents().Identity); err != nil {
			return record, err
		}
	}
	if record.Sequence != db.Contents().Record.Sequence {
		if err := db.Update(func(c *sharedb.Contents) bool { c.Record = record; return true }); err != nil {
			return record, err
		}
	}
	return record, manifest.Save(o.path(operator.RecordFile), record)
}
