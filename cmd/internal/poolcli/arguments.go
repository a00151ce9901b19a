package poolcli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/input"
)

// validatorArgs adds --all to a command whose arguments are validators' public keys.
// The returned list is filled when the arguments are parsed, and is empty with --all.
func validatorArgs(cmd *cobra.Command) *[]tbls.PublicKey {
	// Saves listing every key. Off, so that a forgotten argument does not act on the whole pool. Turn it on when you
	// mean every validator. Its gain was not measured, and it has no journal entry.
	all, keys := cmd.Flags().Bool("all", false, "all of the pool's validators"), new([]tbls.PublicKey)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if *all == (len(args) > 0) {
			return errors.New("give either the validators' public keys or --all")
		}
		var err error
		*keys, err = parseKeys(args)
		return err
	}
	return keys
}

// listedIn returns the names in some arguments. Those that hold none stay, to be refused: no names may mean all.
func listedIn(args []string) []string {
	if words := typed.List(args...); len(words) > 0 {
		return words
	}
	return args
}

func parseKeys(args []string) ([]tbls.PublicKey, error) {
	words := typed.List(args...)
	if len(args) > 0 && len(words) == 0 { // no keys would mean the whole pool
		return nil, errors.New("an argument is empty, where a validator's public key is needed")
	}
	keys := make([]tbls.PublicKey, len(words))
	for i, word := range words {
		var isKey bool
		if keys[i], isKey = input.Key(word); !isKey {
			return nil, fmt.Errorf("argument %d is no validator's public key, which has 96 hex digits", i+1)
		}
	}
	return keys, nil
}

func graffitiFlag(cmd *cobra.Command, text *string, usage string) {
	cmd.Flags().StringVar(text, "graffiti", "", usage)
	cli.Check(cmd, "graffiti", func() error { return manifest.CheckGraffiti(*text) })
}

func checkSizes(sizes ...int) error {
	for _, size := range sizes {
		if err := cluster.CheckSize(size); err != nil {
			return err
		}
	}
	return nil
}

// addressFlag takes an execution-layer account.
type addressFlag struct{ into *duty.Address }

func (addressFlag) Type() string { return "ADDRESS" }

func (a addressFlag) String() string {
	if *a.into == (duty.Address{}) {
		return ""
	}
	return a.into.String()
}

func (a addressFlag) Set(text string) (err error) {
	*a.into, err = input.Address(text)
	return err
}

// buildersFlag is urlsFlag for a policy's builders.
type buildersFlag struct {
	urlsFlag
	list *duty.BuilderList
}

func (b buildersFlag) Set(text string) error {
	err := b.urlsFlag.Set(text)
	if err == nil {
		*b.list, err = duty.NewBuilderList(*b.into)
	}
	return err
}

// urlsFlag takes a list of URLs, and may be repeated.
type urlsFlag struct{ into *[]string }

func (urlsFlag) Type() string { return "URL" }

func (urlsFlag) Several() bool { return true }

func (u urlsFlag) String() string { return strings.Join(*u.into, ",") }

func (u urlsFlag) Set(text string) error {
	*u.into = append(*u.into, typed.SplitURLs(text)...)
	return nil
}
