package poollog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The release before the migration must be able to log the closing mandate. So that mandate is a correction of labels,
// and says all in its keys. Each value is empty, which leaves every label as it is.
const (
	closingPrefix  = "splitkey-closes-this-log.history-until-"
	overrulePrefix = "splitkey-overrules-"
	overruledBytes = 20 // the end of a ticket that fits a label's key
)

// Closing is what the closing mandate says of the imports that were logged with no proof. Nothing in the log tells
// whether the key's owner chose such a history, or a thief of the hot key.
type Closing struct {
	// Furthest is the last epoch that an import can have chosen so far. A history that goes further is a thief's.
	Furthest duty.Epoch
	// Overruled has the tickets of which only proved histories stay. The mandate keeps only the end of each.
	Overruled []manifest.Digest
}

func overruleKey(ticket manifest.Digest) string {
	return fmt.Sprintf("%s%x", overrulePrefix, ticket[len(ticket)-overruledBytes:])
}

// Closes reports whether the mandate is a closing one, and if so up to which epoch it keeps unproved histories.
func (m *Mandate) Closes() (furthest duty.Epoch, closes bool) {
	if m == nil || m.Placement == nil || len(m.Placement.Corrections) == 0 {
		return 0, false
	}
	number, closes := strings.CutPrefix(m.Placement.Corrections[0].Key, closingPrefix)
	epoch, err := strconv.ParseUint(number, 10, 32)
	return duty.Epoch(epoch), closes && err == nil
}

// Overrules reports whether a closing mandate drops the unproved histories of a ticket.
func (m *Mandate) Overrules(ticket manifest.Digest) bool {
	key := overruleKey(ticket)
	return slices.ContainsFunc(m.Placement.Corrections, func(c LabelCorrection) bool { return c.Key == key })
}

// DraftClosing returns the unsigned mandate that closes the log. Check CheckClosable first.
func (s *State) DraftClosing(closing Closing) (Mandate, error) {
	if len(closing.Overruled) >= MaxItems {
		return Mandate{}, fmt.Errorf("a migration can overrule the histories of at most %d keys", MaxItems-1)
	}
	anybody := s.Definition.Witnesses[0] // a correction must name an operator
	change := &PlacementChange{Corrections: []LabelCorrection{{Operator: anybody, Key: fmt.Sprint(closingPrefix, closing.Furthest)}}}
	for _, ticket := range closing.Overruled {
		change.Corrections = append(change.Corrections, LabelCorrection{Operator: anybody, Key: overruleKey(ticket)})
	}
	draft := Mandate{Pool: s.Pool, Previous: s.LastMandate, Order: Order{Placement: change}}
	if _, closes := draft.Closes(); !closes {
		return Mandate{}, fmt.Errorf("epoch %d lies too far ahead", closing.Furthest)
	}
	return draft, nil
}

// Why a log cannot be closed yet.
var (
	ErrMoveOpen     = errors.New("a move is open: finish it with `splitkey pool resume`, or withdraw it")
	ErrMandateWaits = errors.New("a mandate waits for the delay: let it come into force, or cancel it")
	ErrRuleHolds    = errors.New("a standing rule holds: withdraw it, and sign it again after the migration")
)

// CheckClosable fails if the log itself shows something that the lane would lose. A cancellation took no entry, so the
// caller says which waiting mandates the witnesses hold one for.
func (s *State) CheckClosable(cancelled []manifest.Digest) (err error) {
	for _, v := range s.InOrder() {
		if v.Open != nil {
			err = cmp.Or(err, fmt.Errorf("validator %v: %w", v.PublicKey, ErrMoveOpen))
		}
	}
	if slices.ContainsFunc(s.Waiting, func(w Waiting) bool { return !slices.Contains(cancelled, w.Digest) }) {
		err = errors.Join(err, ErrMandateWaits)
	}
	if s.Rule != nil {
		err = errors.Join(err, ErrRuleHolds)
	}
	return err
}

// UpToClosing returns the entries up to the first closing mandate's, or all if there is none. It verifies nothing.
func UpToClosing(entries []Decided) (_ []Decided, closed bool) {
	for i := range entries {
		if _, closes := entries[i].Mandate.Closes(); closes {
			return entries[:i+1], true
		}
	}
	return entries, false
}
