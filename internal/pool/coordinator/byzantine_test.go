package coordinator_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// answerer answers the questions of one request.
type answerer func(qs []codec.Raw) ([]codec.Raw, []error)

// intercept has answer stand between the pool and the Byzantine operators. It may pass a request on to the honest key manager.
func (w *world) intercept(byzantineIDs []id, answer func(byzantine id, step string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error)) {
	dial := w.pool.Dial
	w.pool.Dial = func(ctx context.Context, record manifest.OperatorRecord) (*keyapi.Conn, error) {
		up, err := dial(ctx, record)
		if err != nil || !slices.Contains(byzantineIDs, record.ID) {
			return up, err
		}
		ours, theirs := net.Pipe()
		down := &keyapi.Conn{Conn: theirs}
		go func() {
			defer func() { _ = up.Close() }()
			for {
				r, err := down.Next(time.Minute)
				if err != nil {
					return
				}
				step := keyapi.Step[codec.Raw, codec.Raw]{Name: r.Step}
				honest := func(qs []codec.Raw) ([]codec.Raw, []error) {
					results, err := step.Ask(up, qs, time.Minute, r.Wait)
					if err != nil {
						_ = theirs.Close()
					}
					as, errs := make([]codec.Raw, len(qs)), make([]error, len(qs))
					for i, result := range results {
						as[i], errs[i] = result.Answer, result.Err()
					}
					return as, errs
				}
				_ = step.Serve(down, r, func(qs []codec.Raw) ([]codec.Raw, []error) { return answer(record.ID, r.Step, qs, honest) })
			}
		}()
		return &keyapi.Conn{Conn: ours, Binding: up.Binding}, nil
	}
}

// tamper has one operator answer each question of a request with what tell returns, and not act on it. A nil leaves the
// request to the honest key manager.
func (w *world) tamper(byzantine id, tell func(step string, questions int) any) {
	w.intercept([]id{byzantine}, func(_ id, step string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
		if told := tell(step, len(qs)); told != nil {
			return slices.Repeat([]codec.Raw{codec.Marshal(told)}, len(qs)), make([]error, len(qs))
		}
		return honest(qs)
	})
}

// falsify has the Byzantine operators act on every request. It then replaces each answer with what tell returns, unless that is nil.
func (w *world) falsify(byzantineIDs []id, tell func(byzantine id, step string, question, answer codec.Raw) any) {
	w.intercept(byzantineIDs, func(byzantine id, step string, qs []codec.Raw, honest answerer) ([]codec.Raw, []error) {
		as, errs := honest(qs)
		for i, q := range qs {
			if told := tell(byzantine, step, q, as[i]); told != nil {
				as[i], errs[i] = codec.Marshal(told), nil
			}
		}
		return as, errs
	})
}

// deny has one operator give an empty answer in these steps, and not act on them.
func (w *world) deny(byzantine id, steps ...string) {
	emptyAnswers := map[string]any{
		keyapi.List.Name: keyapi.Page{}, keyapi.Survey.Name: keyapi.Holding{}, keyapi.Discard.Name: keyapi.None{}, keyapi.Commit.Name: keyapi.Committed{},
	}
	for _, step := range steps {
		if emptyAnswers[step] == nil {
			w.Fatalf("no empty answer is listed for the step %q", step)
		}
	}
	w.tamper(byzantine, func(step string, _ int) any {
		if slices.Contains(steps, step) {
			return emptyAnswers[step]
		}
		return nil
	})
}

// showing returns the answer in a step of one that claims to hold just this certificate.
func showing(c *manifest.Certificate, step string) any {
	switch step {
	case keyapi.List.Name:
		return pageOf(c.PublicKey)
	case keyapi.Survey.Name:
		return keyapi.Holding{Newer: c}
	}
	return nil
}

func pageOf(key tbls.PublicKey) keyapi.Page {
	return keyapi.Page{Pages: 1, Keys: []keyapi.Inquiry{{PublicKey: key, Generations: 1}}}
}

// claim has the Byzantine operators list one key, and say the same whenever they are asked about it.
func (w *world) claim(key tbls.PublicKey, h keyapi.Holding, byzantineIDs ...id) {
	w.falsify(byzantineIDs, func(_ id, step string, question, _ codec.Raw) any {
		switch {
		case step == keyapi.List.Name:
			return pageOf(key)
		case step == keyapi.Survey.Name && must(codec.Unmarshal[keyapi.Inquiry](question)).PublicKey == key:
			return h
		}
		return nil
	})
}

// cut breaks the pool's connection to these operators when it asks for a step.
func (w *world) cut(step string, whom ...id) {
	w.hooks(nil, func(of id, toPool bool, b []byte) error {
		if !toPool && asksFor(b, step) && slices.Contains(whom, of) {
			return errors.New("connection reset")
		}
		return nil
	})
}

// asksFor reports whether a message on a pool's connection, with its length before it, is a request for a step.
func asksFor(message []byte, step string) bool {
	r, err := keyapi.RequestFormat.Decode(message[4:])
	return err == nil && r.Step == step
}

// spoilDeals returns a frame in which every share has three bytes too many.
func spoilDeals(frame []byte) []byte {
	m := must(keymanager.MessageFormat.Decode(frame[1:]))
	for i, deal := range m.Deals {
		m.Deals[i].Share = append(make([]byte, 3), deal.Share...)
	}
	return keymanager.MessageFormat.Append([]byte{keymanager.Tag}, m)
}
