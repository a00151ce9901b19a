package accounts

import (
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Overview is the whole pool's accounts, as Run has last seen them.
type Overview struct {
	// Life is the final epochs since the pool first held an active validator. It is nil while none is known.
	Life    *Span  `json:"life,omitempty"`
	Total   Row    `json:"total"` // of the epochs of Life that are booked
	Gaps    []Gap  `json:"gaps"`
	Problem string `json:"problem,omitempty"` // why later epochs cannot be booked
	Bars    []Bar  `json:"bars"`
}

// Bar is the sums of the booked epochs of a span.
type Bar struct {
	Span
	Booked int `json:"epochs_booked"`
	Earnings
}

// Earnings are the few figures that a chart shows.
type Earnings struct {
	Consensus int64 `json:"consensus_gwei,string"`
	Execution int64 `json:"execution_gwei,string"`
	Due       int64 `json:"duties_due"`
	Missed    int64 `json:"duties_missed"`
	Blocks    int64 `json:"blocks"`
}

func (e *Earnings) add(other Earnings) {
	e.Consensus += other.Consensus
	e.Execution += other.Execution
	e.Due += other.Due
	e.Missed += other.Missed
	e.Blocks += other.Blocks
}

// tally is what has been read of the files since their last check.
type tally struct {
	total  Row
	epochs map[duty.Epoch]Earnings
	sealed map[Span]bool
}

func newTally() *tally { return &tally{epochs: map[duty.Epoch]Earnings{}, sealed: map[Span]bool{}} }

// life is what an Overview is made from. Only CatchUp's goroutine changes it, and so reads it with no lock.
type life struct {
	checked time.Time

	mu      sync.Mutex
	span    *Span
	tally   *tally
	gaps    []Gap
	problem string
}

func (l *life) add(t *tally, epoch duty.Epoch, total *Row) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := &total.Figures
	t.epochs[epoch] = Earnings{f.Consensus(), f.Execution(), f.Due(), f.Missed(), f[BlocksDue] - f[BlocksMissed]}
	t.total.add(total, 1)
}

func (l *life) publish(span Span, t *tally, gaps []Gap) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.span, l.tally, l.gaps = &span, t, gaps
}

func (l *life) setProblem(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.problem = ""; err != nil {
		l.problem = err.Error()
	}
}

// Overview returns the pool's sums, with at most so many bars for its latest epochs. Any goroutine may call it.
func (k *Keeper) Overview(epochs, bars int) Overview {
	l := &k.life
	l.mu.Lock()
	defer l.mu.Unlock()
	o := Overview{Life: l.span, Gaps: append([]Gap{}, l.gaps...), Problem: l.problem, Bars: []Bar{}}
	if l.span != nil {
		o.Total.add(&l.tally.total, 1)
	}
	o.Total.countUnknown()
	if l.span == nil || epochs <= 0 || bars <= 0 {
		return o
	}
	length := duty.Epoch(min(int64(epochs), l.span.Len()))
	each := (length + duty.Epoch(bars) - 1) / duty.Epoch(bars)
	for from := l.span.To + 1 - length; from <= l.span.To; from += each {
		bar := Bar{Span: Span{from, min(from+each-1, l.span.To)}}
		for epoch := bar.From; epoch <= bar.To; epoch++ {
			if earnings, isBooked := l.tally.epochs[epoch]; isBooked {
				bar.Booked++
				bar.add(earnings)
			}
		}
		o.Bars = append(o.Bars, bar)
	}
	return o
}
