package main

import (
	"cmp"
	"maps"
	"reflect"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/ledger"
	"github.com/splitkey/splitkey/internal/operator"
)

func cardFlags(cmd *cobra.Command, card *deed.Card) {
	cmd.Flags().StringVar(&card.Address, "address", "", "the `HOST:PORT` at which other operators and pools reach this one")
	cmd.Flags().IntVar(&card.Capacity, "capacity", 0, "the most validators to serve, for all pools together")
	cmd.Flags().StringToStringVar(&card.Labels, "label", nil, "a `NAME=VALUE` that this operator may share with others and fail with, such as provider=acme; repeat it")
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
		return o.whileStopped(func() error {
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

// reissueCard signs a new edition if amend changes anything, and writes the card either way.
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
