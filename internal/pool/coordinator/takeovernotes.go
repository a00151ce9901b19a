package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A takeover is noted beside each guardian key that signs it, since only the guardian takes part in both branches.
// A folder notes those that it follows, is shown or reads beside a guardian key, for when its store goes back or no
// guardian is at hand.

// signedTakeover is such a note. It has no signature, so nobody can put it in force.
type signedTakeover struct {
	poollog.Mandate
	witnesses manifest.Committee // empty if whoever drafted or noted it has not said who they are
	path      string
}

// neverFinished ends the name of a note that a person has set aside.
const neverFinished = ".unfinished"

// notePrefix begins the paths of the notes of one guardian key.
func notePrefix(guardianFile string) (string, error) {
	path, err := filepath.EvalSymlinks(guardianFile)
	return path + ".takeover-", err
}

func notePath(prefix string, takeover *poollog.Mandate) string {
	digest := takeover.Digest()
	return fmt.Sprintf("%s%x.json", prefix, digest[:6])
}

func saveNote(prefix string, takeover poollog.Mandate, witnesses manifest.Committee) error {
	note := poollog.MandateFile{Mandates: []poollog.Mandate{takeover.Unsigned()}, Witnesses: witnesses}
	return manifest.Save(notePath(prefix, &takeover), note)
}

// NoteTakeovers must succeed before a guardian key signs a draft.
func NoteTakeovers(guardianFile string, draft *poollog.MandateFile) error {
	for _, mandate := range filter(draft.Mandates, func(m poollog.Mandate) bool { return m.Takeover != nil }) {
		prefix, err := notePrefix(guardianFile)
		if err == nil {
			err = saveNote(prefix, mandate, draft.Witnesses)
		}
		if err != nil {
			return fmt.Errorf("nothing was signed, since a takeover must be noted beside the guardian's key: %w; "+
				"make that folder writable", err)
		}
	}
	return nil
}

// noteTakeovers notes in the folder the log's takeovers, the guardian's, and the later ones that operators have shown.
// A failure only shuts the gate: a cancellation or a new hot key must not wait for our disk.
func (p *Pool) noteTakeovers() {
	if p.readOnly {
		return
	}
	p.unnoted = nil
	for _, entry := range p.log.Entries() {
		if entry.Takeover() != nil {
			witnesses := p.takeoverWitnesses([]poollog.Mandate{*entry.Mandate})
			p.unnoted = cmp.Or(p.unnoted, p.noteInFolder(*entry.Mandate, witnesses))
			p.noteBesideGuardians(*entry.Mandate, witnesses)
		}
	}
	signed, err := guardiansNotes(p.State().Pool, p.guardianFiles...)
	p.unnoted = cmp.Or(p.unnoted, err)
	for _, t := range signed {
		if !p.isSetAside(&t.Mandate) {
			p.unnoted = cmp.Or(p.unnoted, p.noteInFolder(t.Mandate, t.witnesses))
		}
	}
	for _, takeover := range p.writer.MissedTakeovers() {
		// Nothing shows that it was finished, and a liar could show it again after each removal of its note.
		if !p.isSetAside(&takeover) {
			p.unnoted = cmp.Or(p.unnoted, p.noteInFolder(takeover, nil))
		}
	}
}

func (p *Pool) isSetAside(takeover *poollog.Mandate) bool {
	return exists(notePath(p.folderNotePrefix(), takeover) + neverFinished)
}

// noteBesideGuardians is for a key that has not signed the takeover, or did so with an earlier release. It may lie where
// we cannot write.
func (p *Pool) noteBesideGuardians(takeover poollog.Mandate, witnesses manifest.Committee) {
	for _, file := range p.guardianFiles {
		if prefix, err := notePrefix(file); err == nil && !exists(notePath(prefix, &takeover)) {
			_ = saveNote(prefix, takeover, witnesses)
		}
	}
}

func (p *Pool) folderNotePrefix() string { return p.path(TakeoversDir, "takeover-") }

func (p *Pool) noteInFolder(takeover poollog.Mandate, witnesses manifest.Committee) error {
	if exists(notePath(p.folderNotePrefix(), &takeover)) {
		return nil
	}
	if err := saveNote(p.folderNotePrefix(), takeover, witnesses); err != nil {
		return fmt.Errorf("a takeover must be noted in the pool's folder: %w; make that writable", err)
	}
	return nil
}

// notedTakeovers returns the notes of the guardian's keys that are at hand, and the folder's.
func (p *Pool) notedTakeovers() ([]signedTakeover, error) {
	signed, err := guardiansNotes(p.State().Pool, p.guardianFiles...)
	own, ownErr := readNotes(p.State().Pool, p.path(TakeoversDir), "")
	return append(signed, own...), cmp.Or(err, ownErr)
}

// guardiansNotes returns the takeovers of one pool that are noted beside some guardian keys.
func guardiansNotes(pool manifest.Digest, guardianFiles ...string) (signed []signedTakeover, _ error) {
	for _, guardianFile := range guardianFiles {
		prefix, err := notePrefix(guardianFile)
		if err != nil {
			return nil, err
		}
		notes, err := readNotes(pool, filepath.Dir(prefix), filepath.Base(prefix))
		if err != nil {
			return nil, err
		}
		signed = append(signed, notes...)
	}
	return signed, nil
}

// readNotes returns the takeovers of one pool that are noted in those files of a directory whose names begin so.
func readNotes(pool manifest.Digest, dir, start string) (signed []signedTakeover, _ error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot look for the takeovers that the guardian has signed: %w", err)
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), start) || filepath.Ext(file.Name()) != ".json" {
			continue
		}
		path := filepath.Join(dir, file.Name())
		note, err := poollog.LoadMandateFile(path)
		if err != nil {
			return nil, fmt.Errorf("%w; it notes a takeover: remove it only if `splitkey pool status` "+
				"names the witnesses that you chose last", err)
		}
		for _, mandate := range note.Mandates {
			if mandate.Pool == pool && mandate.Takeover != nil {
				signed = append(signed, signedTakeover{mandate, note.Witnesses, path})
			}
		}
	}
	return signed, nil
}
