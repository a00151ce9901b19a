package store

import (
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// OpenLog returns the stored copy of the pool's log, which saves its changes here.
// It removes the first entry that the witnesses have not decided, and all after it.
func (s *Store) OpenLog(definition manifest.PoolDefinition) (*poollog.Log, error) {
	entries, err := records(s, poollog.DecidedFormat, do(`SELECT record FROM entries ORDER BY height`))
	if err != nil {
		return nil, err
	}
	notes, err := Document(s, poollog.NotesFormat)
	if err != nil {
		return nil, err
	}
	if notes == nil {
		notes = new(poollog.Notes)
	}
	log, err := poollog.OpenUntrusted(definition, entries, *notes, s, time.Now)
	if err != nil {
		return nil, s.Damaged(err)
	}
	sound := len(log.Entries())
	if sound == len(entries) {
		return log, nil
	}
	s.NoteFalse(len(entries) - sound)
	const keepFirst = `DELETE FROM entries WHERE height NOT IN (SELECT height FROM entries ORDER BY height LIMIT $1)`
	return log, s.change(do(keepFirst, sound))
}

// SaveEntries implements poollog.Storage. It keeps the entries that it replaces, as dropped ones.
func (s *Store) SaveEntries(entries []poollog.Decided) error {
	first := entries[0].Height
	statements := []statement{
		do(`INSERT INTO dropped SELECT digest, height, record FROM entries WHERE height >= $1 ON CONFLICT DO NOTHING`,
			first),
		do(`DELETE FROM entries WHERE height >= $1`, first),
	}
	for i := range entries {
		entry := &entries[i]
		digest := entry.Digest()
		statements = append(statements,
			do(`INSERT INTO entries VALUES ($1, $2, $3)`, entry.Height, digest[:],
				poollog.DecidedFormat.Encode(entry)),
			do(`DELETE FROM dropped WHERE digest = $1`, digest[:]))
	}
	return s.change(statements...)
}

// SaveNotes implements poollog.Storage.
func (s *Store) SaveNotes(notes *poollog.Notes) error {
	return SaveDocument(s, poollog.NotesFormat, notes)
}

// Dropped returns the entries that takeovers have dropped, by height.
func (s *Store) Dropped() ([]poollog.Decided, error) {
	return records(s, poollog.DecidedFormat, do(`SELECT record FROM dropped ORDER BY height, digest`))
}

// AddDropped keeps entries that a takeover has dropped from other copies of the log. Each replaces what the store
// had under its digest, which may be a mere lock, or be forged.
func (s *Store) AddDropped(entries []poollog.Decided) error {
	var statements []statement
	for i := range entries {
		entry := &entries[i]
		digest := entry.Digest()
		statements = append(statements, do(`INSERT INTO dropped VALUES ($1, $2, $3)
			ON CONFLICT (digest) DO UPDATE SET height = excluded.height, record = excluded.record`,
			digest[:], entry.Height, poollog.DecidedFormat.Encode(entry)))
	}
	return s.change(statements...)
}
