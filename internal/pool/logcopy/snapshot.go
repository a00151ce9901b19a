package logcopy

import (
	"crypto/sha256"
	"os"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// A snapshot cannot be checked against the chain, and a false one could name a thief's machines as the operators. So it
// lies in the folder and never in a store that others can write, and it counts only under the folder's own signature.

var snapshotFormat = codec.Define[signedSnapshot]("signed pool state", 1)

type signedSnapshot struct {
	State     []byte             `codec:"1,state"`
	Signature manifest.Signature `codec:"2,signature"`
	Bodiless  []uint64           `codec:"3,bodiless"`
}

func (s *signedSnapshot) digest() manifest.Digest {
	hash := sha256.Sum256(s.State)
	return manifest.Hash(snapshotFormat, signedSnapshot{State: hash[:], Bodiless: s.Bodiless})
}

// loadSnapshot returns nil unless the folder has a sound snapshot. A folder that is only read has no key, and asks for
// the signature of the hot key that the snapshot names.
func (c *Copy) loadSnapshot() (_ *poolstate.State, bodiless []uint64) {
	data, err := os.ReadFile(c.folder.Path(folder.StateFile))
	if err != nil {
		return nil, nil
	}
	saved, _, err := snapshotFormat.DecodeFirst(data)
	if err != nil {
		return nil, nil
	}
	state, err := poolstate.Restore(c.folder.Definition, c.folder.Genesis(), saved.State)
	if err != nil {
		return nil, nil
	}
	signer := state.HotKey.Key
	if !c.folder.ReadOnly() && !c.folder.HasHotKey(signer) {
		return nil, nil
	}
	if !signer.Signed(saved.digest(), saved.Signature) {
		return nil, nil
	}
	return state, saved.Bodiless
}

// SaveSnapshot spares the next command the fold of the records that are final now.
func (c *Copy) SaveSnapshot() error {
	if c.final.Records == c.snapshotAt || !c.final.Opened || !c.folder.HasHotKey(c.final.HotKey.Key) {
		return nil
	}
	saved := signedSnapshot{State: c.final.Snapshot(), Bodiless: c.bodiless}
	saved.Signature = manifest.Sign(c.folder.HotKey(), saved.digest())
	if err := disk.Save(c.folder.Path(folder.StateFile), snapshotFormat.Encode(&saved)); err != nil {
		return err
	}
	c.snapshotAt = c.final.Records
	return nil
}
