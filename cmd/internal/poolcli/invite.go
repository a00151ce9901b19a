package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/invitation"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

const (
	// deskPort is an invitation's port, unless its address has another. It follows the operators' usual one.
	deskPort = "7536"
	// applicantsDir, in the pool's folder, has the records that invited operators have handed in.
	applicantsDir = "applicants"
)

// deskOptions say where an invitation is served, and for how many operators.
type deskOptions struct {
	address, listen string
	operators       int
	openPort        portOpener
}

func (d *deskOptions) flags(cmd *cobra.Command, operators int) {
	cmd.Flags().StringVar(&d.address, "address", "",
		"the `HOST:PORT` at which the invited operators reach this machine, such as pool.example.org:"+deskPort)
	cmd.Flags().StringVar(&d.listen, "listen", "",
		"the `HOST:PORT` to listen on, if a tunnel or a router leads there (default: the port of --address)")
	cmd.Flags().IntVar(&d.operators, "operators", operators, "how many operators the link is for")
	cli.Check(cmd, "operators", cli.Between(&d.operators, 1, mostPlanned))
}

// withDeskPort gives the usual port to a host that has none.
func withDeskPort(address string) string {
	if strings.Contains(address, ":") {
		return address
	}
	return net.JoinHostPort(address, deskPort)
}

// listenFor opens the port to which an invitation's address leads.
func (d *deskOptions) listenFor(address string) (net.Listener, error) {
	if err := invitation.CheckAddress(address); err != nil {
		return nil, err
	}
	listener, err := d.openPort(cmp.Or(d.listen, sockets.ListenFor(address)))
	if err != nil {
		return nil, fmt.Errorf("%w; name a free port with --address HOST:PORT", err)
	}
	return listener, nil
}

// invitationResult is printed at once, since the command ends only after somebody has used the link.
type invitationResult struct {
	Link string `json:"link"`
}

// open serves an invitation to a pool, and prints its link. The definition need not be signed yet.
func (d *deskOptions) open(cmd *cobra.Command, pool manifest.PoolDefinition, seats int) (*invitation.Desk, error) {
	address := withDeskPort(d.address)
	listener, err := d.listenFor(address)
	if err != nil {
		return nil, err
	}
	desk, err := invitation.Open(listener, address, invitation.Terms{
		Pool:       pool.Name,
		Withdrawal: pool.Withdrawal.String(),
		Network:    pool.Network.GenesisValidatorsRoot.String(),
		Seats:      seats,
	})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	cli.Say(cmd, "Each operator runs this command, with its own beacon node's URL. Send the link in private.\n")
	cli.Say(cmd, "  splitkey join %v --dir operator --beacon URL\n", desk.Link())
	cli.Say(cmd, "The link works while this command runs.")
	if err := cli.ReturnNow(cmd, invitationResult{desk.Link().String()}); err != nil {
		desk.Close()
		return nil, err
	}
	return desk, nil
}

// readApplicant returns an applicant's record, if that operator could serve the pool beside those of the roster.
func readApplicant(
	a *invitation.Applicant, pool manifest.PoolDefinition, roster manifest.Roster,
) (manifest.OperatorRecord, error) {
	record, err := manifest.OperatorRecordFormat.DecodeText(a.Record)
	if err != nil {
		return manifest.OperatorRecord{}, err
	}
	if err := pool.CheckRecord(*record); err != nil {
		return *record, err
	}
	if roster.CheckFree(*record) != nil {
		return *record, fmt.Errorf("another operator has the name or the number of %s: "+
			"join again with another --name, and a new --dir", record.Name)
	}
	return *record, nil
}

// checkNotOlder keeps an operator's later record. Whoever has the link can hand in any that the operator has signed.
func checkNotOlder(record manifest.OperatorRecord, roster manifest.Roster) error {
	if held, known := roster[record.ID]; known && record.Sequence < held.Sequence {
		return fmt.Errorf("a later record of %s has been handed in: if this folder is from a backup, "+
			"run `splitkey record --sequence %d`, and join again", record.Name, held.Sequence+1)
	}
	return nil
}

func refuse(cmd *cobra.Command, a *invitation.Applicant, reason error) {
	cmd.PrintErrf("Refused an operator: %s\n", cli.Printable(reason.Error()))
	a.Refuse(reason)
}

func describeApplicant(record manifest.OperatorRecord) string {
	return fmt.Sprintf("%s, at %s, with capacity %d and the code %s",
		record.Name, record.Address, record.Capacity, invitation.Code(record.Identity[:]))
}

func inviteCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite",
		Short: "Print a link with which operators join the pool, and take their records; it needs no key",
		Long: `Print a link, and wait for the operators that run "splitkey join" with it.
Each one gets the pool's definition, and its record is saved in the folder's ` + applicantsDir + `/.
A link admits nobody. Compare each operator's code with its owner, and then admit it with "pool add".
The command takes no password and no lock, so it can run for days beside other commands.
Its port keeps 2,048 connections, of which 1,024 may lack the link, and gives a request 4 KiB of headers and 20 s.`,
		Example: "  splitkey pool invite --dir tidewell --address pool.example.org:" + deskPort,
		Args:    cobra.NoArgs,
	}
	options := deskOptions{openPort: o.openPort}
	options.flags(cmd, 1)
	life := cmd.Flags().Duration("for", 24*time.Hour, "how long the link works")
	cli.Check(cmd, "for", cli.Between(life, time.Millisecond, 365*24*time.Hour))
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		pool, err := manifest.LoadPoolDefinition(o.path(folder.DefinitionFile))
		if err != nil {
			return fmt.Errorf("%w; name the pool's folder with --dir, or make a pool with `splitkey pool setup`", err)
		}
		if err := cli.AskForFlags(cmd, []cli.Question{options.question()}); err != nil {
			return err
		}
		desk, err := options.open(cmd, pool, 0)
		if err != nil {
			return err
		}
		defer desk.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), *life)
		defer cancel()
		return o.takeApplicants(ctx, cmd, desk, pool, options.operators)
	}
	cli.Returns[invitationResult](cmd)
	return cmd
}

// takeApplicants saves the record of each applicant, until so many different operators have come.
func (o *poolOptions) takeApplicants(
	ctx context.Context, cmd *cobra.Command, desk *invitation.Desk, pool manifest.PoolDefinition, wanted int,
) error {
	come := map[manifest.Key]bool{}
	for len(come) < wanted {
		var applicant *invitation.Applicant
		select {
		case applicant = <-desk.Applicants():
		case <-ctx.Done():
			return fmt.Errorf("the link has ended, and %d of %d operators came; run this again for a new link",
				len(come), wanted)
		}
		record, path, err := o.saveApplicant(applicant, pool)
		if err != nil {
			refuse(cmd, applicant, err)
			continue
		}
		applicant.Accept(pool.Text())
		come[record.Identity] = true
		cli.Say(cmd, "%d of %d: %s.", len(come), wanted, describeApplicant(record))
		cli.Say(cmd, "  If its owner has that code, admit it:  splitkey pool add --dir %s %s --guardian FILE",
			o.dir, path)
	}
	return nil
}

// saveApplicant writes an applicant's record, but never over another operator's: a person may have compared that one.
func (o *poolOptions) saveApplicant(
	a *invitation.Applicant, pool manifest.PoolDefinition,
) (record manifest.OperatorRecord, path string, _ error) {
	earlier, err := loadRecords(manifest.Files(o.path(applicantsDir)))
	if err != nil {
		return record, "", err
	}
	record, err = readApplicant(a, pool, manifest.RosterOf(append(earlier, pool.Operators...)))
	if err == nil {
		err = checkNotOlder(record, manifest.RosterOf(earlier))
	}
	if err != nil {
		return record, "", err
	}
	for _, other := range earlier {
		// Some disks ignore case. And one operator with many names could fill ours.
		isKin := other.Identity == record.Identity || strings.EqualFold(other.Name, record.Name)
		if isKin && other.Name != record.Name {
			return record, "", fmt.Errorf("%s has handed in a record with this identity, or nearly this name: "+
				"join again with another --name, and a new --dir", other.Name)
		}
	}
	path = filepath.Join(o.path(applicantsDir), record.Name+".json")
	return record, path, manifest.Save(path, record)
}
