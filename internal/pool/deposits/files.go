package deposits

import (
	"maps"
	"slices"
	"strconv"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// File is a file of first deposits.
type File struct {
	Path string
	// Noted is the keys that the store places in it. Only Keys can be trusted.
	Noted []tbls.PublicKey
}

// Files returns those files of first deposits that the store knows and the folder has, oldest first.
func Files(f *folder.Folder) (files []File, _ error) {
	rows, err := f.Store.Deposits()
	keysOf := map[int][]tbls.PublicKey{}
	for key, number := range rows {
		keysOf[number] = append(keysOf[number], key)
	}
	for _, number := range slices.Sorted(maps.Keys(keysOf)) {
		for _, path := range manifest.Files(f.Path(folder.DepositsDir, strconv.Itoa(number))) {
			files = append(files, File{path, keysOf[number]})
		}
	}
	return files, err
}

// Keys reads the file.
func (f File) Keys() (keys []tbls.PublicKey, _ error) {
	all, err := readDeposits(f.Path)
	for _, d := range all {
		keys = append(keys, d.PublicKey)
	}
	return keys, err
}
