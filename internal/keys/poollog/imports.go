package poollog

import (
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Imports returns each import of a key that the log has, by sharing and then by watermark, oldest first.
// Whoever has the hot key can log one, so it may never get a certificate.
func (s *State) Imports(ticket manifest.Digest) (imports []manifest.ImportName) {
	v := s.Validators[ticket]
	if v == nil || !v.Imported() || len(v.Generations) == 0 {
		return nil
	}
	for _, logged := range v.Generations[0].Sharings {
		for _, watermark := range logged.Watermarks {
			imports = append(imports, manifest.ImportName{Sharing: logged.Digest, LowWatermark: watermark})
		}
	}
	return imports
}

// HasFullerImport reports whether an import is followed in the log by another whose low watermark it does not cover.
// To log an import again changes nothing about that, since a thief of the hot key could do so: see LastWord.
func (s *State) HasFullerImport(ticket manifest.Digest, than manifest.ImportName) bool {
	imports := s.Imports(ticket)
	first := slices.Index(imports, than)
	return first >= 0 && slices.ContainsFunc(imports[first:], func(later manifest.ImportName) bool {
		return !than.LowWatermark.Covers(later.LowWatermark)
	})
}

// HasTakeoverAfter reports whether a takeover has come since an imported sharing was first logged, or is known to have
// dropped it. That takeover may have dropped a fuller import too, of which the log then says nothing.
// This holds for all of the sharing's watermarks, since one that comes back needs no mandate, and looks new.
func (s *State) HasTakeoverAfter(ticket, sharing manifest.Digest) bool {
	if logged := s.SharingOf(Outcome{Ticket: ticket, Sharing: sharing}); logged != nil {
		return logged.takeover != s.Takeover || logged.returned
	}
	return s.Takeover != 0
}

// IsAmong reports whether some outcomes have an import.
func IsAmong(outcomes []Outcome, name manifest.ImportName) bool {
	return slices.ContainsFunc(outcomes, func(o Outcome) bool {
		return o.Sharing == name.Sharing && o.Watermark == name.LowWatermark
	})
}

// HasDroppedFuller reports whether a key's dropped imports have one that its member must wait for. A proved one counts
// for good. Any other counts only for an import that was dropped too, and until it is back in the log.
func (s *State) HasDroppedFuller(dropped []Outcome, than manifest.ImportName) bool {
	wasDropped := IsAmong(dropped, than)
	return slices.ContainsFunc(dropped, func(o Outcome) bool {
		return !than.LowWatermark.Covers(o.Watermark) && (o.Proved() || wasDropped && !s.Has(o))
	})
}
