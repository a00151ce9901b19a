package monitor

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// This file finds the concerns that go by what has come of the duties, whatever the cause.

// noAgreement stays silent beside a halt, whose fix is the better one.
func noAgreement(r *review) []Concern {
	const fix = "Compare our beacon node's head, target and source with the other members', and with another source. " +
		"Fix only the nodes that are on the wrong branch."
	disputes, _ := r.setbacks()
	return when(len(disputes) > 0 && !r.halted(), fix,
		"for a whole epoch it has agreed on no attestation in its committees with %s", r.nameMembers(disputes))
}

// nothingSigned stays silent beside any other problem, which as a rule is its cause.
func nothingSigned(r *review) []Concern {
	const fix = "The status page gives the reason for each miss, and the members that were absent or late."
	_, droughts := r.setbacks()
	return when(len(droughts) > 0 && len(r.Problems) == 0, fix,
		"for a whole epoch it has missed every attestation, or every one that it was to submit, "+
			"in its committees with %s", r.nameMembers(droughts))
}

func peersIn(committees [][]cluster.OperatorID) []cluster.OperatorID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(committees...))))
}

func (s Snapshot) nameMembers(committees [][]cluster.OperatorID) string {
	var peers []p2p.ID
	for _, id := range peersIn(committees) {
		peers = append(peers, p2p.ID(id))
	}
	return s.nameAll(peers)
}

// setbacks returns the peers in each committee that has a dispute, and in each that has a drought. It leaves out a
// committee that has handed all of its validators over.
func (s Snapshot) setbacks() (disputes, droughts [][]cluster.OperatorID) {
	disputes, droughts = s.Tracker.Setbacks(s.Pool, s.epoch())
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
	hasEnded := func(peers []cluster.OperatorID) bool { return !serving[name(peers)] }
	return slices.DeleteFunc(disputes, hasEnded), slices.DeleteFunc(droughts, hasEnded)
}

func heldByHistory(r *review) []Concern {
	const fix = "Wait: `splitkey pool status` names the epoch. Nothing takes a history back."
	return when(r.HeldByHistory > 0, fix, "%s not sign here until the chain has passed the history of a later import",
		counted(r.HeldByHistory, "validator does", "validators do"))
}

func handoverOpen(r *review) []Concern {
	const fix = "Ask the pool to look at `splitkey pool status`, and to run `splitkey pool resume`."
	return when(r.OpenHandovers > 0, fix, "%s stopped here after a handover, and nothing shows that new members sign",
		counted(r.OpenHandovers, "validator has", "validators have"))
}
