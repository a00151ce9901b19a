package main

import (
	"testing"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/cmd/internal/poolcli"
	"github.com/splitkey/splitkey/internal/lab/reference"
)

func TestReferenceOfCommands(t *testing.T) {
	t.Setenv(cli.DirVariable, "") // it would show as the default of --dir
	root := commandWith(&options{})
	for _, c := range root.Commands() {
		if c.Name() == "pool" { // it only hands over to the pool's program
			root.RemoveCommand(c)
		}
	}
	root.AddCommand(poolcli.Root().Commands()...)

	p := reference.NewPage(t, "Commands")
	p.Text("This is the help of `splitkey` and `splitkey pool`. For completion in the shell, see `splitkey completion --help`.")
	p.Table([][]string{
		{"a number", "Decimal, so `010` is ten. Underscores may group digits. `0x`, commas, points, units and a minus are refused"},
		{"a list", "Commas, semicolons or spaces separate its names, keys or URLs"},
		{"a repeated flag that takes one value", "Two different files or accounts are refused. Otherwise the last counts, and the command says so"},
		{"a text file", "UTF-8, or UTF-16 with a byte order mark, with any line endings"},
		{"a password file", "Its text, less that mark and the final line endings. It must be private, or a pipe. " +
			"A vault or keystore also opens if its password includes the mark, or lacks the file's trailing spaces"},
		{"a keystore's password", "Tried as EIP-2335 says, without its accents as Prysm and SSV have it, and as raw bytes"},
		{"a symbolic link", "No command saves through or over one, and `keys.vault` must not be one. A folder may be a link"},
	}, "Input", "Rule for every command")
	p.Commands(root)
	p.Check("commands.md")
}
