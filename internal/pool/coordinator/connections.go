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

// timeoutEach is added to an operator's timeout for every question in a request.
const timeoutEach = 40 * time.Millisecond

// connections holds one connection to each operator that is asked anything, and has the steps that use them as methods.
// An operator whose connection fails is not dialled again.
type connections struct {
	*Pool
	ctx        context.Context
	closeAll   context.CancelFunc
	byOperator map[cluster.OperatorID]*connection
	askRetired bool // the inventory asks retired operators too, though most of them are gone
}

type connection struct {
	conn *keyapi.Conn
	err  error
}

func (p *Pool) newConnections(ctx context.Context) *connections {
	conns := &connections{Pool: p, byOperator: map[cluster.OperatorID]*connection{}}
	conns.ctx, conns.closeAll = context.WithCancel(ctx)
	return conns
}

func (conns *connections) connect(link *connection, record manifest.OperatorRecord) error {
	ctx, cancel := context.WithTimeout(conns.ctx, conns.Timeout)
	defer cancel()
	conn, err := conns.Dial(ctx, record)
	if err != nil {
		return err
	}
	context.AfterFunc(conns.ctx, func() { _ = conn.Close() })
	link.conn = conn
	greeting := keyapi.Greeting{Version: keyapi.Version}
	if conns.guardian != nil {
		greeting.Guardian = manifest.Sign(conns.guardian, conn.Binding)
	}
	results, err := keyapi.Greet.Ask(conn, []keyapi.Greeting{greeting}, conns.Timeout, 0)
	if err != nil {
		return err
	}
	return results[0].Err()
}

// reachable reports whether an operator's connection has not failed. An operator that was never dialled counts as reachable.
func (conns *connections) reachable(id cluster.OperatorID) bool {
	return conns.byOperator[id] == nil || conns.byOperator[id].err == nil
}

// timeFor returns how long an operator may work on so many questions.
func (p *Pool) timeFor(questions int) time.Duration {
	return p.Timeout + time.Duration(questions)*timeoutEach
}

// timeLimits returns how long an operator may work on its questions of a step, and how long it may wait for other
// operators. The argument busiest is the most questions that any operator has in this step.
func (p *Pool) timeLimits(step string, questions, busiest int) (work, wait time.Duration) {
	switch step {
	case keyapi.Exchange.Name:
		wait = p.timeFor(busiest) // the busiest dealer may need that long
	case keyapi.List.Name, keyapi.Survey.Name:
		questions /= 100 // these take no curve arithmetic
	}
	return p.timeFor(questions), wait
}

// asker queues a question for an operator, with the callback that gets the answer or the error.
type asker[Q, A any] func(to cluster.OperatorID, question Q, hear func(A, error))

// ignore is the callback for an answer that does not matter.
func ignore[A any](A, error) {}

// askAll runs one step for many subjects, such as sessions or validators. First it calls questions for each subject, to
// queue that subject's questions. Then it sends each operator all of its questions together, and waits until every
// operator has answered or timed out. Last it runs the callbacks: those of one subject in order, and different subjects
// in parallel.
func askAll[S, Q, A any](conns *connections, step keyapi.Step[Q, A], subjects []S, questions func(S, asker[Q, A])) {
	type request struct {
		questions []Q
		results   []keyapi.Result[A]
	}
	requests, callbacks := map[cluster.OperatorID]*request{}, make([][]func(), len(subjects))
	for i, subject := range subjects {
		questions(subject, func(to cluster.OperatorID, question Q, hear func(A, error)) {
			if requests[to] == nil {
				requests[to] = new(request)
			}
			if conns.byOperator[to] == nil {
				conns.byOperator[to] = new(connection)
			}
			r, link, at := requests[to], conns.byOperator[to], len(requests[to].questions)
			r.questions = append(r.questions, question)
			callbacks[i] = append(callbacks[i], func() {
				if link.err != nil {
					hear(*new(A), link.err)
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
		r, link := requests[ids[i]], conns.byOperator[ids[i]]
		if link.conn == nil && link.err == nil {
			link.err = explain(conns.connect(link, conns.registry.Operators[ids[i]]))
		}
		if link.err == nil {
			work, wait := conns.timeLimits(step.Name, len(r.questions), busiest)
			results, err := step.Ask(link.conn, r.questions, work, wait)
			r.results, link.err = results, explain(err)
		}
	})
	fanout.Cores(len(subjects), func(i int) {
		for _, hear := range callbacks[i] {
			hear()
		}
	})
}

// errSilent is for an operator that took too long.
var errSilent = errors.New("it did not answer in time; if it is only slow, raise --timeout")

func explain(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded):
		return errSilent
	}
	return fmt.Errorf("the connection to it failed: %w", err)
}
