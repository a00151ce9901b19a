// Package addressbook knows where the operators that have moved are now, and has the messages that spread that news.
//
// An operator is its identity key, and its signed record says where it is. So a record can come from anybody, and needs
// no guardian. Of two records, the one with the later time of its move has the true addresses. The sequence number does
// not count: an operator that is back from an old disk may sign a higher one without knowing that it had moved.
package addressbook

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// File is the name of an address book in the folder of an operator or a pool. It is only a cache.
const File = "addresses.cbor"

// These limits keep a message under 64 KiB.
const (
	movesInMessage   = 1000
	recordsInMessage = 8
	recordRoom       = 8 << 10 // bytes, and one more record
)

// Format is that of File, and of each message between two books.
var Format = codec.Define[page]("address book page", 1) // `addresses.cbor`; a frame on a link, after the byte 0x8a; a note on a line

// page offers moves, asks for some of those offered, or brings records. In File it has only records.
type page struct {
	Moves   []move                    `codec:"1,moves"`   // what the sender can tell
	Wanted  []manifest.Key            `codec:"2,wanted"`  // the identities whose records the sender asks for
	Records []manifest.OperatorRecord `codec:"3,records"` // of operators that have moved
	Unknown codec.Unknown
}

// move says when an operator last moved, as far as the sender knows.
type move struct {
	Identity manifest.Key `codec:"1,identity"`    // the operator's Ed25519 key
	MovedAt  uint64       `codec:"2,moved_at_ms"` // as in its latest record
}

// Book is safe for concurrent use.
type Book struct {
	path    string
	knows   func(manifest.Key) bool
	changed chan struct{}

	mu      sync.Mutex
	records map[manifest.Key]manifest.OperatorRecord
	news    map[manifest.Key]bool // since the last call of News
}

// Open reads the book of a folder. The book takes news only of operators for which knows reports true.
// With an error, Open still returns a book, which is empty.
func Open(dir string, knows func(manifest.Key) bool) (*Book, error) {
	b := &Book{
		path:    filepath.Join(dir, File),
		knows:   knows,
		changed: make(chan struct{}, 1),
		records: map[manifest.Key]manifest.OperatorRecord{},
		news:    map[manifest.Key]bool{},
	}
	data, err := os.ReadFile(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	}
	if err != nil {
		return b, err
	}
	saved, err := Format.Decode(data)
	if err != nil {
		return b, fmt.Errorf("%s: %w", b.path, err)
	}
	for _, record := range saved.Records {
		if err := record.Verify(); err != nil {
			clear(b.records)
			return b, fmt.Errorf("%s: %w", b.path, err)
		}
		b.records[record.Identity] = record
	}
	return b, nil
}

// Save writes the book to its folder.
func (b *Book) Save() error {
	var all page
	b.mu.Lock()
	for _, record := range b.records {
		all.Records = append(all.Records, record)
	}
	b.mu.Unlock()
	return disk.Save(b.path, Format.Encode(&all))
}

// Changed returns a channel, for one receiver, that is signalled when the book has learnt of a move.
func (b *Book) Changed() <-chan struct{} { return b.changed }

// Latest returns the record that says where an operator is now: the one given, unless the book has a later move.
func (b *Book) Latest(record manifest.OperatorRecord) manifest.OperatorRecord {
	if later, held := b.Since(record.Identity, record.MovedAt); held {
		return later
	}
	return record
}

// Since returns an operator's record, if the operator has moved since a time.
func (b *Book) Since(identity manifest.Key, movedAt uint64) (_ manifest.OperatorRecord, held bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	record := b.records[identity]
	return record, record.MovedAt > movedAt
}

// Note takes a record that the caller has verified.
func (b *Book) Note(record manifest.OperatorRecord) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if record.MovedAt > b.records[record.Identity].MovedAt {
		b.records[record.Identity] = record
		b.news[record.Identity] = true
		wait.Signal(b.changed)
	}
}

// News returns a message that offers the moves that the book has learnt since the last call, or nil.
func (b *Book) News() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer clear(b.news)
	return b.offer(func(identity manifest.Key) bool { return b.news[identity] })
}

// Greeting returns a message that offers every move, or nil if nobody has moved.
func (b *Book) Greeting() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.offer(func(manifest.Key) bool { return true })
}

// offer needs b.mu held.
func (b *Book) offer(include func(manifest.Key) bool) []byte {
	var message page
	for identity, record := range b.records {
		if include(identity) && len(message.Moves) < movesInMessage {
			message.Moves = append(message.Moves, move{Identity: identity, MovedAt: record.MovedAt})
		}
	}
	return encode(message)
}

func encode(message page) []byte {
	if len(message.Moves)+len(message.Wanted)+len(message.Records) == 0 {
		return nil
	}
	return Format.Encode(&message)
}

// Hear takes a message from another book, and returns the reply or nil. It stops at the first forged record.
//
// A reply may have no room for all the records that were wanted. It offers the rest again.
func (b *Book) Hear(encoded []byte) []byte {
	message, err := Format.Decode(encoded)
	if err != nil {
		return nil
	}
	if len(message.Records) > recordsInMessage || len(message.Moves)+len(message.Wanted) > movesInMessage {
		return nil
	}
	for _, record := range message.Records {
		if !b.isNews(move{Identity: record.Identity, MovedAt: record.MovedAt}) {
			continue
		}
		if record.Verify() != nil {
			return nil
		}
		b.Note(record)
	}
	var reply page
	for _, offered := range message.Moves {
		if b.isNews(offered) {
			reply.Wanted = append(reply.Wanted, offered.Identity)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	recordBytes := 0
	for _, identity := range message.Wanted {
		record, held := b.records[identity]
		switch {
		case !held:
		case len(reply.Records) < recordsInMessage && recordBytes < recordRoom:
			reply.Records = append(reply.Records, record)
			recordBytes += len(manifest.OperatorRecordFormat.Encode(&record))
		default:
			reply.Moves = append(reply.Moves, move{Identity: identity, MovedAt: record.MovedAt})
		}
	}
	return encode(reply)
}

func (b *Book) isNews(m move) bool {
	held, _ := b.Since(m.Identity, 0)
	return m.MovedAt > held.MovedAt && b.knows(m.Identity)
}
