package lane

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
)

// Source has a copy of a lane: an execution node, or an operator. Nothing that it returns is trusted.
type Source interface {
	// Headers returns one or more of the last headers up to a tip. The caller believes that it has the first have.
	Headers(ctx context.Context, lane anchor.Lane, end anchor.Tip, have uint64) (anchor.Run, error)
	// Body returns a record's body.
	Body(ctx context.Context, lane anchor.Lane, h anchor.Header) ([]byte, error)
}

// Fetch returns the list that hashes to a tip. It keeps what this list shares with that one, and walks back from the
// tip for the rest, so that each answer is verified as it comes. It stays with a source until that one fails.
func (l List) Fetch(ctx context.Context, lane anchor.Lane, tip anchor.Tip, sources ...Source) (List, error) {
	var runs [][]anchor.Header
	sources = slices.Clone(sources)
	for !l.Has(tip) {
		if tip.Count == 0 {
			return List{}, errors.New("the lane's word and its count of records disagree")
		}
		run, err := ask(ctx, sources, func(s Source) (anchor.Run, error) {
			run, err := s.Headers(ctx, lane, tip, uint64(l.Len()))
			if err != nil {
				return run, err
			}
			return run, run.Check(tip)
		})
		if err != nil {
			return List{}, fmt.Errorf("fetch record %d of the pool's log: %w", tip.Count, err)
		}
		runs, tip = append(runs, run.Headers), run.Before
	}
	slices.Reverse(runs)
	return l.Prefix(int(tip.Count)).Append(slices.Concat(runs...)...), nil
}

// FetchBody returns a record's body from the first source that has it. It moves that source to the front.
func FetchBody(ctx context.Context, lane anchor.Lane, h anchor.Header, sources ...Source) ([]byte, error) {
	body, err := ask(ctx, sources, func(s Source) ([]byte, error) {
		body, err := s.Body(ctx, lane, h)
		if err == nil && !h.Covers(body) {
			err = errors.New("the body does not match its header")
		}
		return body, err
	})
	if err != nil {
		return nil, fmt.Errorf("fetch the body %v of the pool's log: %w", h.BodyHash, err)
	}
	return body, nil
}

// ask returns the first good answer, and moves its source to the front. Its error has the first few failures.
func ask[T any](ctx context.Context, sources []Source, get func(Source) (T, error)) (none T, _ error) {
	const failuresShown = 3
	if len(sources) == 0 {
		return none, errors.New("there is no execution node or operator to ask")
	}
	var failures []error
	for i, source := range sources {
		answer, err := get(source)
		if err == nil {
			copy(sources[1:], sources[:i])
			sources[0] = source
			return answer, nil
		}
		if failures = append(failures, err); ctx.Err() != nil {
			break
		}
	}
	return none, errors.Join(failures[:min(len(failures), failuresShown)]...)
}
