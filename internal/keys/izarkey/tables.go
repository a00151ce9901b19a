package izarkey

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Layout: A leanXMSS key's files
//
// A leanXMSS key's files lie in `izar/`, and are public. `KEY.table` has, for each leaf, a salt (32) and 80 chains of 4
// values (20 each), all but each chain's last under a mask. `KEY.tree` can be computed again. It has the key's tree by
// levels from the leaves up, with at least two nodes (20 each) in each of 32 levels, and then a root (40) of the VRF tree
// for each 1,024 slots. `KEY.sums` can be computed again too, and has a CRC-32 (4) of each leaf's part of the table.
// The empty file `KEY.suspect` asks for the table to be checked.

// Dir is the name of the tables' folder, in an operator's.
const Dir = "izar"

// Tables is the path of a folder with the public files of each key. With no copy of its table, a key is lost.
type Tables string

// TablesIn returns the tables of an operator's folder.
func TablesIn(operatorDir string) Tables { return Tables(filepath.Join(operatorDir, Dir)) }

// TablePath returns where a key's table lies.
func (t Tables) TablePath(key xmss.PublicKey) string { return t.path(key, "table") }

func (t Tables) path(key xmss.PublicKey, extension string) string {
	return filepath.Join(string(t), fmt.Sprintf("%x.%s", key[:], extension))
}

// diskReserve stays free, since an operator whose slashing store cannot grow signs nothing.
const diskReserve = 1 << 30

// CheckRoom fails unless the disk can spare so many bytes for tables.
func (t Tables) CheckRoom(size int64) error {
	var stats unix.Statfs_t
	if err := unix.Statfs(filepath.Dir(string(t)), &stats); err != nil {
		return err
	}
	if free, needed := float64(stats.Bavail)*float64(stats.Bsize), float64(size+diskReserve); free < needed {
		return fmt.Errorf("our disk has %.1f GB free, and needs %.1f", free/1e9, needed/1e9)
	}
	return nil
}

// FetchPath returns where a table that is fetched lies until it is installed.
func (t Tables) FetchPath(key xmss.PublicKey) string { return t.path(key, "table.fetched") }

// Scan reads a whole table, and returns the key's tree and the table's hash.
func Scan(path string, parameter xmss.Value, leaves uint32) (*xmss.Tree, manifest.Digest, error) {
	return scan(path, parameter, leaves, func([]byte) {})
}

func scan(path string, parameter xmss.Value, leaves uint32, visit func(entry []byte)) (*xmss.Tree, manifest.Digest, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, manifest.Digest{}, err
	}
	defer f.Close() //nolint:errcheck // nothing was written
	sum := sha256.New()
	table := io.TeeReader(bufio.NewReaderSize(f, 1<<20), sum)
	var hashes []xmss.Value
	var encoded [txmss.EntrySize]byte
	for leaf := range leaves {
		if _, err := io.ReadFull(table, encoded[:]); err != nil {
			return nil, manifest.Digest{}, fmt.Errorf("%s: leaf %d of %d: %w", path, leaf, leaves, err)
		}
		visit(encoded[:])
		hashes = append(hashes, txmss.ParseEntry(&encoded).Masked.Hash(parameter, leaf))
	}
	if _, err := io.Copy(io.Discard, table); err != nil { // bytes past the last leaf spoil the hash
		return nil, manifest.Digest{}, err
	}
	tree, err := xmss.NewTree(parameter, hashes)
	return tree, manifest.Digest(sum.Sum(nil)), err
}

// Install checks the table at a path against a holding's certificate, and moves it into the folder, durably.
// The path must be on the same file system. reveals may be nil, and is then computed from the seed.
func (t Tables) Install(h *Holding, path string, reveals *vrf.Tree) error {
	c := &h.Certificate
	tree, sums, err := c.scan(path)
	if err != nil {
		return err
	}
	if reveals == nil {
		reveals, err = vrf.New(h.VRFSeed, c.VRFFrom, c.VRFSlots)
	} else {
		reveals, err = vrf.Restore(h.VRFSeed, c.VRFFrom, reveals.BatchRoots())
	}
	if err != nil {
		return err
	}
	if reveals.Root() != c.Charter.VRFRoot {
		return errors.New("the VRF seed does not give the charter's root")
	}
	nodes := tree.AppendNodes(nil)
	for _, root := range reveals.BatchRoots() {
		nodes = append(nodes, root[:]...)
	}
	if err := syncFile(path); err != nil {
		return err
	}
	if _, err := disk.OS(string(t)); err != nil {
		return err
	}
	if err := os.Rename(path, t.TablePath(c.Key)); err != nil {
		return err
	}
	if err := t.markSound(c.Key, sums); err != nil {
		return err
	}
	return disk.Save(t.path(c.Key, "tree"), nodes) // which syncs the folder, and so the table's name too
}

func syncFile(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Leaf reads what it takes to sign at a leaf, and to combine the partials.
func (t Tables) Leaf(c *Certificate, leaf uint32) (entry *txmss.Entry, path xmss.Path, err error) {
	err = t.read(c.Key, "tree", func(f *os.File) (err error) {
		path, err = xmss.ReadPath(f, c.Charter.Layout.Leaves, leaf)
		return err
	})
	if err != nil {
		return nil, path, err
	}
	var encoded [txmss.EntrySize]byte
	err = t.read(c.Key, "table", func(f *os.File) error {
		_, err := f.ReadAt(encoded[:], int64(leaf)*txmss.EntrySize)
		return err
	})
	if err == nil {
		err = t.checkEntry(c.Key, leaf, encoded[:])
	}
	return txmss.ParseEntry(&encoded), path, err
}

// Reveal returns the key's RANDAO reveal for a slot.
func (t Tables) Reveal(h *Holding, slot uint64) (*vrf.Proof, error) {
	c := &h.Certificate
	var roots []vrf.Node
	err := t.read(c.Key, "tree", func(f *os.File) error {
		if _, err := f.Seek(xmss.NodesSize(c.Charter.Layout.Leaves), io.SeekStart); err != nil {
			return err
		}
		rest, err := io.ReadAll(f)
		for root := range slices.Chunk(rest[:len(rest)-len(rest)%len(vrf.Node{})], len(vrf.Node{})) {
			roots = append(roots, vrf.Node(root))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	tree, err := vrf.Restore(h.VRFSeed, c.VRFFrom, roots)
	if err != nil || tree.Root() != c.Charter.VRFRoot {
		return nil, fmt.Errorf("%s is damaged", t.path(c.Key, "tree"))
	}
	return tree.Prove(slot)
}

func (t Tables) read(key xmss.PublicKey, extension string, from func(*os.File) error) error {
	f, err := os.Open(t.path(key, extension))
	if err != nil {
		return err
	}
	defer f.Close() //nolint:errcheck // nothing was written
	if err := from(f); err != nil {
		return fmt.Errorf("%s: %w", f.Name(), err)
	}
	return nil
}

// Has reports whether a key has its tree, and a table of the right length that is not suspect. It reads neither.
func (t Tables) Has(c *Certificate) bool {
	table, err := os.Stat(t.TablePath(c.Key))
	_, treeErr := os.Stat(t.path(c.Key, "tree"))
	return err == nil && treeErr == nil && !t.isSuspect(c.Key) && table.Size() == int64(c.Charter.Layout.Leaves)*txmss.EntrySize
}

// Mend reads a key's files whole, and writes its tree anew if that is damaged. It fails unless the table is sound.
func (t Tables) Mend(h *Holding) error {
	c := &h.Certificate
	tree, sums, err := c.scan(t.TablePath(c.Key))
	if errors.Is(err, ErrOtherTable) {
		return errors.Join(err, t.markSuspect(c.Key))
	} else if err != nil {
		return err
	}
	if err := t.markSound(c.Key, sums); err != nil {
		return err
	}
	stored, _ := os.ReadFile(t.path(c.Key, "tree")) // what cannot be read is written anew
	if _, err := t.Reveal(h, c.VRFFrom); err == nil && bytes.HasPrefix(stored, tree.AppendNodes(nil)) {
		return nil
	}
	return t.Install(h, t.TablePath(c.Key), nil)
}

// ErrOtherTable says that a file was read whole, and is damaged.
var ErrOtherTable = errors.New("it is not the table that the certificate names")

// scan returns the tree and the checksums of the table at a path, if that is the certified table.
func (c *Certificate) scan(path string) (_ *xmss.Tree, sums []byte, _ error) {
	tree, hash, err := scan(path, c.Key.Parameter(), c.Charter.Layout.Leaves, func(entry []byte) { sums = append(sums, sumOf(entry)...) })
	if err == nil && (hash != c.Table || tree.PublicKey() != c.Key) {
		return nil, nil, fmt.Errorf("%s: %w", path, ErrOtherTable)
	}
	return tree, sums, err
}

// Remove deletes a key's files.
func (t Tables) Remove(key xmss.PublicKey) (err error) {
	for _, extension := range []string{"table", "tree", "sums", "suspect", "table.fetched", "table.fetched.part"} {
		err = errors.Join(err, os.RemoveAll(t.path(key, extension)))
	}
	return err
}
