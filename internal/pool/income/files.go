package income

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Each file among the drafts is a list of records in gob, packed with gzip.

// draftName has the format's version, which must rise if a field changes its meaning. The file has each node's draft.
// A draft lives for three epochs, and one of another version is read from the chain again.
func draftName(epoch duty.Epoch, attested bool) string {
	if attested {
		return fmt.Sprintf("%d-whole.draft1", epoch)
	}
	return fmt.Sprintf("%d-blocks.draft1", epoch)
}

// DraftedIn returns, in order, the epochs that have a draft in a folder.
func DraftedIn(dir string) (epochs []duty.Epoch) {
	files, _ := os.ReadDir(dir) // a reading of any epoch names the failure
	for _, file := range files {
		var epoch duty.Epoch
		if _, err := fmt.Sscanf(file.Name(), "%d-", &epoch); err == nil {
			epochs = append(epochs, epoch)
		}
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

// save puts a draft in the place of its node's former one.
func (r *Reader) save(d *draft) error {
	return update(r, draftName(d.Income.Epoch, d.Attested), func(saved []*draft) []*draft {
		return append(slices.DeleteFunc(saved, func(other *draft) bool { return other.Node == d.Node }), d)
	})
}

func update[T any](r *Reader, name string, change func([]T) []T) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	records, err := load[T](r, name)
	var file bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&file, gzip.BestSpeed) // the level is valid
	encoder := gob.NewEncoder(packer)
	for _, record := range change(records) {
		err = errors.Join(err, encoder.Encode(record))
	}
	if err := errors.Join(err, packer.Close()); err != nil {
		return err
	}
	return disk.Replace(r.Drafts, name, file.Bytes())
}

// load returns nothing if there is no such file, or if its checksum shows damage.
func load[T any](r *Reader, name string) ([]T, error) {
	if r.Drafts == nil {
		return nil, nil
	}
	file, err := r.Drafts.ReadFile(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return unpack[T](file), nil
}

func unpack[T any](file []byte) (records []T) {
	unpacker, err := gzip.NewReader(bytes.NewReader(file))
	if err != nil {
		return nil
	}
	plain, err := io.ReadAll(unpacker)
	for decoder := gob.NewDecoder(bytes.NewReader(plain)); err == nil; {
		var record T
		if err = decoder.Decode(&record); err == nil {
			records = append(records, record)
		}
	}
	return records
}

// Forget deletes an epoch's drafts. Call it once that epoch's income is stored.
func (r *Reader) Forget(epoch duty.Epoch) {
	if r.Drafts == nil {
		return
	}
	for _, name := range []string{draftName(epoch, false), draftName(epoch, true), balancesName(epoch)} {
		_ = r.Drafts.Remove(name) // a draft that stays costs only its room
	}
}
