package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/doctor"
)

const doctorHelp = `It opens the folder as a start would, so it needs the password.
It also rehearses the duties of the present and the next fork, with no key: it makes and times their reading requests, and has
each node build a block that is never signed. It saves only which forks have passed, for the pools' status.
The operator may be running. It exits 1 on a failure, but not on a warning.
The rehearsal takes two slots or more, and a pass holds until the list of nodes changes. It names a default fee recipient
that is not the pool's, and a builder that does not answer. It cannot try bids, relays, submissions, the next fork's new
answers, or a block under Izar.`

func doctorCommand(o *options) *cobra.Command {
	const short = "Check the folder, clock, disk, limits, beacon nodes and peers, and say how to fix what is wrong"
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: short,
		Long:  short + ".\n\n" + doctorHelp + "\n\n" + settingsHelp,
		Args:  cobra.NoArgs,
	}
	cli.Returns[[]doctor.Finding](cmd)
	// Saves some slots. Off, since only those checks find a late stream, or a duty that would fail. Turn it on for a
	// repeat, if nothing has changed in front of the node. Its gain was not measured: journal/decisions/late-events.md.
	quick := cmd.Flags().Bool("quick", false, "leave out the rehearsal and the check of the event streams, which take a few slots")
	builders := cmd.Flags().StringArray("builder", nil, "a builder's `URL` to try, beside those that the pools name; repeat it for several")
	settingFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := o.config(cmd)
		patient := doctor.Patient{Dir: o.dir, Config: config, ConfigError: err, PasswordFile: o.namedPasswordFile()}
		patient.Unlock = o.password
		patient.Machine = o.machine
		patient.Quick = *quick
		if patient.Builders, err = duty.NewBuilderList(typed.SplitURLs(*builders...)); err != nil {
			return cli.Usage.Errorf("--builder: %v", err)
		}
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
