package slashing

import (
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Watermark is the lowest source, target and proposal slot that a validator may still sign. Zero allows all.
// After a vote from s to t it is Source s and Target t+1; after a proposal in slot p it is Slot p+1.
type Watermark cluster.Watermark

// Max returns the higher of each field: the floor that forbids all that either does.
func (f Watermark) Max(g Watermark) Watermark {
	return Watermark{max(f.Source, g.Source), max(f.Target, g.Target), max(f.Slot, g.Slot)}
}

// Covers reports whether f forbids all that g does.
func (f Watermark) Covers(g Watermark) bool { return f.Max(g) == f }

// entry is one validator's floor.
type entry struct {
	validator tbls.PublicKey
	watermark Watermark
}

// table holds floors in the order in which their validators first came, so that
// the same calls always write the same bytes. Its zero value is empty.
type table struct {
	entries []entry
	places  map[tbls.PublicKey]int
}

func (t *table) watermark(validator tbls.PublicKey) Watermark {
	if i, known := t.places[validator]; known {
		return t.entries[i].watermark
	}
	return Watermark{}
}

// raise lifts a validator's floor to at least the entry's, and reports whether it changed anything.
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
