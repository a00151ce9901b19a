package customers

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Group is the validators that have one history. A Book is stored as its groups.
type Group struct {
	// Of each of these validators. A first term whose name begins with " notes: " lasts no epoch, and is no customer.
	// It has, as JSON, `assumed_until`: the epoch before which another copy's history counts over this one, and
	// `backdated`: each `customer` from whom a backdated change has taken the epochs `from` one `until` before another.
	History    `codec:"1,history"`
	Validators []manifest.Digest `codec:"2,validator_ids"` // sorted
}

// notesPrefix begins the name of the term that holds an entry's Notes. No customer's name begins with a space.
// v0.3.0 builds the stored book anew from the terms, and so would drop any other field. It keeps this term until it
// names a customer from epoch 0, which also voids the notes.
const notesPrefix = " notes: "

func (e Entry) stored() History {
	if e.AssumedUntil == 0 && len(e.Replaced) == 0 {
		return e.History
	}
	notes, _ := json.Marshal(e.Notes) // names and numbers cannot fail
	terms := append([]Term{{Name: notesPrefix + string(notes)}}, e.Terms...)
	if len(e.Terms) == 0 {
		terms = append(terms, Term{})
	}
	return History{terms, e.Changed}
}

// entryOf undoes stored. It gives each name its one spelling.
func entryOf(stored History) Entry {
	e := Entry{History: History{slices.Clone(stored.Terms), stored.Changed}}
	if len(e.Terms) > 1 {
		if notes, has := strings.CutPrefix(e.Terms[0].Name, notesPrefix); has && json.Unmarshal([]byte(notes), &e.Notes) == nil {
			e.Terms = e.Terms[1:]
		}
	}
	for i := range e.Terms {
		e.Terms[i].Name = Canonical(e.Terms[i].Name)
	}
	if len(e.Terms) > 1 {
		e.AssumedUntil = min(e.AssumedUntil, e.Terms[1].From) // v0.3.0 may have named an earlier epoch since
	} else if slices.Equal(e.Terms, []Term{{}}) {
		e.Terms = nil
	}
	return e
}

// Groups returns the same list for the same book.
func (b Book) Groups() (groups []Group) {
	places := map[string]int{}
	byID := func(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) }
	for _, validator := range slices.SortedFunc(maps.Keys(b), byID) {
		history := b[validator].stored()
		encoded := string(codec.Marshal(&history))
		place, known := places[encoded]
		if !known {
			place, places[encoded], groups = len(groups), len(groups), append(groups, Group{History: history})
		}
		groups[place].Validators = append(groups[place].Validators, validator)
	}
	return groups
}

// BookOf undoes Groups.
func BookOf(groups []Group) Book {
	b := Book{}
	for _, group := range groups {
		entry := entryOf(group.History)
		for _, validator := range group.Validators {
			b[validator] = entry
		}
	}
	return b
}
