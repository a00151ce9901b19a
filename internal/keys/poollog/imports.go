package poollog

import (
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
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
func (s *State) HasFullerImport(ticket manifest.Digest, than manifest.ImportName) bool {
	var later duty.Watermark
	for _, logged := range slices.Backward(s.Imports(ticket)) {
		if logged == than {
			return !than.LowWatermark.Covers(later)
		}
		later = later.Max(logged.LowWatermark)
	}
	return false
}
