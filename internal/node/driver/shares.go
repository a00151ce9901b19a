package driver

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// shareID names our share of one generation of a validator.
type shareID struct {
	key        tbls.PublicKey
	generation uint32
}

// shortID stands for a shareID in a sixth of the memory. If two shares had the same one,
// the later would only count as old, and a vouch for it would be refused.
type shortID uint64

func (id shareID) short() shortID {
	return shortID(binary.LittleEndian.Uint64(id.key[len(id.key)-8:]) + uint64(id.generation))
}

// sharesIn returns every share in a share database, in order. The pending shares count too: in a vault that was restored,
// a pending share may be one with which we have signed.
func sharesIn(contents *sharedb.Contents) []shortID {
	shares := make([]shortID, 0, contents.Validators.Len()+len(contents.Pending))
	for key, held := range contents.Validators.Shares {
		shares = append(shares, shareID{key, held.Generation}.short())
	}
	for _, p := range contents.Pending {
		shares = append(shares, shareID{p.PublicKey, p.Generation}.short())
	}
	slices.Sort(shares)
	return shares
}

// noteNewShares tells the slashing store of each share that has come since this process opened the store.
// A person may vouch for such a share, because the store has seen all that was done with it.
func (d *Driver) noteNewShares() {
	var added []shareID
	add := func(id shareID) {
		if _, known := slices.BinarySearch(d.knownShares, id.short()); !known {
			added = append(added, id)
		}
	}
	contents := d.folder.ShareDB.Contents()
	for key, held := range contents.Validators.Shares {
		if held.Share != nil {
			add(shareID{key, held.Generation})
		}
	}
	for _, p := range contents.Pending { // after a start, it would count as old
		// A note covers each later generation too, and anybody's pool can deal us a first share of a key.
		if v, isHeld := contents.Validators.Find(p.PublicKey); !isHeld || v.Newest().Generation < p.Generation {
			add(shareID{p.PublicKey, p.Generation})
		}
	}
	if len(added) == 0 {
		return
	}
	// The store's bytes must not depend on a map's order, or a simulated run could not be replayed.
	slices.SortFunc(added, func(a, b shareID) int {
		return cmp.Or(bytes.Compare(a.key[:], b.key[:]), cmp.Compare(a.generation, b.generation))
	})
	for _, id := range slices.Compact(added) {
		d.knownShares = append(d.knownShares, id.short())
		d.folder.Store.NoteNewShare(id.key, id.generation)
	}
	slices.Sort(d.knownShares)
	d.writes.push(write{})
}
