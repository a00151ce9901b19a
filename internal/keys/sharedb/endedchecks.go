package sharedb

import (
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// mostEndedChecks keeps refreshes from growing the list for ever. A refusal is noted beyond it.
const mostEndedChecks = 8

// keepChecks notes how the doppelganger checks of some erased shares have ended.
// The pool's accounts must know whether we ever worked for an import, also long after its stop.
func (v *ValidatorShares) keepChecks(erased []CertifiedShare) {
	for i := range erased {
		s := &erased[i]
		isRefused := s.Doppelganger.State == DoppelgangerDetected
		if s.Share != nil && s.Imported() && (isRefused || len(v.EndedChecks) < mostEndedChecks) {
			v.EndedChecks = append(slices.Clip(v.EndedChecks), manifest.EndedCheck{Generation: s.Generation, Refused: isRefused})
		}
	}
}
