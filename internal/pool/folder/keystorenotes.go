package folder

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// A key that was imported before there were claims has none. That import left a hidden file, whose name has the key and
// the pool, in the keystore's folder or among the user's settings. Only that file keeps such a key out of a second pool,
// so an import heeds it, and a stop removes it. Nothing writes one any more.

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

// CheckKeystores fails if another pool has noted one of the keys.
func (f *Folder) CheckKeystores(paths []string, keys []tbls.PublicKey) error {
	if other := cmp.Or(f.OtherPoolsNotes(paths, keys)...); other != "" {
		return fmt.Errorf("one of these keys was given to another pool, as %s says, so nothing was imported: "+
			"A KEY THAT IS IN TWO POOLS GETS SLASHED. Take it back there with `splitkey pool stop`. "+
			"Only if you are sure that that pool has no shares of it, remove that file", other)
	}
	return nil
}

// OtherPoolsNotes returns for each key the path of another pool's note, or "".
func (f *Folder) OtherPoolsNotes(paths []string, keys []tbls.PublicKey) []string {
	keyAt, ours, folders := map[string]int{}, map[string]bool{}, map[string]bool{}
	for i, public := range keys {
		for _, note := range f.keystoreNotes(paths[i], public) {
			keyAt[strings.TrimSuffix(note, filepath.Ext(note))], ours[note], folders[filepath.Dir(note)] = i, true, true
		}
	}
	others := make([]string, len(keys))
	for folder := range folders {
		files, _ := os.ReadDir(folder)
		for _, file := range files {
			other := filepath.Join(folder, file.Name())
			if i, isKey := keyAt[strings.TrimSuffix(other, filepath.Ext(other))]; isKey && !ours[other] {
				others[i] = other
			}
		}
	}
	return others
}

// ForgetKeystore removes a key's notes, once the pool can never sign for it again.
func (f *Folder) ForgetKeystore(path string, key tbls.PublicKey) {
	for _, note := range f.keystoreNotes(path, key) {
		_ = os.Remove(note) // one that stays only refuses more
	}
}
