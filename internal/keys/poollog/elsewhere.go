package poollog

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Trim cuts the lists of another's standing to the length that an honest copy keeps to.
func (s *Standing) Trim() {
	s.Notices = s.Notices[max(0, len(s.Notices)-maxListed):]
	s.Waits = s.Waits[max(0, len(s.Waits)-maxListed):]
}

// MayWaitElsewhere reports whether a mandate can wait for the delay in any copy of the log, and would there do what
// our copy has not done at once.
func (l *Log) MayWaitElsewhere(m *Mandate) bool {
	if m.Delay == nil {
		return len(m.Admit) > 0 || m.Guardian != nil || m.WithdrawalAddress != nil || m.Takeover != nil
	}
	// Only a shorter delay waits.
	wanted := m.Digest()
	delay := l.state.Definition.Delay
	shorter := map[manifest.Digest]time.Duration{}
	for _, entry := range l.Entries() {
		if entry.Confirm != nil {
			if confirmed, isDelay := shorter[*entry.Confirm]; isDelay {
				delay = confirmed
			}
		}
		if entry.Mandate == nil || entry.Mandate.Delay == nil {
			continue
		}
		digest, ordered := entry.Mandate.Digest(), *entry.Mandate.Delay
		switch {
		case digest == wanted:
			return ordered < delay
		case ordered < delay:
			shorter[digest] = ordered
		default:
			delay = ordered
		}
	}
	return true
}

// FitTogether returns how many of some notices, from the first, this copy can hear and still list. That is at least one.
func (l *Log) FitTogether(notices []Mandate) int {
	spare := 0
	for i, notice := range notices {
		if !slices.ContainsFunc(notice.Cancel, func(target manifest.Digest) bool { return l.notes.holdOf(target) >= 0 }) {
			spare++
		}
		// Any other notice may replace one before it.
		allCancel := len(notice.Cancel) > 0 && len(notices[0].Cancel) > 0
		if i > 0 && (!allCancel || spare > spareCancellations || i == maxListed/2) {
			return i
		}
	}
	return len(notices)
}
