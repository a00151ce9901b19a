package monitor

import (
	"fmt"
	"strings"
)

// uncleared stays silent beside a halt, whose fix is the better one.
func uncleared(r *review) []Concern {
	return when(r.Uncleared > 0 && !r.halted(), r.clearingFix(),
		"%s not cleared since the start, so it writes no plan for them: its disk may be from before they left it",
		counted(r.Uncleared, "validator is", "validators are"))
}

// clearingFix says whom the clearing waits for.
func (r *review) clearingFix() string {
	const otherWays = "It also ends in an epoch in which 2f+1 other members plan. " +
		"If no part of this folder was ever restored, emptied, copied or run twice, `splitkey vouch` ends it too."
	var fixes []string
	for _, w := range r.AwaitsWitnesses {
		if w.Full {
			fixes = append(fixes, fmt.Sprintf("Its log of pool %s is full: raise the setting pool_log_mib, and restart.", w.Pool))
		} else if len(w.Lost) > 0 {
			fixes = append(fixes, fmt.Sprintf("Pool %s must have %d more of these witnesses answer: %s. Of those, %s have lost "+
				"entries or votes, and count once they have caught up. If that lasts, the pool's `splitkey pool status` says "+
				"what they wait for. As a rule its guardian must then run `splitkey pool gone`, with their names, "+
				"or with that of a witness that is dead.",
				w.Pool, w.Lacking, strings.Join(w.Silent, ", "), strings.Join(w.Lost, ", ")))
		} else if w.Lacking > 0 {
			fixes = append(fixes, fmt.Sprintf("Pool %s must have %d more of these witnesses answer: %s. Ask them to come back.",
				w.Pool, w.Lacking, strings.Join(w.Silent, ", ")))
		} else if len(w.Silent) == 0 {
			fixes = append(fixes, fmt.Sprintf(
				"The witnesses of pool %s have lost entries of its log: ask the pool to run `splitkey pool resume`.", w.Pool))
		}
	}
	switch {
	case len(fixes) > 0:
	case r.InDoubt > 0:
		fixes = append(fixes, "The pool's log has a resharing, a stop or a takeover from after their last plan on this "+
			"disk. Ask the pool to run `splitkey pool resume`, or after a takeover `splitkey pool refresh`. "+
			"If this folder was ever restored, say so: a refresh is then safe only if the witnesses from before the takeover answer.")
	default:
		fixes = append(fixes, "It has not heard their pool's witnesses. If that lasts, it cannot read the pool's log: "+
			"take the pool's definition again with `splitkey serve`.")
	}
	return strings.Join(append(fixes, otherWays), " ")
}
