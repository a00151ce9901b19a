package ceremony

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/txmss"
)

// batchLeaves makes a round's message 250 KiB.
const batchLeaves = 16

type batchHash = [sha256.Size]byte

// batches is a table in the making.
//
// A batch counts only with its mark: an HMAC of its hash, its place and the charter, under a key of our own. So a batch
// that a crash has torn is none, even if all four members' are torn alike. Nor is one that was copied from another member.
type batches struct {
	table, marks *os.File
	markKey      txmss.Key
	leaves       int // in each
	count        int
}

func (m *Member) openBatches(c *chartered) (*batches, error) {
	parameter, all := c.parameter(), int(m.order.Leaves)
	b := &batches{markKey: fileKey(m.Identity, "marks").Derive("charter", parameter[:]), leaves: min(all, batchLeaves)}
	b.count = all / b.leaves
	var err error
	if b.table, err = os.OpenFile(m.TablePath(), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if b.marks, err = os.OpenFile(filepath.Join(m.Dir, marksFile), os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, errors.Join(err, b.table.Close())
	}
	return b, nil
}

func (b *batches) mark(batch int, hash batchHash) txmss.Key {
	return b.markKey.Derive("batch", binary.BigEndian.AppendUint32(nil, uint32(batch)), hash[:])
}

// hashes reads the whole table. A batch that we lack has a zero hash.
func (b *batches) hashes(ctx context.Context) ([]batchHash, error) {
	hashes, entries := make([]batchHash, b.count), make([]byte, b.leaves*txmss.EntrySize)
	for batch := 0; batch < b.count && ctx.Err() == nil; batch++ {
		var mark txmss.Key
		_, err := b.marks.ReadAt(mark[:], int64(batch*len(mark)))
		if err == nil {
			_, err = b.table.ReadAt(entries, int64(batch)*int64(len(entries)))
		}
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if hash := sha256.Sum256(entries); mark == b.mark(batch, hash) {
			hashes[batch] = hash
		}
	}
	return hashes, ctx.Err()
}

// put is safe for concurrent use. It syncs nothing: a batch that a crash loses is made again.
func (b *batches) put(batch int, entries []byte) error {
	if _, err := b.table.WriteAt(entries, int64(batch)*int64(len(entries))); err != nil {
		return err
	}
	mark := b.mark(batch, sha256.Sum256(entries))
	_, err := b.marks.WriteAt(mark[:], int64(batch*len(mark)))
	return err
}

func (b *batches) sync() error { return errors.Join(b.table.Sync(), b.marks.Sync()) }

func (b *batches) close() error { return errors.Join(b.sync(), b.table.Close(), b.marks.Close()) }
