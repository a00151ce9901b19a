package folder

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func (f *Folder) loadRecords() error {
	records, err := f.Store.OperatorRecords()
	f.records = manifest.Roster{}
	faults := make([]error, len(records))
	fanout.Cores(len(records), func(i int) { faults[i] = f.Definition.CheckRecord(records[i]) })
	for i, record := range records {
		if faults[i] != nil {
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

// ErrNoGenesis says that a pool which is older than its network's genesis does not know that time yet.
var ErrNoGenesis = errors.New("the pool is older than its network's genesis: " +
	"have its first operators confirm the chain spec, and add their new records with `splitkey pool add`")

// Genesis returns the network's genesis time, or zero. A pool that is older than its test network's genesis takes the
// time that over two thirds of its first operators have confirmed in their records.
func (f *Folder) Genesis() uint32 {
	if built := f.Definition.ChainSpec.GenesisTime; built != 0 {
		return built
	}
	confirmedBy := map[uint32]int{}
	for _, first := range f.Definition.Operators {
		genesis := f.Latest(first).ChainSpec().GenesisTime
		if confirmedBy[genesis]++; genesis != 0 && 3*confirmedBy[genesis] > 2*len(f.Definition.Operators) {
			return genesis
		}
	}
	return 0
}
