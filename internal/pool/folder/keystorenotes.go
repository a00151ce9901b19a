package folder

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
)

// Two pools cannot see each other, and doppelganger checks that run side by side see nothing. Only the keystore takes
// part in both imports. So an import leaves a hidden file in the keystore's folder, whose name has the key and the pool.
// If that folder is full or read-only, the file goes among the user's settings, where each import looks too.

const keystoreNotePrefix = ".splitkey-import-"

func keystoreFolder(keystore string) string {
	if path, err := filepath.EvalSymlinks(keystore); err == nil {
		keystore = path
	}
	return filepath.Dir(keystore)
}

// keystoreNotes returns where a key's note may lie, the keystore's folder first.
func (f *Folder) keystoreNotes(keystore string, key tbls.PublicKey) []string {
	pool := f.Pool
	name := fmt.Sprintf("%s%x.%x", keystoreNotePrefix, key[:12], pool[:12])
	notes := []string{filepath.Join(keystoreFolder(keystore), name)}
	if settings, err := os.UserConfigDir(); err == nil {
		notes = append(notes, filepath.Join(settings, "splitkey", name))
	}
	return notes
}

// NoteKeystores fails if another pool has noted one of the keys, or if it cannot note one. It writes before it looks,
// so that of two commands at the same moment at least one sees the other.
func (f *Folder) NoteKeystores(paths []string, keys []tbls.PublicKey) (err error) {
	var written []string
	defer func() {
		if err != nil {
			removeNotes(written)
		}
	}()
	ours, folders := map[string]string{}, map[string]bool{}
	for i, public := range keys {
		notes := f.keystoreNotes(paths[i], public)
		for _, note := range notes {
			ours[strings.TrimSuffix(note, filepath.Ext(note))], folders[filepath.Dir(note)] = note, true
		}
		note, err := saveNote(notes, fmt.Appendf(nil, "Validator %v was given to the pool %s.\n", public, f.Definition.Name))
		if err != nil {
			return fmt.Errorf("nothing was imported, since the import must be noted, so that no other pool takes the key: %w; "+
				"make room in the keystore's folder, or make that writable", err)
		}
		if note != "" {
			written = append(written, note)
		}
	}
	for folder := range folders {
		files, _ := os.ReadDir(folder)
		for _, file := range files {
			other := filepath.Join(folder, file.Name())
			if note, isKey := ours[strings.TrimSuffix(other, filepath.Ext(other))]; isKey && other != note {
				return fmt.Errorf("one of these keys was given to another pool, as %s says, so nothing was imported: "+
					"A KEY THAT IS IN TWO POOLS GETS SLASHED. Take it back there with `splitkey pool stop`. "+
					"Only if you are sure that that pool has no shares of it, remove that file", other)
			}
		}
	}
	return nil
}

// saveNote writes the first of some notes that it can, and returns its path. That is empty if the note was there.
// A folder that cannot be listed gets none, since no other pool's import would find it.
func saveNote(notes []string, text []byte) (written string, failures error) {
	for _, note := range notes {
		err := cmp.Or(os.MkdirAll(filepath.Dir(note), 0o700), checkListable(filepath.Dir(note)))
		if err == nil {
			if _, err := os.Stat(note); err == nil {
				return "", nil
			}
			err = disk.Save(note, text)
		}
		if err == nil {
			return note, nil
		}
		failures = errors.Join(failures, err)
	}
	return "", failures
}

func checkListable(folder string) error {
	f, err := os.Open(folder)
	if err != nil {
		return err
	}
	return f.Close()
}

func removeNotes(notes []string) {
	for _, note := range notes {
		_ = os.Remove(note) // one that stays only refuses more
	}
}

// ForgetKeystore removes a key's notes, once its stop has a certificate.
func (f *Folder) ForgetKeystore(path string, key tbls.PublicKey) {
	removeNotes(f.keystoreNotes(path, key))
}
