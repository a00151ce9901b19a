package memdisk

import (
	"bytes"
	"errors"
	"math/rand/v2"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// patch is a write in place that is not yet synced.
type patch struct {
	at   int
	data []byte
}

func (p patch) onto(file []byte) []byte {
	file = append(file, make([]byte, max(0, p.at+len(p.data)-len(file)))...)
	copy(file[p.at:], p.data)
	return file
}

// patchedInPart returns the medium after a power cut. Each sector that was written is old, new or garbled, by itself.
func (n *inode) patchedInPart(random *rand.Rand) []byte {
	medium := bytes.Clone(n.stored)
	oneIn := []int{1, 2, 20, 1 << 30}[random.IntN(4)] // sectors fail to arrive
	for _, p := range n.patches {
		end := p.at + len(p.data)
		for sector := p.at - p.at%sectorSize; sector < end; sector += sectorSize {
			if from := max(sector, p.at); random.IntN(oneIn) > 0 {
				medium = patch{from, p.data[from-p.at : min(sector+sectorSize, end)-p.at]}.onto(medium)
			} else if random.IntN(2) == 0 {
				medium = patch{sector, bytes.Repeat([]byte{byte(random.Int())}, sectorSize)}.onto(medium)
			}
		}
	}
	return medium
}

// Edit implements disk.FS, for a file that has been synced.
func (d *Disk) Edit(name string) (f disk.Editable, err error) {
	err = d.onFile(Edit, name, func(*inode) { f = d.open(name) })
	return f, err
}

func (h *handle) ReadAt(b []byte, at int64) (n int, err error) {
	refusal := h.do(ReadFile, 0, func(error) { n, err = bytes.NewReader(h.file.cached).ReadAt(b, at) })
	if refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (h *handle) WriteAt(b []byte, at int64) (n int, err error) {
	err = h.do(Write, len(b), func(refusal error) {
		n = written(len(b), refusal)
		p := patch{int(at), bytes.Clone(b[:n])}
		h.file.cached, h.file.patches = p.onto(h.file.cached), append(h.file.patches, p)
	})
	return n, err
}

func written(size int, refusal error) int {
	if refusal == nil {
		return size
	}
	short, _ := errors.AsType[ShortWrite](refusal)
	return min(int(short), size)
}

func (*handle) Alone() bool { return true }
