// Package customers says for whom the pool runs each validator, in each epoch.
//
// No signer needs that, and the log is read by every operator and published in the cluster file. So only the pool's
// folder and its store have it.
package customers

import (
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
	Notes
}

// Notes is what a history's terms do not show.
type Notes struct {
	// AssumedUntil is the first epoch that somebody has named, in a copy of the book that had never heard of the validator.
	// Another copy may know better whose the epochs before it are.
	AssumedUntil duty.Epoch
	Backdatings
}

// Backdatings is what backdated changes have taken from customers, whose fee recipients the chain may have paid.
type Backdatings struct {
	Replaced []Replaced `codec:"1,replaced"` // what is known
	// UnnotedUntil is the time of the last change by a release that noted none, in Unix nanoseconds, or zero.
	UnnotedUntil int64 `codec:"2,unnoted_until_ns"`
}

// Replaced is some epochs that were a customer's when they began.
type Replaced struct {
	Name  string     `codec:"1,customer"`    // who had them
	From  duty.Epoch `codec:"2,from_epoch"`  // the first of them
	Until duty.Epoch `codec:"3,until_epoch"` // the first after them
}

// Book has each validator's history, by the validator's id. A nil Book can be read.
type Book map[manifest.Digest]Entry

// Terms returns a validator's terms. The first is from epoch 0, unless there are none.
func (b Book) Terms(validator manifest.Digest) []Term { return b[validator].Terms }

// At returns a validator's customer in an epoch, or "".
func (b Book) At(validator manifest.Digest, epoch duty.Epoch) string { return b[validator].At(epoch) }

// At returns the customer of an epoch, or "".
func (h History) At(epoch duty.Epoch) string {
	for _, term := range slices.Backward(h.Terms) {
		if term.From <= epoch {
			return term.Name
		}
	}
	return ""
}

// Latest returns the customer of a validator's last term, which may be yet to begin.
func (b Book) Latest(validator manifest.Digest) string { return b.At(validator, ^duty.Epoch(0)) }

// WasFirst reports whether a name is that of a validator's first customer, or was so before a correction.
func (b Book) WasFirst(validator manifest.Digest, name string) bool {
	return b.At(validator, 0) == name || slices.ContainsFunc(b[validator].Replaced, func(r Replaced) bool { return r.From == 0 && r.Name == name })
}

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
		b[validator] = Entry{History{terms, max(now.UnixNano(), former.Changed+1)}, Notes{surelyFrom, former.Backdatings}} // clocks differ
	}
}

// Redate is Assign for a term that may begin before the next epoch. It notes whom that replaces.
func (b Book) Redate(validator manifest.Digest, term Term, next duty.Epoch, now time.Time) {
	var replaced []Replaced
	until := next
	for _, former := range slices.Backward(b.Terms(validator)) {
		if from := max(former.From, term.From); from < until && former.Name != term.Name && former.Name != "" {
			replaced = append(replaced, Replaced{former.Name, from, until})
		}
		until = min(until, former.From)
	}
	if b.Assign(validator, term, now); len(replaced) > 0 {
		entry := b[validator]
		entry.Replaced = union(entry.Replaced, replaced)
		b[validator] = entry
	}
}

// union changes neither list, since the entries of a group share theirs.
func union(some, others []Replaced) []Replaced {
	return slices.Concat(some, slices.DeleteFunc(slices.Clone(others), func(r Replaced) bool { return slices.Contains(some, r) }))
}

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
		later.Backdatings = Backdatings{union(earlier.Replaced, later.Replaced), max(earlier.UnnotedUntil, later.UnnotedUntil)}
		if b[validator] = later; !isKnown || earlier.AssumedUntil >= later.AssumedUntil {
			continue
		}
		notes := Notes{earlier.AssumedUntil, later.Backdatings}
		b[validator] = Entry{History{earlier.Terms, later.Changed}, notes}
		for _, term := range later.Terms {
			term.From = max(term.From, later.AssumedUntil)
			b[validator] = Entry{History{b.With(validator, term), later.Changed}, notes}
		}
	}
}
