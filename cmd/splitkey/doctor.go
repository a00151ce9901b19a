package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/node/doctor"
)

const doctorHelp = `It opens the folder as a start would, so it needs the password. It changes nothing.
The operator may be running. It exits 1 on a failure, but not on a warning.`

func doctorCommand(o *options) *cobra.Command {
	const short = "Check the folder, clock, disk, limits, beacon nodes and peers, and say how to fix what is wrong"
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: short,
		Long:  short + ".\n\n" + doctorHelp + "\n\n" + settingsHelp,
		Args:  cobra.NoArgs,
	}
	cli.Returns[[]doctor.Finding](cmd)
	// Saves the wait for a block. Off, since only that check finds a proxy that holds events back. Turn it on for a
	// repeat, if nothing has changed in front of the node. Its gain was not measured: journal/decisions/late-events.md.
	quick := cmd.Flags().Bool("quick", false, "do not wait for a block, which the check of the event streams needs")
	settingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := o.config(cmd)
		patient := doctor.Patient{Dir: o.dir, Config: config, ConfigError: err, PasswordFile: o.namedPasswordFile()}
		patient.Unlock = o.password
		patient.Machine = o.machine
		patient.Quick = *quick
		if !cli.AsJSON(cmd) {
			patient.Progress = func(text string) { cmd.PrintErrln(text) }
		}
		findings := patient.Examine(cmd.Context())
		failures := doctor.Failures(findings)
		cli.Show(cmd, findings, printFindings)
		if failures == 0 {
			return nil
		}
		return cli.Unhealthy.Errorf("%s failed", cli.Counted(failures, "check"))
	}
	return cmd
}

func printFindings(cmd *cobra.Command, findings []doctor.Finding) {
	var rows []string
	for _, f := range findings {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s",
			strings.Replace(string(f.Verdict), string(doctor.Failure), "FAIL", 1), f.Check, cli.Printable(f.Found)))
		if f.Fix != "" {
			rows = append(rows, "\t\tFix: "+cli.Printable(f.Fix))
		}
	}
	cli.Table(cmd, rows)
}
