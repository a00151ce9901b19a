package reseating

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// mostPatched is how many damaged entries we fetch one by one. That is 7 MB from each member.
const mostPatched = 1024

// source calls one of a key's other members.
type source = func() (*keyapi.Conn, error)

// patchTable fetches only the damaged entries of our table. So it works though each member's table has damage of its own.
func (a *Agent) patchTable(ctx context.Context, h *izarkey.Holding, sources []source) error {
	damage, err := a.tables.FindDamage(&h.Certificate)
	if err != nil {
		return err
	}
	if len(damage) == 0 || len(damage) > mostPatched {
		return errors.New("it needs a whole copy")
	}
	var offers []map[uint32][]byte
	for _, call := range sources {
		offers = append(offers, a.fetchEntries(ctx, h, damage, call))
	}
	// One member may have forged an entry with the right checksum. So each has one turn as the last resort.
	var tried map[uint32][]byte
	for last := range offers {
		entries := map[uint32][]byte{}
		for i := range offers {
			maps.Copy(entries, offers[(last+i)%len(offers)])
		}
		if len(entries) == len(damage) && !maps.EqualFunc(entries, tried, bytes.Equal) {
			if tried, err = entries, a.tables.Patch(h, entries); !errors.Is(err, izarkey.ErrOtherTable) {
				return err
			}
		}
	}
	return errors.New("the other members lack a sound copy of a damaged entry")
}

// fetchEntries returns those of one member's entries that have their checksums. It makes a call for each run of damaged leaves.
func (a *Agent) fetchEntries(ctx context.Context, h *izarkey.Holding, damage izarkey.Damage, call source) map[uint32][]byte {
	fetch, sound := ceremony.Fetch{Certificate: &h.Certificate, Uplink: a.uplink}, map[uint32][]byte{}
	for leaves := slices.Sorted(maps.Keys(damage)); len(leaves) > 0; {
		run := 1
		for run < len(leaves) && leaves[run] == leaves[0]+uint32(run) {
			run++
		}
		conn, err := call()
		if err != nil {
			break
		}
		entries, err := fetch.Entries(ctx, conn, leaves[0], run)
		if err != nil {
			break
		}
		for i, entry := range slices.Collect(slices.Chunk(entries, txmss.EntrySize)) {
			if damage.Fits(leaves[i], entry) {
				sound[leaves[i]] = entry
			}
		}
		leaves = leaves[run:]
	}
	return sound
}
