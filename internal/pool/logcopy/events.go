package logcopy

import (
	"errors"
	"fmt"
	"iter"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Event is what has become of one record.
type Event struct {
	poolstate.Outcome
	After *poolstate.State
	Final bool
	// IsEpilogue says that the record is void by design: see poollog.Epilogue.
	IsEpilogue bool
	// Memo is set for one that the hot key has sealed. That record is void by design too.
	Memo *Memo
}

// Events folds the log again, and yields each record up to the head. An error is the last that it yields.
func (c *Copy) Events() iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		copies := map[duty.Root]int{}
		for i := range int(c.Head().Records) {
			copies[c.list.Header(i).BodyHash]++
		}
		state, err := c.origin()
		if err == nil {
			state = verified(state)
		}
		for err == nil && state.Records < c.Head().Records {
			var event Event
			if event, err = c.eventAfter(state, copies); err == nil && !yield(event, nil) {
				return
			}
			state = event.After
		}
		if err != nil {
			yield(Event{}, err)
		}
	}
}

// eventAfter takes how many records have each body.
func (c *Copy) eventAfter(state *poolstate.State, copies map[duty.Root]int) (event Event, _ error) {
	record, err := c.record(int(state.Records))
	if err != nil {
		return event, err
	}
	event.IsEpilogue = state.Definition.HasOldLog() && poollog.ReadEpilogue(state.Lane, record.Body) != nil
	event.Final = state.Records < c.final.Records
	event.After, event.Outcome, err = state.ApplyWith(record, func(verify func() bool) bool {
		// Proofs are nearly all of a fold's cost, and the head has verified that of each record which counts.
		return copies[record.Header.BodyHash] == 1 && c.Head().Counted(record.Body) || verify()
	})
	if err != nil {
		return event, fmt.Errorf("record %d: %w", state.Records+1, explain(err))
	}
	sealer, _ := lane.ClaimedSealer(record.Header)
	if errors.Is(event.Void, poolstate.ErrUnreadable) && sealer == lane.Ed25519Sealer(state.HotKey.Key) { // so the seal holds
		event.Memo = ReadMemo(state.Lane, record.Body)
	}
	return event, nil
}
