package accounts

import (
	"context"
	"runtime"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// piece is a span of which the lines of some positions are wanted, or for nil all.
type piece struct {
	Span
	only []int
}

// adder is one goroutine's part of a sum.
type adder struct {
	sums
	wanted  []piece // for the next round
	missing []Span
	err     error
}

// sum adds up a span from the fewest sheets, and returns the epochs that no sound sheet has.
func (s store) sum(ctx context.Context, span Span, t terms) (_ *sums, missing []Span, _ error) {
	const mostAdders = 8
	adders := make([]adder, min(mostAdders, runtime.GOMAXPROCS(0)))
	for wanted := []piece{{Span: span}}; len(wanted) > 0; {
		var taken atomic.Int64
		fanout.Cores(len(adders), func(i int) {
			a := &adders[i]
			for next := taken.Add(1); next <= int64(len(wanted)) && a.err == nil; next = taken.Add(1) {
				if a.err = ctx.Err(); a.err == nil {
					a.err = a.addPiece(s, wanted[next-1], t)
				}
			}
		})
		wanted = nil
		for i := range adders {
			a := &adders[i]
			if a.err != nil {
				return nil, nil, a.err
			}
			wanted, missing = append(wanted, a.wanted...), append(missing, a.missing...)
			a.wanted, a.missing = nil, nil
		}
	}
	total := &sums{byPosition: adders[0].byPosition, unlisted: adders[0].unlisted, unpaid: adders[0].unpaid, strays: adders[0].strays}
	for i := 1; i < len(adders); i++ {
		total.add(&adders[i].sums, 1)
	}
	return total, joined(missing), nil
}

// addPiece adds what the piece's own sheet can give, and leaves the rest to its parts.
func (a *adder) addPiece(s store, p piece, t terms) error {
	whole, err := s.read(p.Span)
	split := new(splitFile)
	if err == nil && isShort(p.Span) {
		split, err = s.split(whole, t)
	}
	if isLost(err) {
		a.wantParts(p)
		return nil
	} else if err != nil {
		return err
	}
	chosen, changing := t.choose(p.only, p.From), t.changingIn(p.Span)
	for _, position := range changing {
		chosen.set(position, leftOut)
	}
	if len(changing) > 0 && !isShort(p.Span) {
		a.wantParts(piece{p.Span, changing})
	}
	for _, part := range split.Sheets {
		if err := a.addSheet(&part, t.choose(changing, part.Span.From)); err != nil {
			return err
		}
	}
	return a.addSheet(whole, chosen)
}

// wantParts cuts a piece into the next smaller spans that may have sheets.
func (a *adder) wantParts(p piece) {
	for _, length := range []duty.Epoch{longSpan, shortSpan, 1} {
		if parts := p.cut(length); len(parts) > 1 {
			for _, part := range parts {
				a.wanted = append(a.wanted, piece{part, p.only})
			}
			return
		}
	}
	a.missing = append(a.missing, p.Span)
}
