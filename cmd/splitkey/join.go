package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/invitation"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// usualCapacity is a new operator's capacity, unless its person or its pool's invitation asks for another.
const usualCapacity = 100

func joinCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join LINK",
		Short: "Take a pool's invitation: make the operator if need be, serve the pool, and run",
		Long: `Join the pool that sent you the link. Take a link only from somebody that you know to be that pool.
In a new folder, join first makes an operator, as init does. Only --beacon is required. The other flags default to:
  --name      this machine's name
  --address   this machine's address as the pool sees it, with port ` + manifest.DefaultPort + `
  --capacity  100, or more if the pool asks for more
The operator then runs until it is stopped. From then on, start it with "splitkey run".
If join is interrupted, run it again.`,
		Example: "  splitkey join splitkey://pool.example.org:7536/... --dir operator --beacon http://localhost:5052",
		Args:    cli.WithUsage(cobra.ExactArgs(1)),
	}
	var wanted manifest.OperatorRecord
	newOperatorFlags(cmd, &wanted)
	// Leaves the running to a service. Off, so that one command brings a newcomer's operator up. Turn it on under
	// systemd or in a container. Its gain was not measured: journal/decisions/invitations.md.
	noRun := cmd.Flags().Bool("no-run", false, "end after joining, so that a service can run the operator")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if keeper.IsWorker() { // its keeper has joined
			return o.run(cmd)
		}
		link, err := invitation.ParseLink(args[0])
		if err != nil {
			return err
		}
		if err := o.join(cmd, link, wanted, *noRun); err != nil {
			return err
		}
		if err := o.returnServed(cmd); err != nil {
			return err
		}
		if o.isRunning() {
			cli.Say(cmd, "The operator is running already, and needs no restart.")
			return nil
		}
		if *noRun {
			cli.Say(cmd, "Start the operator now, with `splitkey run --dir %s` or as a service. The pool waits for it.",
				o.dir)
			return nil
		}
		cli.Say(cmd, "The operator now runs. Leave it running. After a stop, start it with `splitkey run --dir %s`.",
			o.dir)
		return o.run(cmd)
	}
	cli.Returns[servedResult](cmd)
	cli.Returns[runResult](cmd) // in its worker
	return cmd
}

func (o *options) isRunning() bool {
	return errors.Is(o.whileStopped(func() error { return nil }), disk.ErrLocked)
}

// checkPassword asks for the folder's password, and tries it.
func (o *options) checkPassword(cmd *cobra.Command) error {
	config, err := o.config(cmd)
	if err != nil {
		return err
	}
	_, err = o.openShareDB(config)
	return err
}

func (o *options) join(cmd *cobra.Command, link invitation.Link, wanted manifest.OperatorRecord, noRun bool) error {
	terms, err := link.Terms(cmd.Context())
	if err != nil && o.hasJoinedBy(link) { // a link ends once its operators have come
		cli.Say(cmd, "The link has ended, and this operator has joined by it already.")
		_, err = o.operatorFor(cmd, terms, wanted)
		return err
	} else if err != nil {
		return err
	}
	cli.Say(cmd, "The invitation is from the pool %s, whose stake is withdrawn to %s.",
		cli.Printable(terms.Pool), cli.Printable(terms.Withdrawal))
	// The pool may answer much later, when nobody is there to type a password.
	if o.has(sharedb.File) && !noRun && !o.isRunning() {
		if err := o.checkPassword(cmd); err != nil {
			return err
		}
	}
	record, err := o.operatorFor(cmd, terms, wanted)
	if err != nil {
		return err
	}
	served, err := o.served()
	if err != nil {
		return err
	}

	cli.Say(cmd, "Tell the pool that %s has the code %s.", record.Name, invitation.Code(record.Identity[:]))
	cmd.PrintErrln("Waiting for the pool's answer. A new pool answers once all of its first operators have come.")
	text, err := link.Apply(cmd.Context(), record.Text())
	if err != nil {
		return fmt.Errorf("%w\nThe operator's folder is kept, so join can simply be run again", err)
	}
	definition, err := manifest.ParsePoolDefinition(text)
	if err != nil {
		return fmt.Errorf("the pool's answer: %w", err)
	}
	if definition.Name != terms.Pool || definition.Withdrawal.String() != terms.Withdrawal {
		return errors.New("the pool's definition is not what its invitation said, so the pool is not served")
	}
	if err := disk.Save(o.noteOf(link), []byte(definition.ID().String())); err != nil {
		return err
	}
	return o.serve(cmd, record, served, definition)
}

// noteOf returns the path of the file that has the id of the pool to which a link has led.
func (o *options) noteOf(link invitation.Link) string {
	return filepath.Join(o.path(operator.PoolsDir), fmt.Sprintf("%.8x.link", sha256.Sum256([]byte(link.String()))))
}

func (o *options) hasJoinedBy(link invitation.Link) bool {
	noted, _ := os.ReadFile(o.noteOf(link))
	served, _ := o.served()
	return o.has(sharedb.File) && slices.ContainsFunc(served, func(d manifest.PoolDefinition) bool { return d.ID().String() == string(noted) })
}

// operatorFor returns the record of the folder's operator. In a new folder, it makes the operator first.
func (o *options) operatorFor(
	cmd *cobra.Command, terms invitation.Terms, wanted manifest.OperatorRecord,
) (manifest.OperatorRecord, error) {
	if o.has(sharedb.File) {
		if err := o.finishRecord(cmd); err != nil {
			return wanted, err
		}
		record, err := o.operatorsRecord()
		if err != nil {
			return record, err
		}
		return record, cmp.Or(checkAsWanted(cmd, record, wanted), o.checkSettingsSaved(cmd))
	}
	if wanted.Name == "" {
		host, _ := os.Hostname() // with no name, the record's check says what is wrong
		wanted.Name, _, _ = strings.Cut(host, ".")
	}
	if wanted.Address == "" {
		wanted.Address = net.JoinHostPort(terms.CallerHost, manifest.DefaultPort)
	}
	if !cmd.Flags().Changed("capacity") {
		wanted.Capacity = max(usualCapacity, terms.Seats)
	}
	config, err := o.prepareOperator(cmd, &wanted)
	if err != nil {
		return wanted, err
	}
	if ours := wanted.Network.GenesisValidatorsRoot.String(); ours != terms.Network {
		return wanted, fmt.Errorf("the pool is on network %s, and your beacon node on %s, so nothing was changed: "+
			"name a node of the pool's network with --beacon", cli.Printable(terms.Network), ours)
	}
	return o.makeOperator(cmd, wanted, config)
}

// checkAsWanted fails if a flag asks for another operator than the folder has. Join would ignore that flag.
func checkAsWanted(cmd *cobra.Command, record, wanted manifest.OperatorRecord) error {
	changed := cmd.Flags().Changed
	if changed("name") && wanted.Name != record.Name {
		return fmt.Errorf("this folder's operator is called %s, and a name never changes: "+
			"leave --name out, or make a new operator with another --dir", record.Name)
	}
	if wantsTPM(cmd) && record.TPMIndex == 0 {
		return errors.New("this folder's operator was made with no TPM, and that never changes: " +
			"leave --tpm out, or make a new operator with another --dir")
	}
	if changed("id") && wanted.ID != record.ID {
		return fmt.Errorf("this folder's operator has the number %d, and that never changes: "+
			"leave --id out, or make a new operator with another --dir", record.ID)
	}
	if changed("label") && !maps.Equal(wanted.Labels, record.Labels) ||
		changed("other-address") && !slices.Equal(wanted.MoreAddresses, record.MoreAddresses) {
		return fmt.Errorf("this folder's operator has the labels %v and the other addresses %v: "+
			"change them with `splitkey record`, and then join", record.Labels, record.MoreAddresses)
	}
	if changed("address") && wanted.Address != record.Address || changed("capacity") && wanted.Capacity != record.Capacity {
		return fmt.Errorf("this folder's operator has the address %s and the capacity %d: "+
			"change them with `splitkey record`, and then join", record.Address, record.Capacity)
	}
	return nil
}

// checkSettingsSaved fails if a flag gives another setting than the folder has. It would be gone at the next start.
func (o *options) checkSettingsSaved(cmd *cobra.Command) error {
	given, err := o.config(cmd)
	if err != nil {
		return err
	}
	for i, override := range overrides(cmd) {
		without, err := operator.LoadConfig(o.path(operator.ConfigFile), slices.Delete(overrides(cmd), i, i+1)...)
		if cmd.Flags().Changed(flagName(override.Key)) && (err != nil || !reflect.DeepEqual(without, given)) {
			return fmt.Errorf("this folder's operator exists, and has another %s: change it in %s, or leave %s out",
				override.Key, o.path(operator.ConfigFile), override.Source)
		}
	}
	return nil
}
