package duty

import "time"

// Span names a length of time that is a fraction of the slot, or of the attestations' deadline.
// Every wait and pause therefore shrinks with the short slots of a test network.
type Span uint8

// The spans. Their lengths are in the table below.
const (
	// BlockWait is how long an attester waits for the slot's block, if the operator has set a deadline of its own.
	BlockWait Span = iota
	// Grace is how long it is worth waiting for something that would save work.
	Grace
	// FetchPause spaces the engine's requests to a beacon node that fails.
	FetchPause
	// SuspectWait is how long a collector waits for another partial, before it checks a suspect's.
	SuspectWait
	// ReleaseMargin is the last part of a duty's time, in which a partial could no longer be of use.
	ReleaseMargin
	// BatchWait is how long submissions wait for the batch before them, so that they make one batch.
	BatchWait
	// SubmitPause spaces the tries of a submission that fails.
	SubmitPause
	// StopPause spaces the looks of an ordinary stop for its moment. The last frames get this long to go out.
	StopPause

	// HedgeDelay is how long one beacon node's silence may hold a request up, before the next node is asked.
	HedgeDelay
	// SlowAnswer is how long a healthy beacon node may take over a block, a list of duties or a look into its state.
	SlowAnswer
	// RetryPause spaces the requests for duties, events and the time, while they fail.
	RetryPause
	// RequestTimeout ends a request for duties that gets no answer.
	// With RetryPause it makes less than a slot, so a node that hung is asked again within a slot of its return.
	RequestTimeout
	// QuietStream is how long an event stream may announce no head, before its node is asked for one.
	// Heads come a slot apart, give or take how late their blocks are.
	QuietStream
	// HeadPause spaces the requests for the head of a node whose events come late, while a block is awaited.
	HeadPause
	// PollPause spaces the key manager's polls of the chain, while they fail.
	PollPause
	// KeyWorkDelay is the longest that the key manager's heavy work waits for a slot's attestations.
	KeyWorkDelay
	// KeyWorkLead is how long before a slot the work on many keys' proofs ceases.
	KeyWorkLead
)

// fraction is the length of a span.
type fraction struct {
	numerator   time.Duration
	denominator time.Duration
	ofSlot      bool // otherwise it is a fraction of the deadline
}

func deadlineOver(denominator time.Duration) fraction { return fraction{1, denominator, false} }

func ofSlot(numerator, denominator time.Duration) fraction {
	return fraction{numerator, denominator, true}
}

// spans has the length of each span. The comments give it on Ethereum, where the slot is 12 s and the deadline 8 s.
var spans = [...]fraction{
	BlockWait:     deadlineOver(2),   // 4 s
	Grace:         deadlineOver(80),  // 100 ms
	FetchPause:    deadlineOver(20),  // 400 ms
	SuspectWait:   deadlineOver(8),   // 1 s
	ReleaseMargin: deadlineOver(100), // 80 ms
	BatchWait:     deadlineOver(40),  // 200 ms
	SubmitPause:   deadlineOver(10),  // 800 ms
	StopPause:     deadlineOver(40),  // 200 ms

	HedgeDelay:     ofSlot(1, 48),  // 250 ms
	SlowAnswer:     ofSlot(1, 6),   // 2 s
	RetryPause:     ofSlot(1, 16),  // 750 ms
	RequestTimeout: ofSlot(3, 4),   // 9 s
	QuietStream:    ofSlot(7, 4),   // 21 s
	HeadPause:      ofSlot(1, 120), // 100 ms
	PollPause:      ofSlot(1, 4),   // 3 s
	KeyWorkLead:    ofSlot(1, 12),  // 1 s
	KeyWorkDelay:   ofSlot(1, 2),   // 6 s
}

// Span returns how long a span lasts on this chain. No fork changes that.
func (c *Chain) Span(s Span) time.Duration {
	length := spans[s]
	whole := c.Deadline
	if length.ofSlot {
		whole = c.SlotLength
	}
	return whole * length.numerator / length.denominator
}
