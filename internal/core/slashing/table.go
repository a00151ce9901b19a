package slashing

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// entry is one validator's low watermark.
type entry struct {
	validator tbls.PublicKey
	watermark duty.Watermark
}

// table holds low watermarks in the order in which their validators first came, so that
// the same calls always write the same bytes. Its zero value is empty.
type table struct {
	entries []entry
	places  map[tbls.PublicKey]int
}

func (t *table) watermark(validator tbls.PublicKey) duty.Watermark {
	if i, known := t.places[validator]; known {
		return t.entries[i].watermark
	}
	return duty.Watermark{}
}

// raise lifts a validator's low watermark to at least the entry's, and reports whether it changed anything.
func (t *table) raise(e entry) bool {
	old := t.watermark(e.validator)
	if e.watermark = e.watermark.Max(old); e.watermark == old {
		return false
	}
	if i, known := t.places[e.validator]; known {
		t.entries[i] = e
		return true
	}
	if t.places == nil {
		t.places = map[tbls.PublicKey]int{}
	}
	t.places[e.validator] = len(t.entries)
	t.entries = append(t.entries, e)
	return true
}
