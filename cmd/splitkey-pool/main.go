// Command splitkey-pool is how a pool speaks to its operators. People call it as `splitkey pool`.
package main

import (
	"os"
	"slices"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/cmd/internal/poolcli"
)

func main() {
	poolcli.PaceCollector()
	root := poolcli.Root()
	if !slices.Contains(os.Args[1:], "pool") { // called by its own name
		root.SetArgs(append([]string{"pool"}, os.Args[1:]...))
	}
	cli.Main(root)
}
