// Package keyapi defines the requests that a pool sends to an operator, and carries them. Package pool/coordinator
// asks, and package node/keymanager answers.
//
// Requests travel on a TLS connection that the pool's hot key, or its reader key, has authenticated. The handshake
// includes fresh randomness from the operator. So no request can be replayed on another connection, not even to an
// operator that has lost its disk.
//
// The steps that read the log, or show what an operator holds and how it is doing, are open to the pool's reader key and
// to its operators. `join-ceremony` takes one of the ceremony's members, `take-probe` any of the pool's operators, and
// `fetch-table` and `fetch-table-from` the hot key or a member of any of the validator's generations.
// `check-seat` and `fetch-seat` take a member of the leanXMSS key. All others take the hot key.
package keyapi

import (
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/p2p"
)

const (
	// MaxQuestions is the most that one request holds.
	MaxQuestions = 8192
	// maxEach is the most bytes that one question or answer takes, in the largest committee.
	maxEach = 24 << 10
	// maxWithEntries is the same for the steps that carry mandates or entries of the log.
	maxWithEntries = 1 << 20
	// maxRequest is the most bytes of questions in one request, and so what a pool can make an operator hold.
	maxRequest = 4 << 20
	maxRefusal = 300
)

// The formats of a request and a response. The questions and answers inside them are covered by Version.
var (
	RequestFormat  = codec.Define[Request]("pool request", 2)       // on a pool's connection, after its length in four bytes
	ResponseFormat = codec.Define[Response]("operator response", 1) // on a pool's connection, after its length in four bytes
)

// Conn is a connection between a pool and an operator. It carries one request at a time.
type Conn struct {
	net.Conn
	Version int // of the steps, as the operator that we have called has greeted us; else zero
}

var errNotHybrid = errors.New("its release lacks ML-KEM, so no share may travel to it: its owner must upgrade it")

// isClassical reports whether a recording of the connection's TLS would open to a quantum computer.
func (c *Conn) isClassical() bool {
	secured, isTLS := c.Conn.(*tls.Conn)
	return isTLS && !p2p.IsHybrid(secured)
}

// Step is a kind of request: a list of questions Q, each of which gets its own answer A.
type Step[Q, A any] struct {
	Name string
	most int // the most bytes in one question or answer
}

// Undecoded returns a step whose questions and answers stay encoded, for whoever stands between a pool and an
// operator.
func Undecoded(name string) Step[codec.Raw, codec.Raw] {
	return Step[codec.Raw, codec.Raw]{name, maxWithEntries}
}

// Result answers one question, or says why not.
type Result[A any] struct {
	Answer  A      `codec:"1,answer"`  // of the step's type, or null after a refusal
	Refusal string `codec:"2,refusal"` // why not, or empty
	Unknown codec.Unknown
}

// Err returns the refusal, made fit to print.
func (r Result[A]) Err() error {
	if r.Refusal == "" {
		return nil
	}
	printable := strings.Map(func(c rune) rune {
		if !unicode.IsPrint(c) {
			return ' '
		}
		return c
	}, r.Refusal)
	return fmt.Errorf("it says: %.*s", maxRefusal, printable)
}

// Request is a step as the operator reads it.
type Request struct {
	Step string `codec:"1,step"` // the step's name
	// Of the step's type: at most 8,192, each of at most 24 KiB, or 48 for a mandate of exits. A step of the log has one, of
	// at most 1 MiB.
	Questions []codec.Raw `codec:"3,questions"`
	Unknown   codec.Unknown
}

// Response has a result for each question of a request. A refusal comes with no answer.
type Response struct {
	Results []Result[codec.Raw] `codec:"1,results"` // one for each question
	Unknown codec.Unknown
}

// Ask sends questions to the operator, in as many requests as they need. The operator has the time work for each.
func (s Step[Q, A]) Ask(c *Conn, questions []Q, work time.Duration) (results []Result[A], _ error) {
	if s.Name == Open.Name && c.isClassical() { // an import's deal has no box, and relies on the connection alone
		return nil, errNotHybrid
	}
	for len(results) < len(questions) {
		r, size := Request{Step: s.Name}, 0
		for _, q := range questions[len(results):] {
			encoded := codec.Marshal(q)
			r.Questions, size = append(r.Questions, encoded), size+len(encoded)
			if len(r.Questions) == MaxQuestions || size > maxRequest-s.most {
				break
			}
		}
		if err := cmp.Or(c.SetDeadline(time.Now().Add(work)), write(c, RequestFormat, &r, size)); err != nil {
			return nil, err
		}
		response, err := read(c, ResponseFormat, len(r.Questions)*s.most)
		if err != nil {
			return nil, err
		}
		if len(response.Results) != len(r.Questions) {
			return nil, fmt.Errorf("it gave %d answers to %d questions", len(response.Results), len(r.Questions))
		}
		for _, encoded := range response.Results {
			result := Result[A]{Refusal: encoded.Refusal}
			if result.Refusal == "" {
				if result.Answer, err = decode[A](encoded.Answer, s.most); err != nil {
					return nil, err
				}
			}
			results = append(results, result)
		}
	}
	return results, nil
}

// AskOne sends one question. The error is the connection's: a refusal is in the result.
func (s Step[Q, A]) AskOne(c *Conn, question Q, work time.Duration) (Result[A], error) {
	results, err := s.Ask(c, []Q{question}, work)
	if err != nil {
		return Result[A]{}, err
	}
	return results[0], nil
}

// InTurn makes a handler for a whole request from a handler for one question. It answers one question after another.
func InTurn[Q, A any](answer func(Q) (A, error)) func([]Q) ([]A, []error) {
	return func(questions []Q) ([]A, []error) {
		answers := make([]A, len(questions))
		refusals := make([]error, len(questions))
		for i, q := range questions {
			answers[i], refusals[i] = answer(q)
		}
		return answers, refusals
	}
}

func decode[T any](encoded codec.Raw, most int) (decoded T, err error) {
	if len(encoded) > most {
		return decoded, errors.New("a question or answer is too long")
	}
	if decoded, err = codec.Unmarshal[T](encoded); err != nil {
		return decoded, fmt.Errorf("a question or answer is malformed: %w", err)
	}
	return decoded, nil
}

// Next reads the pool's next request.
func (c *Conn) Next(timeout time.Duration) (r Request, err error) {
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		return r, err
	}
	request, err := read(c, RequestFormat, maxRequest+maxEach)
	if err != nil {
		return r, err
	}
	if len(request.Questions) > MaxQuestions {
		return r, errors.New("a request has too many questions")
	}
	return *request, nil
}

// Serve answers a request for this step. The function answer returns an answer and an error for each question, and an
// error refuses only that question.
func (s Step[Q, A]) Serve(c *Conn, r Request, answer func([]Q) ([]A, []error)) error {
	var questions []Q
	for _, encoded := range r.Questions {
		question, err := decode[Q](encoded, s.most)
		if err != nil {
			return err
		}
		questions = append(questions, question)
	}
	answers, refusals := answer(questions)
	results := make([]Result[codec.Raw], len(questions))
	size := 0
	for i := range results {
		if refusals[i] != nil {
			results[i].Refusal = refusals[i].Error()
		} else {
			results[i].Answer = codec.Marshal(answers[i])
		}
		size += len(results[i].Refusal) + len(results[i].Answer) + framing
	}
	return write(c, ResponseFormat, &Response{Results: results}, size)
}

// framing is more than a record or a result adds to its contents.
const framing = 64

// write sends a message whose contents take about so many bytes.
func write[T any](c *Conn, format codec.Format[T], message *T, size int) error {
	const prefix = 4
	data := format.Append(make([]byte, prefix, prefix+size+2*framing), message)
	binary.BigEndian.PutUint32(data, uint32(len(data)-prefix))
	_, err := c.Write(data)
	return err
}
func read[T any](c *Conn, format codec.Format[T], limit int) (*T, error) {
	var size uint32
	if err := binary.Read(c, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if int(size) > limit {
		return nil, fmt.Errorf("a message of %d bytes is too long", size)
	}
	data, err := c.readUpTo(int(size))
	if err != nil {
		return nil, err
	}
	return format.Decode(data)
}

// readUpTo returns fewer bytes if the connection ends. It takes memory only as they arrive, and copies few of them twice.
func (c *Conn) readUpTo(size int) (data []byte, err error) {
	const first, growth = 16 << 10, 8
	for len(data) < size && err == nil {
		if len(data) == cap(data) {
			data = slices.Grow(data, min(size, max(first, growth*len(data)))-len(data))
		}
		var read int
		read, err = c.Read(data[len(data):min(size, cap(data))])
		data = data[:len(data)+read]
	}
	if errors.Is(err, io.EOF) {
		return data, nil
	}
	return data, err
}
