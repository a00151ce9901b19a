package driver

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// shareID names our share of one generation of a validator.
type shareID struct {
	key        tbls.PublicKey
	generation uint32
}

// shortID stands for a shareID in a quarter of the memory. If two shares had the same one,
// the later would only count as old, and a vouch for it would be refused.
type shortID struct {
	key        [8]byte
	generation uint32
}

func (id shareID) short() shortID { return shortID{[8]byte(id.key[len(id.key)-8:]), id.generation} }

// sharesIn returns every share in a share database. The pending shares count too: in a vault that was restored,
// a pending share may be one with which we have signed.
func sharesIn(contents *sharedb.Contents) map[shortID]bool {
	shares := map[shortID]bool{}
	for key, v := range contents.Validators.Scan {
		for _, g := range v.Generations {
			shares[shareID{key, g.Generation}.short()] = true
		}
	}
	for _, p := range contents.Pending {
		shares[shareID{p.PublicKey, p.Generation}.short()] = true
	}
	return shares
}

// noteNewShares tells the slashing store of each share that has come since this process opened the store.
// A person may vouch for such a share, because the store has seen all that was done with it.
func (d *Driver) noteNewShares() {
	var added []shareID
	for key, v := range d.folder.ShareDB.Contents().Validators.Scan {
		for _, g := range v.Generations {
			id := shareID{key, g.Generation}
			if g.Share != nil && !d.knownShares[id.short()] {
				added = append(added, id)
			}
		}
	}
	if len(added) == 0 {
		return
	}
	// The store's bytes must not depend on a map's order, or a simulated run could not be replayed.
	slices.SortFunc(added, func(a, b shareID) int {
		return cmp.Or(bytes.Compare(a.key[:], b.key[:]), cmp.Compare(a.generation, b.generation))
	})
	for _, id := range added {
		d.knownShares[id.short()] = true
		d.folder.Store.NoteNewShare(id.key, id.generation)
	}
	d.writes.push(write{})
}
