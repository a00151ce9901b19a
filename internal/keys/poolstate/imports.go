package poolstate

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// LastImportUpTo returns the latest generation, up to this one, that the whole key has dealt. It returns zero if there is
// none. The validator may be nil.
func (v *Validator) LastImportUpTo(generation uint32) (last uint32) {
	for number := range v.NextGeneration() {
		if number <= generation && v.Generations[number].Kind == Import {
			last = number
		}
	}
	return last
}

// ProvesImportOf reports whether a key's owner has imported it into this pool, and has not stopped it. Any pool can name
// any key in a mandate, and the old log could do so in a sharing too. So only a switch counts, or a proved history.
func (s *State) ProvesImportOf(key tbls.PublicKey) bool {
	v := s.Validator(manifest.ImportID(key))
	if s.Damaged() {
		return true // it only forbids
	}
	if v.Newest() == nil || v.HasLeft() || v.GivenUp {
		return false
	}
	return !v.Generations[v.LastImportUpTo(v.NextGeneration())].OfOldLog() || v.History().Target > 0
}
