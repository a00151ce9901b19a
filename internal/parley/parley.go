// Package parley is what a pool asks of an operator, and how.
//
// It runs over a TLS connection that the pool's key has signed for, with randomness fresh from the operator,
// so nothing that was said on one connection can be replayed on another, not even to an operator that lost its disk.
package parley

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
	"unicode"

	"github.com/splitkey/splitkey/internal/deed"
)

const (
	// MaxQuestions is the most that one request holds.
	MaxQuestions = 8192
	// maxEach is the most bytes that one question or answer takes, in the largest committee.
	maxEach = 24 << 10
	// maxRequest is the most bytes of questions in one request, and so what a pool can make an operator hold.
	maxRequest = 4 << 20
	maxRefusal = 300
)

// Conn is one conversation. Its requests take turns.
type Conn struct {
	net.Conn
	// Binding is the same at both ends, and on no other connection. The guardian signs it.
	Binding deed.Digest
}

// Over begins a conversation on an authenticated connection.
func Over(conn *tls.Conn) (*Conn, error) {
	state := conn.ConnectionState()
	secret, err := state.ExportKeyingMaterial("EXPORTER-splitkey-guardian", nil, 32)
	return &Conn{conn, deed.Hash("guardian's consent", secret)}, err
}

// Step is a kind of request: a list of questions Q, each of which gets its own answer A.
type Step[Q, A any] struct{ Name string }

// Result answers one question, or says why not.
type Result[A any] struct {
	Answer  A
	Refusal string `json:",omitempty"`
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
	Step      string
	Wait      time.Duration // how long it may wait for other operators
	Questions []json.RawMessage
}

// Ask puts questions to the operator. For each request that they take, it has so long for its own work and so long to wait for others.
func (s Step[Q, A]) Ask(c *Conn, questions []Q, work, wait time.Duration) (results []Result[A], _ error) {
	for len(results) < len(questions) {
		r, size := Request{Step: s.Name, Wait: wait}, 0
		for _, q := range questions[len(results):] {
			encoded, err := json.Marshal(q)
			if err != nil {
				return nil, err
			}
			r.Questions, size = append(r.Questions, encoded), size+len(encoded)+1
			if len(r.Questions) == MaxQuestions || size > maxRequest-maxEach {
				break
			}
		}
		if err := cmp.Or(c.SetDeadline(time.Now().Add(work+wait)), c.write(r)); err != nil {
			return nil, err
		}
		var answers []json.RawMessage
		if err := c.read(&answers, len(r.Questions)*maxEach); err != nil {
			return nil, err
		}
		if len(answers) != len(r.Questions) {
			return nil, fmt.Errorf("it gave %d answers to %d questions", len(answers), len(r.Questions))
		}
		decoded, err := decode[Result[A]](answers)
		if err != nil {
			return nil, err
		}
		results = append(results, decoded...)
	}
	return results, nil
}

func decode[T any](encoded []json.RawMessage) ([]T, error) {
	if len(encoded) > MaxQuestions {
		return nil, errors.New("a request has too many questions")
	}
	decoded := make([]T, len(encoded))
	for i := range encoded {
		if len(encoded[i]) > maxEach {
			return nil, errors.New("a question or answer is too long")
		}
		if err := json.Unmarshal(encoded[i], &decoded[i]); err != nil {
			return nil, err
		}
	}
	return decoded, nil
}

// Next reads the pool's next request.
func (c *Conn) Next(patience time.Duration) (r Request, err error) {
	if err := c.SetDeadline(time.Now().Add(patience)); err != nil {
		return r, err
	}
	return r, c.read(&r, maxRequest+maxEach)
}

// Serve answers a request for this step. An error from answer stands for one question's refusal.
func (s Step[Q, A]) Serve(c *Conn, r Request, answer func([]Q) ([]A, []error)) error {
	questions, err := decode[Q](r.Questions)
	if err != nil {
		return err
	}
	answers, refusals := answer(questions)
	results := make([]Result[A], len(questions))
	for i := range results {
		if refusals[i] != nil {
			results[i].Refusal = refusals[i].Error()
		} else {
			results[i].Answer = answers[i]
		}
	}
	return c.write(results)
}

func (c *Conn) write(message any) error {
	data, err := json.Marshal(message)
	if err == nil {
		_, err = c.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...))
	}
	return err
}

func (c *Conn) read(message any, limit int) error {
	var size uint32
	if err := binary.Read(c, binary.BigEndian, &size); err != nil {
		return err
	}
	if int(size) > limit {
		return fmt.Errorf("a message of %d bytes is too long", size)
	}
	data, err := io.ReadAll(io.LimitReader(c, int64(size)))
	if err != nil {
		return err
	}
	if Dense(data) {
		return errors.New("a message has too many parts for its length")
	}
	return json.Unmarshal(data, message)
}

// Dense reports whether JSON has more parts than any of ours of its length, which is mostly keys and signatures.
// An empty part takes three bytes, and can take a hundred times that once it is decoded.
func Dense(data []byte) bool { return bytes.Count(data, []byte(",")) > MaxQuestions+len(data)/8 }
