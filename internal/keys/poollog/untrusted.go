package poollog

import (
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// OpenUntrusted is Open for a storage that a stranger may have written. It checks every vote and every notice, and
// ends the log before the first entry that the witnesses have not decided.
func OpenUntrusted(
	d manifest.PoolDefinition, entries []Decided, notes Notes, s Storage, now func() time.Time,
) (*Log, error) {
	state := NewState(d)
	digests := []manifest.Digest{state.Pool}
	for i := range entries {
		entry := entries[i].measure()
		if entry.Previous != state.Entry || state.checkQuorum(&entries[i], entry.digest) != nil {
			break
		}
		if err := state.apply(entry); err != nil {
			return nil, fmt.Errorf("entry %d of the pool's log is damaged: %w", i+1, err)
		}
		digests = append(digests, state.Entry)
	}
	l := &Log{storage: s, now: now, state: state, entries: slices.Clip(entries[:state.Height]), digests: digests}
	l.notes = notes.possibleIn(state, now())
	return l, l.tidyNotes()
}

// possibleIn leaves out what no copy of the log would have noted. Log.tidied checks the signatures.
func (n *Notes) possibleIn(state *State, now time.Time) Notes {
	notes := n.clone()
	if notes.HotKey != nil && notes.HotKey.HotKey == nil {
		notes.HotKey = nil
	}
	if notes.Takeover != nil && notes.Takeover.Takeover == nil {
		notes.Takeover = nil
	}
	notes.Cancellations = slices.DeleteFunc(notes.Cancellations, func(m Mandate) bool { return len(m.Cancel) == 0 })
	// Nobody signs this number. One that lay ahead would overrule every hot key that the guardian can name.
	if state.guardianHeight == 0 || notes.Voided.checkNotAhead("the hot key", now) != nil {
		notes.Voided = 0
	}
	return notes
}
