package slashing

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
)

// The file of uses is a line of text, and then records of one size. Numbers are big-endian.
//
//	record: the leanXMSS key (40), the leaf (4), the message (40), the randomizer (20), CRC-32C (4)
//
// A torn or damaged record is skipped. A start gives up every leaf that an earlier process may have used, so what the
// file holds counts only if every clock is wrong.
const (
	// LeafFile is the name of that file, in the store's folder. There is none until a lane's leaf is used.
	LeafFile     = "leaves.log"
	leafLogStart = "splitkey leaves v1\n"
	useSize      = 108

	// keptLeaves is how far under a key's highest used leaf its uses are kept. No lower leaf is allowed.
	keptLeaves = (txmss.LanePeriods + 1) * txmss.PeriodLeaves
)

// leafLog holds what each leaf of a leanXMSS key was used for, whichever generation used it.
type leafLog struct {
	fs disk.FS

	memory sync.Mutex // never held during I/O
	uses   map[xmss.PublicKey][]xmss.Use
	staged []xmss.Use

	writer   sync.Mutex // taken before memory
	file     disk.File  // nil unless all in the file is known to be durable
	appended int        // records since the file was written whole
	failed   bool       // a use is neither staged nor durable
}

func (l *leafLog) load(fs disk.FS) error {
	l.fs, l.uses = fs, map[xmss.PublicKey][]xmss.Use{}
	data, err := fs.ReadFile(LeafFile)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("reading the uses of leaves: %w", err)
	}
	for b := range slices.Chunk(data[min(len(leafLogStart), len(data)):], useSize) {
		if len(b) == useSize && endsInChecksum(b) {
			l.note(xmss.Use{
				Key: xmss.PublicKey(b), Leaf: order.Uint32(b[40:]), Message: xmss.Message(b[44:]), Randomizer: xmss.Value(b[84:]),
			}, false)
		}
	}
	return nil
}

func appendUses(b []byte, uses []xmss.Use) []byte {
	for _, u := range uses {
		start := len(b)
		b = order.AppendUint32(append(b, u.Key[:]...), u.Leaf)
		b = appendChecksum(append(append(b, u.Message[:]...), u.Randomizer[:]...), start)
	}
	return b
}

// find returns what a leaf was used for. A leaf whose use may have been dropped counts as used, for the zero use.
func (l *leafLog) find(key xmss.PublicKey, leaf uint32) (use xmss.Use, used bool) {
	l.memory.Lock()
	defer l.memory.Unlock()
	for _, u := range l.uses[key] {
		if u.Leaf == leaf {
			use = u
		}
		used = used || u.Leaf == leaf || u.Leaf > leaf+keptLeaves
	}
	return use, used
}

// note adds a use in memory and, if it is to be durable, stages it for the next commit.
func (l *leafLog) note(u xmss.Use, durable bool) {
	l.memory.Lock()
	defer l.memory.Unlock()
	kept := slices.DeleteFunc(l.uses[u.Key], func(old xmss.Use) bool { return u.Leaf > old.Leaf+keptLeaves })
	l.uses[u.Key] = append(kept, u)
	if durable {
		l.staged = append(l.staged, u)
	}
}

// commit returns nil only when every staged use is durable. After a failure it writes a fresh file, as the Store does.
func (l *leafLog) commit() error {
	l.writer.Lock()
	defer l.writer.Unlock()
	records, whole := l.unwritten()
	var err error
	switch {
	case len(records) == 0:
	case whole:
		err = l.rewrite(records)
	default:
		l.appended += len(records) / useSize
		err = disk.WriteSynced(l.file, records)
	}
	if l.failed = err != nil; l.failed {
		return fmt.Errorf("writing the uses of leaves: %w", errors.Join(err, l.closeFile()))
	}
	return nil
}

func (l *leafLog) unwritten() (records []byte, whole bool) {
	l.memory.Lock()
	defer l.memory.Unlock()
	staged := l.staged
	l.staged = nil
	if !l.failed && (len(staged) == 0 || l.file != nil && l.appended < spareEntries) {
		return appendUses(nil, staged), false
	}
	for _, key := range slices.SortedFunc(maps.Keys(l.uses), func(a, b xmss.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		ofLanes := slices.DeleteFunc(slices.Clone(l.uses[key]), func(u xmss.Use) bool { return !txmss.IsLaneLeaf(u.Leaf) })
		records = appendUses(records, ofLanes)
	}
	return records, true
}

func (l *leafLog) rewrite(records []byte) error {
	if err := errors.Join(l.closeFile(), disk.Replace(l.fs, LeafFile, append([]byte(leafLogStart), records...))); err != nil {
		return err
	}
	file, err := l.fs.Append(LeafFile)
	if err == nil {
		l.file, l.appended = file, 0
	}
	return err
}

func (l *leafLog) closeFile() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (l *leafLog) close() error {
	l.writer.Lock()
	defer l.writer.Unlock()
	return l.closeFile()
}
