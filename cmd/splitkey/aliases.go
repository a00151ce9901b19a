package main

import (
	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
)

var (
	say       = cli.Say
	counted   = cli.Counted
	confirm   = cli.Confirm
	jsonFlag  = cli.JSONFlag
	table     = cli.Table
	printable = cli.Printable
)

func show[T any](cmd *cobra.Command, asJSON bool, result T, inWords func(*cobra.Command, T)) error {
	return cli.Show(cmd, asJSON, result, inWords)
}
