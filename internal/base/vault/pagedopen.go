package vault

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// Opened is what a paged vault holds.
type Opened struct {
	// Unpaged says that the file is one of Create's, which has Contents and no Data. The first save makes it paged.
	Unpaged  bool
	Contents []byte
	Secrets  []Secret
	// Interrupted says that the last save did not end. Until the file is rewritten, it may hold an erased secret.
	Interrupted bool

	reader  *pageReader
	changes []storedChange
}

// RereadError says that a part of the file was whole when the vault was opened, and cannot be read again.
type RereadError struct{}

func (RereadError) Error() string {
	return "it has changed while it was read, or its disk is failing: try again"
}

// Data yields the data of each change, oldest first. It reads them from the file again, and each lasts until the next.
func (o *Opened) Data(yield func([]byte, error) bool) {
	for _, known := range o.changes {
		c, intact := o.reader.data(known.start)
		if !intact || c.id != known.id {
			yield(nil, RereadError{})
			return
		}
		if !yield(c.data, nil) {
			return
		}
	}
}

// Wipe clears the data and the secrets, and closes the file.
func (o *Opened) Wipe() {
	clear(o.Contents)
	clear(o.Secrets)
	if o.reader != nil {
		o.reader.close()
	}
}

// OpenPaged is Open for a vault that is, or is to be, paged. Another process may append to the file meanwhile:
// a page is wiped only after the change that leaves it, and so a reader who meets the zeros also finds that change.
func OpenPaged(fs disk.FS, name, kind string, password Password) (*Paged, *Opened, error) {
	p, opened, err := openWith(fs, name, kind, password, (*Paged).read)
	if !errors.Is(err, errUnpaged) {
		return p, opened, err
	}
	v, contents, err := Open(fs, name, kind, password)
	return &Paged{sealer: sealer{vault: v}}, &Opened{Unpaged: true, Contents: contents}, err
}

var errUnpaged = errors.New("it is not paged")

func openWith(fs disk.FS, name, kind string, password Password, read func(*Paged, *Opened) error) (*Paged, *Opened, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", name, err)
	}
	p := &Paged{sealer: sealer{vault: &Vault{fs: fs, name: name}}}
	opened := &Opened{reader: &pageReader{sealer: &p.sealer, file: f}}
	if header := opened.reader.read(headerPage, 1); IsUnpaged(header) {
		err = errUnpaged
	} else if err = p.unlock(slices.Clone(header), kind, password); err == nil {
		err = read(p, opened)
	}
	// A page that the disk has not given us must not pass for a torn one.
	if err = cmp.Or(opened.reader.failure, err); err != nil {
		opened.Wipe()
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

func (p *Paged) read(opened *Opened) error {
	r := opened.reader
	r.sums = make([]uint32, r.pages())
	r.read(headerPage, 1)
	mark := slices.Clone(r.read(markPage, 1)) // first, since it must name no change that we have not read
	changes := r.changes()
	if len(changes) == 0 {
		return ErrDamaged
	}
	last := changes[len(changes)-1]
	p.base, p.pages, p.last = changes[0].end, last.end, last.id
	endsWell := int64(offsetOf(p.pages)) == r.file.Size()

	// The mark is written only when all changes are durable. So if it is torn, nothing else may be.
	marked, intact := p.open(slices.Clone(mark), markPart, markPage)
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
	pages := 0
	for _, c := range changes {
		pages += int(c.end - c.firstSecrets)
	}
	opened.Secrets = make([]Secret, 0, max(0, pages-len(left))*secretsInPage) // so that no copy of them is left behind
	p.secrets = map[uint32][]SecretName{}
	for _, c := range changes {
		for page := c.firstSecrets; page < c.end; page++ {
			if left[page] {
				spare = append(spare, page)
				continue
			}
			secrets, of := r.secrets(page)
			if of != c.id {
				clear(secrets)
				return ErrDamaged
			}
			p.secrets[page] = namesOf(secrets)
			opened.Secrets = append(opened.Secrets, secrets...)
			clear(secrets)
		}
	}
	tidy = p.readSpares(r, spare) && tidy
	p.sums, r.sums, opened.changes = r.sums, nil, changes
	if opened.Interrupted = !tidy; tidy {
		p.mark = mark
	}
	return nil
}

func unpagedHeader(paged []byte) []byte {
	return bytes.Replace(paged, []byte(PagedVersion), []byte(Version), 1)
}
