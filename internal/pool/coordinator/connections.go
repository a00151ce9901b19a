package coordinator

import (
	"cmp"
	"context"
	"crypto/ed25519"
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

// connections holds one connection to each operator that is asked anything, and has the steps that use them as
// methods.
// An operator whose connection fails is not dialled again.
type connections struct {
	*Pool
	ctx        context.Context
	closeAll   context.CancelFunc
	byOperator map[cluster.OperatorID]*connection

	slowestStep time.Duration // by stepTime
	allSteps    time.Duration // by stepTime
}

type connection struct {
	conn *keyapi.Conn
	err  error
}

func (p *Pool) newConnections(ctx context.Context) *connections {
	p.listRelays() // the log may have gained operators
	conns := &connections{Pool: p, byOperator: map[cluster.OperatorID]*connection{}}
	conns.ctx, conns.closeAll = context.WithCancel(ctx)
	return conns
}

// connectToAnswering is newConnections for a question that is not worth a second wait for a silent operator.
func (p *Pool) connectToAnswering(ctx context.Context) *connections {
	conns := p.newConnections(ctx)
	for id, err := range p.report.Silent {
		conns.byOperator[id] = &connection{err: explain(err)}
	}
	return conns
}

func (conns *connections) connect(link *connection, record manifest.OperatorRecord) error {
	ctx, cancel := context.WithTimeout(conns.ctx, conns.Timeout)
	defer cancel()
	conn, _, err := conns.caller(conns.commandKey())(ctx, record)
	if err != nil {
		return err
	}
	context.AfterFunc(conns.ctx, func() { _ = conn.Close() })
	link.conn = conn
	return nil
}

// commandKey returns the key with which a command calls the operators.
func (p *Pool) commandKey() ed25519.PrivateKey {
	if p.readOnly {
		return manifest.ReaderKey(p.State().Pool)
	}
	return p.key
}

// Caller connects to an operator, and greets it. ctx bounds only that.
// A Caller is safe for concurrent use, even beside a command, until its pool is closed.
type Caller func(context.Context, manifest.OperatorRecord) (*keyapi.Conn, keyapi.Welcome, error)

// Reader returns a Caller for the steps that only read. It shows the pass, if one is in use.
func (p *Pool) Reader() Caller {
	if p.passKey != nil && !p.HasVoidPass() {
		return p.caller(p.passKey)
	}
	return p.caller(p.commandKey())
}

func (p *Pool) caller(key ed25519.PrivateKey) Caller {
	greeting := keyapi.Greeting{Version: keyapi.Version, Pool: p.State().Pool}
	return func(ctx context.Context, record manifest.OperatorRecord) (*keyapi.Conn, keyapi.Welcome, error) {
		conn, err := p.Dial(ctx, record, key)
		if err != nil {
			return nil, keyapi.Welcome{}, err
		}
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		result, err := keyapi.Greet.AskOne(conn, greeting, p.Timeout)
		err = cmp.Or(err, result.Err())
		if err != nil {
			_ = conn.Close()
			return nil, keyapi.Welcome{}, cmp.Or(ctx.Err(), err)
		}
		return conn, result.Answer, nil
	}
}

// reachable reports whether an operator's connection has not failed.
// An operator that was never dialled counts as reachable.
func (conns *connections) reachable(id cluster.OperatorID) bool {
	return conns.byOperator[id] == nil || conns.byOperator[id].err == nil
}

// timeFor returns how long an operator may work on so many questions.
func (p *Pool) timeFor(questions int) time.Duration {
	return p.Timeout + time.Duration(questions)*timeoutEach
}

// asker queues a question for an operator, with the callback that gets the answer or the error.
type asker[Q, A any] func(to cluster.OperatorID, question Q, hear func(A, error))

// ignore is the callback for an answer that does not matter.
func ignore[A any](A, error) {}

// askAll runs one step for many subjects, such as sessions or validators.
// First it calls questions for each subject, to queue that subject's questions.
// Then it sends each operator all of its questions together, and waits until every operator has answered or timed out.
// Last it runs the callbacks: those of one subject in order, and different subjects in parallel.
func askAll[S, Q, A any](conns *connections, step keyapi.Step[Q, A], subjects []S, questions func(S, asker[Q, A])) {
	type request struct {
		questions []Q
		results   []keyapi.Result[A]
	}
	requests := map[cluster.OperatorID]*request{}
	callbacks := make([][]func(), len(subjects))
	for i, subject := range subjects {
		questions(subject, func(to cluster.OperatorID, question Q, hear func(A, error)) {
			if requests[to] == nil {
				requests[to] = new(request)
			}
			if conns.byOperator[to] == nil {
				conns.byOperator[to] = new(connection)
			}
			r := requests[to]
			link := conns.byOperator[to]
			at := len(r.questions)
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
	ids := slices.Collect(maps.Keys(requests))
	began := time.Now()
	times := make([]answerTime, len(ids))
	fanout.Over(len(ids), len(ids), func(i int) {
		r := requests[ids[i]]
		link := conns.byOperator[ids[i]]
		if link.conn == nil && link.err == nil {
			link.err = explain(conns.connect(link, conns.record(ids[i])))
		}
		if link.err == nil {
			costly := len(r.questions)
			if step.Name == keyapi.Survey.Name || step.Name == keyapi.Show.Name {
				costly /= 100 // these take no curve arithmetic
			}
			results, err := step.Ask(link.conn, r.questions, conns.timeFor(costly))
			r.results = results
			link.err = explain(err)
		}
		times[i] = answerTime{len(r.questions), time.Since(began)}
	})
	took := stepTime(times)
	conns.slowestStep = max(conns.slowestStep, took)
	conns.allSteps += took
	overSubjects(len(subjects), func(i int) {
		for _, hear := range callbacks[i] {
			hear()
		}
	})
}

// overSubjects is a variable so that a test can show the race detector every pair of subjects.
var overSubjects = fanout.Cores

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
