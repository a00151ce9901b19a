package clearing

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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
	return a.logAfter(pool, heard)
}

// logAfter returns nil while an import that the hearing has found locked may be decided, or while our log lacks
// entries that it had since.
func (a *Asker) logAfter(pool manifest.Digest, heard hearing) *poollog.State {
	log := a.logs.StateSoon(pool)
	if log == nil || a.logs.HasGoneBack(log) || heard.undecided != nil && *heard.undecided == log.Entry {
		return nil
	}
	return log
}

// WhyUnheard says why HeardLog has returned nil, and what ends that.
func (a *Asker) WhyUnheard(pool manifest.Digest) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	heard, isHeard := a.heard[pool]
	isHeard = isHeard && heard.start == a.start
	w, waits := a.waits[pool]
	switch {
	case isHeard && heard.undecided != nil:
		return errors.New("the pool's witnesses had locked a second import at our start, and we have had no entry since: " +
			"run `splitkey pool resume`")
	case isHeard || !waits:
		return errors.New("we have yet to read the pool's log and hear its witnesses: try again, and if that lasts, see our status")
	case w.Full:
		return errors.New("our log of the pool is full, so we cannot tell what it lacks: " +
			"we must raise our setting pool_log_mib, and restart")
	case len(w.Lost) > 0:
		return fmt.Errorf("the pool's witnesses %s have lost entries or votes: `splitkey pool status` says what they wait for",
			strings.Join(w.Lost, ", "))
	case w.Lacking == 0 && len(w.Silent) == 0:
		return errors.New("the pool's witnesses have shown us less of its log than we have had: run `splitkey pool resume`")
	}
	return fmt.Errorf("too few of the pool's witnesses have answered us since our start: check that we can reach %s",
		strings.Join(w.Silent, ", "))
}

// hearingOf takes the States of a logkeeper.Hearing.
func hearingOf(start uint64, states []*poollog.State) hearing {
	log := states[0]
	heard := hearing{start: start}
	if slices.ContainsFunc(states[1:], func(locked *poollog.State) bool { return importsAgain(log, locked) }) {
		heard.undecided = new(log.Entry)
	}
	return heard
}

func (a *Asker) setHeard(pool manifest.Digest, heard hearing) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.heard[pool] = heard
	delete(a.waits, pool)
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
