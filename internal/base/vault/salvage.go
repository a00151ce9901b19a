package vault

import (
	"bytes"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// SalvagePaged opens a copy of a paged vault that ends before its last changes, as the state before those. A copier makes
// such a file if it takes the size first, and opens the vault after a save. The result lacks each secret that those
// saves have erased. It is an earlier state, so it is only for a restore, which takes any backup for an old one.
func SalvagePaged(fs disk.FS, name, kind string, password Password) (*Paged, *Opened, error) {
	file, err := fs.ReadFile(name)
	p, opened := &Paged{sealer: sealer{vault: &Vault{fs: fs, name: name}}}, new(Opened)
	if err == nil {
		err = p.unlock(file[:min(len(file), pageSize)], kind, password)
	}
	if err == nil {
		err = p.salvage(file, opened)
	}
	if err != nil {
		opened.Wipe()
		clear(file)
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	return p, opened, nil
}

// salvage fails for any flaw but the cut and the blank pages.
func (p *Paged) salvage(file []byte, opened *Opened) error {
	last, pages := storedChange{end: firstChangePage}, uint32(len(file)/pageSize)
	for last.end < pages {
		isCut := order.Uint32(file[offsetOf(last.end):]) > pages-last.end
		c, intact := p.openData(file, last.end)
		if !intact && (isCut || c.end > pages) {
			break // the size is from the middle of a save
		}
		if !intact || c.follows != last.id {
			return ErrDamaged
		}
		opened.Data, last = append(opened.Data, c.data), c
		for page := c.firstSecrets; page < c.end; page++ {
			isBlank := bytes.Equal(pageOf(file, page), blankPage[:])
			secrets, of := p.openSecrets(pageOf(file, page), page)
			opened.Secrets = append(opened.Secrets, secrets...)
			if clear(secrets); of != c.id && !isBlank {
				return ErrDamaged
			}
		}
	}
	if len(opened.Data) == 0 {
		return ErrDamaged
	}
	return nil
}
