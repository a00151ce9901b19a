package accounts

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/base/typed"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Span is some epochs in a row, with both ends. It is never empty.
type Span struct {
	From duty.Epoch `json:"from_epoch" codec:"1,from_epoch"` // the first
	To   duty.Epoch `json:"to_epoch" codec:"2,to_epoch"`     // the last
}

// Len counts the epochs.
func (s Span) Len() int64 { return int64(s.To-s.From) + 1 }

func (s Span) String() string {
	if s.From == s.To {
		return fmt.Sprint("epoch ", s.From)
	}
	return fmt.Sprintf("epochs %d to %d", s.From, s.To)
}

func (s Span) overlaps(other Span) bool { return s.From <= other.To && other.From <= s.To }

// cut parts a span at each multiple of a length.
func (s Span) cut(length duty.Epoch) (parts []Span) {
	for from := s.From; from <= s.To; from = parts[len(parts)-1].To + 1 {
		parts = append(parts, Span{from, min(s.To, from-from%length+length-1)})
	}
	return parts
}

// joined sorts spans that do not overlap, and joins those that touch.
func joined(spans []Span) (all []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		if last := len(all) - 1; last >= 0 && all[last].To+1 == s.From {
			all[last].To = s.To
		} else {
			all = append(all, s)
		}
	}
	return all
}

// Reason says why epochs are not booked.
type Reason string

// The reasons.
const (
	NotFinal Reason = "not_final" // the chain has yet to settle them
	Pruned   Reason = "pruned"    // the nodes have dropped their history
	Unread   Reason = "unread"    // the nodes or the disk failed
)

// Gap is a span that is not booked.
type Gap struct {
	Span
	Reason Reason `json:"reason"`
	Detail string `json:"detail"` // it may quote a node
}

func (g Gap) String() string { return fmt.Sprintf("%v (%s)", g.Span, g.Detail) }

// Missing counts the epochs of some gaps.
func Missing(gaps []Gap) (epochs int64) {
	for _, gap := range gaps {
		epochs += gap.Len()
	}
	return epochs
}

// ParseSpan reads an epoch, or a date. A date stands for the epochs that begin on that day in UTC, so that each epoch
// belongs to one day. A day before genesis stands for epoch 0 only if it is to begin a span.
func ParseSpan(text string, chain *duty.Chain, isStart bool) (Span, error) {
	length := epochLength(chain)
	if !strings.Contains(text, "-") {
		epoch, err := typed.Number(text, uint64(math.MaxInt64/length)-1)
		if err != nil {
			return Span{}, fmt.Errorf("it is neither a date like 2027-01-31 nor an epoch: %w", err)
		}
		return Span{duty.Epoch(epoch), duty.Epoch(epoch)}, nil
	}
	day, err := time.Parse(time.DateOnly, strings.TrimSpace(text))
	if err != nil {
		return Span{}, errors.New("it is neither a date like 2027-01-31, with no time or zone, nor an epoch")
	}
	if day.Year() > chain.Genesis.Year()+200 {
		return Span{}, errors.New("it is over 200 years after genesis")
	}
	begunBefore := func(t time.Time) duty.Epoch { return duty.Epoch((max(0, t.Sub(chain.Genesis)) + length - 1) / length) }
	first, next := begunBefore(day), begunBefore(day.AddDate(0, 0, 1))
	if next == 0 && !isStart {
		return Span{}, fmt.Errorf("the chain began on %s", chain.Genesis.UTC().Format(time.DateOnly))
	}
	return Span{first, max(next, 1) - 1}, nil
}

func epochLength(chain *duty.Chain) time.Duration {
	return chain.SlotLength * time.Duration(chain.SlotsPerEpoch)
}
