package poolcli

import (
	"slices"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// printRehearsals has a line for each fork that some operator has passed.
func (p openPool) printRehearsals(operators []watch.Operator) {
	for _, fork := range duty.ForkNames() {
		var lacking []cluster.OperatorID
		for _, operator := range operators {
			if !slices.Contains(operator.Rehearsed, fork) {
				lacking = append(lacking, operator.ID)
			}
		}
		const passed = "The rehearsal of `splitkey doctor` for %s has passed at %d of %s"
		switch count, of := len(operators)-len(lacking), cli.Counted(len(operators), "operator"); {
		case count == 0:
		case len(lacking) == 0:
			cli.Say(p.cmd, passed+".", fork, count, of)
		case len(lacking) > mostListed:
			cli.Say(p.cmd, passed+"; --json names them.", fork, count, of)
		default:
			cli.Say(p.cmd, passed+", and not at %s.", fork, count, of, p.names().list(lacking))
		}
	}
}
