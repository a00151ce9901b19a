package clusterfile

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"iter"
	"math"
	"os"
	"sync"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// A large pool's file has gigabytes, of which a command changes little. So the file is written as a stream, and an index
// beside it says which text is whose. A text that still has its hash there is copied, and neither parsed nor verified again.
// Nothing trusts the index but that copy: whoever can forge it can as well forge the file, and Verify refuses that.

// IndexSuffix follows the file's name in that of its index.
const IndexSuffix = ".index"

// indexEntry describes the text of one certificate. The index has one for each, in their order, and no header.
type indexEntry struct {
	Position uint32 // the validator's
	Length   uint32
	Hash     [16]byte // of the sharing's digest and the text
}

func hashOf(sharing manifest.Digest, text []byte) [16]byte {
	hash := sha256.New()
	hash.Write(sharing[:])
	hash.Write(text)
	return [16]byte(hash.Sum(nil))
}

// The lists lie so deep in the text form.
const certificateDepth, recordDepth = 2, 3

// frame returns a file's text before its certificates, between those and its records, and after these.
func frame(log Log) (head, middle, tail []byte) {
	log.Records = nil
	text := File{Log: log}.Text()
	first, second := bytes.IndexByte(text, '[')+1, bytes.LastIndexByte(text, '[')+1
	return text[:first], text[first:second], text[second:]
}

// list writes the items of a JSON list. The buffer keeps any error until its flush.
type list struct {
	to           *bufio.Writer
	depth, count int
}

func (l *list) add(item []byte) {
	if l.count++; l.count > 1 {
		_ = l.to.WriteByte(',')
	}
	_, _ = l.to.WriteString("\n\t\t\t"[:1+l.depth])
	_, _ = l.to.Write(item)
}

func (l *list) end(rest []byte) {
	if l.count > 0 {
		_, _ = l.to.WriteString("\n\t\t"[:l.depth])
	}
	_, _ = l.to.Write(rest)
}

// Writer takes the certificates of a new file, in the order of their validators' positions.
type Writer struct {
	certificates list
	index        []indexEntry

	path    string
	earlier *bufio.Reader // nil unless the index may describe the present file
	unread  []indexEntry
	parsed  func() map[manifest.Digest]*manifest.Certificate
}

// Write replaces a file. It calls certificates once, and then takes the records in the place of the log's own.
func Write(path string, log Log, records iter.Seq2[lane.Record, error], certificates func(*Writer) error) error {
	head, middle, tail := frame(log)
	w := &Writer{path: path}
	w.parsed = sync.OnceValue(w.parse)
	if present, err := os.Open(path); err == nil {
		defer func() { _ = present.Close() }()
		w.openIndex(present, len(head))
	}
	err := disk.SaveFrom(path, func(to *bufio.Writer) error {
		_, _ = to.Write(head)
		w.certificates = list{to: to, depth: certificateDepth}
		if err := certificates(w); err != nil {
			return err
		}
		w.certificates.end(middle)
		written := list{to: to, depth: recordDepth}
		for record, err := range records {
			if err != nil {
				return err
			}
			written.add(codec.TextAt(recordDepth, record))
		}
		written.end(tail)
		return nil
	})
	if err == nil {
		_ = w.saveIndex() // without it, the next command verifies each certificate again
	}
	return err
}

// The index ends with a hash of the file's size and of the other entries. A damaged position would else pass for a
// validator that the file lacks.
func lastEntry(file os.FileInfo, others []indexEntry) indexEntry {
	hash := sha256.New()
	_ = binary.Write(hash, binary.BigEndian, file.Size()) // a hash never fails
	_ = binary.Write(hash, binary.BigEndian, others)
	return indexEntry{Position: math.MaxUint32, Hash: [16]byte(hash.Sum(nil))}
}

func (w *Writer) saveIndex() error {
	info, err := os.Stat(w.path)
	if err != nil {
		return err
	}
	return disk.SaveFrom(w.path+IndexSuffix, func(to *bufio.Writer) error {
		return binary.Write(to, binary.BigEndian, append(w.index, lastEntry(info, w.index)))
	})
}

func (w *Writer) openIndex(present *os.File, head int) {
	data, _ := os.ReadFile(w.path + IndexSuffix) // there may be none
	entries := make([]indexEntry, len(data)/binary.Size(indexEntry{}))
	_, _ = binary.Decode(data, binary.BigEndian, entries) // the data is long enough
	last := len(entries) - 1
	if info, err := present.Stat(); err == nil && last >= 0 && entries[last] == lastEntry(info, entries[:last]) {
		// The list's bracket stands where each later certificate has a comma before it.
		w.earlier, w.unread = bufio.NewReaderSize(io.NewSectionReader(present, int64(head-1), info.Size()), 256<<10), entries
	}
}

// Earlier is what the present file has of one validator.
type Earlier struct {
	writer      *Writer
	validatorID manifest.Digest
	entry       indexEntry
	text        []byte
	// IsNewest says that the text is as it was written, and is of the validator's newest sharing.
	IsNewest bool
}

// Read passes over the present file up to a validator.
func (w *Writer) Read(v *poolstate.Validator) Earlier {
	const gap, longest = len(",\n\t\t"), 1 << 20
	e := Earlier{writer: w, validatorID: v.ValidatorID}
	for ; len(w.unread) > 1 && int(w.unread[0].Position) <= v.Position; w.unread = w.unread[1:] {
		text := make([]byte, gap+int(min(w.unread[0].Length, longest)))
		_, _ = io.ReadFull(w.earlier, text) // the hash then differs
		if int(w.unread[0].Position) == v.Position {
			e.entry, e.text = w.unread[0], text[gap:]
			e.IsNewest = hashOf(v.Newest().Sharing, e.text) == e.entry.Hash
		}
	}
	return e
}

// Certificate returns the validator's certificate in the present file, or nil. Nothing has verified it.
func (e Earlier) Certificate() *manifest.Certificate {
	if e.writer.earlier != nil && e.text == nil {
		return nil
	}
	if c, err := manifest.CertificateFormat.DecodeText(e.text); err == nil && c.ValidatorID == e.validatorID {
		return c
	}
	return e.writer.parsed()[e.validatorID]
}

func (w *Writer) parse() map[manifest.Digest]*manifest.Certificate {
	byID := map[manifest.Digest]*manifest.Certificate{}
	if present, err := Load(w.path); err == nil { // else there is none, or it is damaged
		for _, c := range present.Validators {
			if c != nil {
				byID[c.ValidatorID] = c
			}
		}
	}
	return byID
}

// Keep copies a text that IsNewest.
func (w *Writer) Keep(e Earlier) {
	w.certificates.add(e.text)
	w.index = append(w.index, e.entry)
}

// Add writes a validator's verified certificate.
func (w *Writer) Add(v *poolstate.Validator, c *manifest.Certificate) {
	text := codec.TextAt(certificateDepth, c)
	w.Keep(Earlier{entry: indexEntry{uint32(v.Position), uint32(len(text)), hashOf(c.Digest(), text)}, text: text})
}
