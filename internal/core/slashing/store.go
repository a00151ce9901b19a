package slashing

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A log is rewritten rather than grown past twice its validators plus this many entries.
const (
	mostGrowth   = 2
	spareEntries = 4096
)

// mostSpare is for how many entries the memory of a commit is kept. An epoch's plans would else be 270 bytes a seat of garbage.
const mostSpare = 1 << 15

// Owner says whose store it is.
type Owner struct {
	Network  duty.Root // the genesis validators root
	Identity [32]byte  // the operator's Ed25519 public key
}

// Store is the slashing store: it holds each validator's low watermark. It is safe for concurrent use.
type Store struct {
	fs        disk.FS
	owner     Owner
	asideName string
	leaves    leafLog

	memory      sync.Mutex // never held during I/O
	table       table
	staged      []entry
	spare       []entry // the last that were taken, whose memory staged takes in turn
	stamping    stamping
	ahead       map[tbls.PublicKey]entry // a key's last in the log or staged, which the table may lack: see ahead.go
	aheadFor    duty.Slot
	bindsInVain bool // as bindsUnsigned, of the records of earlier slots

	writer  sync.Mutex // taken before memory
	log     disk.File  // nil unless all in the file is known to be durable
	logged  int        // entries in the file
	encoded []byte     // the memory of the last write
	corrupt bool       // the corrupt file may still have the log's name
	closed  bool
	tidied  bool       // somebody calls Tidy
	stamped PlanDigest // the last that the stamper has taken
}

// Open reads the store in fs, or starts one. A corrupt store is set aside and counts as empty; one of
// another owner or version is refused. A disk that cannot be written is no error here, but in Commit.
func Open(fs disk.FS, owner Owner) (*Store, error) {
	s := &Store{fs: fs, owner: owner}
	var err error
	s.table, err = load(fs, owner.check)
	if s.corrupt = errors.Is(err, ErrCorrupt); s.corrupt {
		s.asideName, err = freeName(fs)
	}
	if err = errors.Join(err, s.leaves.load(fs)); err != nil {
		return nil, err
	}
	// What we read may be in the page cache alone, or end in a torn write, so the log starts out
	// untrusted. Rewriting it now spares the first duty the wait; if that fails, Commit tries again.
	_ = s.Commit()
	return s, nil
}

// Read returns the low watermarks in fs, whoever owns them, and changes nothing. A corrupt store gives ErrCorrupt.
func Read(fs disk.FS) (map[tbls.PublicKey]duty.Watermark, error) {
	t, err := load(fs, func(Owner) error { return nil })
	if err != nil {
		return nil, err
	}
	watermarks := make(map[tbls.PublicKey]duty.Watermark, len(t.entries))
	for _, e := range t.entries {
		watermarks[e.validator] = e.watermark
	}
	return watermarks, nil
}

func load(fs disk.FS, checkOwner func(Owner) error) (table, error) {
	log, err := fs.ReadFile(logName)
	if errors.Is(err, os.ErrNotExist) {
		return table{}, nil
	}
	if err != nil {
		return table{}, fmt.Errorf("reading the slashing store: %w", err)
	}
	owner, err := decodeOwner(log)
	if err != nil {
		return table{}, err
	}
	if err := checkOwner(owner); err != nil {
		return table{}, fmt.Errorf("%w: put this operator's own data folder back", err)
	}
	return decodeEntries(log)
}

// check returns why a store that names found as its owner is not ours.
func (o Owner) check(found Owner) error {
	if found.Network != o.Network {
		return fmt.Errorf("the slashing store is of another network (%v, not %v)", found.Network, o.Network)
	}
	if found.Identity != o.Identity {
		return fmt.Errorf("the slashing store is of another operator (%#x, not %#x)", found.Identity, o.Identity)
	}
	return nil
}

// freeName finds a name for a corrupt store that no earlier one has.
func freeName(fs disk.FS) (string, error) {
	for n := 1; ; n++ {
		name := fmt.Sprintf("%s.corrupt-%d", logName, n)
		if _, err := fs.ReadFile(name); errors.Is(err, os.ErrNotExist) {
			return name, nil
		} else if err != nil {
			return "", fmt.Errorf("setting the corrupt slashing store aside: %w", err)
		}
	}
}

// SetAside returns the name given to the corrupt store that Open found, or "" if it found none.
func (s *Store) SetAside() string { return s.asideName }

// Watermark returns a validator's low watermark, with what is raised but not yet committed. It never waits for the disk.
func (s *Store) Watermark(validator tbls.PublicKey) duty.Watermark {
	return s.find(validator).watermark
}

// Raise lifts a validator's low watermark to at least f, in memory. Nothing may rely on it before the next Commit.
func (s *Store) Raise(validator tbls.PublicKey, f duty.Watermark) {
	s.stage(entry{validator: validator, watermark: f})
}

// NoteNewShare says that a generation's share came after this store was opened. The store then sees all that is signed
// or confirmed with that share, so a person may vouch for it. The note is durable after the next Commit.
func (s *Store) NoteNewShare(validator tbls.PublicKey, generation uint32) {
	s.stage(entry{validator: validator, history: history{complete: true, fromGeneration: generation}})
}

func (s *Store) find(validator tbls.PublicKey) entry {
	s.memory.Lock()
	defer s.memory.Unlock()
	return s.table.find(validator)
}

// place returns a validator's place in the table, if it has one.
func (s *Store) place(validator tbls.PublicKey) (_ int, found bool) {
	s.memory.Lock()
	defer s.memory.Unlock()
	if len(s.table.places) == 0 {
		return 0, false
	}
	place := int(*s.table.placeOf(&validator))
	return place - 1, place > 0
}

func (s *Store) givePlace(validator tbls.PublicKey) int {
	s.memory.Lock()
	defer s.memory.Unlock()
	return s.table.givePlace(&validator)
}

// adoptedIn returns the adopted plans whose slots lie in a range, by generation. It leaves out a validator with a
// later plan of our own. Every clock is wrong then, and the adopted plan would take the lowest source under that one's.
func (s *Store) adoptedIn(from, until duty.Slot) map[cluster.GenerationID]Plan {
	s.memory.Lock()
	defer s.memory.Unlock()
	plans := map[cluster.GenerationID]Plan{}
	for i := range s.table.entries {
		e := &s.table.entries[i]
		if e.plan.written && e.plan.Slot >= until {
			continue
		}
		if e.adopted.written && e.adopted.Slot >= from && e.adopted.Slot < until {
			plans[cluster.GenerationID{PublicKey: e.validator, Generation: e.adopted.generation}] = e.adopted.Plan
		}
	}
	return plans
}

func (s *Store) stage(e entry) {
	s.memory.Lock()
	defer s.memory.Unlock()
	s.stageLocked(e)
}

func (s *Store) stageLocked(e entry) {
	if merged, changed := s.table.merge(e); changed && s.ahead[e.validator] != merged {
		s.staged = append(s.staged, merged)
		delete(s.ahead, e.validator)
	}
}

// Commit returns nil only when every earlier Raise and plan is durable, as a rule after one write and one fsync.
// A failed fsync can lose data that a later one will not report, so after any failure the
// file is abandoned, and the next Commit, even with nothing new, writes all low watermarks to a fresh one.
func (s *Store) Commit() error {
	s.writer.Lock()
	defer s.writer.Unlock()
	if s.tidied {
		return s.commit(2 * mostGrowth)
	}
	return s.commit(mostGrowth)
}

// Tidy rewrites the log if that is due. A large store's takes long, so its owner calls Tidy in each slot, once no vote waits.
// Commit then leaves that to Tidy, unless the log grows twice as long. A failure is left for the next Commit to report.
func (s *Store) Tidy() {
	s.writer.Lock()
	defer s.writer.Unlock()
	s.tidied = true
	s.memory.Lock()
	isDue := s.outgrows(mostGrowth) || s.shouldTakeBack()
	s.memory.Unlock()
	if isDue {
		_ = s.closeLog() // all in it is durable, and the commit replaces it
		_ = s.commit(mostGrowth)
	}
}

func (s *Store) outgrows(times int) bool {
	return s.logged+len(s.staged) > times*len(s.table.entries)+spareEntries
}

func (s *Store) commit(growth int) error {
	if s.closed {
		return errors.New("the slashing store is closed")
	}
	entries, whole, stamp := s.unwritten(growth)
	write := s.extend
	if whole {
		write = s.rewrite
	}
	if err := s.stampAndWrite(stamp, func() error { return write(entries) }); err != nil {
		return fmt.Errorf("writing the slashing store: %w", errors.Join(err, s.closeLog()))
	}
	return nil
}

// unwritten takes the staged entries, or all low watermarks if the log is untrusted or has grown too long.
func (s *Store) unwritten(growth int) (entries []entry, whole bool, _ stamping) {
	s.memory.Lock()
	defer s.memory.Unlock()
	whole = s.log == nil || s.outgrows(growth)
	if entries, s.staged = s.staged, nil; whole {
		s.ahead, s.bindsInVain = nil, false // the new log will lack them
		return slices.DeleteFunc(slices.Clone(s.table.entries), isBlank), true, s.stamping
	}
	s.staged, s.spare = s.spare[:0], nil
	if cap(entries) <= mostSpare {
		s.spare = entries // no writer is left when it is next used
	}
	return entries, false, s.stamping
}

func (s *Store) extend(entries []entry) error {
	if len(entries) == 0 {
		return nil
	}
	settled := s.logged
	s.logged += len(entries)
	encoded := appendEntries(s.encoded[:0], entries, settled)
	if len(entries) <= mostSpare {
		s.encoded = encoded
	}
	return disk.WriteSynced(s.log, encoded)
}

func (s *Store) rewrite(entries []entry) error {
	if err := errors.Join(s.closeLog(), s.moveAside()); err != nil {
		return err
	}
	if err := disk.ReplaceFrom(s.fs, logName, func(w *bufio.Writer) error { return writeLog(w, s.owner, entries) }); err != nil {
		return err
	}
	log, err := s.fs.Append(logName)
	if err != nil {
		return err
	}
	s.log, s.logged = log, len(entries)
	return nil
}

// moveAside makes the corrupt file's new name durable, before a new log can take the old one.
func (s *Store) moveAside() error {
	if !s.corrupt {
		return nil
	}
	// The file is missing if an earlier attempt renamed it and then failed to sync.
	if err := s.fs.Rename(logName, s.asideName); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	err := s.fs.SyncDir()
	s.corrupt = err != nil
	return err
}

func (s *Store) closeLog() error {
	log := s.log
	if s.log = nil; log == nil {
		return nil
	}
	return log.Close()
}

// Close releases the file. It commits nothing.
func (s *Store) Close() error {
	s.writer.Lock()
	defer s.writer.Unlock()
	s.closed = true
	return errors.Join(s.closeLog(), s.leaves.close())
}
