package slashing

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Layout: The uses of leaves (`data/leaves.log`)
//
// The line `splitkey leaves v1` and a line feed. Each record is the leanXMSS key (40), the leaf (4), the message (40), the
// randomizer (20) and a CRC-32C (4). A reader skips a damaged record. An attestation has none, since the low watermark
// refuses its whole epoch.

// A start gives up every leaf that an earlier process may have used, so what the file of uses holds counts only if
// every clock is wrong.
const (
	// LeafFile is the name of that file, in the store's folder. There is none until a lane's leaf is used.
	LeafFile     = "leaves.log"
	leafLogStart = "splitkey leaves v1\n"
	useSize      = 108
)

// leafLog holds what each leaf of a leanXMSS key was used for, whichever generation used it.
type leafLog struct {
	fs disk.FS

	memory sync.Mutex                    // never held during I/O
	uses   map[xmss.PublicKey][]notedUse // by leaf
	staged []notedUse

	writer   sync.Mutex // taken before memory
	file     disk.File  // nil unless all in the file is known to be durable
	appended int        // records since the file was written whole
	failed   bool       // a use is neither staged nor durable
}

type notedUse struct {
	xmss.Use
	durable bool // it belongs in the file
}

func byLeaf(u notedUse, leaf uint32) int { return cmp.Compare(u.Leaf, leaf) }

func (l *leafLog) load(fs disk.FS) error {
	l.fs, l.uses = fs, map[xmss.PublicKey][]notedUse{}
	data, err := fs.ReadFile(LeafFile)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("reading the uses of leaves: %w", err)
	}
	for b := range slices.Chunk(data[min(len(leafLogStart), len(data)):], useSize) {
		if len(b) == useSize && endsInChecksum(b) {
			l.insert(notedUse{xmss.Use{
				Key: xmss.PublicKey(b), Leaf: order.Uint32(b[40:]), Message: xmss.Message(b[44:]), Randomizer: xmss.Value(b[84:]),
			}, true})
		}
	}
	return nil
}

func appendUses(b []byte, uses []notedUse) []byte {
	for _, u := range uses {
		if !u.durable {
			continue
		}
		start := len(b)
		b = order.AppendUint32(append(b, u.Key[:]...), u.Leaf)
		b = appendChecksum(append(append(b, u.Message[:]...), u.Randomizer[:]...), start)
	}
	return b
}

// isForgotten reports whether a leaf lies so far under a used one that it can no longer be allowed.
func isForgotten(layout txmss.Layout, leaf, highest uint32) bool {
	return highest > leaf+(txmss.LanePeriods+1)*layout.PeriodLeaves()
}

// find returns what a leaf was used for. A leaf whose use may have been dropped counts as used, for the zero use.
func (l *leafLog) find(key *cluster.IzarKey, leaf uint32) (_ xmss.Use, used bool) {
	l.memory.Lock()
	defer l.memory.Unlock()
	uses := l.uses[key.Key]
	if at, found := slices.BinarySearchFunc(uses, leaf, byLeaf); found {
		return uses[at].Use, true
	}
	return xmss.Use{}, len(uses) > 0 && isForgotten(key.Layout, leaf, uses[len(uses)-1].Leaf)
}

// note adds a use in memory and, if it is to be durable, stages it for the next commit.
func (l *leafLog) note(layout txmss.Layout, u xmss.Use, durable bool) {
	l.memory.Lock()
	defer l.memory.Unlock()
	l.uses[u.Key] = slices.DeleteFunc(l.uses[u.Key], func(old notedUse) bool { return isForgotten(layout, old.Leaf, u.Leaf) })
	l.insert(notedUse{u, durable})
	if durable {
		l.staged = append(l.staged, notedUse{u, durable})
	}
}

func (l *leafLog) insert(u notedUse) {
	at, _ := slices.BinarySearchFunc(l.uses[u.Key], u.Leaf, byLeaf)
	l.uses[u.Key] = slices.Insert(l.uses[u.Key], at, u)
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
		records = appendUses(records, l.uses[key])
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
