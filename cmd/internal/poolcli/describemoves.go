package poolcli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// shownMove is a move, with what the draft's excerpt of the log proves of it.
type shownMove struct {
	mandate.Move
	former    []cluster.OperatorID // nil for a key that has no members yet, or whose members are not proved
	newcomers int
	joined    int // since the key was made, the newcomers included
}

func (m shownMove) isUnproved() bool { return m.Generation > 0 && m.former == nil }

// describeMoves lists every move, those with the most new members first. Nobody reads hundreds of lines, so it also
// counts the new members. The log is nil if the draft has none. It returns how many keys' present members are unproved.
func describeMoves(cmd *cobra.Command, moves []mandate.Move, log *poolstate.State) (unproved int) {
	shown := make([]shownMove, len(moves))
	seats := map[cluster.OperatorID]int{}
	for i, move := range moves {
		shown[i].Move = move
		if log != nil {
			shown[i].former = mandatefile.MembersBefore(log, move)
		}
		for _, id := range move.Members {
			seats[id]++
			if shown[i].former != nil && !slices.Contains(shown[i].former, id) {
				shown[i].newcomers++
			}
			if shown[i].former != nil && !slices.Contains(log.Validator(move.ValidatorID).Generations[0].Members, id) {
				shown[i].joined++
			}
		}
	}
	slices.SortStableFunc(shown, func(a, b shownMove) int { return cmp.Or(b.newcomers-a.newcomers, b.joined-a.joined) })

	unproved = countNewcomers(cmd, shown)
	for _, move := range shown {
		key := move.Key.String()
		if move.Key.BLS == (tbls.PublicKey{}) {
			key = "a new key"
		}
		from := ""
		if move.former != nil {
			from = fmt.Sprintf(", from %v: %s", move.former, cli.Counted(move.newcomers, "new member"))
		}
		if move.joined > move.newcomers {
			from += fmt.Sprintf(", and %d since the key was made", move.joined)
		}
		cli.Say(cmd, "%s\n  generation %d goes to the operators %v%s", key, move.Generation, move.Members, from)
	}
	if len(moves) <= mostListed {
		return unproved
	}
	for _, id := range slices.Sorted(maps.Keys(seats)) {
		cli.Say(cmd, "operator %d gets a share of %s", id, cli.Counted(seats[id], "validator"))
	}
	return countNewcomers(cmd, shown) // the first count has scrolled away
}

func countNewcomers(cmd *cobra.Command, moves []shownMove) (unproved int) {
	committees := map[int]int{} // by the number of new members
	var handedOver, handedOverInSteps int
	for _, move := range moves {
		if move.isUnproved() {
			unproved++
		}
		if move.former != nil {
			committees[move.newcomers]++
		}
		if threshold := make(manifest.Committee, len(move.Members)).Threshold(); move.newcomers >= threshold {
			handedOver++
		} else if move.newcomers > 0 && move.joined >= threshold {
			handedOverInSteps++
		}
	}
	for _, newcomers := range slices.Backward(slices.Sorted(maps.Keys(committees))) {
		cli.Say(cmd, "%s in %s", cli.Counted(newcomers, "new member"), cli.Counted(committees[newcomers], "committee"))
	}
	if handedOver > 0 {
		cli.Say(cmd, "WARNING: in %s, the new members are enough to sign without the others.",
			cli.Counted(handedOver, "committee"))
	}
	if handedOverInSteps > 0 {
		cli.Say(cmd, "With the earlier resharings, those who have joined %s since the key was made "+
			"are enough to sign without the others.", cli.Counted(handedOverInSteps, "committee"))
	}
	if unproved > 0 {
		cli.Say(cmd, "WARNING: the file does not prove who holds %s now, so any of those members may be new.",
			cli.Counted(unproved, "key"))
	}
	return unproved
}
