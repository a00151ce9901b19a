package izarkey

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash/crc32"
	"os"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Damage has the checksum that each damaged entry of a table should have, by its leaf.
type Damage map[uint32][]byte

// Fits reports whether an entry has a leaf's checksum. Anybody can forge that.
func (d Damage) Fits(leaf uint32, entry []byte) bool { return bytes.Equal(d[leaf], sumOf(entry)) }

// FindDamage holds a key's table against its checksums.
func (t Tables) FindDamage(c *Certificate) (Damage, error) {
	sums, err := os.ReadFile(t.path(c.Key, "sums"))
	if err != nil {
		return nil, err
	}
	if len(sums) != int(c.Charter.Layout.Leaves)*crc32.Size {
		return nil, errors.New("its checksums are damaged too")
	}
	damage := Damage{}
	return damage, t.eachEntry(c, func(leaf uint32, entry []byte) {
		if sum := sums[int(leaf)*crc32.Size:][:crc32.Size]; !bytes.Equal(sum, sumOf(entry)) {
			damage[leaf] = sum
		}
	})
}

// Patch writes some entries into a key's table, but only if that gives the certified table. It needs no room on the disk.
func (t Tables) Patch(h *Holding, entries map[uint32][]byte) error {
	c, sum := &h.Certificate, sha256.New()
	err := t.eachEntry(c, func(leaf uint32, entry []byte) {
		if sound, isPatched := entries[leaf]; isPatched {
			entry = sound
		}
		sum.Write(entry)
	})
	if err != nil {
		return err
	}
	if manifest.Digest(sum.Sum(nil)) != c.Table {
		return ErrOtherTable
	}
	table, err := os.OpenFile(t.TablePath(c.Key), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for leaf, entry := range entries {
		_, unwritten := table.WriteAt(entry, int64(leaf)*txmss.EntrySize)
		err = errors.Join(err, unwritten)
	}
	if err := errors.Join(err, table.Sync(), table.Close()); err != nil {
		return err
	}
	return t.Mend(h)
}

func (t Tables) eachEntry(c *Certificate, visit func(leaf uint32, entry []byte)) error {
	return t.read(c.Key, "table", func(f *os.File) error {
		var entry [txmss.EntrySize]byte
		for leaf := range c.Charter.Layout.Leaves {
			if _, err := f.ReadAt(entry[:], int64(leaf)*txmss.EntrySize); err != nil {
				return err
			}
			visit(leaf, entry[:])
		}
		return nil
	})
}
