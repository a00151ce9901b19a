package sharedb

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Each change in the vault is a sequence of records: the head, an entry for each validator, each pending share, and each limit.
// As one record, a large share database would be in memory twice at each save.
var (
	headFormat    = codec.Define("share database", 3, codec.Earlier(2, headFromV2))        // first in each change of `keys.vault`
	entryFormat   = codec.Define("share database entry", 3, codec.Earlier(2, entryFromV2)) // in `keys.vault`, one for each validator, by key
	pendingFormat = codec.Define("pending share", 3, codec.Earlier(2, pendingFromV2))      // in `keys.vault`, after the entries, by the digest of the sharing
	limitFormat   = codec.Define[limitEntry]("signing limit", 1)                           // in `keys.vault`, after the pending shares
)

// head is all but the validators, the pending shares and the limits, and says how many of each follow.
type head struct {
	Identity   ed25519.PrivateKey                             `codec:"1,identity"`            // the Ed25519 seed and public key. Secret
	Self       manifest.OperatorRecord                        `codec:"2,operator_record"`     // the operator's own
	Peers      map[cluster.OperatorID]manifest.OperatorRecord `codec:"3,peers"`               // by local id
	Validators int                                            `codec:"4,entry_count"`         // how many share database entries follow
	Pending    int                                            `codec:"5,pending_share_count"` // how many pending shares follow those
	Limits     int                                            `codec:"6,limit_count"`         // how many signing limits follow those
	Pools      []poolEntry                                    `codec:"7,pools"`               // what was copied from each pool's log
	// What `splitkey slashing import` was given. Each start raises the slashing store to these.
	Histories []historyEntry `codec:"100,imported_histories"`
	// Only in a backup: the settings, the operator record, the pools' definitions, the forwarders' records and the address
	// cache.
	Enclosed []EnclosedFile `codec:"101,enclosed_files"`
	Unknown  codec.Unknown
}

type entry struct {
	Key       tbls.PublicKey  `codec:"1,pubkey"`    // the validator's key
	Validator ValidatorShares `codec:"2,validator"` // what the operator knows of the validator
}

type poolEntry struct {
	ID   manifest.Digest `codec:"1,pool_id"` // the pool
	Mark PoolMark        `codec:"2,mark"`    // how far its log was copied
}

type historyEntry struct {
	Key       tbls.PublicKey `codec:"1,pubkey"`        // the validator's key
	Watermark duty.Watermark `codec:"2,low_watermark"` // over all of its imported histories
}

type limitEntry struct {
	Name  GenerationName `codec:"1,generation"` // the one that is limited
	Limit Limit          `codec:"2,limit"`      // safety: kept with or without a share, until its generation is closed
}

// size is, as a rule, a little more than the vault takes for the contents.
func (c *Contents) size() int {
	const (
		entrySize   = 896
		memberSize  = 160
		limitSize   = 192
		historySize = 96
	)
	size := 4096 + entrySize*(len(c.Peers)+c.Validators.Len()+len(c.Pending)) + limitSize*len(c.Limits)
	size += historySize * len(c.Histories)
	for _, file := range c.Enclosed {
		size += entrySize + len(file.Data)
	}
	for _, v := range c.Validators.Scan {
		size += entrySize * (len(v.Generations) - 1)
		for i := range v.Generations {
			size += memberSize * len(v.Generations[i].Members)
		}
	}
	for _, p := range c.Pending {
		size += memberSize * len(p.Members)
	}
	return size
}

// encodeAs writes the same bytes for the same contents. The two functions may change a copy of each record first.
func (c *Contents) encodeAs(w io.Writer, editEntry func(*entry), editPending func(*PendingShare)) error {
	h := head{c.Identity, c.Record, c.Peers, c.Validators.Len(), len(c.Pending), len(c.Limits), nil, nil, c.Enclosed, c.Unknown}
	for _, key := range slices.SortedFunc(maps.Keys(c.Histories), tbls.PublicKey.Compare) {
		h.Histories = append(h.Histories, historyEntry{key, c.Histories[key]})
	}
	for _, id := range slices.SortedFunc(maps.Keys(c.Pools), compareDigests) {
		h.Pools = append(h.Pools, poolEntry{id, c.Pools[id]})
	}
	record := headFormat.Append(make([]byte, 0, 32<<10), &h)
	_, err := w.Write(record)
	defer func() { clear(record[:cap(record)]) }()
	var e entry
	for _, key := range slices.SortedFunc(c.Validators.Keys, tbls.PublicKey.Compare) {
		if e = (entry{key, c.Validators.Get(key)}); err == nil {
			editEntry(&e)
			record = entryFormat.Append(record[:0], &e)
			_, err = w.Write(record)
		}
	}
	var p PendingShare
	for _, digest := range slices.SortedFunc(maps.Keys(c.Pending), compareDigests) {
		if p = c.Pending[digest]; err == nil {
			editPending(&p)
			record = pendingFormat.Append(record[:0], &p)
			_, err = w.Write(record)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(c.Limits), compareNames) {
		if err == nil {
			record = limitFormat.Append(record[:0], &limitEntry{name, c.Limits[name]})
			_, err = w.Write(record)
		}
	}
	return err
}

func compareDigests(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) }

func compareNames(a, b GenerationName) int {
	return cmp.Or(
		bytes.Compare(a.PublicKey[:], b.PublicKey[:]),
		cmp.Compare(a.Generation, b.Generation),
		bytes.Compare(a.Pool[:], b.Pool[:]),
	)
}

var errMiscounted = errors.New("the share database does not hold the records that its head counts: " +
	"restore it from a backup")

// decode reads a vault that is not paged. It has one such sequence, with the shares in the records.
func decode(data []byte) (*Contents, error) {
	c, rest, err := decodeRecords(data)
	if err != nil {
		return nil, err
	}
	if len(rest) > 0 {
		return nil, errMiscounted
	}
	repeats := newRepeats()
	for _, v := range c.Validators.changed {
		repeats.share(v)
	}
	c.mend()
	c.Validators.settle()
	return c, nil
}

func decodeRecords(data []byte) (_ *Contents, rest []byte, _ error) {
	h, data, err := headFormat.DecodeFirst(data)
	if err != nil {
		return nil, nil, err
	}
	// The fields have no names here, so a new field of Contents stops the build until it is read, and so stored.
	c := &Contents{
		h.Identity,
		h.Self,
		map[cluster.OperatorID]manifest.OperatorRecord{},
		Validators{},
		map[manifest.Digest]PendingShare{},
		map[GenerationName]Limit{},
		map[manifest.Digest]PoolMark{},
		map[tbls.PublicKey]duty.Watermark{},
		h.Enclosed,
		h.Unknown,
		map[keyName]uint32{},
	}
	maps.Copy(c.Peers, h.Peers)
	for _, pool := range h.Pools {
		c.Pools[pool.ID] = pool.Mark
	}
	for _, history := range h.Histories {
		c.Histories[history.Key] = history.Watermark
	}
	c.Validators.expectChanges(min(h.Validators, subjectsInPart))
	for i := range h.Validators {
		var e *entry
		if e, data, err = entryFormat.DecodeFirst(data); err != nil {
			return nil, nil, fmt.Errorf("validator %d of %d: %w", i+1, h.Validators, err)
		}
		c.Validators.put(e.Key, &e.Validator)
	}
	for i := range h.Pending {
		var p *PendingShare
		if p, data, err = pendingFormat.DecodeFirst(data); err != nil {
			return nil, nil, fmt.Errorf("pending share %d of %d: %w", i+1, h.Pending, err)
		}
		c.Pending[p.Digest()] = *p
	}
	for i := range h.Limits {
		var l *limitEntry
		if l, data, err = limitFormat.DecodeFirst(data); err != nil {
			return nil, nil, fmt.Errorf("signing limit %d of %d: %w", i+1, h.Limits, err)
		}
		c.setLimit(l.Name, l.Limit)
	}
	if len(c.Limits) != h.Limits || c.Validators.Len() != h.Validators || len(c.Pending) != h.Pending {
		return nil, nil, errMiscounted
	}
	return c, data, nil
}
