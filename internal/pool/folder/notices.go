package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// NoticesFile exists only while a notice may not be final.
const NoticesFile = "notices.json"

var noticesFormat = codec.Define[sentNotices]("sent notices", 1) // `notices.json`

// sentNotices has the new hot keys, revocations and cancellations that were handed to a node, and may not be final.
// No node says what a waiting transaction orders, and a node may forget it.
type sentNotices struct {
	Notices []Notice `codec:"1,notices"` // in the order of their sending
	Unknown codec.Unknown
}

// Notice is a record under a guardian key's seal. It never expires, and anybody can send it.
type Notice struct {
	Seal    []byte `codec:"1,seal"` // as on the lane
	Body    []byte `codec:"2,body"` // likewise
	Unknown codec.Unknown
}

// Notices returns what SaveNotices has saved.
func (f *Folder) Notices() ([]Notice, error) {
	file, err := manifest.Load(f.Path(NoticesFile), noticesFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("a new hot key, a revocation or a cancellation MAY NOT HAVE LANDED, and its note cannot be read. "+
			"Remove %s, and give that order again: %w", f.Path(NoticesFile), err)
	}
	return file.Notices, nil
}

// SaveNotices replaces the notes.
func (f *Folder) SaveNotices(notices []Notice) error {
	if len(notices) == 0 {
		return os.RemoveAll(f.Path(NoticesFile))
	}
	return disk.Save(f.Path(NoticesFile), noticesFormat.EncodeText(&sentNotices{Notices: notices}))
}
