package pool_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/bls"
	"github.com/splitkey/splitkey/internal/deed"
	"github.com/splitkey/splitkey/internal/parley"
)

// answerer answers the questions of one request.
type answerer func(qs []json.RawMessage) ([]json.RawMessage, []error)

// intercept has answer stand between the pool and the liars. It may pass a request on to the honest desk.
func (w *world) intercept(liars []id, answer func(liar id, step string, qs []json.RawMessage, honest answerer) ([]json.RawMessage, []error)) {
	dial := w.pool.Dial
	w.pool.Dial = func(ctx context.Context, card deed.Card) (*parley.Conn, error) {
		up, err := dial(ctx, card)
		if err != nil || !slices.Contains(liars, card.ID) {
			return up, err
		}
		ours, theirs := net.Pipe()
		down := &parley.Conn{Conn: theirs}
		go func() {
			defer func() { _ = up.Close() }()
			for {
				r, err := down.Next(time.Minute)
				if err != nil {
					return
				}
				step := parley.Step[json.RawMessage, json.RawMessage]{Name: r.Step}
				honest := func(qs []json.RawMessage) ([]json.RawMessage, []error) {
					results, err := step.Ask(up, qs, time.Minute, r.Wait)
					if err != nil {
						_ = theirs.Close()
					}
					as, errs := make([]json.RawMessage, len(qs)), make([]error, len(qs))
					for i, result := range results {
						as[i], errs[i] = result.Answer, result.Err()
					}
					return as, errs
				}
				_ = step.Serve(down, r, func(qs []json.RawMessage) ([]json.RawMessage, []error) { return answer(card.ID, r.Step, qs, honest) })
			}
		}()
		return &parley.Conn{Conn: ours, Binding: up.Binding}, nil
	}
}

// tamper has one operator answer each question of a request with what tell returns, and not act on it.
// A nil leaves the request to the honest desk.
func (w *world) tamper(liar id, tell func(step string, questions int) any) {
	w.intercept([]id{liar}, func(_ id, step string, qs []json.RawMessage, honest answerer) ([]json.RawMessage, []error) {
		if told := tell(step, len(qs)); told != nil {
			return slices.Repeat([]json.RawMessage{must(json.Marshal(told))}, len(qs)), make([]error, len(qs))
		}
		return honest(qs)
	})
}

// lie has the liars act on every request, and then puts what tell returns, unless that is nil, in the place of an answer.
func (w *world) lie(liars []id, tell func(liar id, step string, question, answer json.RawMessage) any) {
	w.intercept(liars, func(liar id, step string, qs []json.RawMessage, honest answerer) ([]json.RawMessage, []error) {
		as, errs := honest(qs)
		for i, q := range qs {
			if told := tell(liar, step, q, as[i]); told != nil {
				as[i], errs[i] = must(json.Marshal(told)), nil
			}
		}
		return as, errs
	})
}

// deny has one operator give an empty answer in these steps, and not act on them.
func (w *world) deny(liar id, steps ...string) {
	w.tamper(liar, func(step string, _ int) any {
		if slices.Contains(steps, step) {
			return struct{}{}
		}
		return nil
	})
}

// showing returns the answer in a step of one that claims to hold just this certificate.
func showing(c *deed.Certificate, step string) any {
	switch step {
	case parley.List.Name:
		return pageOf(c.PublicKey)
	case parley.Survey.Name:
		return parley.Holding{Newer: c}
	}
	return nil
}

func pageOf(key bls.PublicKey) parley.Page {
	return parley.Page{Pages: 1, Keys: []parley.Inquiry{{PublicKey: key, Generations: 1}}}
}

// claim has the liars list one key, and say the same whenever they are asked about it.
func (w *world) claim(key bls.PublicKey, h parley.Holding, liars ...id) {
	w.lie(liars, func(_ id, step string, question, _ json.RawMessage) any {
		var about parley.Inquiry
		switch {
		case step == parley.List.Name:
			return pageOf(key)
		case step == parley.Survey.Name && json.Unmarshal(question, &about) == nil && about.PublicKey == key:
			return h
		}
		return nil
	})
}

// cut breaks the pool's connection to these operators when it asks for a step.
func (w *world) cut(step string, whom ...id) {
	w.hooks(nil, func(of id, toPool bool, b []byte) error {
		if !toPool && bytes.Contains(b, []byte(`"Step":"`+step+`"`)) && slices.Contains(whom, of) {
			return errors.New("connection reset")
		}
		return nil
	})
}
