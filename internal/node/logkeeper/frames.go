package logkeeper

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/splitkey/splitkey/internal/base/disk"
)

// Layout: An operator's copy of a pool's log
//
// An operator's copy of a pool's log lies in `pools/`. ID is the pool's id in hex. All of it can be fetched again,
// but an old log only from those who have kept it.
// `ID.records` has a `stored record` for each final record, `ID.final` one `final reading`, and `ID.state` the signature on
// an `own fold` with one `pool state` after it. `ID.pages` has no frames: 16 random bytes, and then packed pages. `ID.log`
// has an old log, with one `decided entry` for each height from 1. In all these files each record follows its length (4),
// and is followed by a CRC-32C (4) of the length and the record. A reader keeps the records before the first damaged one.

// In each of a pool's files, an item lies between its length and a checksum. That is a frame.

const (
	lengthSize   = 4
	checksumSize = 4
)

var (
	checksums = crc32.MakeTable(crc32.Castagnoli)

	errDamaged = errors.New("the file is damaged, or was changed while this operator ran")
)

func appendFrame(b, item []byte) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint32(b, uint32(len(item)))
	b = append(b, item...)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], checksums))
}

// readFrame returns the next item of a file that has so many bytes left.
func readFrame(r io.Reader, left int64) ([]byte, error) {
	if left < lengthSize+checksumSize {
		return nil, errDamaged
	}
	frame := make([]byte, lengthSize)
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, err
	}
	end := lengthSize + int64(binary.BigEndian.Uint32(frame))
	if end+checksumSize > left {
		return nil, errDamaged
	}
	frame = append(frame, make([]byte, end+checksumSize-lengthSize)...)
	if _, err := io.ReadFull(r, frame[lengthSize:]); err != nil {
		return nil, err
	}
	if crc32.Checksum(frame[:end], checksums) != binary.BigEndian.Uint32(frame[end:]) {
		return nil, errDamaged
	}
	return frame[lengthSize:end], nil
}

// frameFile is the path of a file of frames.
type frameFile string

// scan calls take with each item from an offset on, and the offset of the next, until take returns false.
// A missing file is empty.
func (f frameFile) scan(at int64, take func(item []byte, next int64) bool) error {
	file, err := os.Open(string(f))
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
	for r := bufio.NewReader(io.NewSectionReader(file, at, info.Size()-at)); at < info.Size(); {
		item, err := readFrame(r, info.Size()-at)
		if err != nil {
			return fmt.Errorf("%s: %w", filepath.Base(string(f)), err)
		}
		if at += int64(lengthSize + len(item) + checksumSize); !take(item, at) {
			break
		}
	}
	return nil
}

// read returns the item at an offset, or nil if the file has none there.
func (f frameFile) read(at int64) (item []byte, _ error) {
	err := f.scan(at, func(found []byte, _ int64) bool {
		item = found
		return false
	})
	return item, err
}

// save replaces the file, durably.
func (f frameFile) save(items ...[]byte) error {
	var data []byte
	for _, item := range items {
		data = appendFrame(data, item)
	}
	return disk.Save(string(f), data)
}

// writeAt puts frames in the place of all that follows an offset, durably. A crash leaves what came before it whole.
func (f frameFile) writeAt(at int64, frames []byte) (err error) {
	if at == 0 {
		return disk.Save(string(f), frames)
	}
	file, err := os.OpenFile(string(f), os.O_WRONLY|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return errDamaged
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if info, err := file.Stat(); err != nil {
		return err
	} else if info.Size() < at {
		return errDamaged
	}
	if err := file.Truncate(at); err != nil {
		return err
	}
	return disk.WriteSynced(file, frames)
}
