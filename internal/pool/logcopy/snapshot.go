package logcopy

import (
	"crypto/ed25519"
	"crypto/sha256"
	"os"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/folder"
)

// A snapshot cannot be checked against the chain, and a false one could name a thief's machines as the operators. So it
// lies in the folder and never in a store that others can write, and it counts only under the folder's own signature.

var snapshotFormat = codec.Define[signedSnapshot]("signed pool state", 1) // in `pool.db`; signed

type signedSnapshot struct {
	State     []byte             `codec:"1,state"`     // a `pool state`
	Signature manifest.Signature `codec:"2,signature"` // by the hot key
	// The records, counted from 1, that their headers have voided. Any other body that the store lacks is fetched again.
	Bodiless []uint64 `codec:"3,bodiless"`
}

func (s *signedSnapshot) digest() manifest.Digest {
	hash := sha256.Sum256(s.State)
	return manifest.Hash(snapshotFormat, signedSnapshot{State: hash[:], Bodiless: s.Bodiless})
}

// loadSnapshot returns nil unless the folder has a sound snapshot.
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
	if !c.folder.HasHotKey(signer) && !c.isOnlyHotKey(signer, c.list) {
		return nil, nil
	}
	if !signer.Signed(saved.digest(), saved.Signature) {
		return nil, nil
	}
	return state, saved.Bodiless
}

// isOnlyHotKey is for a folder with no key, which cannot take the snapshot's word for who may sign it. It reports whether
// the definition names a key, and no record can have replaced that: only a guardian key seals such a record.
func (c *Copy) isOnlyHotKey(key manifest.Key, list lane.List) bool {
	if !c.folder.Keyless() || c.distrustsSnapshot || key != c.folder.Definition.HotKey || c.folder.Definition.HasOldLog() {
		return false
	}
	for i := range list.Len() {
		if sealer, _ := lane.ClaimedSealer(list.Header(i)); sealer != lane.Ed25519Sealer(key) {
			return false
		}
	}
	return true
}

// recheckSnapshot folds from the start if the chain's headers show what the store's have hidden from isOnlyHotKey.
func (c *Copy) recheckSnapshot(list lane.List) error {
	if !c.folder.Keyless() || !c.isFromSnapshot || c.isOnlyHotKey(c.folder.Definition.HotKey, list) {
		return nil
	}
	c.distrustsSnapshot = true
	return c.load()
}

// SaveSnapshot spares the next command the fold of the records that are final now.
func (c *Copy) SaveSnapshot() error {
	if c.folder.ReadOnly() || c.final.Records == c.snapshotAt || !c.final.Opened || !c.folder.HasHotKey(c.final.HotKey.Key) {
		return nil
	}
	signed := SignSnapshot(c.folder.HotKey(), c.final, c.bodiless)
	if err := disk.Save(c.folder.Path(folder.StateFile), signed); err != nil {
		return err
	}
	c.snapshotAt = c.final.Records
	return nil
}

// SignSnapshot returns the contents of a snapshot's file.
func SignSnapshot(hotKey ed25519.PrivateKey, state *poolstate.State, bodiless []uint64) []byte {
	saved := signedSnapshot{State: state.Snapshot(), Bodiless: bodiless}
	saved.Signature = manifest.Sign(hotKey, saved.digest())
	return snapshotFormat.Encode(&saved)
}
