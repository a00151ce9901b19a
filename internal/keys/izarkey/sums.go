package izarkey

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/xmss"
)

// A partial from a damaged entry looks like a lie to the other members. So each entry is checked when it is read.

func sumOf(entry []byte) []byte { return binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(entry)) }

// checkEntry marks the table as suspect if an entry does not have its checksum.
func (t Tables) checkEntry(key xmss.PublicKey, leaf uint32, entry []byte) error {
	sum := make([]byte, crc32.Size)
	err := t.read(key, "sums", func(f *os.File) error {
		_, err := f.ReadAt(sum, int64(leaf)*crc32.Size)
		return err
	})
	awaitsSums := errors.Is(err, os.ErrNotExist) && !t.isSuspect(key) // as a table of v0.3.0 does, until Mend has read it
	if awaitsSums || err == nil && bytes.Equal(sum, sumOf(entry)) {
		return nil
	}
	return errors.Join(fmt.Errorf("%s: leaf %d does not have its checksum", t.TablePath(key), leaf), err, t.markSuspect(key))
}

func (t Tables) markSuspect(key xmss.PublicKey) error {
	return os.WriteFile(t.path(key, "suspect"), nil, 0o600)
}

func (t Tables) isSuspect(key xmss.PublicKey) bool {
	_, err := os.Stat(t.path(key, "suspect"))
	return err == nil
}

// markSound takes the checksums of a table that was read whole, and is the certified one.
func (t Tables) markSound(key xmss.PublicKey, sums []byte) error {
	if stored, _ := os.ReadFile(t.path(key, "sums")); !bytes.Equal(stored, sums) { // what cannot be read is written anew
		if err := disk.Save(t.path(key, "sums"), sums); err != nil {
			return err
		}
	}
	return os.RemoveAll(t.path(key, "suspect"))
}
