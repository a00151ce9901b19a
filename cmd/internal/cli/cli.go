// Package cli has what the operator's commands and the pool's have in common: flags, passwords, output, and the
// confirmation of a chain spec.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/buildinfo"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/base/vault"
)

// The environment variables that stand in for the flags which every command has.
const (
	DirVariable      = "SPLITKEY_DIR"
	PasswordVariable = "SPLITKEY_PASSWORD_FILE"
)

// Main runs a program's command line, and exits with ExitCode if the command fails.
func Main(root *cobra.Command, args []string) {
	err := Execute(context.Background(), root, args)
	if err == nil {
		return
	}
	if _, isPrinted := errors.AsType[PrintedError](err); !isPrinted {
		PrintError(os.Stderr, err)
	}
	os.Exit(ExitCode(err))
}

// PrintError prints why a command failed.
func PrintError(w io.Writer, err error) {
	fmt.Fprintln(w, "splitkey:", redactURLs(err.Error(), os.Args))
}

var urlWithSecret = regexp.MustCompile(`(?i)(https?|postgres(ql)?)://[^\s"']+`)

// redactURLs takes the secrets of a command line's URLs out of a text.
// A URL in the wrong place is quoted by whatever refuses it: as a command, a flag's value or a file's name.
func redactURLs(text string, args []string) string {
	given := strings.Join(args, " ")
	return urlWithSecret.ReplaceAllStringFunc(text, func(quoted string) string {
		url := strings.TrimRight(quoted, ":;,.") // and it may have been cut short
		if !strings.Contains(given, url) {
			return quoted
		}
		return typed.Redact(url) + quoted[len(url):]
	})
}

// PrintedError is an error that its command has printed already.
type PrintedError struct {
	Err  error
	Code int // to exit with; zero means 1
}

func (e PrintedError) Error() string { return e.Err.Error() }

func (e PrintedError) Unwrap() error { return e.Err }

// Root returns the command `splitkey` with no subcommand yet. Its flags fill dir and passwordFile.
func Root(dir, passwordFile *string) *cobra.Command {
	root := &cobra.Command{
		Use:           "splitkey",
		Short:         "Run Ethereum validators so that no machine holds a key or can sign alone",
		Version:       buildinfo.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(dir, "dir", cmp.Or(typed.Getenv(DirVariable), "."),
		"the operator's or the pool's `FOLDER`, or $"+DirVariable)
	flags.StringVar(passwordFile, "password-file", "",
		"a private `FILE` with that folder's password (default: $"+PasswordVariable+", or ask)")
	// Gives a program the result. Off, since a person reads text more easily. Turn it on in scripts. Its gain was not
	// measured: journal/decisions/automation.md.
	flags.Bool(jsonFlag, false, "print the result or the error as one JSON document, and all else to the standard error")
	_ = root.MarkPersistentFlagDirname("dir") // for completion; fails only if there is no such flag
	cobra.EnableCommandSorting = false
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	return root
}

// Group returns a command that only holds subcommands.
// The group has an action of its own, or else cobra would answer a misspelt subcommand with help and exit 0.
func Group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if AsJSON(cmd) {
			return Usage.Errorf("name a command; see `%s --help`", cmd.CommandPath())
		}
		return cmd.Help()
	}
	cmd.AddCommand(commands...)
	return cmd
}

// RequireFlags makes a command fail without these flags, and says so in its help.
func RequireFlags(cmd *cobra.Command, flags ...string) {
	for _, name := range flags {
		cmd.Flags().Lookup(name).Usage += " (required)"
		_ = cmd.MarkFlagRequired(name) // fails only if there is no such flag
	}
}

// WithUsage makes the error of an argument check show which arguments are wanted, and not only how many.
func WithUsage(check cobra.PositionalArgs) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if check(cmd, args) != nil {
			return fmt.Errorf("usage: %s", cmd.UseLine())
		}
		return nil
	}
}

// PasswordReader is vault.ReadPassword or vault.ChoosePassword.
type PasswordReader func(path, what string) (vault.Password, error)

// Passwords asks for each password once. A pipe can be read only once, and a person should not type twice.
type Passwords struct {
	known map[string]vault.Password // by what each unlocks
}

// Ask is AskPassword, but returns the same password again for the same thing.
func (p *Passwords) Ask(read PasswordReader, path, what, flag string) (vault.Password, error) {
	if password, asked := p.known[what]; asked {
		return password, nil
	}
	password, err := AskPassword(read, path, what, flag)
	if err != nil {
		return password, err
	}
	if p.known == nil {
		p.known = map[string]vault.Password{}
	}
	p.known[what] = password
	return password, nil
}

// AskPassword reads a password from a file, or from the terminal if path is empty. flag is how to name such a file.
func AskPassword(read PasswordReader, path, what, flag string) (vault.Password, error) {
	password, err := read(path, what)
	if errors.Is(err, vault.ErrNoTerminal) {
		err = fmt.Errorf("%w: name a file that holds it with --%s", err, flag)
	}
	return password, err
}
