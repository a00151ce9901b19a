package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

type servedResult struct {
	Operator recordResult             `json:"operator"`
	Pools    cli.List[cli.PoolResult] `json:"pools"` // all that it serves now
}

// returnServed prints at once, since join goes on to run the operator.
func (o *options) returnServed(cmd *cobra.Command) error {
	record, err := o.operatorsRecord()
	if err != nil {
		return err
	}
	result := servedResult{Operator: o.resultOf(record)}
	for _, path := range manifest.Files(o.path(operator.PoolsDir)) {
		if definition, err := manifest.LoadPoolDefinition(path); err == nil { // otherwise that pool is not served
			result.Pools = append(result.Pools, cli.ResultOfPool(definition))
		}
	}
	return cli.ReturnNow(cmd, result)
}

func serveCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve [DEFINITION.json]",
		Short: "Accept a pool definition, stop serving a pool, or list the pools served",
		Long: `Let a pool give this operator seats, up to the operator's capacity.
The change takes effect at once, even while the operator runs.
Anybody can make a pool definition with any name:
check its id and its withdrawal address with the pool, by another route.

After --stop the operator refuses all of that pool's requests, exits included. It goes on doing the duties of the
validators that it has, until the pool replaces it. Meanwhile it reads the pool's log only for start checks.`,
		Example: "  splitkey serve --dir alice definition.json\n  splitkey serve --dir alice --stop tidewell",
		Args:    cli.WithUsage(cobra.MaximumNArgs(1)),
	}
	stop := cmd.Flags().String("stop", "", "stop serving the pool with this `NAME`")
	forwarders := cmd.Flags().StringArray("relay", nil, "behind NAT, be reached at first through the operator with this "+
		"`RECORD.json`; needed if the pool's founders can no longer be called")
	change := func(cmd *cobra.Command, args []string) error {
		record, err := o.operatorsRecord()
		switch {
		case err != nil:
			return err
		case *stop != "" && len(args) > 0:
			return cli.Usage.Errorf("give either a pool definition or --stop")
		case *stop != "":
			return o.stopServing(cmd, *stop)
		}
		served, err := o.served()
		if err == nil {
			err = o.saveForwarders(*forwarders, record)
		}
		if err != nil {
			return err
		}
		if len(args) > 0 {
			definition, err := manifest.LoadPoolDefinition(args[0])
			if err != nil {
				return err
			}
			return o.serve(cmd, record, served, definition)
		}
		cli.Say(cmd, "%s serves %s.", record.Name, cli.Counted(len(served), "pool"))
		for _, definition := range served {
			cli.DescribeDefinition(cmd, definition)
		}
		return nil
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := change(cmd, args); err != nil {
			return err
		}
		return o.returnServed(cmd)
	}
	cli.Returns[servedResult](cmd)
	return cmd
}

func (o *options) saveForwarders(paths []string, own manifest.OperatorRecord) error {
	for _, path := range paths {
		record, err := manifest.LoadOperatorRecord(path)
		if err != nil {
			return err
		}
		if record.Network != own.Network {
			return fmt.Errorf("%s is the record of an operator on another network", path)
		}
		name := fmt.Sprintf("%x-%d.json", record.Identity[:8], record.MovedAt) // a running operator looks for new names
		if err := manifest.Save(filepath.Join(o.path(operator.RelaysDir), name), record); err != nil {
			return err
		}
	}
	return nil
}

func (o *options) served() (definitions []manifest.PoolDefinition, _ error) {
	for _, path := range manifest.Files(o.path(operator.PoolsDir)) {
		definition, err := manifest.LoadPoolDefinition(path)
		if err != nil {
			return nil, fmt.Errorf("%w; that pool is not served until you remove the file and serve it again", err)
		}
		definitions = append(definitions, definition)
	}
	return definitions, nil
}

// stoppedPools returns the names of the pools that `serve --stop` has ever set aside.
func (o *options) stoppedPools() (names []string) {
	entries, _ := os.ReadDir(o.path(operator.PoolsDir)) // served says why it cannot be read
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), ".json"+logkeeper.StoppedSuffix) {
			continue
		}
		if definition, err := manifest.LoadPoolDefinition(o.path(filepath.Join(operator.PoolsDir, entry.Name()))); err == nil {
			names = append(names, definition.Name)
		}
	}
	return names
}

func (o *options) serve(
	cmd *cobra.Command, record manifest.OperatorRecord, served []manifest.PoolDefinition,
	definition manifest.PoolDefinition,
) error {
	if definition.Network != record.Network {
		return fmt.Errorf("%s is on network %v, and this operator on %v",
			definition.Name, definition.Network.GenesisValidatorsRoot, record.Network.GenesisValidatorsRoot)
	}
	if err := manifest.CheckSameSpec(record, definition); err != nil {
		return err
	}
	for _, other := range served {
		if other.ID() == definition.ID() {
			cli.Say(cmd, "%s serves %s already.", record.Name, definition.Name)
			return nil
		}
		// A thief of the hot key would offer just such a definition, which names the thief's own guardian key.
		if strings.EqualFold(other.Name, definition.Name) || other.HotKey == definition.HotKey {
			return cli.Conflict.Errorf("this pool definition has the name or the key of %s, which is served already, "+
				"but is not the same: "+
				"if the pool itself confirms the change, first run `splitkey serve --stop %[1]s`", other.Name)
		}
	}
	if err := manifest.Save(filepath.Join(o.path(operator.PoolsDir), definition.Name+".json"), definition); err != nil {
		return err
	}
	if slices.Contains(o.stoppedPools(), definition.Name) {
		cli.Say(cmd, "This undoes `splitkey serve --stop %s`.", definition.Name)
	}
	cli.Say(cmd, "%s now serves:", record.Name)
	cli.DescribeDefinition(cmd, definition)
	return nil
}

func (o *options) stopServing(cmd *cobra.Command, name string) error {
	file := filepath.Base(name + ".json")
	if !o.has(filepath.Join(operator.PoolsDir, file)) {
		if o.has(filepath.Join(operator.PoolsDir, file+logkeeper.StoppedSuffix)) {
			cli.Say(cmd, "Requests from %s are refused already.", name)
			return nil
		}
		return fmt.Errorf("no pool called %q is served; `splitkey serve` lists those that are", name)
	}
	fs, err := disk.OS(o.path(operator.PoolsDir))
	// Shares may still need an earlier pool of that name.
	if earlier, none := manifest.LoadPoolDefinition(o.path(filepath.Join(operator.PoolsDir, file+logkeeper.StoppedSuffix))); err == nil && none == nil {
		id := earlier.ID()
		err = fs.Rename(file+logkeeper.StoppedSuffix, fmt.Sprintf("%x.json%s", id[:], logkeeper.StoppedSuffix))
	}
	if err == nil {
		err = errors.Join(fs.Rename(file, file+logkeeper.StoppedSuffix), fs.SyncDir())
	}
	if err == nil {
		cli.Say(cmd, "Requests from %s are now refused. Any validators that it still has here keep running, "+
			"until it replaces this operator. After a restart here, each waits until 2f+1 other members plan.", name)
	}
	return err
}
