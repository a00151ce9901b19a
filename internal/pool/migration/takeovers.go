package migration

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A takeover needed no word of the witnesses before it, so those can go on with another log, and cannot tell. The
// earlier release has noted each takeover in the pool's folder, and beside each guardian key that signed it.

// ErrLaterTakeover says that the log may be a branch that the guardian has left.
var ErrLaterTakeover = errors.New("the guardian has signed a takeover that the witnesses' log lacks")

// CheckTakeovers fails if a later takeover than the log's is noted in a pool's folder, or beside a guardian's key.
func (l *OldLog) CheckTakeovers(poolDir string, guardianFiles []string) error {
	err := l.checkNotes(filepath.Join(poolDir, "takeovers"), "")
	for _, file := range guardianFiles {
		path, unresolved := filepath.EvalSymlinks(file)
		if unresolved == nil { // a key that has come through a pipe has no notes
			err = errors.Join(err, l.checkNotes(filepath.Dir(path), filepath.Base(path)+".takeover-"))
		}
	}
	return err
}

func (l *OldLog) checkNotes(dir, prefix string) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot look for the takeovers that the guardian has signed: %w", err)
	}
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), prefix) || filepath.Ext(file.Name()) != ".json" {
			continue
		}
		path := filepath.Join(dir, file.Name())
		note, err := poollog.LoadMandateFile(path)
		if err != nil {
			return fmt.Errorf("%w; it notes a takeover: remove it only if the witnesses that you chose last are %s",
				err, l.Names(l.State.Witnesses.IDs()))
		}
		for _, m := range note.Mandates {
			if m.Pool == l.State.Pool && m.Takeover != nil && m.Takeover.Number > l.State.Takeover {
				return fmt.Errorf("%w. Its witnesses, the operators %v, may have moved keys since, and such a key would get SLASHED. "+
					"Bring one of them back, or use the folder that has followed it. "+
					"Only if that takeover was never finished, add .unfinished to the name of %s", ErrLaterTakeover, m.Takeover.Witnesses, path)
			}
		}
	}
	return nil
}
