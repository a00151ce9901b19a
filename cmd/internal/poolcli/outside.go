package poolcli

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/input"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

const (
	aboutOutside = `--outside names validators that another program runs, as sources. It takes a file of public keys or indices (plain, CSV
or JSON), deposit data, Charon's cluster-lock.json, SSV's key shares file, or a folder of those. Only public keys are read.`
	aboutOutsideAtIzar = aboutOutside + `
"create" and "register" add them to the folder's ` + requests.OutsideFile + `, which these commands and the status then read by themselves.`
)

// outsideLists are the flags that name validators of another program.
type outsideLists struct {
	paths    []string
	customer string
	listed   []input.Listed
}

func outsideFlags(cmd *cobra.Command) *outsideLists {
	o := new(outsideLists)
	cmd.Flags().StringArrayVar(&o.paths, "outside", nil, "a `FILE` or folder that lists validators of another program as sources; repeat it for several")
	cmd.Flags().StringVar(&o.customer, "outside-customer", "", "the `NAME` of their customer, unless a list has the column customer (default: none)")
	cli.Check(cmd, "outside-customer", func() error { return customers.CheckName(customers.Canonical(o.customer)) })
	cmd.PreRunE = func(*cobra.Command, []string) error { return o.read(cmd) } // before anybody types a password
	return o
}

func (o *outsideLists) read(cmd *cobra.Command) error {
	if len(o.paths) == 0 && o.customer != "" {
		return cli.Usage.Errorf("--outside-customer needs --outside")
	}
	for _, path := range o.paths {
		listed, passedOver, err := input.ReadLists(path)
		if err != nil {
			return fmt.Errorf("--outside: %w", err)
		}
		for _, note := range passedOver {
			cmd.PrintErrf("NOTE: %s.\n", cli.Printable(note))
		}
		for _, l := range listed {
			l.Customer = cmp.Or(l.Customer, customers.Canonical(o.customer))
			o.listed = append(o.listed, l)
		}
	}
	return nil
}

// flags returns what the next command must be given.
func (o *outsideLists) flags() (words string) {
	for _, path := range o.paths {
		words += fmt.Sprintf(" --outside %q", path)
	}
	if o.customer != "" && words != "" {
		words += fmt.Sprintf(" --outside-customer %q", o.customer)
	}
	return words
}

// keepOutside saves the lists that the flags name, so that no later command needs them.
func (p openPool) keepOutside(chain *requests.Chain, o *outsideLists) error {
	if len(o.paths) == 0 {
		return nil
	}
	if err := chain.SaveOutside(p.dir); err != nil {
		return err
	}
	o.paths = nil
	cli.Say(p.cmd, "%s now lists the outside validators, so this folder needs no --outside for them again.", filepath.Join(p.dir, requests.OutsideFile))
	return nil
}

func (p openPool) sayOutside(chain *requests.Chain) {
	if len(chain.Unlisted) > 0 {
		first := chain.Unlisted[0]
		p.cmd.PrintErrf("WARNING: This leaves out %s that the chain does not have, such as %v of %s.\n",
			cli.Counted(len(chain.Unlisted), "outside validator"), first.Key, cli.Printable(first.List))
	}
}

// chooseOutside returns the outside validators that are not leaving.
func (p openPool) chooseOutside(chain *requests.Chain) ([]*requests.Stake, error) {
	all := chain.Outside()
	if p.sayOutside(chain); len(all) == 0 {
		return nil, errors.New("the chain has no validator of these lists that the pool does not run itself")
	}
	staying := slices.DeleteFunc(slices.Clone(all), func(s *requests.Stake) bool { return s.Status.Leaving() })
	if left := len(all) - len(staying); left > 0 {
		cli.Say(p.cmd, "This passes over %s whose exit or consolidation has begun.", cli.Counted(left, "outside validator"))
	}
	return staying, nil
}
