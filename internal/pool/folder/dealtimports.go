package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// If the witnesses and the store all went back to before an import, the old log lacks it, and so does the lane. Such a key
// has no claim either. Only a note keeps it from a second committee: in the pool's folder, and beside each guardian key
// that was at hand. Nothing writes one any more.

const dealtImportsFile = "dealt-imports.json"

// Of the old log, and only read: `dealt-imports.json`, in a pool's folder and beside a guardian key.
var dealtImportsFormat = codec.Define[dealtImports]("imports dealt", 1)

type dealtImports struct {
	Imports []dealtImport `codec:"1,imports"` // each was noted before its sharing went to the old log
	Unknown codec.Unknown
}

type dealtImport struct {
	Pool      manifest.Digest    `codec:"1,pool_id"` // the pool's
	PublicKey tbls.PublicKey     `codec:"2,pubkey"`  // the validator's
	Members   manifest.Committee `codec:"3,members"` // to whom it was dealt
}

// DealtBefore looks for those of some keys that this pool has dealt before its migration. It says which note shows the
// first, or returns "", and returns the members of them all.
func (f *Folder) DealtBefore(keys map[tbls.PublicKey]bool, guardianFiles []string) (why string, members []manifest.Member, _ error) {
	if len(keys) == 0 {
		return "", nil, nil
	}
	paths := []string{f.Path(dealtImportsFile)}
	for _, file := range guardianFiles {
		if path, err := filepath.EvalSymlinks(file); err == nil {
			paths = append(paths, path+"."+dealtImportsFile)
		}
	}
	for _, path := range paths {
		noted, err := manifest.Load(path, dealtImportsFormat)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return "", nil, fmt.Errorf("%w; remove it only if `splitkey pool status` lists every key that this pool has imported", err)
		}
		for _, dealt := range noted.Imports {
			if dealt.Pool == f.Pool && keys[dealt.PublicKey] {
				why = cmp.Or(why, fmt.Sprintf("validator %v was dealt to the operators %v, as %s says, and the log lacks that",
					dealt.PublicKey, dealt.Members.IDs(), path))
				members = append(members, dealt.Members...)
			}
		}
	}
	return why, members, nil
}
