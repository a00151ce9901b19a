package folder

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const receiptsFile = "receipts.json"

var receiptsFormat = codec.Define[keptReceipts]("kept receipts", 1) // `receipts.json`

// keptReceipts has the receipts of resharings whose keys get their first deposit from another command.
// The members demand them, and only the command that has dealt a resharing learns them.
type keptReceipts struct {
	Resharings []Receipts `codec:"1,resharings"` // one for each key
	Unknown    codec.Unknown
}

// Receipts shows that every member has stored its share of a sharing.
type Receipts struct {
	ValidatorID manifest.Digest      `codec:"1,validator_id"`   // the validator
	Sharing     manifest.Digest      `codec:"2,sharing_digest"` // the sharing
	Signatures  []manifest.Signature `codec:"3,receipts"`       // by place
}

// Receipts returns the kept receipts by validator id. A damaged file has none, and a refresh then gives new ones.
func (f *Folder) Receipts() map[manifest.Digest]Receipts {
	all := map[manifest.Digest]Receipts{}
	if file, err := manifest.Load(f.Path(receiptsFile), receiptsFormat); err == nil {
		for _, r := range file.Resharings {
			all[r.ValidatorID] = r
		}
	}
	return all
}

// SaveReceipts replaces the kept receipts.
func (f *Folder) SaveReceipts(all map[manifest.Digest]Receipts) error {
	return disk.Save(f.Path(receiptsFile), receiptsFormat.EncodeText(&keptReceipts{Resharings: slices.Collect(maps.Values(all))}))
}
