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

// underOtherGuardians returns the operators that have followed a takeover which our log lacks, and whose guardian our
// keys do not make up. They would refuse a takeover of ours. One that does not show its log gets the benefit of the doubt.
func (p *Pool) underOtherGuardians(ctx context.Context) []cluster.OperatorID {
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
	isOther := map[manifest.Digest]bool{} // by the last entry, which many of them share
	return filter(claims.Forked, func(id cluster.OperatorID) bool {
		last := p.report.Heads[id].Entry
		if _, known := isOther[last]; !known {
			isOther[last] = p.hasOtherGuardian(entries, last)
		}
		return isOther[last]
	})
}

// hasOtherGuardian reports whether the guardian of the branch that ends in an entry needs a key that ours lacks.
func (p *Pool) hasOtherGuardian(entries map[manifest.Digest]*poollog.Decided, last manifest.Digest) bool {
	var branch []poollog.Decided
	for at := entries[last]; at != nil; at = entries[at.Previous] {
		branch = append(branch, *at)
	}
	slices.Reverse(branch)
	theirs, err := poollog.Fold(p.Definition(), branch)
	if err != nil || len(branch) == 0 {
		return false
	}
	isOurs := func(key manifest.Key) bool { return slices.Contains(p.State().Guardian.Keys, key) }
	return len(filter(theirs.Guardian.Keys, isOurs)) < theirs.Guardian.Threshold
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
