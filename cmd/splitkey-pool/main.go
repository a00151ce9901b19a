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
	args := os.Args[1:]
	if !slices.Contains(args, "pool") { // called by its own name
		args = append([]string{"pool"}, args...)
	}
	cli.Main(poolcli.Root(), args)
}
