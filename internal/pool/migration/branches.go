package migration

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// An old log branches at a takeover, and also where its witnesses have gone back to old disks. The members of a move on
// a branch that the migration leaves still hold their shares.

// deciders has each list of witnesses that some branch of a log has had.
type deciders struct {
	operators manifest.Roster // a branch may have given an id to another operator than the log has
	lists     []manifest.Committee
}

func decidersOf(definition manifest.PoolDefinition, entries []poollog.Decided) *deciders {
	first := poollog.NewState(definition)
	d := &deciders{operators: maps.Clone(first.Operators), lists: []manifest.Committee{first.Witnesses}}
	d.follow(entries...)
	return d
}

// follow adds the witnesses that some entries name.
func (d *deciders) follow(entries ...poollog.Decided) {
	for _, entry := range entries {
		if entry.Mandate != nil {
			for _, record := range entry.Mandate.Admit {
				d.operators[record.ID] = record
			}
		}
	}
	for _, entry := range entries {
		var named manifest.Committee
		for _, id := range witnessesNamedBy(entry) {
			member := d.operators[id].Member()
			member.ID = id // also of one that nobody knows
			named = append(named, member)
		}
		if named != nil {
			d.lists = append(d.lists, named)
		}
	}
}

// haveVotedFor reports whether 2f+1 witnesses of one list have committed an entry, or have prepared it.
func (d *deciders) haveVotedFor(entry poollog.Decided) bool {
	digest := entry.Digest()
	return slices.ContainsFunc(d.lists, func(witnesses manifest.Committee) bool {
		return entry.Quorum.Check(witnesses, poollog.Commit, digest) == nil || entry.Quorum.Check(witnesses, poollog.Prepare, digest) == nil
	})
}

func witnessesNamedBy(entry poollog.Decided) []cluster.OperatorID {
	switch {
	case entry.Takeover() != nil:
		return entry.Takeover().Witnesses
	case entry.Mandate != nil:
		return entry.Mandate.Witnesses
	}
	return nil
}
