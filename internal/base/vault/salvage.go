package vault

import (
	"bytes"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// SalvagePaged opens a copy of a paged vault that ends before its last changes, as the state before those. A copier makes
// such a file if it takes the size first, and opens the vault after a save. The result lacks each secret that those
// saves have erased. It is an earlier state, so it is only for a restore, which takes any backup for an old one.
func SalvagePaged(fs disk.FS, name, kind string, password Password) (*Paged, *Opened, error) {
	return openWith(fs, name, kind, password, (*Paged).salvage)
}

// salvage fails for any flaw but the cut and the blank pages.
func (p *Paged) salvage(opened *Opened) error {
	r := opened.reader
	last, pages := storedChange{end: firstChangePage}, r.pages()
	for last.end < pages {
		isCut := r.dataPages(last.end) > pages-last.end
		c, intact := r.data(last.end)
		if !intact && (isCut || c.end > pages) {
			break // the size is from the middle of a save
		}
		if !intact || c.follows != last.id {
			return ErrDamaged
		}
		opened.changes, last = append(opened.changes, c), c
		for page := c.firstSecrets; page < c.end; page++ {
			contents := r.read(page, 1)
			isBlank := bytes.Equal(contents, blankPage[:])
			secrets, of := p.openSecrets(contents, page)
			opened.Secrets = append(opened.Secrets, secrets...)
			if clear(secrets); of != c.id && !isBlank {
				return ErrDamaged
			}
		}
	}
	if len(opened.changes) == 0 {
		return ErrDamaged
	}
	return nil
}
