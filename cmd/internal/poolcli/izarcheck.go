package poolcli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

func izarCheckCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check",
		Short: "Hold each registration on the chain against the pool's certificates, and say what Izar would do now",
		Long: `It compares each key, VRF root and cap, and each source's withdrawal address with its target's.
It fails unless every registration is right and final, no request is queued, and three members have a backup of each key.
It reads the contract's queue, and the node's whole state: some hundreds of MB on mainnet.
A hosted node may refuse those: eth_call with a state override, and /eth/v2/debug/beacon/states/head.
All deposits and requests that wait in a queue count. It also fails if a written file would cost stake once it is sent.
A source with its target's withdrawal address counts in every folder, whether or not a list names it.
A queued request of another withdrawal address can take a target's room, and shows only once a block has taken it.
` + aboutOutsideAtIzar,
		Args: cobra.NoArgs,
	}
	wanted := izarFlags(cmd)
	cli.Returns[requests.Forecast](cmd)
	o.readOnlyFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		o.onlyReads = true
		return o.beforeIzar(cmd, wanted, func(_ context.Context, p openPool, chain *requests.Chain) error {
			forecast := chain.Forecast(wanted.capEther)
			cli.Show(cmd, forecast, func(cmd *cobra.Command, f requests.Forecast) {
				printForecast(cmd, f)
				p.sayIzarsDate(chain)
				sayQueue(cmd, f.Queue)
				p.sayUnbacked(f)
			})
			return judgeForecast(forecast, wanted)
		})
	}
	return cmd
}

func printForecast(cmd *cobra.Command, f requests.Forecast) {
	const mostNamed = 3
	for _, meaning := range requests.Fates {
		count, named := f.Fates[meaning.Fate], 0
		if count > 0 {
			cli.Say(cmd, "%s would be %s.", cli.Counted(count, "validator"), meaning.Words)
		}
		for i := 0; i < len(f.Validators) && named < mostNamed && !meaning.Fate.IsWell(); i++ {
			if v := f.Validators[i]; v.Fate == meaning.Fate {
				place := ""
				if v.Place != nil && *v.Place > 0 {
					place = fmt.Sprint("  at place ", *v.Place)
				}
				cli.Say(cmd, "  %d  %v%s", v.Index, v.Key, place)
				named++
			}
		}
		if named > 0 && count > named {
			cli.Say(cmd, "  and %d more; --json lists all.", count-named)
		}
	}
}

func judgeForecast(f requests.Forecast, wanted *izarTerms) error {
	unbacked, _ := unbackedIn(f)
	switch waiting := f.Fates[requests.Queued] + f.Fates[requests.NotFinal]; {
	case f.Queue.State == requests.Closed && f.Troubled > waiting:
		return cli.Unhealthy.Errorf("the pool has %s not ready for Izar, and %v", cli.Counted(f.Troubled, "validator"), requests.ErrTooLate)
	case f.Troubled > waiting:
		return cli.Unhealthy.Errorf("the pool has %s not ready for Izar: %s says what to do",
			cli.Counted(f.Troubled, "validator"), wanted.step("plan"))
	case waiting > 0 || f.Queue.State == requests.Open && f.Queue.Ours > 0:
		return cli.Unhealthy.Errorf("the pool has %s not ready for Izar, since requests are queued or not final: run this again later",
			cli.Counted(max(waiting, f.Queue.Ours), "validator"))
	case unbacked > 0:
		return cli.Unhealthy.Errorf("the pool has %s of which fewer than three members have a backup", cli.Counted(unbacked, "leanXMSS key"))
	}
	return nil
}

func unbackedIn(f requests.Forecast) (keys int, members []cluster.OperatorID) {
	for _, v := range f.Validators {
		if len(v.Unbacked) > 0 {
			keys, members = keys+1, cluster.Union(members, v.Unbacked)
		}
	}
	return keys, members
}

func (p openPool) sayUnbacked(f requests.Forecast) {
	if keys, members := unbackedIn(f); keys > 0 {
		cli.Say(p.cmd, "%s would be LOST FOR GOOD with two members' disks. These must run `splitkey backup FILE`, "+
			"on a later release than v0.3.1: %s.", cli.Counted(keys, "leanXMSS key"), p.names().list(members))
	}
}

func sayQueue(cmd *cobra.Command, q *requests.Queue) {
	switch {
	case q.State == requests.Undeployed:
		cli.Say(cmd, "The registration contract is not deployed yet. Make the keys now, and register as soon as it is.")
		return
	case q.State == requests.Closed:
		cli.Say(cmd, "The registration contract has CLOSED (EIP-8588), so no registration can change any more.")
		if q.Ours > 0 {
			cli.Say(cmd, "The requests of %s were still in its queue, and are lost.", cli.Counted(q.Ours, "validator"))
		}
		return
	case q.ClosesIn == nil:
		cli.Say(cmd, "The registration contract is open, and is to close about %d epochs before Izar.", requests.ClosingEpochs)
	default:
		cli.Say(cmd, "The registration contract is open. Expect it to close in epoch %d: a request must have left its queue by then.", *q.ClosesIn)
	}
	if q.Length > 0 {
		cli.Say(cmd, "Its queue has %s, which blocks take in order from Heze on.", cli.Counted(int(q.Length), "request"))
	}
	if q.LastPlace > 0 {
		cli.Say(cmd, "The pool has requests for %s there, and the last is at place %d.", cli.Counted(q.Ours, "validator"), q.LastPlace)
	}
	if q.IsLate() {
		cli.Say(cmd, "WARNING: THAT MAY BE TOO LATE, since no block can take it before epoch %d.", *q.TakenIn)
	} else if q.LastPlace > 0 && q.TakenIn != nil {
		cli.Say(cmd, "A block can take it in epoch %d at the soonest.", *q.TakenIn)
	}
}
