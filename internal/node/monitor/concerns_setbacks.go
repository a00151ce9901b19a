package monitor

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// This file finds the concerns that go by what has come of the duties, whatever the cause.

// noAgreement stays silent beside a halt, whose fix is the better one.
func noAgreement(r *review) []Concern {
	const fix = "Compare our beacon node's head, target and source with the other members', and with another source. " +
		"Fix only the nodes that are on the wrong branch."
	peers, _ := r.setbacks()
	return when(len(peers) > 0 && !r.halted(), fix,
		"for a whole epoch it has agreed on no attestation in its committees with operators %v", peers)
}

// nothingSigned stays silent beside any other problem, which as a rule is its cause.
func nothingSigned(r *review) []Concern {
	const fix = "The status page gives the reason for each miss, and the members that were absent or late."
	_, peers := r.setbacks()
	return when(len(peers) > 0 && len(r.Problems) == 0, fix,
		"for a whole epoch it has missed every attestation, or every one that it was to submit, "+
			"in its committees with operators %v", peers)
}

// setbacks returns the peers in the committees that have a dispute, and in those that have a drought. It leaves out a
// committee that has handed all of its validators over.
func (s Snapshot) setbacks() (disputed, dry []cluster.OperatorID) {
	disputes, droughts := s.Tracker.Setbacks(s.Pool, s.epoch())
	if len(disputes)+len(droughts) == 0 || s.Cluster == nil {
		return nil, nil
	}
	name := func(members []cluster.OperatorID) string {
		return fmt.Sprint(cluster.Union(members, []cluster.OperatorID{s.Operator}))
	}
	serving := map[string]bool{}
	for _, v := range s.Cluster.Validators() {
		if s.Cluster.During(v.Index, s.epoch()) == v {
			serving[name(v.Operators)] = true
		}
	}
	peersIn := func(committees [][]cluster.OperatorID) []cluster.OperatorID {
		committees = slices.DeleteFunc(committees, func(peers []cluster.OperatorID) bool { return !serving[name(peers)] })
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(committees...))))
	}
	return peersIn(disputes), peersIn(droughts)
}

func handoverOpen(r *review) []Concern {
	const fix = "Ask the pool to look at `splitkey pool status`, and to run `splitkey pool resume`."
	return when(r.OpenHandovers > 0, fix, "%s stopped here after a handover, and nothing shows that new members sign",
		counted(r.OpenHandovers, "validator has", "validators have"))
}
