package audit

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// offence names what signing both messages amounts to, or returns "" if they do not conflict.
func offence(first, second duty.Message) string {
	if first == second || first.Kind() != second.Kind() {
		return ""
	}
	a, isVote := first.(duty.Attestation)
	b, _ := second.(duty.Attestation)
	switch {
	case !isVote && ethspec.SlotOf(first) == ethspec.SlotOf(second):
		return "double proposal"
	case isVote && a.Target.Epoch == b.Target.Epoch:
		return "double vote"
	case isVote && (surrounds(a, b) || surrounds(b, a)):
		return "surround vote"
	}
	return ""
}

func surrounds(outer, inner duty.Attestation) bool {
	return outer.Source.Epoch < inner.Source.Epoch && inner.Target.Epoch < outer.Target.Epoch
}

// firstConflict describes the first two messages that conflict, or returns "".
func firstConflict(messages []duty.Message) string {
	for i, second := range messages {
		for _, first := range messages[:i] {
			if offence(first, second) != "" {
				return describeConflict(first, second)
			}
		}
	}
	return ""
}

// checkSlashable is the Slashable rule.
func (r *run) checkSlashable(v *validator) {
	var messages []duty.Message
	for _, s := range v.submissions {
		messages = append(messages, s.message)
	}
	onChain := firstConflict(messages)
	if onChain != "" {
		r.result.Report.SlashedOnChain++
	}
	if slices.ContainsFunc(v.generations, (*generation).outnumbered) {
		return
	}
	for _, p := range v.partials {
		if !slices.Contains(messages, p.message) && v.partialsFor(p.generation, p.message) >= threshold(p.generation.Operators) {
			messages = append(messages, p.message)
		}
	}
	switch possible := firstConflict(messages); {
	case onChain != "":
		r.find(Slashable, "Validator %d (operators %v) put on the chain %s.", v.Index, v.Operators, onChain)
	case possible != "":
		r.find(Slashable, "Validator %d (operators %v, %d of them Byzantine) has enough partials for %s.",
			v.Index, v.Operators, v.generations[0].byzantine, possible)
	default:
		return
	}
	r.result.Report.Slashable++
}

// partialsFor counts the members of a generation that sent a valid partial for a message, and the Byzantine members.
// A share has one valid signature for a message, so no member is counted twice.
func (v *validator) partialsFor(t *generation, m duty.Message) int {
	shares := t.byzantine
	for _, p := range v.partials {
		if p.generation == t && p.message == m {
			shares++
		}
	}
	return shares
}

// checkDoublePartials is the DoublePartial rule.
func (r *run) checkDoublePartials(v *validator) {
	for i, second := range v.partials {
		for _, first := range v.partials[:i] {
			if first.from == second.from && offence(first.message, second.message) != "" && !r.lostDiskBetween(first, second) {
				r.find(DoublePartial, "Operator %d signed for validator %d both halves of %s.",
					first.from, v.Index, describeConflict(first.message, second.message))
				break
			}
		}
	}
}

// lostDiskBetween reports whether an operator lost its disk between two partials.
// The first partial may still have been on its way when the operator died.
func (r *run) lostDiskBetween(first, second *signed) bool {
	return slices.ContainsFunc(r.faults[first.from], func(f scenario.Fault) bool {
		return f.LosesDisk() && first.firstMS()-r.cluster.MaxRTTMS <= f.ToMS && f.ToMS <= second.firstMS()
	})
}

func describeConflict(first, second duty.Message) string {
	return fmt.Sprintf("a %s: %s and %s", offence(first, second), describe(first), describe(second))
}

func describe(m duty.Message) string {
	if vote, ok := m.(duty.Attestation); ok {
		return fmt.Sprintf("the attestation %.10s of slot %d (source %d, target %d)", m.Root(), vote.Slot, vote.Source.Epoch, vote.Target.Epoch)
	}
	return fmt.Sprintf("the block %.10s of slot %d", m.Root(), ethspec.SlotOf(m))
}
