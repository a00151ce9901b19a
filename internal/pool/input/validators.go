package input

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/csvtext"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/migrate"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

// This file reads lists of validators, as people and other programs keep them. A validator that is dropped in silence may
// lose its stake. So each line is a validator, a blank, the header, or a remark that can hide none; or the file is refused.

const (
	// maxList holds SSV's key shares of 40,000 validators with 13 operators each.
	maxList = 1 << 30
	// mostIndex is VALIDATOR_REGISTRY_LIMIT, less one.
	mostIndex = 1<<40 - 1
)

// Listed is a validator in a list.
type Listed struct {
	Key      tbls.PublicKey // zero if the list has only its index
	Index    duty.ValidatorIndex
	Customer string
	List     string // the file or the folder
}

// HasKey reports whether the list names it by its key.
func (l Listed) HasKey() bool { return l.Key != tbls.PublicKey{} }

// ErrNoValidators says that a list is empty.
var ErrNoValidators = errors.New("it lists no validator: give a file of public keys or indices, Charon's cluster-lock.json, " +
	"or SSV's key shares file")

// ReadValidators reads a file with a list.
func ReadValidators(path string) ([]Listed, error) {
	all, err := readList(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i := range all {
		all[i].List = path
	}
	return all, nil
}

func readList(path string) ([]Listed, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer file.Close() //nolint:errcheck // it was only read
	contents, err := io.ReadAll(io.LimitReader(file, maxList+1))
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	if len(contents) > maxList {
		return nil, fmt.Errorf("it is over %d MiB", maxList>>20)
	}
	if migrate.IsLeanKeystore(typed.Text(contents)) {
		return nil, migrate.ErrLeanKeystore
	}
	return Validators(contents)
}

// Validators reads a list's contents: JSON, a table with a header, or plain keys and indices.
func Validators(contents []byte) (all []Listed, err error) {
	text := []byte(typed.WithNewlines(string(typed.Text(contents))))
	if trimmed := bytes.TrimSpace(text); bytes.HasPrefix(trimmed, []byte("{")) || bytes.HasPrefix(trimmed, []byte("[")) {
		all, err = validatorsInJSON(text)
	} else {
		all, err = validatorsInText(text)
	}
	if err == nil && len(all) == 0 {
		return nil, ErrNoValidators
	}
	return all, err
}

func validatorsInText(text []byte) (all []Listed, err error) {
	table, err := FindTable(text, func(names []string) bool { return slices.ContainsFunc(names, namesValidators) })
	var title []string
	switch {
	case err != nil:
	case table != nil:
		title = table.title
		all, err = validatorsInTable(table)
	default:
		all, title, err = validatorsInLines(string(text))
	}
	if err != nil {
		return nil, err
	}
	hasOnlyKeys := !slices.ContainsFunc(all, func(l Listed) bool { return !l.HasKey() })
	for at, line := range title {
		if holdsIndex(line, hasOnlyKeys) {
			return nil, fmt.Errorf("line %d is no row, but %w", at+1, errHoldsIndex)
		}
	}
	return all, nil
}

const month = `(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL*\.?`

var (
	dateOrTime = regexp.MustCompile(`(?i)\b(\d{1,4}[-/.]\d\d?[-/.]\d{1,4}|20\d\d-[01]\d\b|\d\d?:\d\d(:\d\d)?|` +
		`(\d\d?\.? )?` + month + ` (\d\d?,? )?20\d\d\b)`)
	year         = regexp.MustCompile(`\pL\d? \(?20[23]\d\b`)
	labelOfIndex = regexp.MustCompile(`(?i)\b(index|indices|validator)\W+\d`)
	numberedLine = regexp.MustCompile(`^#\s*\d+\s*([,;:\t]|$)`)
)

// holdsIndex is true for a title with a number that is no date. A list of keys may have a year after a word, too.
// A comment may have numbers, unless it begins like a row.
func holdsIndex(title string, hasOnlyKeys bool) bool {
	if title = strings.TrimSpace(title); strings.HasPrefix(title, "#") {
		return numberedLine.MatchString(title)
	}
	if title = dateOrTime.ReplaceAllString(title, ""); hasOnlyKeys && !labelOfIndex.MatchString(title) {
		title = year.ReplaceAllString(title, "")
	}
	return number.MatchString(title)
}

// validatorIn reads a key or an index.
func validatorIn(word string) (l Listed, ok bool) {
	word = strings.Trim(word, "\"' \t\u00a0")
	if l.Key, ok = Key(word); ok {
		return l, l.HasKey()
	}
	index, err := typed.Number(word, mostIndex)
	return Listed{Index: duty.ValidatorIndex(index)}, err == nil
}

// errNoValidator does not repeat the text, which may be a secret that was given by mistake.
var errNoValidator = errors.New("it is neither a public key, which has 96 hex digits, nor an index in plain digits")

var (
	keyColumns   = []string{"pubkey", "publickey", "validatorpubkey", "validatorpublickey", "validatorkey", "pubkeys", "publickeys", "key"}
	indexColumns = []string{"validatorindex", "validator", "validators", "index", "indices"}
)

// columnOf returns the place of the first of some names that a header has, or -1.
func columnOf(names []string, wanted ...string) int {
	for _, name := range wanted {
		if at := slices.IndexFunc(names, func(cell string) bool { return isNamed(cell, name) }); at >= 0 {
			return at
		}
	}
	return -1
}

// isNamed is false for a comment, for "Validator 17", and for a header that is split at the wrong mark.
func isNamed(cell, name string) bool {
	return len(cell) >= len(name) && !strings.ContainsAny(cell, "#0123456789,;\t") && Letters(cell) == name
}

func namesValidators(name string) bool {
	return columnOf([]string{name}, keyColumns...) == 0 || columnOf([]string{name}, indexColumns...) == 0
}

// validatorsInTable prefers a row's key, since a column called index may only count the rows.
func validatorsInTable(t *Table) (all []Listed, _ error) {
	place, customer := columnOf(t.Names, slices.Concat(keyColumns, indexColumns)...), columnOf(t.Names, "customer")
	if columnOf(t.Names[place+1:], Letters(t.Names[place])) >= 0 {
		return nil, fmt.Errorf("line %d has the column %s twice", t.Above+1, Letters(t.Names[place]))
	}
	if slices.ContainsFunc(t.Names, isValidator) {
		return nil, fmt.Errorf("line %d is the header, but %w", t.Above+1, errHoldsIndex)
	}
	t.ReuseRecord = true
	keyless, hasUnnamedKeys := 0, false
	for {
		cells, err := t.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("it is no CSV, counting from its header: %w", err)
		}
		line, _ := t.FieldPos(0)
		if isBlank(strings.Join(cells, "")) {
			continue
		}
		l, isRow, err := t.validatorOf(cells, place, customer)
		if err = cmp.Or(CheckQuotes(cells), err); err != nil {
			return nil, fmt.Errorf("line %d: %w", t.Above+line, err)
		}
		if !isRow {
			continue
		}
		if all = append(all, l); !l.HasKey() {
			keyless = cmp.Or(keyless, t.Above+line)
		} else if named, _ := validatorIn(csvtext.Unmark(strings.TrimSpace(cells[place]))); !named.HasKey() {
			hasUnnamedKeys = true
		}
	}
	if hasUnnamedKeys && keyless > 0 {
		return nil, fmt.Errorf("line %d has no public key, as other rows have, and its number may only count the rows", keyless)
	}
	return all, nil
}

// validatorOf reads a row, or passes over a comment. place and customer are columns.
func (t *Table) validatorOf(cells []string, place, customer int) (_ Listed, isRow bool, _ error) {
	cell := func(at int) string {
		if at < 0 || at >= len(cells) {
			return ""
		}
		return csvtext.Unmark(strings.TrimSpace(cells[at]))
	}
	l, ok := validatorIn(cell(place))
	for at := 0; ok && !l.HasKey() && at < len(cells); at++ { // under a name that we do not know
		if key, isKey := Key(cell(at)); isKey {
			l = Listed{Key: key}
		}
	}
	l.Customer = customers.Canonical(cell(customer))
	isComment := strings.HasPrefix(cells[0], "#") && (len(cells) != len(t.Names) || place == 0 || isBlank(strings.Join(cells[1:], "")))
	switch {
	case !ok && isComment && (holdsIndex(cells[0], false) || slices.ContainsFunc(cells, isValidator)):
		return l, false, cmp.Or(CheckPassedOver(cells), errHoldsIndex)
	case !ok && isComment:
		return l, false, CheckPassedOver(cells)
	case !ok:
		return l, true, errNoValidator
	case len(cells) > len(t.Names) || len(cells) < len(t.Names) && (!l.HasKey() || customer >= 0):
		return l, true, fmt.Errorf("it has %d cells, and the header has %d", len(cells), len(t.Names))
	case !l.HasKey() && slices.ContainsFunc(cells, holdsKey):
		return l, true, errors.New("it has a damaged public key beside its number")
	case customer >= 0 && csvtext.IsError(strings.TrimSpace(cells[customer])):
		return l, true, errors.New("its customer looks like a spreadsheet's error; if it is meant, put an apostrophe before it")
	}
	return l, true, customers.CheckName(l.Customer)
}

func isValidator(word string) bool {
	_, ok := validatorIn(word)
	return ok
}

var (
	groupedNumber = regexp.MustCompile(`^\d{1,3}([, ]\d{3})+$`)
	partOfKey     = regexp.MustCompile(`(?i)0x[0-9a-f]|[0-9a-f]{16}`)
)

// validatorsInLines takes each line's keys, and passes over what stands beside them. A line with no key has only indices.
// A stray number must not pass for one, since it would name somebody's validator. The title is all above the first validator.
func validatorsInLines(text string) (all []Listed, title []string, _ error) {
	place, numeric, crowded, mixed := 0, 0, 0, 0
	for whole := range strings.Lines(text) {
		place++
		line, _, _ := strings.Cut(whole, "#")
		comment := strings.TrimSpace(whole[len(line):])
		line = strings.TrimPrefix(strings.TrimSpace(line), "- ")
		keys, indices, others, broken := wordsOf(line)
		err := checkRemark(comment)
		switch {
		case err != nil:
		case len(keys) == 0 && holdsIndex(comment, false):
			err = errHoldsIndex
		case broken == 0 && len(keys) > 1 && len(indices) > 0:
			err = errKeysAndNumbers
		case broken == 0 && len(keys) > 0:
			if all = append(all, keys...); len(indices) > 0 {
				mixed = cmp.Or(mixed, place)
			}
		case broken == 0 && others > 0 && len(all) == 0 && !startsWithDigit(line):
			err = checkRemark(line)
		case broken+others > 0:
			err = errNoValidator
		case groupedNumber.MatchString(line):
			return nil, nil, fmt.Errorf("line %d may be one index or several: write each in plain digits, on a line of its own", place)
		case len(indices) > 0:
			if all, numeric = append(all, indices...), numeric+1; len(indices) > 1 {
				crowded = cmp.Or(crowded, place)
			}
		}
		if err != nil {
			return nil, nil, fmt.Errorf("line %d: %w", place, err)
		}
		if len(all) == 0 {
			title = append(title, whole)
		}
	}
	if crowded > 0 && numeric > 1 {
		return nil, nil, fmt.Errorf("line %d has several numbers: write each index on a line of its own, or add a header with the column index", crowded)
	}
	if mixed > 0 && numeric > 0 {
		return nil, nil, fmt.Errorf("line %d: %w", mixed, errKeysAndNumbers)
	}
	return all, title, nil
}

var errKeysAndNumbers = errors.New("a number beside a key may be a further validator: write each validator on a line of its own")

// wordsOf sorts a line's words. A broken one is a part of a key.
func wordsOf(line string) (keys, indices []Listed, others, broken int) {
	for _, word := range typed.List(line) {
		switch l, ok := validatorIn(word); {
		case l.HasKey():
			keys = append(keys, l)
		case ok:
			indices = append(indices, l)
		case holdsKey(word) || len(keys) == 0 && partOfKey.MatchString(word): // an address may follow a key
			broken++
		default:
			others++
		}
	}
	return keys, indices, others, broken
}

func startsWithDigit(line string) bool { return line != "" && line[0] >= '0' && line[0] <= '9' }
