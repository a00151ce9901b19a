package vault

import (
	"io"
	"maps"
	"slices"
)

// A copier that took the file's size before a save reads none of that save's pages. So a secret that moves there keeps
// a spare in the page where it first lay, until it is erased. Only SalvagePaged takes spares, so a torn one harms nothing.

// held returns the names of the secrets that the last change has.
func (p *Paged) held() map[SecretName]bool {
	held := map[SecretName]bool{}
	for _, names := range p.secrets {
		for _, name := range names {
			held[name] = true
		}
	}
	return held
}

// thinSpares adds the overwrites that leave at most one spare of each held secret, and none of any other.
func (p *Paged) thinSpares(f io.ReaderAt, overwrites map[uint32][]byte) {
	lacksSpare := p.held()
	for _, page := range slices.Sorted(maps.Keys(p.spares)) {
		stays := map[SecretName]bool{}
		for _, name := range p.spares[page] {
			if lacksSpare[name] {
				stays[name], lacksSpare[name] = true, false
			}
		}
		if len(stays) == len(p.spares[page]) {
			continue
		}
		secrets, of := p.openSecrets(readPage(f, page), page)
		secrets = slices.DeleteFunc(secrets, func(s Secret) bool { return !stays[s.Name()] })
		if len(secrets) == 0 {
			overwrites[page] = blankPage[:]
			delete(p.spares, page)
			continue
		}
		overwrites[page], p.spares[page] = p.sealSecrets(secrets, page, of), namesOf(secrets)
		clear(secrets)
	}
}

// readSpares takes the pages that changes have left, and reports whether each is blank or has only spares.
func (p *Paged) readSpares(r *pageReader, left []uint32) (tidy bool) {
	p.spares = map[uint32][]SecretName{}
	if len(left) == 0 {
		return true
	}
	held := p.held()
	for _, page := range left {
		contents := r.read(page, 1)
		if slices.Equal(contents, blankPage[:]) {
			continue
		}
		secrets, _ := p.openSecrets(contents, page)
		p.spares[page] = namesOf(secrets)
		if clear(secrets); len(secrets) == 0 || slices.ContainsFunc(p.spares[page], func(name SecretName) bool { return !held[name] }) {
			return false
		}
	}
	return true
}
