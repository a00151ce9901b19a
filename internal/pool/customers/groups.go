package customers

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Group is the validators that have one history and the same notes. A Book is stored as its groups.
type Group struct {
	History    `codec:"1,history"` // of each of these validators
	Validators []manifest.Digest   `codec:"2,validator_ids"` // sorted
}

// Groups returns the same lists for the same book. The second and the third have each group's notes.
func (b Book) Groups() (groups []Group, assumedUntil []duty.Epoch, backdatings []Backdatings) {
	places := map[string]int{}
	byID := func(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) }
	for _, validator := range slices.SortedFunc(maps.Keys(b), byID) {
		e := b[validator]
		encoded := fmt.Sprint(e.AssumedUntil, " ", string(codec.Marshal(&e.History)), string(codec.Marshal(&e.Backdatings)))
		place, known := places[encoded]
		if !known {
			place, places[encoded], groups = len(groups), len(groups), append(groups, Group{History: e.History})
			assumedUntil, backdatings = append(assumedUntil, e.AssumedUntil), append(backdatings, e.Backdatings)
		}
		groups[place].Validators = append(groups[place].Validators, validator)
	}
	return groups, assumedUntil, backdatings
}

// BookOf undoes Groups, and gives each name its one spelling. v0.3.1 has stored no backdatings, and v0.3.0 neither list.
func BookOf(groups []Group, assumedUntil []duty.Epoch, backdatings []Backdatings) Book {
	b := Book{}
	for place, group := range groups {
		entry := Entry{History: History{slices.Clone(group.Terms), group.Changed}}
		for i := range entry.Terms {
			entry.Terms[i].Name = Canonical(entry.Terms[i].Name)
		}
		if place < len(assumedUntil) {
			entry.AssumedUntil = assumedUntil[place]
		}
		if entry.UnnotedUntil = group.Changed; place < len(backdatings) {
			entry.Backdatings = backdatings[place]
		}
		for _, validator := range group.Validators {
			b[validator] = entry
		}
	}
	return b
}
