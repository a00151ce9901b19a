package accounts

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Grouping says what a report has a row for.
type Grouping string

// The groupings.
const (
	ByOperator  Grouping = "operator"
	ByValidator Grouping = "validator"
	ByCustomer  Grouping = "customer"
)

// Groupings lists them all.
var Groupings = []Grouping{ByOperator, ByValidator, ByCustomer}

// Group is one row of a report. It has only the names that its grouping gives it.
//
// An operator's counts are all those of its committees, since each member answers for each duty. Its amounts are its equal
// part of each committee's. So the amounts of every grouping have the same sum.
type Group struct {
	OperatorID cluster.OperatorID   `json:"operator_id,omitempty"`
	Operator   string               `json:"operator,omitempty"`
	Index      *duty.ValidatorIndex `json:"index,omitempty"`
	PublicKey  *tbls.PublicKey      `json:"pubkey,omitempty"`
	Customer   *string              `json:"customer,omitempty"` // empty for the validators that have none
	Graffiti   *string              `json:"graffiti,omitempty"`
	Row
}

// group fills in the report's total and its rows.
func (r *Report) group(listed *register) error {
	for l := range r.sums.lines() {
		if l.position >= len(r.roll.Validators) || int(l.generation) >= len(r.roll.Validators[l.position].Members) {
			return errLogBehind
		}
		r.Total.add(&l.Row, 1)
	}
	switch r.By {
	case ByValidator:
		r.Rows = r.validators(listed)
	case ByCustomer:
		for _, c := range r.customers() {
			g := Group{Customer: &c.name}
			for _, l := range c.lines {
				g.add(&l.Row, 1)
			}
			r.Rows = append(r.Rows, g)
		}
	case ByOperator:
		r.Rows = r.operators(slices.Collect(r.sums.lines()))
	default:
		return fmt.Errorf("a report is by one of %v", Groupings)
	}
	r.Total.countUnknown()
	for i := range r.Rows {
		r.Rows[i].countUnknown()
	}
	if r.Rows == nil {
		r.Rows = []Group{}
	}
	return nil
}

// validators returns a row for each validator, by index. One that has changed hands has a row for each customer.
func (r *Report) validators(listed *register) (rows []Group) {
	var positions []int
	for l := range r.sums.lines() {
		positions = append(positions, l.position)
	}
	positions = slices.Compact(positions)
	slices.SortFunc(positions, func(a, b int) int { return cmp.Compare(listed.listings[a].Index, listed.listings[b].Index) })
	for _, position := range positions {
		v, lines := &r.roll.Validators[position], r.sums.byPosition[position]
		named := Group{PublicKey: &v.PublicKey, Graffiti: &v.Graffiti}
		if listing, isListed := listed.listings[position]; isListed {
			named.Index = &listing.Index
		}
		slices.SortFunc(lines, func(a, b line) int { return cmp.Compare(v.customer(a.term), v.customer(b.term)) })
		for i := range lines {
			if name := v.customer(lines[i].term); i == 0 || name != *named.Customer {
				named.Customer = &name
				rows = append(rows, named)
			}
			rows[len(rows)-1].add(&lines[i].Row, 1)
		}
	}
	return rows
}

type customer struct {
	name  string
	lines []*line
}

// customers returns each customer's lines, by name.
func (r *Report) customers() (all []customer) {
	lines := map[string][]*line{}
	for l := range r.sums.lines() {
		name := r.roll.Validators[l.position].customer(l.term)
		lines[name] = append(lines[name], l)
	}
	for _, name := range slices.Sorted(maps.Keys(lines)) {
		all = append(all, customer{name, lines[name]})
	}
	return all
}

// operators divides some lines among their members, and returns a row for each, by id.
func (r *Report) operators(lines []*line) (rows []Group) {
	byID := map[cluster.OperatorID]*Row{}
	for _, l := range lines {
		members := r.roll.Validators[l.position].Members[l.generation]
		for place, id := range members {
			part := l.Row
			for column := AttestationReward; column < columns; column++ {
				// The turn goes by the validator, so that no operator always gets the odd gwei.
				part.Figures[column] = equalPart(l.Figures[column], (place+l.position)%len(members), len(members))
			}
			if byID[id] == nil {
				byID[id] = new(Row)
			}
			byID[id].add(&part, 1)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		rows = append(rows, Group{OperatorID: id, Operator: r.roll.Operators[id], Row: *byID[id]})
	}
	return rows
}

// equalPart returns one of some parts that add up to an amount, and differ by at most 1. The first turns get the larger.
func equalPart(amount int64, turn, parts int) int64 {
	if amount < 0 {
		return -equalPart(-amount, turn, parts)
	}
	return (amount + int64(parts-1-turn)) / int64(parts)
}
