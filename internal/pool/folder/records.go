package folder

import (
	"cmp"
	"fmt"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func (f *Folder) loadRecords() error {
	records, err := f.Store.OperatorRecords()
	f.records = manifest.Roster{}
	for _, record := range records {
		if f.Definition.CheckRecord(record) != nil {
			f.Store.NoteFalse(1)
			continue
		}
		f.records[record.ID] = record
	}
	return err
}

// Latest returns an operator's newest record, given the one in the log.
func (f *Folder) Latest(logged manifest.OperatorRecord) manifest.OperatorRecord {
	later, stored := f.records[logged.ID]
	if stored && later.Member() == logged.Member() && later.Sequence > logged.Sequence {
		return later
	}
	return logged
}

// UpdateRecords stores those records that are later than the ones which we have of the log's operators.
// If one record is bad, it stores none.
func (f *Folder) UpdateRecords(logged manifest.Roster, records ...manifest.OperatorRecord) error {
	var later []manifest.OperatorRecord
	for _, record := range records {
		if err := cmp.Or(f.Definition.CheckRecord(record), logged.CheckFree(record)); err != nil {
			return err
		}
		ours := f.Latest(logged[record.ID])
		switch {
		case ours.Member() != record.Member():
		case record.Sequence > ours.Sequence:
			later = append(later, record)
		case record.Signature != ours.Signature: // the pool, or the operator's peers, would ignore it
			return fmt.Errorf("this record of %s has sequence number %d, and the pool has a different one with %d, "+
				"so no record was added; to replace the pool's, ask %[1]s to run `splitkey record --sequence %[4]d`",
				record.Name, record.Sequence, ours.Sequence, ours.Sequence+1)
		}
	}
	for _, record := range later {
		f.records[record.ID] = record
	}
	return f.Store.SaveOperatorRecords(later)
}
