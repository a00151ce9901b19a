package vault

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// PagedVersion is that of a vault which is written in part.
const PagedVersion = "v2"

// Secret is what a paged vault can erase by itself. The vault may hold several copies of one.
type Secret [32]byte

// SecretName stands for a secret in a vault's data, which keeps the name after the secret has gone.
type SecretName [16]byte

// Name takes a secret that cannot be guessed.
func (s *Secret) Name() SecretName {
	hash := sha256.Sum256(s[:])
	return SecretName(hash[:])
}

// Change is one save of a paged vault.
type Change struct {
	Size   int                   // about as much as Write writes
	Write  func(io.Writer) error // gives the data
	Added  []Secret
	Erased []SecretName // one copy of each
}

// ErrNeedsRewrite says that a change cannot be appended, so that Rewrite must save it.
var ErrNeedsRewrite = errors.New("the vault must be written whole")

// Paged is an unlocked vault to which changes are appended. One goroutine of one process may save it at a time.
//
// No write ever touches a page that the last saved state needs. An append has two steps, each with its fsync:
//  1. The change goes at the end, with new pages for its secrets and for the neighbours of those that it erases.
//  2. The mark names the new change, and the pages that had an erased secret are written without it.
//
// So only a change past the mark can be torn. Any other flaw is damage, and never brings an earlier state back.
type Paged struct {
	sealer
	mark    []byte                  // the mark's page. It is nil unless the file is known to be tidy
	last    changeID                // of the file's last change
	pages   uint32                  // in the file
	base    uint32                  // pages in the file when it was last written whole
	secrets map[uint32][]SecretName // by page
	spares  map[uint32][]SecretName // by page that a change has left
	sums    []uint32                // by page, if the file is tidy
	buffer  []byte                  // for readsBack
}

// WithPassword returns the same vault under another password. The file keeps the old one until the result is rewritten.
func (p *Paged) WithPassword(password Password, cost Cost) (*Paged, error) {
	v, err := p.vault.WithPassword(password, cost)
	return &Paged{sealer: sealer{vault: v}}, err
}

// Sizes returns the file's size now, and when it was last written whole.
func (p *Paged) Sizes() (now, base int) { return offsetOf(p.pages), offsetOf(p.base) }

// Sync makes the file that OpenPaged has read durable, and its name too. Call it before the first Append, which syncs
// no name: whoever put the file there may have been killed first, or may have been cp.
// It removes the copy that a killed rewrite has left, whose secrets no Append would erase.
func (p *Paged) Sync() error {
	if f, err := p.vault.fs.Edit(p.vault.name); err == nil { // otherwise nothing is appended to it either
		if err := errors.Join(f.Sync(), f.Close()); err != nil {
			return err
		}
	}
	return disk.RemoveStaleCopy(p.vault.fs, p.vault.name)
}

// Append saves a change, atomically and durably. Once it has returned nil, no file holds the erased secrets.
// It gives ErrNeedsRewrite after a crash, a failure or damage, and if somebody else has touched the file or has it open.
func (p *Paged) Append(change *Change) error {
	mark := p.mark
	if p.mark = nil; mark == nil {
		return ErrNeedsRewrite
	}
	f, err := p.vault.fs.Edit(p.vault.name)
	if err != nil {
		return ErrNeedsRewrite
	}
	defer f.Close() //nolint:errcheck // all that counts has been synced
	if !bytes.Equal(readPage(f, markPage), mark) || !p.readsBack(f) || readPage(f, p.pages) != nil {
		return ErrNeedsRewrite
	}
	left, neighbours, ok := p.leave(f, change.Erased)
	defer clear(neighbours)
	if !ok {
		return ErrNeedsRewrite
	}
	end := p.pages
	pages, err := p.encode(nil, change, newChangeID(), left, neighbours)
	if err == nil {
		err = writeSynced(f, map[uint32][]byte{end: pages})
	}
	// A copy that is under way may end before this change. It then needs the old mark, and the pages that we would wipe.
	if err == nil && !f.Alone() {
		return ErrNeedsRewrite
	}
	overwrites := map[uint32][]byte{markPage: p.sealMark(p.last)}
	if len(left) > 0 {
		p.thinSpares(f, overwrites)
	}
	if err == nil {
		err = writeSynced(f, overwrites)
	}
	if err != nil {
		return fmt.Errorf("saving %s: %w", p.vault.name, err)
	}
	p.mark, p.sums = overwrites[markPage], append(p.sums, sumsOf(pages)...)
	for page, contents := range overwrites {
		p.sums[page] = sumsOf(contents)[0]
	}
	return nil
}

// leave gives up the pages that hold some secrets, and returns those pages and their other secrets.
func (p *Paged) leave(f disk.Editable, erased []SecretName) (pages []uint32, neighbours []Secret, ok bool) {
	wanted, missing := map[SecretName]int{}, len(erased)
	for _, name := range erased {
		wanted[name]++
	}
	isWanted := func(name SecretName) bool { return wanted[name] > 0 }
	for _, page := range slices.Sorted(maps.Keys(p.secrets)) {
		if missing == 0 || !slices.ContainsFunc(p.secrets[page], isWanted) {
			continue
		}
		secrets, _ := p.openSecrets(readPage(f, page), page)
		if !slices.Equal(namesOf(secrets), p.secrets[page]) {
			clear(secrets)
			return nil, neighbours, false
		}
		for i := range secrets {
			if name := secrets[i].Name(); isWanted(name) {
				wanted[name]--
				missing--
			} else {
				neighbours = append(neighbours, secrets[i])
			}
		}
		clear(secrets)
		pages = append(pages, page)
		p.spares[page] = p.secrets[page]
		delete(p.secrets, page)
	}
	return pages, neighbours, missing == 0
}

// encode appends a change's pages to b, and counts them as a part of the file.
func (p *Paged) encode(b []byte, change *Change, id changeID, left []uint32, neighbours []Secret) ([]byte, error) {
	start := len(b)
	follows := p.last
	p.last = id
	b, err := p.sealData(b, p.pages, p.last, follows, change, left, len(neighbours))
	if err != nil {
		return nil, err
	}
	p.pages += uint32((len(b) - start) / pageSize)
	secrets := slices.Concat(neighbours, change.Added)
	defer clear(secrets)
	for some := range slices.Chunk(secrets, secretsInPage) {
		b = append(b, p.sealSecrets(some, p.pages, p.last)...)
		p.secrets[p.pages] = namesOf(some)
		p.pages++
	}
	return b, nil
}

func namesOf(secrets []Secret) []SecretName {
	names := make([]SecretName, len(secrets))
	for i := range secrets {
		names[i] = secrets[i].Name()
	}
	return names
}

// readPage returns nil if it cannot read all of the page.
func readPage(f io.ReaderAt, page uint32) []byte {
	b := make([]byte, pageSize)
	if n, _ := f.ReadAt(b, int64(offsetOf(page))); n < pageSize {
		return nil
	}
	return b
}

func writeSynced(f disk.Editable, byPage map[uint32][]byte) error {
	for _, page := range slices.Sorted(maps.Keys(byPage)) {
		if _, err := f.WriteAt(byPage[page], int64(offsetOf(page))); err != nil {
			return err
		}
	}
	return f.Sync()
}
