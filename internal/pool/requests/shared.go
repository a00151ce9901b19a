package requests

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// marksDir, within a pool's folder, has a file with the ID of each set of withdrawals that this folder has written.
// That tells a set which the owner has moved away from one of another folder.
const marksDir = "requests-here"

var sharedFormat = codec.Define[sharedSets]("written withdrawals", 1) // in `pool.db`

// sharedSets tells the folders that share a store of each other's withdrawals. It needs no signature, since a false
// entry can only hold a request back.
type sharedSets struct {
	Sets    []sharedSet `codec:"1,sets"` // those that no folder has seen moved away
	Unknown codec.Unknown
}

// sharedSet is one folder of withdrawals in `requests/`.
type sharedSet struct {
	Name        string            `codec:"1,name"`        // of that folder
	ID          manifest.Digest   `codec:"2,id"`          // random, since the owner may ask for the same set once more
	Withdrawals []manifest.Digest `codec:"3,withdrawals"` // the SHA-256 of each call's data
	Unknown     codec.Unknown
}

func (s sharedSet) wasMovedOutOf(poolDir string) bool {
	mark, _ := os.ReadFile(filepath.Join(poolDir, marksDir, s.Name)) // with no mark, the set goes on counting
	_, err := os.Stat(filepath.Join(poolDir, Dir, s.Name))
	return os.IsNotExist(err) && bytes.Equal(mark, s.ID[:])
}

// WriteOnce is Write, and also counts the withdrawals of each folder that shares a store.
func WriteOnce(shared *store.Store, poolDir, kind string, chainID uint64, all []Request) (Written, error) {
	if kind != Withdrawals {
		return Write(poolDir, kind, chainID, all)
	}
	noted, err := store.Document(shared, sharedFormat)
	if err != nil {
		return Written{}, err
	}
	if noted == nil {
		noted = new(sharedSets)
	}
	noted.Sets = slices.DeleteFunc(noted.Sets, func(s sharedSet) bool { return s.wasMovedOutOf(poolDir) })
	var set sharedSet
	asked := map[manifest.Digest]bool{}
	for _, r := range all {
		digest := sha256.Sum256(r.Data)
		set.Withdrawals, asked[digest] = append(set.Withdrawals, digest), true
	}
	same := slices.IndexFunc(noted.Sets, func(s sharedSet) bool { return slices.Equal(s.Withdrawals, set.Withdrawals) })
	for _, other := range noted.Sets {
		if same < 0 && slices.ContainsFunc(other.Withdrawals, func(digest manifest.Digest) bool { return asked[digest] }) {
			return Written{}, fmt.Errorf("nothing was written, since %q, in this folder or in one that shares its store, has one of these already: %w",
				filepath.Join(Dir, other.Name), ErrWrittenBefore)
		}
	}
	written, err := Write(poolDir, kind, chainID, all)
	if err != nil {
		return written, err
	}
	if set.Name = filepath.Base(written.Dir); same >= 0 {
		written.Again, set.ID = true, noted.Sets[same].ID
	} else {
		_, _ = rand.Read(set.ID[:]) // never fails
		noted.Sets = append(noted.Sets, set)
	}
	if err := disk.Save(filepath.Join(poolDir, marksDir, set.Name), set.ID[:]); err != nil {
		return written, err
	}
	return written, store.SaveDocument(shared, sharedFormat, noted)
}
