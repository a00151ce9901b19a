package accounts

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

// No sheet names a customer, since the pool may correct its customers long afterwards. So where a validator changes hands
// inside a sheet of sums, its line there is of no use, and is split by reading the epochs.

// terms has the terms of the validators that have had several customers, by position.
type terms map[int][]customers.Term

func (r *Roll) terms() terms {
	t := terms{}
	for position := range r.Validators {
		if all := r.Validators[position].Customers; len(all) > 1 {
			t[position] = all
		}
	}
	return t
}

func termAt(all []customers.Term, epoch duty.Epoch) (term int32) {
	for int(term)+1 < len(all) && all[term+1].From <= epoch {
		term++
	}
	return term
}

// changingIn returns, in order, the positions that have more than one term in a span.
func (t terms) changingIn(span Span) (positions []int) {
	for position, all := range t {
		if termAt(all, span.From) != termAt(all, span.To) {
			positions = append(positions, position)
		}
	}
	slices.Sort(positions)
	return positions
}

// choice says to which term each validator's lines are added. The zero value adds all to their first.
type choice struct {
	byPosition []int32
	rest       int32 // for later positions
}

// leftOut is the term of a line that is not to be added.
const leftOut = -1

func (c *choice) of(position int) int32 {
	if position < len(c.byPosition) {
		return c.byPosition[position]
	}
	return c.rest
}

func (c *choice) set(position int, term int32) {
	if short := position + 1 - len(c.byPosition); short > 0 {
		c.byPosition = append(c.byPosition, slices.Repeat([]int32{c.rest}, short)...)
	}
	c.byPosition[position] = term
}

// choose takes some positions, or for nil all, each with its term of an epoch.
func (t terms) choose(only []int, epoch duty.Epoch) (c choice) {
	if only == nil {
		only = slices.Collect(maps.Keys(t))
	} else {
		c.rest = leftOut
	}
	for _, position := range only {
		c.set(position, termAt(t[position], epoch))
	}
	return c
}

var splitFormat = codec.Define[splitFile]("accounts split", 1) // in `accounts/splits`, followed by its SHA-256

// splitFile has the lines of the validators that change hands in a span: a sheet for each epoch in which terms begin.
type splitFile struct {
	// Of the validators that change their customer in a span. Each has the terms that begin in its first epoch.
	Sheets []sheet `codec:"1,sheets"`
}

// split returns the split of a short span's sums, from a file if it has one.
// That file is named after the terms' epochs, and after the total, since a span may be booked again.
func (s store) split(whole *sheet, t terms) (*splitFile, error) {
	span := whole.Span
	changing := t.changingIn(span)
	if len(changing) == 0 {
		return new(splitFile), nil
	}
	name := sha256.New()
	name.Write(whole.Total)
	begins := func(position int, term int32) duty.Epoch { return max(t[position][term].From, span.From) }
	for _, position := range changing {
		for term := termAt(t[position], span.From); term <= termAt(t[position], span.To); term++ {
			fmt.Fprintln(name, s.pool, position, begins(position, term))
		}
	}
	path := filepath.Join(s.dir, "splits", fmt.Sprintf("%d-%d-%x", span.From, span.To, name.Sum(nil)[:16]))
	if file, err := readFile(path, splitFormat); !isLost(err) {
		return file, err
	}
	var total sums
	for _, epoch := range span.cut(1) {
		if err := s.addTo(&total, epoch, t.choose(changing, epoch.From)); err != nil {
			return nil, err
		}
	}
	lines := map[duty.Epoch][]*line{}
	for l := range total.lines() {
		from := begins(l.position, l.term)
		lines[from] = append(lines[from], l)
	}
	file := new(splitFile)
	for _, from := range slices.Sorted(maps.Keys(lines)) {
		file.Sheets = append(file.Sheets, *newSheet(s.pool, Span{from, span.To}, slices.Values(lines[from])))
	}
	_ = disk.Save(path, withChecksum(splitFormat.Encode(file))) // it only saves time
	return file, nil
}
