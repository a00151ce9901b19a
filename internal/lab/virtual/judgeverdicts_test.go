package virtual_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// votesOnChain says for each validator in which measured epochs a vote of its has reached the chain.
type votesOnChain map[duty.ValidatorIndex]map[int]bool

func (d *drawnRun) judge(t *testing.T, n *virtual.Network, result *audit.Result) {
	votes := votesOnChain{}
	for _, v := range result.Cluster.Validators {
		votes[v.Index] = map[int]bool{}
	}
	for _, s := range must(record.Submissions.Load(n.Dir)) {
		if vote, attests := s.Message.(duty.Attestation); attests && vote.Slot >= result.Cluster.FirstSlot {
			votes[s.Validator][int(vote.Slot-result.Cluster.FirstSlot)/verdictEpoch] = true
		}
	}
	for first := range verdictSlots/verdictEpoch - 2 {
		d.judgeEpochs(t, votes, first, 2)
		d.judgeEpochs(t, votes, first, 3)
	}
	for _, g := range d.glances {
		d.judgeAccusations(t, g)
		d.judgeDisputes(t, g, votes, result)
	}
}

// judgeEpochs looks for validators that have been silent through some epochs. Two misses in a row may be bad luck, if the
// same members have signed for others meanwhile. Three must show.
func (d *drawnRun) judgeEpochs(t *testing.T, votes votesOnChain, first, count int) {
	end := first + count
	if end*verdictEpoch >= verdictSlots {
		return
	}
	// The last of these is the first after those epochs.
	span := slices.DeleteFunc(slices.Clone(d.glances), func(g glance) bool {
		return g.at < float64(first*verdictEpoch) || g.at > float64(end*verdictEpoch+1)
	})
	var silent []duty.ValidatorIndex
	for index, voted := range votes {
		if !voted[first] && !voted[first+1] && !voted[end-1] {
			silent = append(silent, index)
		}
	}
	for _, index := range silent {
		if count > 2 || !span[0].peerHasVoted(index, silent) {
			d.judgeSilence(t, votes, index, silent, span)
		}
	}
}

// judgeSilence takes the glances of some epochs in which a validator has not voted.
func (d *drawnRun) judgeSilence(t *testing.T, votes votesOnChain, index duty.ValidatorIndex, silent []duty.ValidatorIndex, span []glance) {
	always := func(holds func(glance) bool) bool {
		return !slices.ContainsFunc(span, func(g glance) bool { return !holds(g) })
	}
	during := fmt.Sprintf("from slot %.1f to %.1f, while validator %d has not voted", span[0].at, span[len(span)-1].at, index)
	last := span[len(span)-1]
	canSign := always(func(g glance) bool { return g.signing(index) == watch.Safe || g.signing(index) == watch.Brink })
	if canSign && !d.onlyMissesVotes(votes, index, span) {
		t.Errorf("false verdict: the pool says that it can sign %s: %+v\n%s", during, *last.validator(index), last)
	}
	for id := range last.operators {
		if !slices.Contains(d.liars, id) && always(func(g glance) bool { return g.seats(id, index) && g.operators[id].Ready }) {
			d.judgeReady(t, id, span, silent, during)
		}
	}
}

// onlyMissesVotes reports whether the chain proves "can sign" true of a silent validator, and the pool tells the rest:
// the same members have landed another's vote in every one of those epochs, and the pool warns of this one's misses.
// It takes late nodes, which cost only some slots' votes. Otherwise one key that is stopped would pass too.
func (d *drawnRun) onlyMissesVotes(votes votesOnChain, index duty.ValidatorIndex, span []glance) bool {
	last := span[len(span)-1]
	if !slices.ContainsFunc(d.late, func(e episode) bool { return e.from < last.at && e.until > span[0].at }) {
		return false
	}
	for _, g := range span[:len(span)-1] {
		var missed []duty.ValidatorIndex
		for other, voted := range votes {
			if !voted[int(g.at)/verdictEpoch] {
				missed = append(missed, other)
			}
		}
		if !g.peerHasVoted(index, missed) {
			return false
		}
	}
	return last.pool.Verdict != watch.VerdictWell && slices.Contains(last.validator(index).Causes, "votes_missed")
}

// judgeReady is for a member of a silent validator that has been ready throughout. That is false if none of its validators
// has voted, unless it says that it has handed them over. If some have, it must at least have warned of something.
func (d *drawnRun) judgeReady(t *testing.T, id uint32, span []glance, silent []duty.ValidatorIndex, during string) {
	last := span[len(span)-1]
	hasVoted := func(v watch.Validator) bool {
		return v.Index != nil && !slices.Contains(silent, *v.Index) &&
			slices.ContainsFunc(span, func(g glance) bool { return g.seats(id, *v.Index) })
	}
	warns := func(g glance) bool {
		return slices.ContainsFunc(g.operators[id].Warnings, func(c monitor.Concern) bool {
			return c.Name != "needs_backup" && c.Name != "no_finality"
		})
	}
	handedOver := slices.ContainsFunc(last.operators[id].Warnings, func(c monitor.Concern) bool { return c.Name == "handover_open" })
	switch {
	case handedOver:
	case !slices.ContainsFunc(last.pool.Validators, hasVoted):
		t.Errorf("false verdict: operator %d is ready %s, nor any other of its own\n%s", id, during, last)
	case !slices.ContainsFunc(span, warns):
		t.Errorf("false verdict: operator %d warns of nothing %s\n%s", id, during, last)
	}
}

func (d *drawnRun) judgeAccusations(t *testing.T, g glance) {
	isLiar := func(name string) bool {
		return slices.ContainsFunc(d.liars, func(id uint32) bool { return name == fmt.Sprint("operator-", id) })
	}
	for id, overview := range g.operators {
		for _, peer := range overview.Peers {
			if peer.Lies > 0 && !isLiar(peer.Name) && !slices.Contains(d.liars, id) {
				t.Errorf("called a liar: in slot %.1f operator %d counts %d lies of %s", g.at, id, peer.Lies, peer.Name)
			}
		}
	}
	if g.pool == nil {
		return
	}
	for _, v := range g.pool.Validators {
		for _, member := range v.Members {
			if member.Trouble == "lying" && !slices.Contains(d.liars, uint32(member.ID)) {
				t.Errorf("called a liar: in slot %.1f the pool says that operator %d lies", g.at, member.ID)
			}
		}
	}
}

// judgeDisputes fails if an operator with no fault claims a whole epoch with no agreement, after an epoch with all votes.
func (d *drawnRun) judgeDisputes(t *testing.T, g glance, votes votesOnChain, result *audit.Result) {
	for _, voted := range votes {
		if !voted[int(g.at)/verdictEpoch-1] {
			return
		}
	}
	for id, overview := range g.operators {
		disputes := func(c monitor.Concern) bool { return c.Name == "no_agreement" || c.Name == "nothing_signed" }
		if len(result.Faults.Of(id)) == 0 && slices.ContainsFunc(overview.Problems, disputes) {
			t.Errorf("false alarm: in slot %.1f operator %d says that it gets nothing through\n%s", g.at, id, g)
		}
	}
}

// validator is nil if the pool has not said.
func (g glance) validator(index duty.ValidatorIndex) *watch.Validator {
	if g.pool == nil {
		return nil
	}
	for _, v := range g.pool.Validators {
		if v.Index != nil && *v.Index == index {
			return &v
		}
	}
	return nil
}

// peerHasVoted reports whether a validator with the same members as this one is not among the silent.
func (g glance) peerHasVoted(index duty.ValidatorIndex, silent []duty.ValidatorIndex) bool {
	ours := g.validator(index)
	sameID := func(a, b watch.Member) bool { return a.ID == b.ID }
	return ours != nil && slices.ContainsFunc(g.pool.Validators, func(v watch.Validator) bool {
		return v.Index != nil && !slices.Contains(silent, *v.Index) && slices.EqualFunc(v.Members, ours.Members, sameID)
	})
}

func (g glance) signing(index duty.ValidatorIndex) watch.Signing {
	if v := g.validator(index); v != nil {
		return v.Signing
	}
	return watch.Unknown
}

// seats reports whether the pool names an operator as a member of a validator.
func (g glance) seats(id uint32, index duty.ValidatorIndex) bool {
	v := g.validator(index)
	return v != nil && slices.ContainsFunc(v.Members, func(m watch.Member) bool { return uint32(m.ID) == id })
}

func (g glance) String() (text string) {
	for id := range uint32(10) {
		overview, answered := g.operators[id]
		if !answered {
			continue
		}
		text += fmt.Sprint("operator ", id, ":")
		for _, concern := range overview.Concerns() {
			text += " " + string(concern.Name)
		}
		for _, miss := range overview.Misses[:min(3, len(overview.Misses))] {
			text += fmt.Sprintf(" [%s of %d in slot %d: %s]", miss.Kind, miss.Validator, miss.Slot, miss.Reason)
		}
		text += "\n"
	}
	return text
}
