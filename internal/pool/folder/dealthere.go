package folder

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Whoever can write the store can put back an earlier state of it, which knows of no deposit. So the store alone never
// makes a deposit a fresh one: only the folder that has dealt a key writes it as that, and its own files say
// whether it has done so.

const (
	dealtHereFile = "dealt-here.json"
	// placeFile is empty. No program that copies or restores files can give it its inode and its time of change again.
	placeFile = "dealt-here.mark"
)

var dealtHereFormat = codec.Define[dealtHere]("keys dealt here", 1) // `dealt-here.json`

// dealtHere names the first sharings of the new keys that this folder has dealt.
type dealtHere struct {
	Sharings []manifest.Digest `codec:"1,sharings"` // the first sharings of the new keys that this folder has dealt
	// Place stands for the folder's path and its mark. It is zero in a file of an earlier release.
	Place   manifest.Digest `codec:"100,place"`
	Unknown codec.Unknown
}

// DealtHere returns the first sharings that this folder has dealt, and whose deposits it has not written yet.
// It takes a damaged file for an empty one, and so one that was copied or restored here, since the original may have gone on.
// Those deposits are then written as perhaps sent already.
func (f *Folder) DealtHere() map[manifest.Digest]bool {
	file, err := manifest.Load(f.Path(dealtHereFile), dealtHereFormat)
	if err != nil || file.Place != f.place() && file.Place != (manifest.Digest{}) {
		return map[manifest.Digest]bool{}
	}
	return setOf(file.Sharings)
}

// UpdateDealtHere adds some sharings before they are sent to the log, and drops those whose deposits are written.
func (f *Folder) UpdateDealtHere(dealt, written []manifest.Digest) error {
	sharings := f.DealtHere()
	maps.Copy(sharings, setOf(dealt))
	for _, digest := range written {
		delete(sharings, digest)
	}
	// A new mark outdates each backup from before these deposits, even for a restore that skips unchanged files.
	if _, err := os.Stat(f.Path(placeFile)); err != nil || len(written) > 0 {
		if err := disk.Save(f.Path(placeFile), nil); err != nil {
			return err
		}
	}
	file := dealtHere{Sharings: slices.Collect(maps.Keys(sharings)), Place: f.place()}
	return disk.Save(f.Path(dealtHereFile), dealtHereFormat.EncodeText(&file))
}

// place is a hash of the machine's name, the folder's path and its mark. A failure to find one only makes it another place.
func (f *Folder) place() manifest.Digest {
	host, _ := os.Hostname()
	path, _ := filepath.Abs(f.Path())
	path, _ = filepath.EvalSymlinks(path)
	var mark unix.Stat_t
	_ = unix.Stat(f.Path(placeFile), &mark)
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %d %d", host, path, mark.Ino, mark.Ctim.Nano()))
}
