package folder

import (
	"cmp"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const orderedFile = "ordered-here.json"

var orderedFormat = codec.Define[orderedHere]("keys ordered here", 1) // `ordered-here.json`

// orderedHere is what the folder's delegated keys have ordered. A shared store has no say in that: a thief of the folder
// can write to it, under the same hot key.
type orderedHere struct {
	Orders  []manifest.Digest `codec:"1,orders"` // for each validator, its id, and a digest of its terms and members
	Unknown codec.Unknown
}

// orderedHere takes a damaged file for an empty one: the folder then funds fewer keys, and never a thief's.
func (f *Folder) orderedHere() map[manifest.Digest]bool {
	file, err := manifest.Load(f.Path(orderedFile), orderedFormat)
	if err != nil {
		return map[manifest.Digest]bool{}
	}
	return setOf(file.Orders)
}

// AddOrders notes what this folder's delegated key is about to order: validator ids, which then count as Planned,
// and digests of their terms.
func (n *Notes) AddOrders(digests []manifest.Digest) error {
	n.ordered = n.folder.orderedHere()
	for _, digest := range digests {
		n.plans[digest], n.ordered[digest] = true, true
	}
	file := orderedHere{Orders: slices.Collect(maps.Keys(n.ordered))}
	return cmp.Or(disk.Save(n.folder.Path(orderedFile), orderedFormat.EncodeText(&file)), n.save())
}

// KeepOrders copies the orders of the folder's own store into the file, if that lacks the order of one of some validators.
// v0.3.0 has noted them only there.
func (n *Notes) KeepOrders(validatorIDs []manifest.Digest) error {
	if !slices.ContainsFunc(validatorIDs, func(id manifest.Digest) bool { return n.Ordered(id) && !n.ordered[id] }) {
		return nil
	}
	return n.AddOrders(slices.Collect(maps.Keys(n.plans)))
}

// Ordered reports whether AddOrders has noted a digest in this folder.
func (n *Notes) Ordered(digest manifest.Digest) bool {
	if n.ordered == nil {
		n.ordered = n.folder.orderedHere()
	}
	return n.ordered[digest] || !n.folder.SharesStore() && n.plans[digest]
}
