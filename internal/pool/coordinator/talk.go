package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// timeoutEach is added to an operator's time for every question of a request.
const timeoutEach = 40 * time.Millisecond

// talk is one connection to each operator that is asked anything. One that fails is not called again.
type talk struct {
	*Pool
	ctx        context.Context
	end        context.CancelFunc
	lines      map[cluster.OperatorID]*line
	askRetired bool // a census asks retired operators too, though most of them are gone
}

type line struct {
	conn *keyapi.Conn
	err  error
}

func (p *Pool) newTalk(ctx context.Context) *talk {
	t := &talk{Pool: p, lines: map[cluster.OperatorID]*line{}}
	t.ctx, t.end = context.WithCancel(ctx)
	return t
}

func (t *talk) connect(l *line, record manifest.OperatorRecord) error {
	ctx, cancel := context.WithTimeout(t.ctx, t.Timeout)
	defer cancel()
	conn, err := t.Dial(ctx, record)
	if err != nil {
		return err
	}
	context.AfterFunc(t.ctx, func() { _ = conn.Close() })
	l.conn = conn
	greeting := keyapi.Greeting{Version: keyapi.Version}
	if t.guardian != nil {
		greeting.Guardian = manifest.Sign(t.guardian, conn.Binding)
	}
	results, err := keyapi.Greet.Ask(conn, []keyapi.Greeting{greeting}, t.Timeout, 0)
	if err != nil {
		return err
	}
	return results[0].Err()
}

// reachable reports whether an operator's connection has not failed, which is so too if it was never called.
func (t *talk) reachable(id cluster.OperatorID) bool {
	return t.lines[id] == nil || t.lines[id].err == nil
}

// timeFor returns how long an operator may work on so many questions.
func (p *Pool) timeFor(questions int) time.Duration {
	return p.Timeout + time.Duration(questions)*timeoutEach
}

// timeLimits returns how long an operator may work on its questions of a step, and how long it may wait for the others.
func (p *Pool) timeLimits(step string, questions, busiest int) (work, wait time.Duration) {
	switch step {
	case keyapi.Exchange.Name:
		wait = p.timeFor(busiest) // the busiest dealer may need that long
	case keyapi.List.Name, keyapi.Survey.Name:
		questions /= 100 // they take no curve arithmetic
	}
	return p.timeFor(questions), wait
}

// asker notes a question for an operator, and who is to hear the answer.
type asker[Q, A any] func(to cluster.OperatorID, question Q, hear func(A, error))

// ignore hears an answer that changes nothing.
func ignore[A any](A, error) {}

// canvass asks every operator, in one request, all that the subjects have for it. When each has answered or run out
// of time, the subjects hear their answers: each in the order of its questions, and side by side with the others.
func canvass[S, Q, A any](t *talk, step keyapi.Step[Q, A], subjects []S, questions func(S, asker[Q, A])) {
	type request struct {
		questions []Q
		results   []keyapi.Result[A]
	}
	requests, hearings := map[cluster.OperatorID]*request{}, make([][]func(), len(subjects))
	for i, subject := range subjects {
		questions(subject, func(to cluster.OperatorID, question Q, hear func(A, error)) {
			if requests[to] == nil {
				requests[to] = new(request)
			}
			if t.lines[to] == nil {
				t.lines[to] = new(line)
			}
			r, l, at := requests[to], t.lines[to], len(requests[to].questions)
			r.questions = append(r.questions, question)
			hearings[i] = append(hearings[i], func() {
				if l.err != nil {
					hear(*new(A), l.err)
				} else {
					hear(r.results[at].Answer, r.results[at].Err())
				}
			})
		})
	}
	ids, busiest := slices.Collect(maps.Keys(requests)), 0
	for _, r := range requests {
		busiest = max(busiest, len(r.questions))
	}
	fanout.Over(len(ids), len(ids), func(i int) {
		r, l := requests[ids[i]], t.lines[ids[i]]
		if l.conn == nil && l.err == nil {
			l.err = explain(t.connect(l, t.registry.Operators[ids[i]]))
		}
		if l.err == nil {
			work, wait := t.timeLimits(step.Name, len(r.questions), busiest)
			results, err := step.Ask(l.conn, r.questions, work, wait)
			r.results, l.err = results, explain(err)
		}
	})
	fanout.Cores(len(subjects), func(i int) {
		for _, hear := range hearings[i] {
			hear()
		}
	})
}

// errSilent is for an operator that took too long.
var errSilent = errors.New("it did not answer in time; if it is only slow, raise --patience")

func explain(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded):
		return errSilent
	}
	return fmt.Errorf("we cannot talk to it: %w", err)
}
