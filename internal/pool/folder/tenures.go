package folder

import (
	"bytes"
	"maps"
	"os"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The log says neither whether an import passed its check, nor when a resharing or a stop took effect. The members and
// the store drop older certificates, and the store may be lost. So each command notes what it has heard.

const tenuresFile = "tenures.cbor"

var tenuresFormat = codec.Define[notedTenures]("noted tenures", 1) // `tenures.cbor`

type notedTenures struct {
	Tenures  []Tenure        `codec:"1,tenures"`  // by sharing
	Checksum manifest.Digest `codec:"2,checksum"` // the record's hash, with zeros here
}

// Tenure is what came of an import, a resharing or a stop.
type Tenure struct {
	Sharing manifest.Digest `codec:"1,sharing_digest"` // its generation's
	From    duty.Epoch      `codec:"2,from_epoch"`     // in which it took effect
	Refused bool            `codec:"3,refused"`        // the members found the key live elsewhere
}

func checksumOf(tenures []Tenure) manifest.Digest {
	return manifest.Hash(tenuresFormat, notedTenures{Tenures: tenures})
}

// Tenures returns the notes by sharing. A damaged file counts as empty: the accounts then need the members, or fail.
func (f *Folder) Tenures() map[manifest.Digest]Tenure {
	noted := map[manifest.Digest]Tenure{}
	data, _ := os.ReadFile(f.Path(tenuresFile))
	if file, _, err := tenuresFormat.DecodeFirst(data); err == nil && file.Checksum == checksumOf(file.Tenures) {
		for _, t := range file.Tenures {
			noted[t.Sharing] = t
		}
	}
	return noted
}

// NoteTenures saves some notes, each in place of any other of its sharing.
func (f *Folder) NoteTenures(tenures []Tenure) error {
	if len(tenures) == 0 || f.ReadOnly() {
		return nil
	}
	if f.tenures == nil {
		f.tenures = f.Tenures()
	}
	noted := f.tenures
	if !slices.ContainsFunc(tenures, func(t Tenure) bool { return noted[t.Sharing] != t }) {
		return nil
	}
	for _, t := range tenures {
		noted[t.Sharing] = t
	}
	all := slices.SortedFunc(maps.Values(noted), func(a, b Tenure) int { return bytes.Compare(a.Sharing[:], b.Sharing[:]) })
	err := disk.Save(f.Path(tenuresFile), tenuresFormat.Encode(&notedTenures{all, checksumOf(all)}))
	if err != nil {
		f.tenures = nil // so that the next call tries again
	}
	return err
}
