package poolcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/cmd/internal/cli"
	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/input"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
)

type logResult struct {
	Pool      manifest.Digest       `json:"pool_id"`
	Records   uint64                `json:"records"`   // how many the log has, shown or not
	Strangers int                   `json:"strangers"` // how many of those no key of the pool's has sealed
	Old       []loggedEvent         `json:"witnesses_entries,omitempty"`
	Entries   cli.List[loggedEvent] `json:"entries"`
}

// loggedEvent is one record, or one entry of the witnesses' log.
type loggedEvent struct {
	Number  uint64     `json:"number"`
	Time    time.Time  `json:"time,omitzero"` // of its block; the witnesses' entries have none, nor have those before genesis
	Epoch   duty.Epoch `json:"epoch,omitempty"`
	Final   bool       `json:"final"`
	Kind    string     `json:"kind"` // the name of its field in the format of an order, or else of an entry
	Summary string     `json:"summary"`
	Void    string     `json:"void,omitempty"` // why it does not count

	Mandate    manifest.Digest  `json:"mandate,omitzero"`
	SignedBy   []manifest.Key   `json:"signed_by,omitempty"`
	Details    []string         `json:"details,omitempty"`
	Operators  []string         `json:"operators,omitempty"` // that it seats, or retires
	Validators []tbls.PublicKey `json:"validators,omitempty"`
}

func logCommand(o *poolOptions) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log [0xKEY...]",
		Short: "Print the pool's log, oldest first, with the date of each record; it needs no key",
		Long: `A record that does not count is marked VOID. Strangers' records are only counted.
The times are those of the blocks, in UTC. A reorg can drop a record that is not final.
With public keys, print only the records that name one of those validators.`,
		Example: "  splitkey pool log\n  splitkey pool log --after 120 --json",
	}
	after := cmd.Flags().Uint64("after", 0, "print only the records after this `NUMBER`")
	cli.Returns[logResult](cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		keys, err := parseKeys(args)
		if err != nil {
			return cli.Usage.Wrap(err)
		}
		o.readOnly = true
		return o.withPool(cmd, func(ctx context.Context, p openPool) error {
			if _, err := p.Look(ctx); err != nil { // with no execution node, the command prints what the folder has, and fails
				return err
			}
			result, err := p.readEvents(*after)
			if err == nil && len(keys) > 0 {
				err = p.keepEventsOf(keys, &result)
			}
			if err == nil {
				cli.Show(cmd, result, printEvents)
			}
			return err
		})
	}
	return cmd
}

func (p openPool) readEvents(after uint64) (logResult, error) {
	result, names := logResult{Pool: p.State().Pool, Records: p.State().Records}, p.names()
	old, err := p.OldEntries()
	if err != nil {
		return result, err
	}
	for i := 0; i < len(old) && after == 0; i++ {
		result.Old = append(result.Old, describeOldEntry(&old[i].Entry))
	}
	for event, err := range p.Events() {
		switch {
		case err != nil:
			return result, err
		case errors.Is(event.Void, poolstate.ErrStranger):
			result.Strangers++
		case event.After.Records > after:
			result.Entries = append(result.Entries, p.describeEvent(event, names))
		}
	}
	return result, nil
}

func (p openPool) keepEventsOf(keys []tbls.PublicKey, result *logResult) error {
	wanted := map[tbls.PublicKey]bool{}
	for v := range p.State().Validators() {
		wanted[v.PublicKey] = false
	}
	for _, key := range keys {
		if _, known := wanted[key]; !known {
			return fmt.Errorf("%v is no validator of this pool", key)
		}
		wanted[key] = true
	}
	isOthers := func(e loggedEvent) bool {
		return !slices.ContainsFunc(e.Validators, func(key tbls.PublicKey) bool { return wanted[key] })
	}
	result.Old, result.Entries = slices.DeleteFunc(result.Old, isOthers), slices.DeleteFunc(result.Entries, isOthers)
	return nil
}

// kindOf returns the stored name of the last field that is set in an entry or an order.
func kindOf(change any) (kind string) {
	value := reflect.ValueOf(change)
	for _, field := range codec.LayoutOf(value.Type()).Fields {
		if v := value.Field(field.Index); !v.IsZero() && (v.Kind() != reflect.Slice || v.Len() > 0) {
			kind = field.Name
		}
	}
	return kind
}

func (p openPool) describeEvent(event logcopy.Event, names operatorNames) loggedEvent {
	state, entry := event.After, event.Entry
	e := loggedEvent{Number: state.Records, Final: event.Final, Kind: "unread", Summary: "a record"}
	if state.Time != 0 {
		e.Time, e.Epoch = state.Time.Time().UTC(), state.EpochAt(state.Time.Time())
	}
	switch {
	case event.IsEpilogue:
		e.Kind, e.Summary = "epilogue", "the epilogue of the witnesses' log"
	case event.Memo != nil && len(event.Memo.Discarded)+len(event.Memo.Moved) == 0:
		e.Kind, e.Summary = "memo", "the first record of the log's new version"
	case event.Memo != nil && len(event.Memo.Discarded) == 0:
		e.Kind, e.Summary = "memo", "the new addresses of "+cli.Counted(len(event.Memo.Moved), "operator")
	case event.Memo != nil:
		e.Kind, e.Summary = "memo", "a discard of the keys that the log had dropped from "+cli.Counted(len(event.Memo.Discarded), "mandate")
	case event.Void != nil:
		e.Void = event.Void.Error()
	}
	if entry == nil {
		return e
	}
	e.Kind, e.Summary = kindOf(*entry), entry.Summary()
	var validatorIDs []manifest.Digest
	switch {
	case entry.Switches != nil:
		for _, one := range entry.Switches.List {
			e.Validators = append(e.Validators, one.Key.BLS)
		}
	case entry.Replacement != nil:
		for _, seat := range entry.Replacement.Seats {
			validatorIDs = append(validatorIDs, seat.ValidatorID)
		}
	case entry.Confirm != nil:
		e.Mandate = *entry.Confirm
	case entry.Mandate != nil:
		validatorIDs = e.describeMandate(entry.Mandate, names)
	}
	for _, id := range validatorIDs {
		if v := p.State().Validator(id); v.Newest() != nil {
			e.Validators = append(e.Validators, v.PublicKey)
		}
	}
	return e
}

// describeMandate returns the ids of the validators that had no key yet.
func (e *loggedEvent) describeMandate(m *mandate.Mandate, names operatorNames) (keyless []manifest.Digest) {
	e.Kind, e.Mandate, e.Validators = kindOf(m.Order), m.Digest(), m.Keys()
	e.Details = slices.DeleteFunc(details(&m.Order), func(line string) bool {
		_, isKey := input.Key(line)
		return isKey
	})
	for _, signature := range m.Signatures {
		e.SignedBy = append(e.SignedBy, signature.Key.Ed25519)
	}
	operators := slices.Clone(m.Retire)
	for _, move := range m.Moves() {
		if operators = append(operators, move.Members...); m.Create != nil {
			keyless = append(keyless, move.ValidatorID)
		}
	}
	for _, id := range operators {
		e.Operators = append(e.Operators, cmp.Or(names[id], fmt.Sprint(id)))
	}
	e.Operators = slices.Compact(slices.Sorted(slices.Values(e.Operators)))
	return keyless
}

func describeOldEntry(entry *poollog.Entry) loggedEvent {
	e := loggedEvent{Number: entry.Height, Final: true, Kind: kindOf(entry.Change)}
	if m := entry.Mandate; m != nil {
		e.Kind, e.Mandate = kindOf(m.Order), m.Digest()
	}
	e.Summary = "the witnesses' entry: " + strings.ReplaceAll(e.Kind, "_", " ")
	for _, outcome := range slices.Concat(entry.Sharings, entry.Watermarks) {
		e.Validators = append(e.Validators, outcome.PublicKey)
	}
	return e
}

func printEvents(cmd *cobra.Command, log logResult) {
	const mostLines = 4 // under each record
	for _, e := range slices.Concat(log.Old, log.Entries) {
		when, notes := "undated", ""
		if !e.Time.IsZero() {
			when = fmt.Sprintf("%s  epoch %d", e.Time.Format(time.RFC3339), e.Epoch)
		}
		if !e.Final {
			notes = " (not final)"
		}
		if e.Void != "" {
			notes += "; VOID: " + e.Void
		}
		cli.Say(cmd, "%5d  %s  %s", e.Number, when, cli.Printable(e.Summary+notes))
		lines := e.Details
		if count := len(e.Operators); count > mostListed {
			lines = append(lines, cli.Counted(count, "operator"))
		} else if count > 0 {
			lines = append(lines, "operators "+strings.Join(e.Operators, ", "))
		}
		for _, key := range e.Validators {
			lines = append(lines, key.String())
		}
		if more := len(lines) - mostLines; more > 1 {
			lines = append(lines[:mostLines], fmt.Sprintf("and %d more; --json lists all.", more))
		}
		for _, line := range lines {
			cli.Say(cmd, "         %s", cli.Printable(line))
		}
	}
	cli.Say(cmd, "The log has %s.", cli.Counted(int(log.Records), "record"))
	if log.Strangers > 0 {
		cli.Say(cmd, "Of those, %d are void and not shown, since a stranger or a former key has sealed them.", log.Strangers)
	}
}
