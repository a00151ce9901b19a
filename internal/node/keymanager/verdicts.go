package keymanager

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// A member that was down during a doppelganger check cannot repeat it: by then the chain shows the votes of its own
// committee. So it takes the word of f+1 members, of whom one is honest. This file has those verdicts.
//
// A key can be imported many times, and each import has a check of its own. So a verdict counts only for the import
// that it names. An earlier release names none, and we exchange verdicts with it only on a key that was imported once.

// verdict says that one import of a key has passed its doppelganger check.
type verdict struct {
	key tbls.PublicKey
	on  manifest.ImportName
}

// isAwaited reports whether the verdict is on our newest certificate, and we have not cleared that.
func (w verdict) isAwaited(c *sharedb.Contents) bool {
	v, known := c.Validators[w.key]
	return known && v.Doppelganger.State != sharedb.DoppelgangerCleared &&
		w.on != manifest.ImportName{} && w.on == v.Newest().ImportName()
}

// sharedVerdict is a verdict that so many members have given.
type sharedVerdict struct {
	verdict
	givers int
}

// clearers are the members that have cleared one import.
type clearers struct {
	of      manifest.ImportName
	members map[cluster.OperatorID]bool
}

// addVerdict answers the count of a peer whose check is open, on a key that we have cleared.
func (m *Manager) addVerdict(reply *message, v sharedb.ValidatorShares, ours, theirs generationCount) {
	switch {
	case ours.Import == manifest.ImportName{}:
	case theirs.Import == ours.Import:
		reply.GenerationCounts = append(reply.GenerationCounts, ours)
	case theirs.Import == manifest.ImportName{} && m.wasImportedOnce(v):
		reply.Cleared = append(reply.Cleared, ours.Key)
	}
}

// wasImportedOnce reports whether the log shows that a key has had no import but ours. A takeover may have dropped one.
func (m *Manager) wasImportedOnce(v sharedb.ValidatorShares) bool {
	log := m.Logs.StateSoon(v.Newest().Pool)
	if log == nil || log.Takeover != 0 {
		return false
	}
	imports := log.Imports(v.Newest().Ticket)
	return len(imports) == 1 && imports[0] == v.Newest().ImportName()
}

func (m *Manager) verdictsIn(c *sharedb.Contents, msg *message) (verdicts []verdict) {
	for _, count := range atMost(msg.GenerationCounts, generationCountsInFrame) {
		if !count.DoppelgangerChecking {
			verdicts = append(verdicts, verdict{count.Key, count.Import})
		}
	}
	for _, key := range atMost(msg.Cleared, generationCountsInFrame) {
		if v, known := c.Validators[key]; known && m.wasImportedOnce(v) {
			verdicts = append(verdicts, verdict{key, v.Newest().ImportName()})
		}
	}
	return verdicts
}

// countCleared notes one member's verdicts, and returns those that enough members have now given.
func (m *Manager) countCleared(c *sharedb.Contents, from cluster.OperatorID, verdicts []verdict) (cleared []sharedVerdict) {
	for _, w := range verdicts {
		if !w.isAwaited(c) {
			continue
		}
		members := c.Validators[w.key].Newest().Members
		if placeOf(members, c.Peers[from].Identity) < 0 {
			continue
		}
		if m.clearedBy[w.key].of != w.on {
			m.clearedBy[w.key] = clearers{w.on, map[cluster.OperatorID]bool{}}
		}
		m.clearedBy[w.key].members[from] = true
		if givers := len(m.clearedBy[w.key].members); givers >= c.Validators[w.key].VerdictsToPass() {
			cleared = append(cleared, sharedVerdict{w, givers})
			delete(m.clearedBy, w.key)
		}
	}
	return cleared
}

func (m *Manager) endDoppelgangerCheck(verdicts []sharedVerdict) {
	before := m.ShareDB.Contents()
	verdicts = slices.DeleteFunc(verdicts, func(w sharedVerdict) bool {
		return !w.isAwaited(before) || m.CheckNoOtherPoolHas(before.Validators[w.key].Newest().Pool, w.key) != nil
	})
	if len(verdicts) == 0 {
		return
	}
	err := m.ShareDB.Update(func(c *sharedb.Contents) (changed bool) {
		for _, w := range verdicts {
			if !w.isAwaited(c) { // the key was erased, or imported again, since the verdicts were counted
				continue
			}
			v := c.Validators[w.key]
			enough := w.givers >= v.VerdictsToPass() // we may have seen the key live since
			if enough && !mayLackHistory(m.HeardLog(v.Newest().Pool), m.Logs.DroppedImports, v) {
				c.Change(w.key, func(v *sharedb.ValidatorShares) { v.Doppelganger = sharedb.PassedCheck() })
				changed = true
			}
		}
		return changed
	})
	if err != nil {
		m.Log.Error("the end of a doppelganger check is not saved", "error", err)
	}
}

// mayLackHistory reports whether a key's owner may have imported it again, with more of its history than we have.
// Its check must not end then. We may be back from a backup, or the second import may have reached no member.
// The log is nil if we have none, or if the witnesses have yet to bring it up to date.
func mayLackHistory(log *poollog.State, dropped DroppedImports, v sharedb.ValidatorShares) bool {
	ours := v.Latest(0)
	if log == nil || ours == nil {
		return log == nil
	}
	if log.HasDroppedFuller(dropped(ours.Pool, ours.Ticket), ours.ImportName()) {
		return true
	}
	return log.HasFullerImport(ours.Ticket, ours.ImportName()) && v.LastWord != log.LastWordOn(&ours.Certificate)
}

// DroppedImports is [logkeeper.Keeper.DroppedImports].
type DroppedImports func(pool, ticket manifest.Digest) []poollog.Outcome
