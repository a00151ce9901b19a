// Package settings is the table of validators' own settings that a person keeps in a spreadsheet or in git.
//
// An empty cell follows the pool. A column or a validator that a file lacks stays as it is.
package settings

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/customers"
	"github.com/splitkey/splitkey/internal/pool/input"
)

// Row is one validator's settings, once all that is scheduled has begun.
type Row struct {
	ValidatorID manifest.Digest
	Key         tbls.PublicKey
	HasLeft     bool // so only its customer matters any more
	Customer    string
	Own         manifest.OwnPolicy

	before *Row // the same with the policy that holds before Own, if a file must match that too
}

// List returns a row for each validator that has a key, in the log's order.
func List(state *poolstate.State, book customers.Book) (rows []Row) {
	for v := range state.Validators() {
		if v.PublicKey == (tbls.PublicKey{}) {
			continue
		}
		row := Row{ValidatorID: v.ValidatorID, Key: v.PublicKey, HasLeft: v.HasLeft(), Customer: book.Latest(v.ValidatorID)}
		if len(v.OwnPolicies) > 0 {
			row.Own = v.OwnPolicies[len(v.OwnPolicies)-1].Own
		}
		rows = append(rows, row)
	}
	return rows
}

// Since has Compare hold a file against each policy that some rows' validators have from an epoch on, and not only the last.
func Since(rows []Row, state *poolstate.State, epoch duty.Epoch) {
	for i := range rows {
		row, policies := &rows[i], state.OwnPoliciesFrom(rows[i].ValidatorID, epoch)
		for _, policy := range policies[:len(policies)-1] {
			earlier := *row
			earlier.Own, row.before = policy.Own, &earlier
		}
	}
}

// Column names a setting.
type Column string

// The columns after the key's.
const (
	Customer     Column = "customer"
	FeeRecipient Column = "fee_recipient"
	Graffiti     Column = "graffiti"
	Builders     Column = "builders" // yes, no, or URLs, which imply yes
	GasLimit     Column = "gas_limit"
)

const keyColumn Column = "pubkey"

var columns = []Column{Customer, FeeRecipient, Graffiti, Builders, GasLimit}

// Text returns a setting as a listing shows it.
func (r Row) Text(column Column) string {
	switch own := r.Own; {
	case column == Customer:
		return r.Customer
	case column == Graffiti:
		return own.Graffiti
	case column == FeeRecipient && own.FeeRecipient != duty.Address{}:
		return own.FeeRecipient.String()
	case column == GasLimit && own.GasLimit != 0:
		return strconv.FormatUint(own.GasLimit, 10)
	case column == Builders && own.Builder == manifest.NoBuilders:
		return "no"
	case column == Builders && own.Builders != "":
		return input.MaskBuilders(own.Builders)
	case column == Builders && own.Builder == manifest.UsesBuilders:
		return "yes"
	}
	return ""
}

func (r *Row) set(column Column, text string) (err error) {
	switch column {
	case Customer:
		r.Customer, err = customers.Canonical(text), customers.CheckName(text)
	case Graffiti:
		if r.Own.Graffiti, err = text, manifest.CheckGraffiti(text); strings.ContainsFunc(text, unicode.IsControl) {
			err = errors.New("graffiti is one line, with no tab")
		}
	case FeeRecipient:
		if r.Own.FeeRecipient = (duty.Address{}); text != "" {
			r.Own.FeeRecipient, err = input.Address(text)
		}
	case Builders:
		r.Own.Builder, r.Own.Builders, err = parseBuilders(text)
	default:
		r.Own.GasLimit, err = parseGasLimit(text)
	}
	return err
}

func parseBuilders(text string) (manifest.BuilderChoice, duty.BuilderList, error) {
	switch strings.ToLower(text) {
	case "":
		return manifest.PoolsChoice, "", nil
	case "yes", "y", "true", "1":
		return manifest.UsesBuilders, "", nil
	case "no", "n", "false", "0":
		return manifest.NoBuilders, "", nil
	}
	switch {
	case !strings.Contains(text, "://"):
		return 0, "", errors.New("write yes, no or builders' URLs, or nothing to follow the pool")
	case strings.Contains(text, input.Masked):
		return 0, "", fmt.Errorf("%s stands for what a listing hides: write the whole URL", input.Masked)
	}
	list, err := duty.NewBuilderList(typed.SplitURLs(text))
	return manifest.UsesBuilders, list, err
}

// formatted is a number as a spreadsheet shows it. A gas limit has millions and no fraction, so no mark is in doubt.
var formatted = regexp.MustCompile(`^(\d+|\d{1,3}(?:[,.'’\pZ]\d{3}){2,3})(?:[.,]00?)?$`)

var scientific = regexp.MustCompile(`^(\d)[.,](\d+)[eE]\+?0?(\d)$`)

func parseGasLimit(text string) (uint64, error) {
	if text == "" {
		return 0, nil
	}
	if number := formatted.FindStringSubmatch(text); number != nil {
		text = strings.Join(strings.FieldsFunc(number[1], func(c rune) bool { return !unicode.IsDigit(c) }), "")
	}
	// With fewer digits, the spreadsheet may have rounded it.
	if number := scientific.FindStringSubmatch(text); number != nil && strconv.Itoa(len(number[2])) == number[3] {
		text = number[1] + number[2]
	}
	limit, err := typed.Number(text, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	return limit, input.CheckGasLimit(limit)
}

// Change is one cell in which a file differs from the pool.
type Change struct {
	Line   int            `json:"line"`
	Key    tbls.PublicKey `json:"pubkey"`
	Column Column         `json:"column"`
	From   string         `json:"from"`
	To     string         `json:"to"`

	ValidatorID manifest.Digest `json:"-"`
	given       string          // To, with nothing masked
}

// ApplyTo changes that one setting of a policy.
func (c Change) ApplyTo(own *manifest.OwnPolicy) {
	row := Row{Own: *own}
	_ = row.set(c.Column, c.given) // Compare has checked it
	*own = row.Own
}
