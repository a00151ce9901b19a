package folder

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// Neither the log nor an operator can confirm the store's notes of plans, deposits and erasures. So the hot key signs for
// them, and a row that somebody else has put there is not believed.

var sealFormat = codec.Define[seal]("store seal", 1) // in `pool.db`; signed

// seal lists the notes that a holder of the hot key has made.
type seal struct {
	Pool      manifest.Digest    `codec:"1,pool_id"`            // whose store it is
	Deposits  []tbls.PublicKey   `codec:"2,deposits"`           // the keys whose deposits were written
	Erasures  []manifest.Digest  `codec:"3,erasures"`           // for each erasure, the SHA-256 of its validator id, its operator (4) and its generation (4)
	Plans     []manifest.Digest  `codec:"4,plans"`              // validator ids
	Signature manifest.Signature `codec:"5,signature,unsigned"` // by the hot key
	Unknown   codec.Unknown
	Original  codec.Original
}

// Notes is what a folder believes of those notes.
type Notes struct {
	folder   *Folder
	deposits []tbls.PublicKey // sorted
	prefixes []uint32         // of those; they fit into a processor's cache
	erasures map[manifest.Digest]bool
	plans    map[manifest.Digest]bool
	ordered  map[manifest.Digest]bool // nil until Ordered has read the folder's file
	stored   manifest.Digest          // of the seal in the store, if the key below has signed that
	by       manifest.Key
}

// Notes reads the notes at its first call. It believes nothing of a seal that is not by the folder's hot key.
func (f *Folder) Notes() (*Notes, error) {
	if f.hotKey == nil {
		return f.NotesBy(manifest.Key{})
	}
	return f.NotesBy(manifest.KeyOf(f.hotKey))
}

// NotesBy is Notes for a folder with no key, which goes by the hot key that the log names.
func (f *Folder) NotesBy(signer manifest.Key) (*Notes, error) {
	if f.notes != nil {
		return f.notes, nil
	}
	stored, err := store.Document(f.Store, sealFormat)
	if err != nil {
		return nil, err
	}
	n := &Notes{folder: f}
	if stored != nil && stored.Pool == f.Pool && signer != (manifest.Key{}) {
		n.stored, n.by = manifest.SignedDigest(sealFormat, *stored), signer
	}
	if n.by == (manifest.Key{}) || !signer.Signed(n.stored, stored.Signature) {
		stored, n = new(seal), &Notes{folder: f}
	}
	n.setDeposits(stored.Deposits)
	n.erasures, n.plans = setOf(stored.Erasures), setOf(stored.Plans)
	f.notes = n
	return n, nil
}

func setOf[T comparable](list []T) map[T]bool {
	set := make(map[T]bool, len(list))
	for _, element := range list {
		set[element] = true
	}
	return set
}

// save signs for what we believe, unless the store has that already, or we have no key.
func (n *Notes) save() error {
	key := n.folder.hotKey
	isEmpty := len(n.deposits)+len(n.erasures)+len(n.plans) == 0
	if isEmpty && n.stored == (manifest.Digest{}) || key == nil {
		return nil
	}
	byDigest := func(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) }
	next := seal{
		Pool:     n.folder.Pool,
		Deposits: n.deposits,
		Erasures: slices.SortedFunc(maps.Keys(n.erasures), byDigest),
		Plans:    slices.SortedFunc(maps.Keys(n.plans), byDigest),
	}
	digest := manifest.SignedDigest(sealFormat, next)
	if digest == n.stored && n.by == manifest.KeyOf(key) {
		return nil
	}
	next.Signature = manifest.Sign(key, digest)
	if err := store.SaveDocument(n.folder.Store, sealFormat, &next); err != nil {
		return err
	}
	n.stored, n.by = digest, manifest.KeyOf(key)
	return nil
}

// Planned reports whether a validator was planned with this store.
func (n *Notes) Planned(validatorID manifest.Digest) bool { return n.plans[validatorID] }

// HasDeposit reports whether a holder of the hot key has noted that a key's deposit was written.
func (n *Notes) HasDeposit(key tbls.PublicKey) bool {
	from, _ := slices.BinarySearch(n.prefixes, prefixOf(key))
	for i := from; i < len(n.prefixes) && n.prefixes[i] == prefixOf(key); i++ {
		if n.deposits[i] == key {
			return true
		}
	}
	return false
}

func prefixOf(key tbls.PublicKey) uint32 { return binary.BigEndian.Uint32(key[:]) }

func (n *Notes) setDeposits(sorted []tbls.PublicKey) {
	n.deposits, n.prefixes = sorted, make([]uint32, len(sorted))
	for i, key := range sorted {
		n.prefixes[i] = prefixOf(key)
	}
}

// AddDeposits notes that the deposits of some keys were written, as a batch. Who has planned their validator ids then matters no more.
func (n *Notes) AddDeposits(batch int, keys []tbls.PublicKey, validatorIDs ...manifest.Digest) error {
	n.deposits = append(n.deposits, keys...)
	slices.SortFunc(n.deposits, tbls.PublicKey.Compare)
	n.setDeposits(slices.Compact(n.deposits))
	for _, validatorID := range validatorIDs {
		delete(n.plans, validatorID)
	}
	if err := n.save(); err != nil {
		return err
	}
	return n.folder.Store.AddDeposits(batch, keys)
}

func erasureDigest(seat store.Seat, generation uint32) manifest.Digest {
	row := binary.BigEndian.AppendUint32(seat.ValidatorID[:], uint32(seat.Operator))
	return sha256.Sum256(binary.BigEndian.AppendUint32(row, generation))
}

// UpdateErasures stores what former members have just said of their older shares, and returns all that is believed.
// So an operator that has confirmed an erasure can leave for good.
func (n *Notes) UpdateErasures(said store.Erasures) (store.Erasures, error) {
	erasures, err := n.folder.Store.Erasures()
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(erasures, func(seat store.Seat, generation uint32) bool {
		return !n.erasures[erasureDigest(seat, generation)]
	})
	changed := store.Erasures{}
	for seat, generation := range said {
		if generation != erasures[seat] {
			delete(n.erasures, erasureDigest(seat, erasures[seat]))
			erasures[seat], changed[seat] = generation, generation
			if generation > 0 {
				n.erasures[erasureDigest(seat, generation)] = true
			}
		}
	}
	if len(changed) == 0 {
		return erasures, nil
	}
	return erasures, cmp.Or(n.folder.Store.SaveErasures(changed), n.save())
}
