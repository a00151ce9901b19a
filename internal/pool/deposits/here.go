package deposits

import (
	"os"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// KeysHere returns the keys whose first deposits are in a folder's own files. The store also has those of every folder
// that shares it, and one of these may be a thief's. A file that cannot be read vouches for no key, and holds up no exit.
func KeysHere(f *folder.Folder) map[tbls.PublicKey]bool {
	here := map[tbls.PublicKey]bool{}
	batches, _ := os.ReadDir(f.Path(folder.DepositsDir))
	for _, batch := range batches {
		for _, path := range manifest.Files(f.Path(folder.DepositsDir, batch.Name())) {
			keys, _ := KeysIn(path)
			for _, key := range keys {
				here[key] = true
			}
		}
	}
	return here
}
