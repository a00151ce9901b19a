// Package customers says for whom the pool runs each validator, in each epoch.
//
// No signer needs that, and the log is read by every operator and published in the cluster file. So only the pool's
// folder and its store have it.
package customers

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// MaxName is the most bytes in a customer's name.
const MaxName = 200

// CheckName returns why a text is no customer's name. An empty one stands for no customer.
func CheckName(name string) error {
	switch {
	case len(name) > MaxName || !utf8.ValidString(name):
		return fmt.Errorf("a customer's name is UTF-8, of at most %d bytes", MaxName)
	case strings.ContainsFunc(name, unicode.IsControl) || name != strings.TrimSpace(name):
		return errors.New("a customer's name is one line, with no tab, and no space at either end")
	}
	return nil
}

var (
	// The two joiners change the look of some scripts and emoji. Beside ASCII, or at an end, they show nothing.
	idleJoiners = regexp.MustCompile(`(^|[[:ascii:]])[\x{200c}\x{200d}]+|[\x{200c}\x{200d}]+($|[[:ascii:]])`)
	invisible   = regexp.MustCompile(`[^\P{Cf}\x{200c}\x{200d}]`)
)

// Canonical returns the one spelling of all names that look alike. Some systems save a letter and its accent apart, and
// text from a web page or a mail brings other kinds of space, and marks that do not show.
func Canonical(name string) string {
	name = idleJoiners.ReplaceAllString(invisible.ReplaceAllString(name, ""), "$1$2")
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}

// Term is the time of one customer: from an epoch, until the next term begins.
type Term struct {
	From duty.Epoch `codec:"1,from_epoch"` // it lasts until the next term
	Name string     `codec:"2,customer"`   // empty for none
}

// History is one validator's terms, oldest first.
type History struct {
	Terms []Term `codec:"1,terms"` // oldest first
	// Changed is the time of the last change, in Unix nanoseconds. Of two histories, the later one counts.
	Changed int64 `codec:"2,changed_ns"`
}

// Entry is a history, and how much of it somebody has stated.
type Entry struct {
	History
	// AssumedUntil is the first epoch that somebody has named, in a copy of the book that had never heard of the validator.
	// Another copy may know better whose the epochs before it are.
	AssumedUntil duty.Epoch
	// Awaiting has the first epochs of the terms that come with a new fee recipient.
	// Until that is in force, the chain pays the seller's.
	Awaiting []duty.Epoch
}

// Book has each validator's history, by the validator's id. A nil Book can be read.
type Book map[manifest.Digest]Entry

// Terms returns a validator's terms. The first is from epoch 0, unless there are none.
func (b Book) Terms(validator manifest.Digest) []Term { return b[validator].Terms }

// At returns a validator's customer in an epoch, or "".
func (b Book) At(validator manifest.Digest, epoch duty.Epoch) string {
	for _, term := range slices.Backward(b.Terms(validator)) {
		if term.From <= epoch {
			return term.Name
		}
	}
	return ""
}

// Latest returns the customer of a validator's last term, which may be yet to begin.
func (b Book) Latest(validator manifest.Digest) string { return b.At(validator, ^duty.Epoch(0)) }

// With returns a validator's terms after it has gone to a customer from an epoch on. That ends each later term.
func (b Book) With(validator manifest.Digest, term Term) []Term {
	terms := slices.DeleteFunc(slices.Clone(b.Terms(validator)), func(t Term) bool { return t.From >= term.From })
	if len(terms) == 0 && term.From > 0 {
		terms = []Term{{}}
	}
	terms = slices.CompactFunc(append(terms, term), func(a, b Term) bool { return a.Name == b.Name })
	if slices.Equal(terms, []Term{{}}) {
		return nil
	}
	return terms
}

// Assign gives a validator the terms that With returns.
func (b Book) Assign(validator manifest.Digest, term Term, now time.Time) {
	b.assign(validator, term, term.From, now)
}

// AssignFirst gives a validator with no terms a customer from the start, unless another copy has one before an epoch.
func (b Book) AssignFirst(validator manifest.Digest, name string, surelyFrom duty.Epoch, now time.Time) {
	b.assign(validator, Term{Name: name}, surelyFrom, now)
}

func (b Book) assign(validator manifest.Digest, term Term, surelyFrom duty.Epoch, now time.Time) {
	former, isKnown := b[validator]
	if isKnown {
		surelyFrom = min(surelyFrom, former.AssumedUntil)
	}
	if terms := b.With(validator, term); !slices.Equal(terms, former.Terms) {
		b[validator] = Entry{History{terms, max(now.UnixNano(), former.Changed+1)}, surelyFrom, former.Awaiting} // clocks differ
	}
}

// AwaitRecipient notes that the fee recipient of a validator's last term may begin later than that term.
func (b Book) AwaitRecipient(validator manifest.Digest) {
	if entry := b[validator]; len(entry.Terms) > 1 {
		entry.Awaiting = union(entry.Awaiting, entry.Terms[len(entry.Terms)-1].From)
		b[validator] = entry
	}
}

func union(epochs []duty.Epoch, more ...duty.Epoch) []duty.Epoch {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(epochs, more))))
}

// Awaited is an entry's Awaiting, as it is stored.
type Awaited struct {
	From       duty.Epoch        `codec:"1,from_epoch"`    // of the term
	Validators []manifest.Digest `codec:"2,validator_ids"` // sorted
}

// Awaited returns the same list for the same book.
func (b Book) Awaited() (all []Awaited) {
	byEpoch := map[duty.Epoch][]manifest.Digest{}
	for validator, entry := range b {
		for _, from := range entry.Awaiting {
			byEpoch[from] = append(byEpoch[from], validator)
		}
	}
	for _, from := range slices.Sorted(maps.Keys(byEpoch)) {
		all = append(all, Awaited{from, slices.SortedFunc(slices.Values(byEpoch[from]), byID)})
	}
	return all
}

// Await undoes Awaited.
func (b Book) Await(all []Awaited) {
	for _, awaited := range all {
		for _, validator := range awaited.Validators {
			entry := b[validator]
			entry.Awaiting = union(entry.Awaiting, awaited.From)
			b[validator] = entry
		}
	}
}

func byID(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) }

// CheckNotBackdated fails if the last change among some validators holds only from after an epoch.
// To give them the customers that they have, from that epoch, would change nothing and pass for a correction.
func (b Book) CheckNotBackdated(validators []manifest.Digest, from duty.Epoch) error {
	var last Entry
	var begins duty.Epoch
	for _, validator := range validators {
		if h := b[validator]; len(h.Terms) > 0 && h.Changed >= last.Changed {
			if h.Changed > last.Changed {
				last, begins = h, 0
			}
			begins = max(begins, h.Terms[len(h.Terms)-1].From)
		}
	}
	if begins > from {
		return fmt.Errorf("the file's customers are set already, but the last of them only from epoch %d: "+
			"to count them from epoch %d, first apply other names from that epoch, and then these", begins, from)
	}
	return nil
}

// Group is the validators that have one history. A Book is stored as its groups.
type Group struct {
	History    `codec:"1,history"` // of each of these validators
	Validators []manifest.Digest   `codec:"2,validator_ids"` // sorted
}

// Groups returns the same lists for the same book. The second has each group's AssumedUntil, or is nil if all are zero.
func (b Book) Groups() (groups []Group, assumedUntil []duty.Epoch) {
	places := map[string]int{}
	for _, validator := range slices.SortedFunc(maps.Keys(b), byID) {
		entry := b[validator]
		encoded := fmt.Sprint(entry.AssumedUntil, " ", string(codec.Marshal(&entry.History)))
		place, known := places[encoded]
		if !known {
			place, places[encoded] = len(groups), len(groups)
			groups, assumedUntil = append(groups, Group{History: entry.History}), append(assumedUntil, entry.AssumedUntil)
		}
		groups[place].Validators = append(groups[place].Validators, validator)
	}
	if groups == nil || slices.Max(assumedUntil) == 0 {
		return groups, nil
	}
	return groups, assumedUntil
}

// BookOf undoes Groups. It gives each name its one spelling.
func BookOf(groups []Group, assumedUntil []duty.Epoch) Book {
	b := Book{}
	for place, group := range groups {
		entry := Entry{History: History{slices.Clone(group.Terms), group.Changed}}
		for i := range entry.Terms {
			entry.Terms[i].Name = Canonical(entry.Terms[i].Name)
		}
		if place < len(assumedUntil) {
			entry.AssumedUntil = assumedUntil[place]
		}
		for _, validator := range group.Validators {
			b[validator] = entry
		}
	}
	return b
}

// IsBehind reports whether Merge would change some validator's terms.
func (b Book) IsBehind(other Book) bool {
	merged := maps.Clone(b)
	merged.Merge(other)
	return !maps.EqualFunc(b, merged, func(ours, theirs Entry) bool { return slices.Equal(ours.Terms, theirs.Terms) })
}

// Merge takes in another copy of the book. Of two histories the later one counts, but for the epochs that it only assumes.
func (b Book) Merge(other Book) {
	for validator, later := range other {
		earlier, isKnown := b[validator]
		if earlier.Changed >= later.Changed {
			earlier, later = later, earlier
		}
		if b[validator] = later; !isKnown || earlier.AssumedUntil >= later.AssumedUntil {
			continue
		}
		awaiting := union(earlier.Awaiting, later.Awaiting...)
		b[validator] = Entry{History{earlier.Terms, later.Changed}, earlier.AssumedUntil, awaiting}
		for _, term := range later.Terms {
			term.From = max(term.From, later.AssumedUntil)
			b[validator] = Entry{History{b.With(validator, term), later.Changed}, earlier.AssumedUntil, awaiting}
		}
	}
}
