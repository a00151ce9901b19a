// Package autoreplace replaces dead and cheating members with no person involved, under the guardian's auto-replace policy.
//
// Nothing rests on the auto-replacer's honesty. It has only the hot key, and the operators hold each of its entries to the
// rule: see package keys/poolstate. The auto-replacer decides when to try, and package pool/coordinator does the work.
//
// A [Replacer] looks at the pool again and again, with no key and no lock. It opens the pool's folder only when there is
// work, so a person's commands can run in between. Then it takes these steps, which need nothing from an earlier run:
//
//  1. In an outage, or while the chain does not finalise, do nothing.
//  2. Close the rule's open moves, if a leaver has come back.
//  3. Move the seats of each leaver that is due, as far as the rule's pause allows.
//
// A switch that is in the log needs no auto-replacer: the members hand over by themselves.
package autoreplace

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

const (
	// An auto-replacer looks so many times within the rule's time, within these bounds.
	looksInRulesTime = 8
	shortestRest     = time.Second
	longestRest      = time.Minute
	// After each failure in a row the rest doubles, but only so often.
	mostDoublings = 2
)

// Replacer replaces members in one pool. Its exported fields must be set before Run.
type Replacer struct {
	// Reader is the pool, opened for reading only. Nothing else may use it.
	Reader *coordinator.Pool
	// Open unlocks the pool with its hot key. The auto-replacer closes it again.
	Open func(context.Context) (*coordinator.Pool, error)
	// Turns is shared with the process's other users of the folder, since the folder's lock keeps no queue. It may be nil.
	Turns wait.Turns
	// Say is told each piece of news once.
	Say func(line string)

	hasWorked bool // so that a wrong hot key or an empty account shows at the start, and not when a member is dead
	failures  int  // in a row

	mu       sync.Mutex
	report   Report
	activity []string
}

// Lines says what the auto-replacer is doing, or waiting for. It may be called during Run.
func (m *Replacer) Lines() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Concat(m.report.Lines(), m.activity)
}

// Run replaces members in the pool until ctx ends.
func (m *Replacer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		err := m.round(ctx)
		if err == nil {
			m.failures = 0
		} else if ctx.Err() == nil {
			m.failures++
			m.show(strings.Split("The auto-replacer has failed, and will try again: "+err.Error(), "\n")...)
		}
		wait.Sleep(ctx, m.rest())
	}
}

func (m *Replacer) rest() time.Duration {
	rest := m.Reader.State().EpochLength()
	if rule := m.Reader.State().Rule; rule != nil {
		rest = rule.After / looksInRulesTime
	}
	return min(max(rest, shortestRest), longestRest) << min(m.failures, mostDoublings)
}

func (m *Replacer) show(activity ...string) {
	m.mu.Lock()
	isNews := !slices.Equal(m.activity, activity)
	m.activity = activity
	m.mu.Unlock()
	if !isNews {
		return
	}
	for _, line := range activity {
		m.Say(line)
	}
}

func (m *Replacer) assess(ctx context.Context) (Report, error) {
	look, err := m.Reader.Look(ctx)
	if err = cmp.Or(err, m.Reader.CheckCurrent()); err != nil {
		return Report{}, err
	}
	report, err := Assess(look)
	if err != nil {
		return Report{}, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.report = report
	return report, nil
}

func (m *Replacer) round(ctx context.Context) error {
	report, err := m.assess(ctx)
	if err != nil {
		return err
	}
	state := m.Reader.State()
	hasWork := len(report.due()) > 0 || report.hasStaleMove(state)
	if hasWork && !m.Reader.Finalises() {
		m.show("The auto-replacer waits for the chain to finalise.")
		return nil
	}
	if hasWork || !m.hasWorked {
		if err := m.work(ctx, report); err != nil {
			return err
		}
	}
	switch {
	case !report.InForce:
		m.show("The auto-replacer waits for an auto-replace policy: see `splitkey pool auto-replace --help`.")
	case report.Outage:
		m.show("The auto-replacer waits for the end of the outage.")
	default:
		m.show("The auto-replacer is watching.")
	}
	return nil
}

func (m *Replacer) work(ctx context.Context, calledFor Report) (err error) {
	asked := time.Now()
	if len(m.Turns) > 0 {
		m.show("The auto-replacer waits for the end of a job.")
	}
	if err := m.Turns.Take(ctx); err != nil {
		return err
	}
	defer m.Turns.End()
	if time.Since(asked) > shortestRest { // a leaver may have come back, or an outage have begun
		if calledFor, err = m.assess(ctx); err != nil {
			return err
		}
	}
	pool, err := m.Open(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pool.Close()) }()
	pool.Unattended = true
	if err := pool.CheckCanAutoReplace(ctx); err != nil {
		return err
	}
	m.hasWorked = true
	return Mend(ctx, pool, calledFor, func(line string) { m.show(line) })
}

// Mend takes the package's steps once, by a recent report. The pool must have its hot key, and its log read.
func Mend(ctx context.Context, pool *coordinator.Pool, calledFor Report, say func(line string)) (failures error) {
	if calledFor.hasStaleMove(pool.State()) {
		say("The auto-replacer closes its open moves, since their leaver is no longer due.")
		failures = pool.CloseReplacements(ctx)
	}
	for _, leaver := range calledFor.due() {
		if pool.State().Rule == nil || time.Now().Before(pool.State().PauseEnd(leaver)) {
			continue
		}
		name := pool.State().Operators[leaver].Name
		say(fmt.Sprintf("The auto-replacer is replacing %s.", name))
		outcome, err := pool.Mend(ctx, leaver, calledFor.suspected()...)
		if outcome != nil && outcome.Done > 0 {
			say(fmt.Sprintf("The auto-replacer has replaced %s in %d committees. The new shares sign from epoch %d.",
				name, outcome.Done, outcome.Epoch))
			if len(outcome.LeftOut) > 0 {
				say(strings.TrimSpace((&report.Outcome{LeftOut: outcome.LeftOut}).String()))
			}
		}
		failures = errors.Join(failures, err, failureOf(outcome))
	}
	return failures
}

// mostBlamed is how many operators a failure names.
const mostBlamed = 4

// failureOf says why some validators have failed, and who is to blame in the most of them.
func failureOf(outcome *report.Outcome) error {
	if outcome == nil || outcome.Err() == nil {
		return nil
	}
	blamed := slices.SortedStableFunc(slices.Values(outcome.Blamed), func(a, b report.Blame) int {
		return b.Validators - a.Validators
	})
	brief := report.Outcome{Failed: outcome.Failed, Blamed: blamed[:min(len(blamed), mostBlamed)]}
	return errors.New(strings.TrimSpace(brief.String()))
}
