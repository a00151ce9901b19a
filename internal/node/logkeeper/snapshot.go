package logkeeper

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Nothing in a snapshot can be checked against the chain, and a false one could hide a stop. A verdict on a proof is
// alike. So we sign both with our identity, and take neither from the files of another operator or of the pool.

const (
	// snapshotEvery is how many bytes of records a start may have to fold, unless the snapshot is larger.
	// That fold verifies no proof again.
	snapshotEvery = 64 << 10
	// mostOfOthers is how many validators that do not concern us may stay in memory.
	mostOfOthers = 4096
	// shelveEvery is how many bytes of records are folded between two looks at that. They name about as many.
	shelveEvery = 256 << 10
)

// FoldFormat is that of the statement that we sign.
var FoldFormat = codec.Define[ownFold]("own fold", 1) // signed by an operator, for its own files

type ownFold struct {
	Lane anchor.Lane `codec:"1,lane"` // the one that was folded
	// Proved is the word after a record whose proof holds. It is zero for a snapshot.
	Proved   anchor.Word     `codec:"2,proved_word"`
	Snapshot manifest.Digest `codec:"3,snapshot_hash"` // the SHA-256 of a `pool state`, or zero
	Pages    pagesName       `codec:"4,pages_name"`    // the first bytes of the file of pages that this state needs, or zero
}

func (f ownFold) digest() manifest.Digest { return manifest.Hash(FoldFormat, f) }

// pagesName is random, and begins a file of pages.
type pagesName [16]byte

// pageFile is the storage of a shelf. States read from it for as long as they live, even once another file has its path.
// So only the garbage collector closes it.
type pageFile struct {
	*os.File // nil until the first page
	path     string
	name     pagesName
	end      int64
}

// Append implements poolstate.Storage. The first page takes the path from any earlier file.
func (f *pageFile) Append(page []byte) (at int64, err error) {
	if f.File == nil {
		if err := os.Remove(f.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, err
		}
		if f.File, err = os.OpenFile(f.path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return 0, err
		}
		_, _ = rand.Read(f.name[:]) // never fails
	}
	if at = f.end; at == 0 {
		at, page = int64(len(f.name)), slices.Concat(f.name[:], page)
	}
	if _, err := f.WriteAt(page, f.end); err != nil {
		return 0, err
	}
	f.end += int64(len(page))
	return at, nil
}

func (a *archive) usePages(pages *pageFile) {
	a.pages, a.shelf = pages, &poolstate.Shelf{Owner: a.self, Storage: pages}
}

// beginPages has further pages go to a new file.
func (a *archive) beginPages() { a.usePages(&pageFile{path: a.pages.path}) }

// openPages takes up the file of pages, if there is one.
func (a *archive) openPages() {
	a.beginPages()
	mode := os.O_RDWR
	if a.identity == nil {
		mode = os.O_RDONLY
	}
	file, err := os.OpenFile(a.pages.path, mode|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return
	}
	pages := &pageFile{File: file, path: a.pages.path}
	if _, err = io.ReadFull(file, pages.name[:]); err == nil {
		pages.end, err = file.Seek(0, io.SeekEnd)
	}
	if err == nil {
		a.usePages(pages)
	}
}

// shelve follows the fold of each record. After a failure the validators stay in memory, and the next snapshot reports it.
func (a *archive) shelve(state *poolstate.State, record lane.Record) {
	if a.unshelved += len(record.Body); a.unshelved >= shelveEvery && a.identity != nil {
		a.unshelved = 0
		_ = state.Shelve(a.shelf, mostOfOthers)
	}
}

func (a *archive) statementOn(state *poolstate.State, snapshot []byte) manifest.Digest {
	statement := ownFold{Lane: state.Lane.ID, Snapshot: sha256.Sum256(snapshot)}
	if _, shelved := state.Footprint(); shelved > 0 {
		statement.Pages = a.pages.name
	}
	return statement.digest()
}

// restore returns our snapshot if a list leads to it, and else the first state.
func (a *archive) restore(first *poolstate.State, list lane.List) *poolstate.State {
	isListed := func(state *poolstate.State) bool { return list.Has(anchor.Tip{Word: state.Word, Count: state.Records}) }
	if folded := a.folded; folded != nil {
		if a.folded = nil; folded.Damaged() {
			a.beginPages()
			return first
		}
		if state := folded.Rebased(first); state != nil && isListed(state) {
			return state
		}
	}
	a.openPages()
	data, _ := a.snapshot.read(0) // without one, all is folded again
	var signature manifest.Signature
	data = data[copy(signature[:], data):]
	state, err := poolstate.RestoreBeside(a.shelf, *first.Definition, first.Genesis(), data)
	if err != nil || !a.self.Signed(a.statementOn(state, data), signature) || !isListed(state) {
		a.beginPages()
		return first
	}
	a.snapshotBytes = int64(len(data))
	return state
}

// saveSnapshot also begins a new file of pages, once most of ours is outdated.
func (a *archive) saveSnapshot(state *poolstate.State) error {
	const slack = 4 << 20
	if _, shelved := state.Footprint(); a.pages.end > 2*shelved+slack {
		a.beginPages()
	}
	if err := state.Shelve(a.shelf, mostOfOthers); err != nil {
		return err
	}
	if a.pages.File != nil {
		if err := a.pages.Sync(); err != nil {
			return err
		}
	}
	snapshot := state.SnapshotBeside(a.shelf)
	signature := manifest.Sign(a.identity, a.statementOn(state, snapshot))
	if err := a.snapshot.save(append(signature[:], snapshot...)); err != nil {
		return err
	}
	a.snapshotAt, a.snapshotBytes = a.end, int64(len(snapshot))
	return nil
}
