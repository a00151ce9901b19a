package main

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// seat is one validator of which the operator holds a share.
type seat struct {
	PublicKey tbls.PublicKey       `json:"pubkey"`
	Index     *duty.ValidatorIndex `json:"index"` // nil until the chain knows the validator
	Pool      manifest.Digest      `json:"pool_id"`
	Stage     sharedb.Stage        `json:"stage"`
	Members   []string             `json:"members"`
}

func validatorsCommand(o *options) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "validators",
		Short: "List the validators of which this operator holds a share",
		Long: `List the validators of which this operator holds a share, each with its committee.
The list comes from keys.vault, so the operator may be running or stopped.
"splitkey status" says how they are doing.`,
		Args: cobra.NoArgs,
	}
	cli.Returns[[]seat](cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, db, err := o.openFolder(cmd)
		if err != nil {
			return err
		}
		cli.Show(cmd, seatsIn(db.Contents()), printSeats)
		return nil
	}
	return cmd
}

func seatsIn(c *sharedb.Contents) []seat {
	names := map[manifest.Key]string{c.Record.Identity: c.Record.Name}
	all := c.Names()
	for _, peer := range c.Peers {
		names[peer.Identity] = all.Of(peer)
	}
	seats := []seat{}
	for key, v := range c.Validators.Scan {
		if !v.Held() {
			continue
		}
		s := seat{PublicKey: key, Pool: v.Newest().Pool, Stage: c.StageOf(v)}
		if v.Indexed {
			s.Index = &v.Index
		}
		for _, member := range v.Newest().Members {
			name, known := names[member.Identity]
			if !known {
				name = fmt.Sprint("operator ", member.ID)
			}
			s.Members = append(s.Members, name)
		}
		slices.Sort(s.Members)
		seats = append(seats, s)
	}
	slices.SortFunc(seats, func(a, b seat) int { return bytes.Compare(a.PublicKey[:], b.PublicKey[:]) })
	return seats
}

func printSeats(cmd *cobra.Command, seats []seat) {
	if len(seats) == 0 {
		cli.Say(cmd, "This operator holds no share yet. A pool gives it seats.")
		return
	}
	rows := []string{"INDEX\tSTAGE\tMEMBERS\tPUBLIC KEY"}
	for _, s := range seats {
		index := "none"
		if s.Index != nil {
			index = fmt.Sprint(*s.Index)
		}
		stage := strings.ReplaceAll(string(s.Stage), "_", " ")
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%v", index, stage, strings.Join(s.Members, ", "), s.PublicKey))
	}
	cli.Table(cmd, rows)
}
