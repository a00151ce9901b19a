package logcopy

import (
	"fmt"
	"iter"

	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Event is what has become of one record.
type Event struct {
	poolstate.Outcome
	After *poolstate.State
	Final bool
}

// Events folds the log again, and yields each record up to the head. An error is the last that it yields.
func (c *Copy) Events() iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		state, err := c.origin()
		if err == nil {
			state = verified(state)
		}
		for err == nil && state.Records < c.Head().Records {
			var event Event
			if event, err = c.eventAfter(state); err == nil && !yield(event, nil) {
				return
			}
			state = event.After
		}
		if err != nil {
			yield(Event{}, err)
		}
	}
}

func (c *Copy) eventAfter(state *poolstate.State) (event Event, _ error) {
	record, err := c.record(int(state.Records))
	if err != nil {
		return event, err
	}
	event.Final = state.Records < c.final.Records
	event.After, event.Outcome, err = state.Apply(record)
	if err != nil {
		return event, fmt.Errorf("record %d: %w", state.Records+1, explain(err))
	}
	return event, nil
}
