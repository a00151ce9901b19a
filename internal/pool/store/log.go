package store

import (
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Headers returns the stored headers of the pool's final records, oldest first. It ends before one that is damaged.
// Nothing has verified them: only the lane's word can.
func (s *Store) Headers() (headers []anchor.Header, _ error) {
	var encoded []byte
	isWhole := true
	err := s.eachRow(do(`SELECT record FROM headers ORDER BY number`), []any{&encoded}, func() error {
		if h, err := codec.Unmarshal[anchor.Header](encoded); err == nil && isWhole {
			headers = append(headers, h)
		} else {
			isWhole = false
		}
		return nil
	})
	return headers, err
}

// SaveRecords stores the final records from a number on, counted from 0, in place of any that it had there.
func (s *Store) SaveRecords(first int, records []lane.Record) error {
	statements := []statement{do(`DELETE FROM headers WHERE number >= $1`, first)}
	for i, record := range records {
		statements = append(statements, do(`INSERT INTO headers VALUES ($1, $2)`, first+i, []byte(codec.Marshal(record.Header))))
		if record.Body != nil {
			statements = append(statements, saveBody(record.Header, record.Body))
		}
	}
	return s.change(statements...)
}

func saveBody(h anchor.Header, body []byte) statement {
	return do(`INSERT INTO bodies VALUES ($1, $2) ON CONFLICT (hash) DO UPDATE SET body = $2`, h.BodyHash[:], body)
}

// SaveBody replaces a record's body.
func (s *Store) SaveBody(h anchor.Header, body []byte) error { return s.change(saveBody(h, body)) }

// Body returns a record's body, or nil if the store has none that matches the header.
func (s *Store) Body(h anchor.Header) (body []byte, _ error) {
	if s.need("bodies") != nil {
		delete(s.uncopied, "bodies") // the chain and the operators have them too
	}
	err := s.eachRow(do(`SELECT body FROM bodies WHERE hash = $1`, h.BodyHash[:]), []any{&body}, func() error { return nil })
	if err != nil || body == nil {
		return nil, err
	}
	if !h.Covers(body) {
		s.NoteFalse(1)
		return nil, nil
	}
	return body, nil
}

// OldEntries returns the entries of the log that witnesses kept before the pool was migrated. Nothing has verified them.
func (s *Store) OldEntries() ([]poollog.Decided, error) {
	return records(s, poollog.DecidedFormat, do(`SELECT record FROM entries ORDER BY height`))
}

// OldDropped returns the entries that takeovers have dropped from that log, likewise.
func (s *Store) OldDropped() ([]poollog.Decided, error) {
	return records(s, poollog.DecidedFormat, do(`SELECT record FROM dropped ORDER BY height, digest`))
}

// SaveOldEntries stores that whole log.
func (s *Store) SaveOldEntries(entries []poollog.Decided) error {
	statements := []statement{do(`DELETE FROM entries`)}
	for i := range entries {
		digest := entries[i].Digest()
		statements = append(statements,
			do(`INSERT INTO entries VALUES ($1, $2, $3)`, entries[i].Height, digest[:], poollog.DecidedFormat.Encode(&entries[i])))
	}
	return s.change(statements...)
}
