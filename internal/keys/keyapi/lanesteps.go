package keyapi

import (
	"cmp"
	"context"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The steps that read an operator's copy of the lane. Anybody who knows the pool's id may ask for them, and package
// node/logkeeper answers. A request has one question.
var (
	// ReadLog says how far the operator has read. For the hot key, it reads its execution node first.
	ReadLog      = declare[None, Readings]("read-log", maxEach)
	FetchHeaders = declare[HeadersWanted, anchor.Run]("fetch-headers", maxWithEntries)
	FetchBody    = declare[duty.Root, []byte]("fetch-body", maxWithEntries) // by its hash
)

// RunBytes is about how many bytes of headers an answer to FetchHeaders has at most.
const RunBytes = maxWithEntries / 2

// Readings is how far an operator has read a pool's lane. It comes with no proof.
type Readings struct {
	Lane      anchor.Lane `codec:"1,lane"`       // zero while the operator lacks the end of the pool's old log
	Final     anchor.Tip  `codec:"2,final"`      // as of the finalised block
	Head      anchor.Tip  `codec:"3,head"`       // as of the head
	Reach     duty.Epoch  `codec:"4,reach"`      // the epoch of the slot after the finalised block
	HeadEpoch duty.Epoch  `codec:"5,head_epoch"` // that of the head
	Problem   string      `codec:"6,problem"`    // the cause for which its last reading failed, or empty
}

// HeadersWanted is the arguments of [lane.Source.Headers].
type HeadersWanted struct {
	End  anchor.Tip `codec:"1,end"`  // the tip at which the answer must end
	Have uint64     `codec:"2,have"` // how many first headers the caller believes that it has
}

// LogSource is an operator as a [lane.Source]. The function returns a connection on which that operator was greeted.
type LogSource func(context.Context) (*Conn, error)

// Headers implements lane.Source.
func (s LogSource) Headers(ctx context.Context, _ anchor.Lane, end anchor.Tip, have uint64) (anchor.Run, error) {
	return askSource(ctx, s, FetchHeaders, HeadersWanted{end, have})
}

// Body implements lane.Source.
func (s LogSource) Body(ctx context.Context, _ anchor.Lane, h anchor.Header) ([]byte, error) {
	return askSource(ctx, s, FetchBody, h.BodyHash)
}

func askSource[Q, A any](ctx context.Context, s LogSource, step Step[Q, A], question Q) (none A, _ error) {
	const fetchTime = 10 * time.Second
	conn, err := s(ctx)
	if err != nil {
		return none, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	result, err := step.AskOne(conn, question, fetchTime)
	return result.Answer, cmp.Or(err, result.Err())
}
