package coordinator

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// KeptImports returns the imported keys for which the pool signs, or will with no further command, by the last reading of
// its log. unfinished has those of them whose import no command has seen through, so that their owner may not know it.
func (p *Pool) KeptImports() (kept, unfinished []tbls.PublicKey, _ error) {
	imported := filter(p.State().InOrder(), func(v *validator) bool {
		return v.Newest() != nil && v.ValidatorID == manifest.ImportID(v.PublicKey) && !v.HasLeft()
	})
	certificates, err := p.folder.Store.Certificates(validatorIDsOf(imported))
	certified := map[manifest.Digest]uint32{} // how many generations
	for _, c := range certificates {
		certified[c.ValidatorID] = max(certified[c.ValidatorID], c.Generation+1)
	}
	for _, v := range imported {
		kept = append(kept, v.PublicKey)
		if v.Newest().Kind == poolstate.Import && certified[v.ValidatorID] < v.NextGeneration() {
			unfinished = append(unfinished, v.PublicKey)
		}
	}
	return kept, unfinished, err
}
