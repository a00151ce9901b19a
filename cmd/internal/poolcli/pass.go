package poolcli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

const aboutFloods = "If they run, a flood may be keeping this folder out, and A MANDATE MAY WAIT UNSEEN: " +
	"see `splitkey pool pass --help`."

func passCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pass NEW.json",
		Short: "Make a pass, with which commands get through a flood; it needs no network and no folder",
		Long: `A thief of the hot key can flood the operators with calls, and so crowd out your own.
Operators keep places for a caller with a pass, which any one guardian key can make.
Give the file to a command with --pass. A command that has --guardian needs no file.
A pass can read the log, and bring what the guardian has signed. It can order nothing.
Keep it apart from the pool's folder: its thief can crowd it out. Then make another.`,
		Example: "  splitkey pool pass pass.json --guardian /media/usb/guardian.vault\n" +
			"  splitkey pool status --pass pass.json",
		Args: cli.WithUsage(cobra.ExactArgs(1)),
	}
	o.guardianFlags(cmd)
	cli.RequireFlags(cmd, "guardian")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(o.guardians) > 1 {
			return errors.New("a pass takes one guardian key: give --guardian once")
		}
		if _, err := os.Stat(args[0]); err == nil {
			return fmt.Errorf("%s exists already, and was left as it is: name a new file", args[0])
		}
		return o.eachGuardianFile(vault.ReadPassword, func(path string, password vault.Password) error {
			guardian, err := coordinator.LoadGuardianKey(path, password)
			if err != nil {
				return err
			}
			if err := manifest.Save(args[0], coordinator.MakePass(guardian, time.Now())); err != nil {
				return err
			}
			cli.Say(cmd, "The pass is in %s. Keep it apart from the pool's folder.", args[0])
			return nil
		})
	}
	return cmd
}

// choosePass prefers the file that --pass names to a guardian key at hand.
func (o *poolOptions) choosePass(p *coordinator.Pool) error {
	if o.passFile == "" {
		p.UseStandingPass()
		return nil
	}
	file, err := coordinator.LoadPass(o.passFile)
	if err != nil {
		return err
	}
	p.UsePass(file)
	return nil
}
