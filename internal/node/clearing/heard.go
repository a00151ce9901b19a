package clearing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// hearing says after which start enough of a pool's witnesses have answered.
type hearing struct {
	start uint64
	// undecided is the last entry of our log then, if a witness had locked an import as the next. That may be decided.
	undecided *manifest.Digest
	// mayBeDropped has the watermarks that were shown, if a takeover was waiting then. That may be decided.
	mayBeDropped recovery.Watermarks
}

// HeardLog returns a pool's log if it has every import that was decided before the last start. Until the witnesses have
// shown that, it returns nil, since the log may be from an old disk.
func (a *Asker) HeardLog(pool manifest.Digest) *poollog.State {
	heard, isHeard := a.hearingOf(pool)
	if !isHeard {
		return nil
	}
	log := a.logs.StateSoon(pool)
	if log != nil && heard.undecided != nil && *heard.undecided == log.Entry {
		return nil
	}
	return log
}

// hearingOf reports false until enough witnesses have answered since the last start.
func (a *Asker) hearingOf(pool manifest.Digest) (hearing, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	heard, isHeard := a.heard[pool]
	return heard, isHeard && heard.start == a.start
}

func (a *Asker) setHeard(t recovery.Testimony, h logkeeper.Hearing) {
	log := h.States[0]
	heard := hearing{start: t.Start}
	if h.TakeoverWaits {
		heard.mayBeDropped = t.Shown
	}
	if slices.ContainsFunc(h.States[1:], func(locked *poollog.State) bool { return importsAgain(log, locked) }) {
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
