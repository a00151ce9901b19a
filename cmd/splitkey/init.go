package main

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/disk"
	"github.com/splitkey/splitkey/internal/keystore"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/operator"
)

func cardFlags(cmd *cobra.Command, card *deed.Card) {
	cmd.Flags().StringVar(&card.Address, "address", "", "the `HOST:PORT` at which other operators and pools reach this one")
	cmd.Flags().IntVar(&card.Capacity, "capacity", 0, "the most validators to serve, for all pools together")
	cmd.Flags().StringToStringVar(&card.Labels, "label", nil, "a `NAME=VALUE` that this operator may share with others and fail with, such as provider=acme; repeat it")
}

func initCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make an operator: its identity, its configuration, and a card to hand to pools",
		Long: `Make an operator's folder. The identity, and later every share, is kept in keys.vault under one password.
card.json is public. The beacon node must be up, since it names the network.
The settings that are given here, by flag or variable, are written to config.yaml.`,
		Example: `  splitkey init --dir alice --name alice --address alice.example.org:9100 \
    --beacon http://localhost:5052 --capacity 500 --label provider=acme --label region=eu`,
		Args: cobra.NoArgs,
	}
	var card deed.Card
	cardFlags(cmd, &card)
	cmd.Flags().StringVar(&card.Name, "name", "", "what pools will call this operator")
	cmd.Flags().Uint32Var((*uint32)(&card.ID), "id", 0, "its number, which no operator that it sits with may have (default: taken from its identity)")
	settingFlags(cmd)
	cmd.Flags().Lookup("listen").Usage += " (default: the port of --address, on every interface unless that is a loopback address)"
	require(cmd, "name", "address", "capacity")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := o.checkUnused(ledger.File, operator.CardFile, operator.ConfigFile); err != nil {
			return err
		}
		config, err := firstConfig(cmd, card.Address)
		if err != nil {
			return err
		}
		_, chain, err := findChain(cmd.Context(), config.Beacon, nil)
		if err != nil {
			return err
		}
		_, identity, err := ed25519.GenerateKey(nil)
		if err != nil {
			return err
		}
		card.Network = cluster.NetworkOf(chain)
		if card, err = card.Sign(identity); err != nil {
			return err
		}
		if err := o.createOperator(ledger.NewContents(identity, card), config); err != nil {
			return err
		}
		say(cmd, "Made operator %s, number %d, with identity %v.", card.Name, card.ID, card.Identity)
		say(cmd, "Hand %s to pools. Back up %s, and keep its password apart: nobody can recover it.", o.path(operator.CardFile), o.path(ledger.File))
		return nil
	}
	return cmd
}

// checkUnused keeps a second init from touching anything.
func (o *options) checkUnused(names ...string) error {
	for _, name := range names {
		if o.has(name) {
			return fmt.Errorf("%s exists already, so nothing was changed; to start anew, name another folder with --dir", o.path(name))
		}
	}
	return nil
}

// firstConfig returns what init is to write: the settings that were given, and no default but listen's.
func firstConfig(cmd *cobra.Command, address string) (operator.Config, error) {
	config := operator.Config{Listen: operator.ListenFor(address)}
	if err := config.Apply(overrides(cmd)...); err != nil {
		return config, err
	}
	if len(config.Beacon) == 0 {
		return config, errors.New("name the operator's beacon node with --beacon URL")
	}
	_, err := config.Complete()
	return config, err
}

func (o *options) createOperator(contents *ledger.Contents, config operator.Config) error {
	password, err := o.newPassword()
	if err != nil {
		return err
	}
	return o.alone(func() error {
		fs, err := disk.OS(o.dir)
		if err != nil {
			return err
		}
		if _, err := ledger.Create(fs, password, keystore.Strong, contents); err != nil {
			return err
		}
		return errors.Join(config.Save(o.path(operator.ConfigFile)), deed.Save(o.path(operator.CardFile), contents.Card))
	})
}

// alone does what must not be done while the operator runs.
func (o *options) alone(do func() error) error {
	lock, err := operator.Lock(o.dir)
	if err != nil {
		return err
	}
	return errors.Join(do(), lock.Close())
}

// operatorsCard returns the card of the operator whose folder this is.
func (o *options) operatorsCard() (deed.Card, error) {
	if !o.has(operator.CardFile) && !o.has(ledger.File) {
		return deed.Card{}, fmt.Errorf("%s is no operator's folder: name one with --dir, or make one with `splitkey init`", filepath.Clean(o.dir))
	}
	card, err := deed.LoadCard(o.path(operator.CardFile))
	if err != nil {
		return card, fmt.Errorf("%w; `splitkey card` writes it again", err)
	}
	return card, nil
}

func (o *options) openLedger(config operator.Config) (*ledger.Ledger, error) {
	password, err := o.password(config.PasswordPath(o.dir))
	if err != nil {
		return nil, err
	}
	return operator.OpenLedger(o.dir, password)
}

func cardCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "card",
		Short: "Change the address, capacity or labels on the card",
		Long: `Sign a new edition of the card, while the operator is stopped, and write it to card.json. Hand it to your pools.
A label with no value is removed. With no flag, the card is written again as it is.`,
		Example: "  splitkey card --dir alice --capacity 800 --label region=us",
		Args:    cobra.NoArgs,
	}
	var asked deed.Card
	cardFlags(cmd, &asked)
	cmd.Flags().IntVar(&asked.Edition, "edition", 0, "raise the edition to this, if a pool has a later card than this folder")
	amend := func(card deed.Card) deed.Card {
		card.Address = cmp.Or(asked.Address, card.Address)
		if cmd.Flags().Changed("capacity") {
			card.Capacity = asked.Capacity
		}
		if len(asked.Labels) > 0 {
			labels := map[string]string{}
			maps.Copy(labels, card.Labels)
			maps.Copy(labels, asked.Labels)
			maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
			card.Labels = labels
		}
		card.Edition = max(card.Edition, asked.Edition)
		return card
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := o.config(cmd)
		if err != nil {
			return err
		}
		return o.alone(func() error {
			card, err := o.reissueCard(config, amend)
			if err == nil {
				say(cmd, "Wrote edition %d of %s: %s, capacity %d. The operator listens on %s, as %s says.",
					card.Edition, o.path(operator.CardFile), card.Address, card.Capacity, config.Listen, operator.ConfigFile)
			}
			return err
		})
	}
	return cmd
}

func (o *options) reissueCard(config operator.Config, amend func(deed.Card) deed.Card) (card deed.Card, err error) {
	l, err := o.openLedger(config)
	if err != nil {
		return card, err
	}
	// The vault may be a backup, and older than the card that the pools have.
	last := l.Contents().Card
	if written, err := deed.LoadCard(o.path(operator.CardFile)); err == nil && written.Member() == last.Member() && written.Edition > last.Edition {
		last = written
	}
	if card = amend(last); !reflect.DeepEqual(card, last) {
		card.Edition = max(card.Edition, last.Edition+1)
		if card, err = card.Sign(l.Contents().Identity); err != nil {
			return card, err
		}
	}
	if card.Edition != l.Contents().Card.Edition {
		if err := l.Update(func(c *ledger.Contents) bool { c.Card = card; return true }); err != nil {
			return card, err
		}
	}
	return card, deed.Save(o.path(operator.CardFile), card)
}
