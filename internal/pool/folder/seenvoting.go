package folder

import (
	"errors"
	"io/fs"
	"os"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
)

// votingNote is an empty file, whose name migration's message gives too.
func (f *Folder) votingNote(key tbls.PublicKey) string { return f.Path(key.String() + ".voted") }

// NoteVoting notes that a key has voted while the pool awaited its migration, and so had no part in that.
func (f *Folder) NoteVoting(key tbls.PublicKey) error {
	if err := disk.Save(f.votingNote(key), nil); err != nil {
		return err
	}
	return disk.Save(f.shownNote(key), nil)
}

func (f *Folder) shownNote(key tbls.PublicKey) string { return f.Path(key.String() + ".shown") }

// HasShownVotesOf reports whether NoteVoting has ever noted a key, even if the guardian has removed that note since.
func (f *Folder) HasShownVotesOf(key tbls.PublicKey) bool {
	_, err := os.Stat(f.shownNote(key))
	return err == nil
}

// SeenVoting returns those of some keys that NoteVoting has noted.
func (f *Folder) SeenVoting(keys []tbls.PublicKey) (map[tbls.PublicKey]bool, error) {
	seen := map[tbls.PublicKey]bool{}
	for _, key := range keys {
		if _, err := os.Stat(f.votingNote(key)); err == nil {
			seen[key] = true
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return seen, nil
}
