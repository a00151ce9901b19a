package vault

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// Opened is what a paged vault holds.
type Opened struct {
	Data    [][]byte // of each change, oldest first
	Secrets []Secret
	// Unpaged says that the file is one of Create's, whose contents are the only Data. The first save makes it paged.
	Unpaged bool
	// Interrupted says that the last save did not end. Until the file is rewritten, it may hold an erased secret.
	Interrupted bool
}

// Wipe clears the data and the secrets.
func (o *Opened) Wipe() {
	for _, data := range o.Data {
		clear(data)
	}
	clear(o.Secrets)
}

// OpenPaged is Open for a vault that is, or is to be, paged. Another process may append to the file meanwhile:
// a page is wiped only after the change that leaves it, and so a reader who meets the zeros also finds that change.
func OpenPaged(fs disk.FS, name, kind string, password Password) (*Paged, *Opened, error) {
	file, err := fs.ReadFile(name)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	if IsUnpaged(file) {
		v, contents, err := Open(fs, name, kind, password)
		return &Paged{sealer: sealer{vault: v}}, &Opened{Data: [][]byte{contents}, Unpaged: true}, err
	}
	p, opened := &Paged{sealer: sealer{vault: &Vault{fs: fs, name: name}}}, new(Opened)
	if err = p.unlock(file[:min(len(file), pageSize)], kind, password); err == nil {
		err = p.read(file, opened)
	}
	if err != nil {
		opened.Wipe()
		clear(file)
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	return p, opened, nil
}

// IsUnpaged reports whether a file is one of Create's, which never changes in place.
func IsUnpaged(file []byte) bool {
	line := firstLine.FindSubmatch(file)
	return line != nil && string(line[1]) == Version
}

func (p *Paged) unlock(page []byte, kind string, password Password) error {
	header, d, rest, err := parseVersion(page, kind, PagedVersion)
	switch {
	case err != nil:
		return err
	case len(page) < pageSize:
		return ErrDamaged
	case p.vault.fs.Exposed(p.vault.name):
		return ErrExposed
	}
	p.vault.header = unpagedHeader(header)
	proof := rest[copy(p.fileID[:], rest):][:sealSize]
	for _, spelling := range password.Spellings() {
		if p.vault.aead, err = d.cipher(spelling); err != nil {
			return err
		}
		if _, fits := p.open(slices.Clone(proof), headerPart, headerPage); fits {
			return nil
		}
	}
	return ErrPassword
}

func (p *Paged) read(file []byte, opened *Opened) error {
	p.sums = sumsOf(file) // before its pages are opened in place
	changes := p.readChanges(file)
	if len(changes) == 0 {
		return ErrDamaged
	}
	last := changes[len(changes)-1]
	p.base, p.pages, p.last = changes[0].end, last.end, last.id
	endsWell := offsetOf(p.pages) == len(file)

	// The mark is written only when all changes are durable. So if it is torn, nothing else may be.
	mark := slices.Clone(pageOf(file, markPage))
	marked, intact := p.open(pageOf(file, markPage), markPart, markPage)
	isMarked := func(c storedChange) bool { return intact && c.id == changeID(marked) }
	if !intact && !endsWell || intact && !slices.ContainsFunc(changes, isMarked) {
		return ErrDamaged
	}
	tidy := endsWell && isMarked(last)

	left := map[uint32]bool{}
	for _, c := range changes {
		for _, page := range c.left {
			left[page] = true
		}
	}
	var spare []uint32
	p.secrets = map[uint32][]SecretName{}
	for _, c := range changes {
		opened.Data = append(opened.Data, c.data)
		for page := c.firstSecrets; page < c.end; page++ {
			if left[page] {
				spare = append(spare, page)
				continue
			}
			secrets, of := p.openSecrets(pageOf(file, page), page)
			if of != c.id {
				clear(secrets)
				return ErrDamaged
			}
			p.secrets[page] = namesOf(secrets)
			opened.Secrets = append(opened.Secrets, secrets...)
			clear(secrets)
		}
	}
	tidy = p.readSpares(file, spare) && tidy
	if opened.Interrupted = !tidy; tidy {
		p.mark = mark
	}
	return nil
}

// readChanges stops at the first change that is not whole, or does not follow the one before.
func (p *Paged) readChanges(file []byte) (changes []storedChange) {
	var last storedChange
	for page := uint32(firstChangePage); offsetOf(page) < len(file); {
		c, intact := p.openData(file, page)
		if !intact || c.follows != last.id {
			return changes
		}
		changes, last, page = append(changes, c), c, c.end
	}
	for page := last.firstSecrets; page < last.end; page++ {
		secrets, of := p.openSecrets(slices.Clone(pageOf(file, page)), page)
		if clear(secrets); of != last.id {
			return changes[:len(changes)-1]
		}
	}
	return changes
}

func pageOf(file []byte, page uint32) []byte { return file[offsetOf(page):][:pageSize] }

func unpagedHeader(paged []byte) []byte {
	return bytes.Replace(paged, []byte(PagedVersion), []byte(Version), 1)
}
