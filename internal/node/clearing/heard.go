package clearing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// hearing says after which start enough of a pool's witnesses have answered.
type hearing struct {
	start uint64
	// undecided is the last entry of our log then, if a witness had locked an import as the next. That may be decided.
	undecided *manifest.Digest
}

// HeardLog returns a pool's log if it has every import that was decided before the last start. Until the witnesses have
// shown that, it returns nil, since the log may be from an old disk.
func (a *Asker) HeardLog(pool manifest.Digest) *poollog.State {
	a.mu.Lock()
	heard, isHeard := a.heard[pool]
	isHeard = isHeard && heard.start == a.start
	a.mu.Unlock()
	if !isHeard {
		return nil
	}
	log := a.logs.StateSoon(pool)
	if log != nil && heard.undecided != nil && *heard.undecided == log.Entry {
		return nil
	}
	return log
}

// setHeard takes the States of a logkeeper.Hearing.
func (a *Asker) setHeard(start uint64, states []*poollog.State) {
	log := states[0]
	heard := hearing{start: start}
	if slices.ContainsFunc(states[1:], func(locked *poollog.State) bool { return importsAgain(log, locked) }) {
		heard.undecided = new(log.Entry)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heard[log.Pool] = heard
	delete(a.waits, log.Pool)
}

// importsAgain reports whether the next state has a further import of a key that was imported before.
func importsAgain(log, next *poollog.State) bool {
	for ticket := range log.Validators {
		if had := len(log.Imports(ticket)); had > 0 && len(next.Imports(ticket)) > had {
			return true
		}
	}
	return false
}
