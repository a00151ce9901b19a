package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
)

// poolProgram has the pool's commands. It is a program of its own so that an operator does not link SQLite.
const poolProgram = "splitkey-pool"

// poolCommand replaces this process with the pool's program, which gets the whole command line.
func poolCommand() *cobra.Command {
	become := func() error {
		path, err := findPoolProgram()
		if err != nil {
			return err
		}
		return syscall.Exec(path, append([]string{path}, os.Args[1:]...), os.Environ())
	}
	cmd := &cobra.Command{
		Use:                "pool",
		Short:              "For a pool or a staker: create, import, move and exit validators",
		SuggestFor:         []string{"setup", "invite"},
		DisableFlagParsing: true,
		RunE:               func(*cobra.Command, []string) error { return become() },
		ValidArgsFunction: func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
			_ = become() // returns only if it failed
			return nil, cobra.ShellCompDirectiveError
		},
	}
	cmd.SetHelpFunc(func(cmd *cobra.Command, _ []string) { cmd.PrintErrln(become()) })
	return cmd
}

// findPoolProgram looks beside this program, and then on the PATH.
func findPoolProgram() (string, error) {
	if self, err := os.Executable(); err == nil {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), poolProgram)); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath(poolProgram)
	if err != nil {
		return "", fmt.Errorf("the pool's commands are in the program %s, which `make build` makes too: "+
			"put it beside splitkey, or on the PATH", poolProgram)
	}
	return path, nil
}
