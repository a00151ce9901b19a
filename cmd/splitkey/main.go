// Command splitkey runs one operator of a Splitkey network. It hands `splitkey pool` over to the program splitkey-pool.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tpm"
)

func main() {
	cli.Main(commandWith(&options{ownsProcess: true, machine: tpm.ThisMachine()}), os.Args[1:])
}

func commandWith(o *options) *cobra.Command {
	root := cli.Root(&o.dir, &o.passwordFile)
	root.Long = root.Short + `.

To make a pool and its first validators:  splitkey pool setup --dir mypool
To join a pool that has sent you a link:  splitkey join LINK --dir operator --beacon URL`
	root.AddCommand(joinCommand(o), initCommand(o), serveCommand(o), runCommand(o), reloadCommand(o),
		restartCommand(o), statusCommand(o), doctorCommand(o),
		recordCommand(o), chainSpecCommand(o), slashingCommand(o), backupCommand(o), restoreCommand(o), vouchCommand(o), poolCommand(),
		passwordCommand(o), validatorsCommand(o), verifyCommand(), versionCommand())
	cli.ReadFlagsAsTyped(root)
	return root
}
