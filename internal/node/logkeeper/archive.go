package logkeeper

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"sync"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// The formats of a pool's files.
var (
	RecordFormat = codec.Define[storedRecord]("stored record", 1) // in an operator's `pools/ID.records`
	MarkFormat   = codec.Define[finalMark]("final reading", 1)    // an operator's `pools/ID.final`
)

type storedRecord struct {
	Lane   anchor.Lane `codec:"1,lane"`   // whose record it is
	Record lane.Record `codec:"2,record"` // as the chain has it, but with no body if an earlier record has the same
	// Proved is our signature on an ownFold, if we have verified the proof of its switches after just the records before it.
	Proved *manifest.Signature `codec:"3,proved"`
}

// finalMark says that a lane had just these records as of a finalised block.
type finalMark struct {
	Lane anchor.Lane `codec:"1,lane"`       // the one that was read
	Tip  anchor.Tip  `codec:"2,tip"`        // safety: the lane had just these records as of a finalised block
	Time uint64      `codec:"3,block_time"` // that block's
}

// archive is one pool's files, and the bodies that are in none. All of it can be fetched again. So a failed save stops
// nothing, and is tried again with the next one.
//
// Any goroutine may call body and size. Only the pool's own calls the rest.
type archive struct {
	records, mark, snapshot      frameFile
	oldLog, oldNotes, oldDropped frameFile

	self     manifest.Key
	identity ed25519.PrivateKey // nil if the files are only read

	pages     *pageFile
	shelf     *poolstate.Shelf
	unshelved int // bytes of records

	saved         int // records
	savedMark     finalMark
	snapshotAt    int64 // where the file of records ended when the snapshot was made
	snapshotBytes int64
	proved        map[anchor.Word]bool // the records not yet saved whose proofs hold, by the word after each
	folded        *poolstate.State     // if set, the next load tries it before the snapshot

	mu      sync.Mutex
	end     int64               // of the last saved record
	offsets map[duty.Root]int64 // of the saved bodies, by hash
	loose   map[duty.Root][]byte
	framing int64 // the framingOf all records that are not saved yet
	damaged bool  // a saved body could not be read
}

func newArchive(folder string, pool manifest.Digest, self manifest.Key, identity ed25519.PrivateKey) *archive {
	file := func(suffix string) frameFile {
		return frameFile(filepath.Join(folder, fmt.Sprintf("%x.%s", pool[:], suffix)))
	}
	a := &archive{
		self: self, identity: identity,
		records: file("records"), mark: file("final"), snapshot: file("state"),
		oldLog: file("log"), oldNotes: file("notes"), oldDropped: file("dropped"),
		offsets: map[duty.Root]int64{}, loose: map[duty.Root][]byte{}, proved: map[anchor.Word]bool{},
	}
	a.usePages(&pageFile{path: string(file("pages"))})
	return a
}

// load returns the saved records from a lane's first state on, up to any damage. The error says why it has not all.
func (a *archive) load(first *poolstate.State) (copied, error) {
	a.reset()
	a.mu.Lock()
	defer a.mu.Unlock()
	var headers []anchor.Header
	var ends []int64
	unread := a.records.scan(0, func(item []byte, next int64) bool {
		stored, err := RecordFormat.Decode(item)
		if err != nil || stored.Lane != first.Lane.ID {
			return false
		}
		h := stored.Record.Header
		if _, isKnown := a.offsets[h.BodyHash]; !isKnown && len(stored.Record.Body) == int(h.Size) { // whoever uses a body checks its hash
			a.offsets[h.BodyHash] = a.end
		}
		headers, ends, a.end = append(headers, stored.Record.Header), append(ends, next), next
		return true
	})
	list := lane.List{}.Append(headers...)
	state := a.restore(first, list)
	ends = append([]int64{0}, ends...)
	a.snapshotAt = ends[state.Records]
	var unfolded error
	for state.Records < uint64(list.Len()) && unfolded == nil {
		state, unfolded = a.foldSaved(state, ends[state.Records])
	}
	a.saved, a.end = int(state.Records), ends[state.Records]
	maps.DeleteFunc(a.offsets, func(_ duty.Root, at int64) bool { return at >= a.end })
	return copied{list.Prefix(a.saved), state}, errors.Join(unread, unfolded)
}

// foldSaved folds the record at an offset. With an error it returns the state that it was given.
func (a *archive) foldSaved(state *poolstate.State, at int64) (*poolstate.State, error) {
	stored, err := a.read(at)
	if err != nil {
		return state, err
	}
	if first, isSaved := a.offsets[stored.Record.Header.BodyHash]; isSaved && first < at && state.Wants(stored.Record.Header) {
		original, err := a.read(first)
		if err != nil {
			return state, err
		}
		stored.Record.Body = original.Record.Body
	}
	next, _, err := state.ApplyWith(stored.Record, func(verify func() bool) bool {
		verdict := ownFold{Lane: stored.Lane, Proved: state.Word.Next(stored.Record.Header)}
		return stored.Proved != nil && a.self.Signed(verdict.digest(), *stored.Proved) || verify()
	})
	if err != nil {
		return state, fmt.Errorf("record %d: %w", state.Records+1, err)
	}
	a.shelve(next, stored.Record)
	return next, nil
}

// reset has the next save begin the files anew.
func (a *archive) reset() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.saved, a.savedMark, a.snapshotAt, a.snapshotBytes, a.end, a.damaged = 0, finalMark{}, 0, 0, 0, false
	clear(a.offsets)
}

func (a *archive) markDamaged() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.damaged = true
}

// loadMark returns the saved final reading, if the records are all that it names.
func (a *archive) loadMark(final copied) (_ finalMark, found bool) {
	data, _ := a.mark.read(0) // without one, the node is asked
	mark, err := MarkFormat.Decode(data)
	if err != nil || mark.Lane != final.state.Lane.ID || !final.list.Has(mark.Tip) {
		return finalMark{}, false
	}
	a.savedMark = *mark
	return *mark, true
}

func (a *archive) read(at int64) (storedRecord, error) {
	item, err := a.records.read(at)
	if err != nil {
		return storedRecord{}, err
	}
	stored, err := RecordFormat.Decode(item)
	if err != nil {
		return storedRecord{}, errDamaged
	}
	return *stored, nil
}

var errNoBody = errors.New("we lack that record's body")

// body returns the body with a hash.
func (a *archive) body(hash duty.Root) ([]byte, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if body, isLoose := a.loose[hash]; isLoose {
		return body, nil
	}
	at, isSaved := a.offsets[hash]
	if !isSaved {
		return nil, errNoBody
	}
	stored, err := a.read(at)
	if err == nil && stored.Record.Header.BodyHash != hash {
		err = errDamaged
	}
	a.damaged = a.damaged || errors.Is(err, errDamaged)
	return stored.Record.Body, err
}

// unsavedBody returns the body with a hash if we have it only in memory, or else nil.
func (a *archive) unsavedBody(hash duty.Root) []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, isSaved := a.offsets[hash]; isSaved {
		return nil
	}
	return a.loose[hash]
}

// hold keeps a body in memory until its record is saved, or has left the chain.
func (a *archive) hold(record lane.Record) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, isSaved := a.offsets[record.Header.BodyHash]; record.Body != nil && (!isSaved || a.damaged) {
		a.loose[record.Header.BodyHash] = record.Body
	}
}

// add takes a record that the head has just got.
func (a *archive) add(step poolstate.Step) {
	if step.Proved {
		a.proved[step.After.Word] = true
	}
	a.hold(step.Record)
	a.reserve(step.Record.Header)
	a.shelve(step.After, step.Record)
}

// framingOf bounds what a record takes in the file beside its body.
func framingOf(h anchor.Header) int64 {
	const fixedFields = 256
	return int64(fixedFields + len(h.Seal))
}

// reserve counts a record until it is saved, or has left the chain.
func (a *archive) reserve(h anchor.Header) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.framing += framingOf(h)
}

// size bounds the bytes of the records, saved or not.
func (a *archive) size() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	size := a.end + a.framing
	for _, body := range a.loose {
		size += int64(len(body))
	}
	return size
}

// save brings the files up to date with the final records. It fails with errDamaged if they must be loaded again.
func (a *archive) save(r *readings) error {
	defer a.dropLoose(r.head.list)
	if err := a.saveRecords(r.final); err != nil {
		return err
	}
	if r.isFinal && r.mark != a.savedMark {
		if err := a.mark.save(MarkFormat.Encode(&r.mark)); err != nil {
			return err
		}
		a.savedMark = r.mark
	}
	if a.end-a.snapshotAt >= max(snapshotEvery, a.snapshotBytes) && a.identity != nil {
		return a.saveSnapshot(r.final.state)
	}
	return nil
}

func (a *archive) saveRecords(final copied) error {
	a.mu.Lock()
	damaged := a.damaged
	a.mu.Unlock()
	if damaged {
		return errDamaged
	}
	var frames []byte
	offsets := map[duty.Root]int64{}
	for i := a.saved; i < final.list.Len(); i++ {
		record := lane.Record{Header: final.list.Header(i)}
		// Anybody can repeat a body, so only its first record has it. A stranger's own was never fetched.
		hash := record.Header.BodyHash
		if _, isRepeat := offsets[hash]; !isRepeat {
			if record.Body = a.unsavedBody(hash); record.Body != nil {
				offsets[hash] = a.end + int64(len(frames))
			}
		}
		stored := storedRecord{Lane: final.state.Lane.ID, Record: record}
		if word := final.list.TipAt(i + 1).Word; a.proved[word] && a.identity != nil {
			stored.Proved = new(manifest.Sign(a.identity, ownFold{Lane: stored.Lane, Proved: word}.digest()))
		}
		frames = appendFrame(frames, RecordFormat.Encode(&stored))
	}
	if len(frames) == 0 {
		return nil
	}
	if err := a.records.writeAt(a.end, frames); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.Copy(a.offsets, offsets)
	a.saved, a.end = final.list.Len(), a.end+int64(len(frames))
	return nil
}

// dropLoose keeps only the bodies and verdicts of a list's records that are not saved.
func (a *archive) dropLoose(list lane.List) {
	a.mu.Lock()
	defer a.mu.Unlock()
	kept, proved := map[duty.Root][]byte{}, map[anchor.Word]bool{}
	a.framing = 0
	for i := a.saved; i < list.Len(); i++ {
		a.framing += framingOf(list.Header(i))
		if word := list.TipAt(i + 1).Word; a.proved[word] {
			proved[word] = true
		}
		if body, isLoose := a.loose[list.Header(i).BodyHash]; isLoose {
			kept[list.Header(i).BodyHash] = body
		}
	}
	a.loose, a.proved = kept, proved
}
