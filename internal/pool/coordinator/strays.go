package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/logwriter"
)

// An operator on another branch answers like any other, and yet cannot vote on our log. As witnesses, over f of them
// would stop every change.

// aboutFormerGuardiansBranch is all that can be done for a key that such a branch has dealt.
const aboutFormerGuardiansBranch = "If that branch is yours, this folder is from before it. Its sharings cannot come " +
	"into this log: leave the key with those members, whom only a folder that has that branch can command"

// refusingTheLog returns the operators that have forked, or that do not take our last takeover when it is offered.
func (p *Pool) refusingTheLog(ctx context.Context) []cluster.OperatorID {
	behind := p.unfollowing()
	if len(behind) > 0 {
		failed := p.writer.Spread(ctx, behind...)
		behind = filter(behind, func(id cluster.OperatorID) bool { return failed[id] != nil })
	}
	return cluster.Union(p.report.Forked, behind)
}

// unfollowing returns the operators that lacked our last takeover, when the log was last read.
func (p *Pool) unfollowing() []cluster.OperatorID {
	return filter(slices.Sorted(maps.Keys(p.report.Heads)), func(id cluster.OperatorID) bool {
		return p.report.Heads[id].Takeover < p.State().Takeover
	})
}

// otherBranches returns the log of each operator that has followed a takeover which ours lacks, if it shows that log.
func (p *Pool) otherBranches(ctx context.Context) map[cluster.OperatorID]*poollog.State {
	state := p.State()
	claims := logwriter.Report{Heads: p.report.Heads}
	for _, id := range slices.Sorted(maps.Keys(p.report.Heads)) {
		if takeover := p.report.Heads[id].Takeover; takeover != 0 && !state.HasTakeover(takeover) {
			claims.Forked = append(claims.Forked, id)
		}
	}
	if len(claims.Forked) == 0 {
		return nil
	}
	entries := map[manifest.Digest]*poollog.Decided{}
	for _, entry := range slices.Concat(p.log.Entries(), p.writer.Rivals(ctx, claims)) {
		entries[entry.Digest()] = &entry
	}
	branches := map[cluster.OperatorID]*poollog.State{}
	folded := map[manifest.Digest]*poollog.State{} // by the last entry, which many of them share
	for _, id := range claims.Forked {
		last := p.report.Heads[id].Entry
		if _, known := folded[last]; !known {
			folded[last] = p.foldBranch(entries, last)
		}
		if folded[last] != nil {
			branches[id] = folded[last]
		}
	}
	return branches
}

// foldBranch returns the state of the branch that ends in an entry, or nil if that is no sound log.
func (p *Pool) foldBranch(entries map[manifest.Digest]*poollog.Decided, last manifest.Digest) *poollog.State {
	var branch []poollog.Decided
	for at := entries[last]; at != nil; at = entries[at.Previous] {
		branch = append(branch, *at)
	}
	slices.Reverse(branch)
	state, err := poollog.Fold(p.Definition(), branch)
	if err != nil || len(branch) == 0 {
		return nil
	}
	return state
}

// underOtherGuardians returns the operators on other branches whose guardian our keys do not make up.
// They would refuse a takeover of ours.
func (p *Pool) underOtherGuardians(branches map[cluster.OperatorID]*poollog.State) []cluster.OperatorID {
	isOurs := func(key manifest.Key) bool { return slices.Contains(p.State().Guardian.Keys, key) }
	return filter(slices.Sorted(maps.Keys(branches)), func(id cluster.OperatorID) bool {
		theirs := branches[id].Guardian
		return len(filter(theirs.Keys, isOurs)) < theirs.Threshold
	})
}

// refusedAsWitnesses returns the operators for whom some copy of the log would refuse a takeover that keeps a state.
// Such a copy ends among the entries that this takeover drops, or that a dropped takeover had dropped, or on one of some
// other branches. A branch under another guardian refuses it anyway.
func (p *Pool) refusedAsWitnesses(
	ctx context.Context, kept *poollog.State, branches map[cluster.OperatorID]*poollog.State,
) (refused []cluster.OperatorID, _ error) {
	dropping := slices.Clone(p.log.Entries()[kept.Height:])
	if kept.Takeover != p.State().Takeover {
		d, err := p.fetchDropped(ctx)
		if err != nil {
			return nil, err
		}
		for _, entry := range filter(d.entries, func(entry droppedEntry) bool { return entry.droppedAt > kept.Height }) {
			dropping = append(dropping, entry.Decided)
		}
	}
	for _, entry := range dropping {
		if entry.Mandate != nil {
			refused = cluster.Union(refused, entry.Mandate.Retire)
		}
	}
	strays, ids := p.underOtherGuardians(branches), slices.Collect(maps.Keys(kept.Operators))
	for holder, theirs := range branches {
		if !slices.Contains(strays, holder) {
			refused = cluster.Union(refused, filter(ids, func(id cluster.OperatorID) bool { return !theirs.Serving(id) }))
		}
	}
	return refused, nil
}

// checkFewStray fails if too few witnesses are left beside the silent, the outdated, and some strays of which why is true.
func (p *Pool) checkFewStray(witnesses, strays []cluster.OperatorID, why string) error {
	var names []string
	unable := 0
	for _, id := range witnesses {
		isStray := slices.Contains(strays, id)
		if isStray {
			names = append(names, p.record(id).Name)
		}
		if isStray || p.report.Silent[id] != nil || slices.Contains(p.report.Outdated, id) {
			unable++
		}
	}
	if len(names) == 0 || unable <= cluster.Tolerated(len(witnesses)) {
		return nil
	}
	return fmt.Errorf("%s %s, so the new witnesses could decide nothing; nothing was changed: name others",
		strings.Join(names, ", "), why)
}

func withoutStrays(records []manifest.OperatorRecord, strays []cluster.OperatorID) []manifest.OperatorRecord {
	return filter(records, func(r manifest.OperatorRecord) bool { return !slices.Contains(strays, r.ID) })
}
