// Command splitkey-pool is how a pool speaks to its operators. People call it as `splitkey pool`.
package main

import (
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/cmd/internal/poolcli"
)

func main() {
	poolcli.PaceCollector()
	root := poolcli.Root()
	cli.Main(root, underPool(root, os.Args[1:]))
}

// underPool puts the word "pool" before a command line that lacks it, as when this program is called by its own name.
func underPool(root *cobra.Command, args []string) []string {
	root.InitDefaultHelpCmd()
	first, _, _ := root.Find(args) // the root itself, unless the first word names one of its commands
	if first != root || len(args) > 0 && strings.HasPrefix(args[0], cobra.ShellCompRequestCmd) {
		return args
	}
	return append([]string{"pool"}, args...)
}
