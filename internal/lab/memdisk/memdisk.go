// Package memdisk is a disk.FS in memory that knows what would survive a power cut, and can
// fail or delay any operation. It is deterministic: its only randomness is the caller's.
package memdisk

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// Kind is a kind of operation.
type Kind string

// The operations, named after the methods of disk.FS and disk.File.
const (
	ReadFile Kind = "read"
	Create   Kind = "create"
	Append   Kind = "append"
	Edit     Kind = "edit"
	Rename   Kind = "rename"
	Remove   Kind = "remove"
	SyncDir  Kind = "syncdir"
	Write    Kind = "write"
	Sync     Kind = "sync"
	Close    Kind = "close"
)

// Op is an operation that is about to happen.
type Op struct {
	Kind Kind
	Name string // as the file was opened; the old name for Rename; empty for SyncDir
	Size int    // for Write
}

// Hook runs before each operation, and may block or call the Disk. If it returns an error the
// operation fails and has no effect, except that a Sync then loses the unsynced data, as on
// Linux: it can still be read, but no later Sync writes it. See also ShortWrite.
type Hook func(Op) error

// ShortWrite is an error with which a Hook lets a Write store this many bytes before it fails.
type ShortWrite int

func (ShortWrite) Error() string { return "no space left on device" }

// Disk is one folder. It is safe for concurrent use.
type Disk struct {
	mu      sync.Mutex
	hook    Hook
	names   folder   // as programs see it
	durable folder   // as of the last SyncDir
	pending []change // what leads from durable to names
	boots   int      // power cuts so far
}

var _ disk.FS = (*Disk)(nil)

type folder map[string]*inode

// change moves a file between names. A creation has no from, and a removal no to.
type change struct {
	from, to string
	file     *inode
}

func (f folder) apply(c change) {
	if f[c.from] == c.file {
		delete(f, c.from)
	}
	if c.to != "" {
		f[c.to] = c.file
	}
}

// New returns an empty disk.
func New() *Disk { return &Disk{names: folder{}, durable: folder{}} }

// SetHook replaces the hook; nil removes it.
func (d *Disk) SetHook(hook Hook) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hook = hook
}

// Names lists the files, sorted.
func (d *Disk) Names() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.names))
}

// Clone returns an independent copy with no hook, in which the same things are unsynced.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	copies := map[*inode]*inode{}
	copyOf := func(n *inode) *inode {
		if copies[n] == nil {
			copies[n] = &inode{bytes.Clone(n.cached), bytes.Clone(n.stored), n.clean, n.emptied, slices.Clone(n.patches)}
		}
		return copies[n]
	}
	clone := New()
	for name, n := range d.durable {
		clone.durable[name], clone.names[name] = copyOf(n), copyOf(n)
	}
	for _, c := range d.pending {
		clone.record(change{c.from, c.to, copyOf(c.file)})
	}
	return clone
}

// Durable returns a new disk with only what is sure to survive a power cut.
func (d *Disk) Durable() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	image := New()
	for name, n := range d.durable {
		image.durable[name] = settled(n.stored)
	}
	image.names = maps.Clone(image.durable)
	return image
}

// PowerCut keeps what is durable, and a random part of the rest: each unsynced change of a name
// happens or not, and unsynced data is kept, lost or torn. Files that were open stop working.
func (d *Disk) PowerCut(random *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.pending {
		if random.IntN(2) == 0 {
			d.durable.apply(c)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.durable)) {
		d.durable[name] = settled(d.durable[name].afterPowerCut(random))
	}
	d.names, d.pending = maps.Clone(d.durable), nil
	d.boots++
}

// Corrupt changes one random byte of a file, durably. It reports whether there was a byte to change.
func (d *Disk) Corrupt(name string, random *rand.Rand) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	n := d.names[name]
	if n == nil || len(n.cached) == 0 {
		return false
	}
	at, mask := random.IntN(len(n.cached)), byte(1+random.IntN(255))
	n.cached[at] ^= mask
	if at < len(n.stored) {
		n.stored[at] ^= mask
	}
	return true
}

// ReadFile implements disk.FS.
func (d *Disk) ReadFile(name string) (data []byte, err error) {
	err = d.onFile(ReadFile, name, func(n *inode) { data = bytes.Clone(n.cached) })
	return data, err
}

// Open implements disk.FS. It counts as one ReadFile.
func (d *Disk) Open(name string) (disk.Readable, error) {
	data, err := d.ReadFile(name)
	if err != nil {
		return nil, err
	}
	return disk.ReadableOf(data), nil
}

// Exposed implements disk.FS.
func (*Disk) Exposed(string) bool { return false }

// Create implements disk.FS.
func (d *Disk) Create(name string) (f disk.File, err error) {
	err = d.do(Op{Kind: Create, Name: name}, func(refusal error) error {
		if refusal != nil {
			return refusal
		}
		if d.names[name] == nil {
			d.record(change{to: name, file: &inode{}})
		}
		d.names[name].empty()
		f = d.open(name)
		return nil
	})
	return f, err
}

// Append implements disk.FS.
func (d *Disk) Append(name string) (f disk.File, err error) {
	err = d.onFile(Append, name, func(*inode) { f = d.open(name) })
	return f, err
}

// Rename implements disk.FS.
func (d *Disk) Rename(from, to string) error {
	return d.onFile(Rename, from, func(n *inode) { d.record(change{from, to, n}) })
}

// Remove implements disk.FS.
func (d *Disk) Remove(name string) error {
	return d.onFile(Remove, name, func(n *inode) { d.record(change{from: name, file: n}) })
}

// SyncDir implements disk.FS.
func (d *Disk) SyncDir() error {
	return d.do(Op{Kind: SyncDir}, func(refusal error) error {
		if refusal == nil {
			d.durable, d.pending = maps.Clone(d.names), nil
		}
		return refusal
	})
}

func (d *Disk) record(c change) {
	d.names.apply(c)
	d.pending = append(d.pending, c)
}

// do asks the hook without the lock, and then gives its answer to act, under the lock.
func (d *Disk) do(op Op, act func(refusal error) error) error {
	d.mu.Lock()
	hook := d.hook
	d.mu.Unlock()
	var refusal error
	if hook != nil {
		refusal = hook(op)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := act(refusal); err != nil {
		return &fs.PathError{Op: string(op.Kind), Path: op.Name, Err: err}
	}
	return nil
}

func (d *Disk) onFile(kind Kind, name string, act func(*inode)) error {
	return d.do(Op{Kind: kind, Name: name}, func(refusal error) error {
		if refusal != nil {
			return refusal
		}
		if d.names[name] == nil {
			return fs.ErrNotExist
		}
		act(d.names[name])
		return nil
	})
}

type handle struct {
	disk   *Disk
	name   string
	file   *inode
	boot   int
	closed bool
}

func (d *Disk) open(name string) *handle {
	return &handle{disk: d, name: name, file: d.names[name], boot: d.boots}
}

func (h *handle) do(kind Kind, size int, act func(refusal error)) error {
	return h.disk.do(Op{kind, h.name, size}, func(refusal error) error {
		if h.closed || h.boot != h.disk.boots {
			return fs.ErrClosed
		}
		act(refusal)
		return refusal
	})
}

func (h *handle) Write(b []byte) (n int, err error) {
	err = h.do(Write, len(b), func(refusal error) {
		n = written(len(b), refusal)
		h.file.cached = append(h.file.cached, b[:n]...)
	})
	return n, err
}

func (h *handle) Sync() error {
	return h.do(Sync, 0, func(refusal error) { h.file.sync(refusal == nil) })
}

func (h *handle) Close() error { return h.do(Close, 0, func(error) { h.closed = true }) }
