package poolcli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/store"
)

var errNoStoreURL = cli.Usage.Errorf("a store must be a URL such as postgres://USER@HOST:5432/DATABASE; " +
	"leave it out to use the folder's pool.db")

func (o *poolOptions) readOnlyFlag(cmd *cobra.Command) {
	// Reads with no password. Off, since it saves nothing that it learns.
	// Turn it on for monitoring, and for people who hold no key. Its gain was not measured:
	// journal/decisions/shared-store.md.
	cmd.Flags().BoolVar(&o.readOnly, "read-only", false,
		"use no password, no key and no lock, and save nothing; the folder needs only definition.json")
}

// access returns how to open the pool. It asks for the password, unless the command only reads.
func (o *poolOptions) access(cmd *cobra.Command) (access folder.Access, err error) {
	access.ReadOnly, access.Reader = o.readOnly, o.onlyReads
	access.Waiting = func() { cmd.PrintErrln("Another command has the pool's store. Waiting for it to end.") }
	access.StoreURL, err = o.sharedStore()
	if err != nil || o.readOnly {
		return access, err
	}
	read := vault.ReadPassword
	if o.mayMakeKey && !o.has(folder.KeyFile) && !o.has(folder.NextKeyFile) && !o.has(folder.PayerFile) {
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
			return "", fmt.Errorf("%s: %w; fix it, or remove it", poolConfigFile, err)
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

// sayWhatIsSent tells, after a failure, whether the command may have changed the log.
func (p openPool) sayWhatIsSent(failure error) {
	switch {
	case failure == nil:
	case p.HasUnsettled(), p.HasSent() && (p.Folder().Store.Failed() || errors.Is(failure, context.Canceled)):
		cli.Say(p.cmd, "This command has sent transactions, which MAY BE IN THE LOG, or may yet enter it. "+
			"Run it again, and it goes on from there.")
	case p.Folder().Store.Failed():
		cli.Say(p.cmd, "This command added NO MANDATE to the log. Run it again once the store is back.")
	}
}
