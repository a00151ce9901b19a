package input

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/csvtext"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/customers"
)

// This file reads lists of validators, as people and other programs keep them.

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

// ReadValidators reads a list, or each list in a folder.
func ReadValidators(path string) (all []Listed, _ error) {
	files := []string{path}
	if entries, err := os.ReadDir(path); err == nil {
		files = nil
		for _, entry := range entries {
			if !strings.HasPrefix(entry.Name(), ".") {
				files = append(files, filepath.Join(path, entry.Name()))
			}
		}
	}
	for _, file := range files {
		listed, err := readList(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		all = append(all, listed...)
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s: %w", path, ErrNoValidators)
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
	return Validators(contents)
}

// Validators reads a list's contents: JSON, a table with a header, or plain keys and indices.
func Validators(contents []byte) (all []Listed, err error) {
	text := []byte(typed.WithNewlines(string(typed.Text(contents))))
	if trimmed := bytes.TrimSpace(text); bytes.HasPrefix(trimmed, []byte("{")) || bytes.HasPrefix(trimmed, []byte("[")) {
		all, err = validatorsInJSON(text)
	} else if table := FindTable(text, func(names []string) bool { return slices.ContainsFunc(names, namesValidators) }); table != nil {
		all, err = validatorsInTable(table)
	} else {
		all, err = validatorsInLines(string(text))
	}
	if err == nil && len(all) == 0 {
		return nil, ErrNoValidators
	}
	return all, err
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
	t.ReuseRecord = true
	for {
		cells, err := t.Read()
		if errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return nil, fmt.Errorf("it is no CSV, counting from its header: %w", err)
		}
		line, _ := t.FieldPos(0)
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
		switch {
		case !ok && (strings.HasPrefix(cells[0], "#") || strings.TrimSpace(strings.Join(cells, "")) == ""):
			continue
		case !ok:
			err = errNoValidator
		case len(cells) > len(t.Names) || len(cells) < len(t.Names) && (!l.HasKey() || customer >= 0):
			err = fmt.Errorf("it has %d cells, and the header has %d", len(cells), len(t.Names))
		default:
			err = customers.CheckName(l.Customer)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", t.Above+line, err)
		}
		all = append(all, l)
	}
}

var (
	groupedNumber = regexp.MustCompile(`^\d{1,3}([, ]\d{3})+$`)
	partOfKey     = regexp.MustCompile(`(?i)0x[0-9a-f]|[0-9a-f]{16}`)
)

// validatorsInLines takes each line's keys, and passes over what stands beside them. A line with no key has only indices.
// A stray number must not pass for one, since it would name somebody's validator.
func validatorsInLines(text string) (all []Listed, _ error) {
	number, numeric, crowded := 0, 0, 0
	for line := range strings.Lines(text) {
		number++
		line, _, _ = strings.Cut(line, "#")
		line = strings.TrimPrefix(strings.TrimSpace(line), "- ")
		var keys, indices []Listed
		var others, broken int
		for _, word := range typed.List(line) {
			switch l, ok := validatorIn(word); {
			case l.HasKey():
				keys = append(keys, l)
			case ok:
				indices = append(indices, l)
			case partOfKey.MatchString(word) && (len(keys) == 0 || len(word) > 2+2*len(duty.Root{})): // an address may follow a key
				broken++
			default:
				others++
			}
		}
		switch {
		case broken == 0 && len(keys) > 0:
			all = append(all, keys...)
		case broken == 0 && others > 0 && len(all) == 0 && !startsWithDigit(line): // a title
		case broken+others > 0:
			return nil, fmt.Errorf("line %d: %w", number, errNoValidator)
		case groupedNumber.MatchString(line):
			return nil, fmt.Errorf("line %d may be one index or several: write each in plain digits, on a line of its own", number)
		case len(indices) > 0:
			if all, numeric = append(all, indices...), numeric+1; len(indices) > 1 {
				crowded = cmp.Or(crowded, number)
			}
		}
	}
	if crowded > 0 && numeric > 1 {
		return nil, fmt.Errorf("line %d has several numbers: write each index on a line of its own, or add a header with the column index", crowded)
	}
	return all, nil
}

func startsWithDigit(line string) bool { return line != "" && line[0] >= '0' && line[0] <= '9' }
