package logkeeper

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// files is the poollog.Archive of one pool: a file of entries, a file of notes, and a file of dropped entries.
// In each, a record lies between its length and a checksum.
type files struct {
	folder      disk.FS
	entriesPath string
	entriesName string
	notesName   string
	droppedName string
	log         *slog.Logger
	checkRoom   func(forTakeover bool) error // nil if the log is only read

	ends    []int // by height: where that entry ends in the file; ends[0] is zero
	canGrow bool  // the file of entries exists, and holds nothing after the last entry
	changed bool  // that file is no longer what ends says, so the log must be read again

	dropped *droppedEntries // nil until it is needed
}

const entriesSuffix, droppedSuffix = ".log", ".dropped"

func openFiles(dir string, pool manifest.Digest, log *slog.Logger) (*files, error) {
	folder, err := disk.OS(dir)
	name := fmt.Sprintf("%x", pool[:])
	return &files{
		folder:      folder,
		entriesPath: filepath.Join(dir, name+entriesSuffix),
		entriesName: name + entriesSuffix,
		notesName:   name + ".notes",
		droppedName: name + droppedSuffix,
		log:         log,
		ends:        []int{0},
	}, err
}

var checksums = crc32.MakeTable(crc32.Castagnoli)

const lengthSize, checksumSize = 4, 4

func appendFramed(b, record []byte) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint32(b, uint32(len(record)))
	b = append(b, record...)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], checksums))
}

// firstFramed returns the record at the start of some data, and the size of its frame. The size is zero if the frame
// is cut short or damaged.
func firstFramed(data []byte) (record []byte, size int) {
	if len(data) < lengthSize+checksumSize {
		return nil, 0
	}
	length := uint64(binary.BigEndian.Uint32(data))
	if length > uint64(len(data)-lengthSize-checksumSize) {
		return nil, 0
	}
	end := lengthSize + int(length)
	if crc32.Checksum(data[:end], checksums) != binary.BigEndian.Uint32(data[end:]) {
		return nil, 0
	}
	return data[lengthSize:end], end + checksumSize
}

// findEntries notes where each entry ends, up to the first damaged one. The peers and the pool have the rest.
func (f *files) findEntries() error {
	file, err := os.Open(f.entriesPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for at := 0; at < int(info.Size()); {
		_, size, err := readFramed(file, at)
		if err != nil {
			return err
		}
		if size == 0 {
			f.keepOnly(f.Height())
			return nil
		}
		at += size
		f.ends = append(f.ends, at)
	}
	f.canGrow = true
	return nil
}

// keepOnly gives up all after a height. The next entry takes its place in the file.
func (f *files) keepOnly(height uint64) {
	f.log.Warn("the end of our copy of the pool's log is damaged, and we fetch it again", "kept", height)
	f.ends, f.canGrow = f.ends[:height+1], false
}

// noteChange is for a file of entries that somebody else has written, as by putting a backup back.
func (f *files) noteChange() error {
	f.changed = true
	return errors.New("the file has changed while this operator ran")
}

// readFramed is firstFramed for the entry at a place in a file.
func readFramed(file *os.File, at int) (record []byte, size int, _ error) {
	const longest = 1 << 20 // far over any entry with its votes
	var length [lengthSize]byte
	if _, err := file.ReadAt(length[:], int64(at)); err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	frame := make([]byte, lengthSize+min(binary.BigEndian.Uint32(length[:]), longest)+checksumSize)
	read, err := file.ReadAt(frame, int64(at))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	record, size = firstFramed(frame[:read])
	return record, size, nil
}

// Height implements poollog.Archive.
func (f *files) Height() uint64 { return uint64(len(f.ends) - 1) }

// ReadEntry implements poollog.Archive.
func (f *files) ReadEntry(height uint64) (*poollog.Decided, error) {
	entry, err := f.readEntry(height)
	if err != nil {
		f.log.Error("we cannot read an entry of the pool's log; check the disk", "height", height, "error", err)
		return nil, fmt.Errorf("%s: %w", f.entriesName, err)
	}
	return entry, nil
}

func (f *files) readEntry(height uint64) (*poollog.Decided, error) {
	file, err := os.Open(f.entriesPath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	record, size, err := readFramed(file, f.ends[height-1])
	if err != nil {
		return nil, err
	}
	if size == 0 {
		return nil, f.noteChange()
	}
	return poollog.DecidedFormat.Decode(record)
}

// readNotes returns empty notes if the file is damaged. The witness has then lost its vote, as after a restore.
func (f *files) readNotes() (poollog.Notes, error) {
	data, err := f.folder.ReadFile(f.notesName)
	if errors.Is(err, fs.ErrNotExist) {
		return poollog.Notes{}, nil
	}
	if err != nil {
		return poollog.Notes{}, err
	}
	record, size := firstFramed(data)
	if size == 0 || size != len(data) {
		f.log.Error("our notes on the pool's log are damaged, and were set aside; check the disk", "file", f.notesName)
		return poollog.Notes{}, f.folder.Rename(f.notesName, f.notesName+".damaged")
	}
	notes, err := poollog.NotesFormat.Decode(record)
	if err != nil {
		return poollog.Notes{}, fmt.Errorf("%s: %w", f.notesName, err)
	}
	return *notes, nil
}

// SaveNotes implements poollog.Storage.
func (f *files) SaveNotes(notes *poollog.Notes) error {
	return disk.Replace(f.folder, f.notesName, appendFramed(nil, poollog.NotesFormat.Encode(notes)))
}

// SaveEntries implements poollog.Storage.
func (f *files) SaveEntries(entries []poollog.Decided) error {
	hasTakeover := slices.ContainsFunc(entries, func(entry poollog.Decided) bool { return entry.Takeover() != nil })
	if f.checkRoom != nil {
		if err := f.checkRoom(hasTakeover); err != nil {
			return err
		}
	}
	if hasTakeover {
		if err := f.keepLock(); err != nil {
			return err
		}
	}
	first := int(entries[0].Height)
	kept := f.ends[first-1]
	var added []byte
	var ends []int
	for i := range entries {
		added = appendFramed(added, poollog.DecidedFormat.Encode(&entries[i]))
		ends = append(ends, kept+len(added))
	}
	var err error
	if f.canGrow && first == len(f.ends) {
		err = f.grow(added)
	} else {
		err = f.rewrite(kept, added)
	}
	f.canGrow = err == nil
	if err == nil {
		f.ends = append(f.ends[:first], ends...)
	}
	return err
}

func (f *files) grow(added []byte) error {
	info, err := os.Stat(f.entriesPath)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() != int64(f.ends[len(f.ends)-1]) {
		return fmt.Errorf("%s: %w", f.entriesName, f.noteChange())
	}
	file, err := f.folder.Append(f.entriesName)
	if err != nil {
		return err
	}
	return errors.Join(disk.WriteSynced(file, added), file.Close())
}

// rewrite replaces all but the first bytes of the file of entries, atomically.
func (f *files) rewrite(kept int, added []byte) error {
	old, err := f.folder.ReadFile(f.entriesName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(old) < kept {
		return fmt.Errorf("%s: %w", f.entriesName, f.noteChange())
	}
	if err := f.keepDropped(old[kept:min(len(old), f.ends[len(f.ends)-1])]); err != nil {
		return err
	}
	return disk.Replace(f.folder, f.entriesName, append(old[:kept], added...))
}
