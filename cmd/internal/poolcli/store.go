package poolcli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/logwriter"
	"github.com/splitkey/splitkey/internal/pool/store"
)

var errNoStoreURL = errors.New("a store must be a URL such as postgres://USER@HOST:5432/DATABASE; " +
	"leave it out to use the folder's pool.db")

func (o *poolOptions) readOnlyFlag(cmd *cobra.Command) {
	// Reads with no password, and beside a command that holds the lock. Off, since it saves nothing that it learns.
	// Turn it on for monitoring, and for people who hold no key. Its gain was not measured:
	// journal/decisions/shared-store.md.
	cmd.Flags().BoolVar(&o.readOnly, "read-only", false,
		"use no password, no key and no lock, and save nothing; the folder needs only definition.json")
}

// access returns how to open the pool. It asks for the password, unless the command only reads.
func (o *poolOptions) access(cmd *cobra.Command) (access coordinator.Access, err error) {
	access.ReadOnly = o.readOnly
	access.Waiting = func() { cmd.PrintErrln("Another command has the pool's store. Waiting for it to end.") }
	access.StoreURL, err = o.sharedStore()
	if err != nil || o.readOnly {
		return access, err
	}
	read := vault.ReadPassword
	if o.mayMakeKey && !o.has(coordinator.KeyFile) && !o.has(coordinator.NextKeyFile) {
		read = vault.ChoosePassword // no vault would show a slip
	}
	access.Password, err = o.password(read)
	return access, err
}

// sharedStore returns the URL that the flag names, or else pool.yaml. It is empty for a pool that uses pool.db.
func (o *poolOptions) sharedStore() (string, error) {
	url := o.storeURL
	if url == "" {
		config, err := o.loadConfig()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("%s: %w; mend it, or remove it", poolConfigFile, err)
		}
		url = config.Store
	}
	if url != "" && !store.IsURL(url) {
		return "", errNoStoreURL
	}
	return url, nil
}

// sayNothingIsLogged is for an error of opening the pool.
func sayNothingIsLogged(err error) error {
	if errors.Is(err, store.ErrDisconnected) {
		return fmt.Errorf("%w.\nThis command added NO MANDATE to the log. Run it again once the store is back", err)
	}
	return err
}

// sayWhatIsLogged tells whether a command whose store has failed got its mandates into the log.
func (p openPool) sayWhatIsLogged(failure error) {
	if failure == nil || !p.StoreFailed() {
		return
	}
	appended := p.Appended()
	for _, height := range appended {
		cli.Say(p.cmd, "This command's mandate IS IN THE LOG, as entry %d.", height)
	}
	switch {
	case errors.Is(failure, logwriter.ErrUndecided):
		cli.Say(p.cmd, "A mandate of this command MAY YET ENTER THE LOG. "+
			"Once the store is back, run `splitkey pool resume`, and then read `splitkey pool status`.")
	case len(appended) > 0:
		cli.Say(p.cmd, "Once the store is back, `splitkey pool resume` finishes whatever the log has open.")
	default:
		cli.Say(p.cmd, "This command added NO MANDATE to the log. Run it again once the store is back.")
	}
}

// failIfBehind is for the end of a command, and takes the error that this has met, if any.
func (p openPool) failIfBehind(err error) error {
	behind := p.CheckCurrent()
	if _, drafted := errors.AsType[*coordinator.UnsignedError](err); drafted && behind != nil {
		p.cmd.PrintErrf("WARNING: %s.\nSo the draft may leave validators out, or be stale. "+
			"Draft it again once the witnesses answer.\n", cli.Printable(behind.Error()))
	}
	if err != nil || behind == nil {
		return err
	}
	return fmt.Errorf("%w.\nWhat this command has done stands, but IT MAY NOT KNOW ALL that the pool has ordered. "+
		"Run it again once the witnesses answer.\nIf the pool has other witnesses by now, give the record of any "+
		"present operator to `splitkey pool add`. If they are gone for good, see `splitkey pool takeover --help`",
		behind)
}
