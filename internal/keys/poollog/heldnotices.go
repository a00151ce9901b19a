package poollog

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A witness that has lost its vote has lost its notices too, and whoever carries the answers may be the thief whom those
// shut out. So an answer says what its maker's notices forbid, and counts only at a witness that forbids as much.

// mostCancelled bounds a Forbidden, so that all answers fit one request.
const mostCancelled = 256

// Forbidden is what a witness's notices keep it from voting for.
type Forbidden struct {
	HotKey    Moment            `codec:"1,hot_key_number"`  // of its notice of a hot key, or zero
	Takeover  Moment            `codec:"2,takeover_number"` // of the takeover that waits, or zero
	Cancelled []manifest.Digest `codec:"3,cancelled"`       // the latest cancelled ones of the mandates that wait
}

// forbidden returns nil if our notices forbid nothing.
func (l *Log) forbidden() *Forbidden {
	var f Forbidden
	if notice := l.HotKeyNotice(); notice != nil {
		f.HotKey = notice.HotKey.Number
	}
	if notice := l.WaitingTakeover(); notice != nil {
		f.Takeover = notice.Takeover.Number
	}
	for _, waiting := range slices.Backward(l.state.Waiting) {
		if len(f.Cancelled) < mostCancelled && l.notes.cancels(waiting.Digest) {
			f.Cancelled = append(f.Cancelled, waiting.Digest)
		}
	}
	if f.HotKey == 0 && f.Takeover == 0 && len(f.Cancelled) == 0 {
		return nil
	}
	return &f
}

// checkForbids fails if another witness, whose entries we have, holds a notice that matters and that we lack.
func (l *Log) checkForbids(theirs *Forbidden) error {
	if theirs == nil {
		return nil
	}
	takeover := l.state.Takeover
	if held := l.notes.Takeover; held != nil {
		takeover = max(takeover, held.Takeover.Number)
	}
	missed := func(w Waiting) bool { return slices.Contains(theirs.Cancelled, w.Digest) && !l.notes.cancels(w.Digest) }
	if len(theirs.Cancelled) > mostCancelled || theirs.HotKey > l.HotKey().Number || theirs.Takeover > takeover ||
		slices.ContainsFunc(l.state.Waiting, missed) {
		return errors.New("it has notices that we lack")
	}
	return nil
}
