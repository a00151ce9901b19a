package poolcli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Two pools cannot see each other, and doppelganger checks that run side by side see nothing. Only the keystore takes
// part in both imports. So an import leaves a hidden file in the keystore's folder, whose name has the key and the pool.

const keystoreNotePrefix = ".splitkey-import-"

func keystoreFolder(keystore string) string {
	if path, err := filepath.EvalSymlinks(keystore); err == nil {
		keystore = path
	}
	return filepath.Dir(keystore)
}

func (p openPool) keystoreNote(keystore string, key tbls.PublicKey) string {
	pool := p.State().Pool
	return filepath.Join(keystoreFolder(keystore), fmt.Sprintf("%s%x.%x", keystoreNotePrefix, key[:12], pool[:12]))
}

// noteKeystores fails if another pool has noted one of the keys. It writes before it looks, so that of two commands at
// the same moment at least one sees the other. A folder that cannot be written gets no note.
func (p openPool) noteKeystores(paths []string, keys []coordinator.WholeKey) error {
	ours, folders := map[string]string{}, map[string]bool{}
	var written []string
	for i, key := range keys {
		note := p.keystoreNote(paths[i], key.Secret.PublicKey())
		ours[strings.TrimSuffix(note, filepath.Ext(note))], folders[filepath.Dir(note)] = note, true
		text := fmt.Appendf(nil, "Validator %v was given to the pool %s.\n", key.Secret.PublicKey(), p.Definition().Name)
		if _, err := os.Stat(note); err != nil && disk.Save(note, text) == nil {
			written = append(written, note)
		}
	}
	for folder := range folders {
		files, _ := os.ReadDir(folder)
		for _, file := range files {
			other := filepath.Join(folder, file.Name())
			if note, isKey := ours[strings.TrimSuffix(other, filepath.Ext(other))]; isKey && other != note {
				for _, note := range written {
					_ = os.Remove(note) // one that stays only refuses more
				}
				return fmt.Errorf("one of these keys was given to another pool, as %s says, so nothing was imported: "+
					"A KEY THAT IS IN TWO POOLS GETS SLASHED. Take it back there with `splitkey pool stop`. "+
					"Only if you are sure that that pool has no shares of it, remove that file", other)
			}
		}
	}
	return nil
}
