package accounts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Query says what to report.
type Query struct {
	By Grouping
	// From and To are the first and the last epoch. Without them, the report is of the pool's life as far as it is final.
	From, To *duty.Epoch
}

// Check fails if the span ends before it begins.
func (q Query) Check() error {
	if q.From != nil && q.To != nil && *q.From > *q.To {
		return fmt.Errorf("the span begins with epoch %d, and ends before that, with epoch %d", *q.From, *q.To)
	}
	return nil
}

// Report is the duties and the income of a span. Its sums leave out the Gaps.
type Report struct {
	Owners Owners `json:"-"` // for Payouts

	By Grouping `json:"by"`
	Span
	Begins time.Time     `json:"begins"` // the start of the first epoch
	Ends   time.Time     `json:"ends"`   // the end of the last
	Gaps   []Gap         `json:"gaps"`
	Total  Row           `json:"total"`
	Rows   []Group       `json:"rows"`
	Unpaid []UnpaidBlock `json:"unpaid_blocks,omitempty"` // only what they show is counted

	UnseenStops []UnseenStop `json:"unseen_stops,omitempty"`

	sums *sums
	roll *Roll
}

// ErrGaps says that some epochs of a report are not booked.
var ErrGaps = errors.New("the accounts lack")

// Err names the report's gaps, if it has any.
func (r *Report) Err() error {
	const mostNamed = 10
	if len(r.Gaps) == 0 {
		return nil
	}
	named := ""
	for _, gap := range r.Gaps[:min(len(r.Gaps), mostNamed)] {
		named += "\n  " + gap.String()
	}
	if more := len(r.Gaps) - mostNamed; more > 0 {
		named += fmt.Sprintf("\n  and %d more spans", more)
	}
	return fmt.Errorf("%w %d of these %d epochs:%s", ErrGaps, Missing(r.Gaps), r.Len(), named)
}

// Report books what a span lacks, as far as the chain allows, and then adds it up.
func (k *Keeper) Report(ctx context.Context, q Query) (*Report, error) {
	p, err := k.beginPass(ctx)
	if err != nil {
		return nil, err
	}
	span, err := p.spanOf(q)
	if err := cmp.Or(err, p.roll.NoCustomers, p.checkNamed(span)); err != nil {
		return nil, err
	}
	chain := p.roll.Chain
	r := &Report{By: q.By, Span: span, Gaps: []Gap{}, sums: new(sums), roll: p.roll}
	if from, until := max(span.From, p.first), min(span.To+1, p.until); from < until {
		if err := p.sum(ctx, r, Span{from, until - 1}); err != nil {
			return nil, err
		}
	}
	if last := len(r.Gaps) - 1; q.To == nil && last >= 0 {
		if gap := r.Gaps[last]; gap.Reason == NotFinal && gap.To == r.To && gap.From > r.From {
			r.To, r.Gaps = gap.From-1, r.Gaps[:last]
		}
	}
	r.Begins, r.Ends = chain.Start(chain.FirstSlot(r.From)).UTC(), chain.Start(chain.FirstSlot(r.To+1)).UTC()
	if span.To >= p.until {
		gap := Gap{Span{max(span.From, p.until), span.To}, NotFinal, "not final yet"}
		if err := p.cannotTell(); err != nil {
			gap = gapOf(gap.Span, err)
		}
		r.Gaps = append(r.Gaps, gap)
	}
	r.Unpaid, r.UnseenStops = r.sums.unpaidIn(r.Span), p.roll.unseenStops(r.Span)
	return r, r.group(p.register)
}

// cannotTell says why more epochs may be final than we know of.
func (p *pass) cannotTell() error { return cmp.Or(p.unreachable, p.roll.Behind) }

func (p *pass) spanOf(q Query) (Span, error) {
	const usualLag = 3 // the epochs before this one whose income is not final yet
	until := p.until
	if p.cannotTell() != nil {
		until = max(until+usualLag, p.roll.epochNow()) - usualLag
	}
	if q.To != nil {
		until = *q.To + 1
	}
	if until == 0 {
		return Span{}, cmp.Or(p.cannotTell(), errors.New("no epoch's income is final yet"))
	}
	span := Span{min(p.first, until-1), until - 1}
	if q.From != nil {
		span.From = *q.From
	}
	if span.From > span.To {
		return span, cmp.Or(q.Check(), fmt.Errorf("the span begins with epoch %d, and income is final only up to epoch %d", span.From, span.To))
	}
	return span, nil
}

// sum gives a report the sums and the gaps of a span that is final.
func (p *pass) sum(ctx context.Context, r *Report, span Span) (err error) {
	var missing []Span
	if r.sums, missing, err = p.store.sum(ctx, span, p.roll.terms()); err != nil || len(missing) == 0 {
		return err
	}
	gaps := p.fill(ctx, missing)
	for _, over := range sealable(Span{p.first, p.until - 1}) {
		if span.From <= over.From && over.To <= span.To && slices.ContainsFunc(missing, over.overlaps) && !hasGapIn(gaps, over) {
			_ = p.store.seal(ctx, over) // the epochs' own sheets will do
		}
	}
	if r.sums, missing, err = p.store.sum(ctx, span, p.roll.terms()); err != nil {
		return err
	}
	// Another process may have booked more meanwhile. So the gaps are just what these sums lack.
	for _, lacking := range missing {
		for next := lacking.From; next <= lacking.To; {
			gap := Gap{Span{next, next}, Unread, "its file was lost while it was read"}
			if at := slices.IndexFunc(gaps, func(failed Gap) bool { return failed.overlaps(gap.Span) }); at >= 0 {
				gap = Gap{Span{next, min(gaps[at].To, lacking.To)}, gaps[at].Reason, gaps[at].Detail}
			}
			r.Gaps, next = appendGap(r.Gaps, gap), gap.To+1
		}
	}
	return nil
}
