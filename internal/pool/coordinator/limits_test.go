package coordinator_test

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func put[Q, A any](conn *keyapi.Conn, step keyapi.Step[Q, A], question Q) (A, error) {
	result, err := step.AskOne(conn, question, time.Minute)
	return result.Answer, cmp.Or(err, result.Err())
}

func ask[Q, A any](conn *keyapi.Conn, step keyapi.Step[Q, A], question Q) error {
	_, err := put(conn, step, question)
	return err
}

// connect calls an operator with a key and no command.
func (w *world) connect(to id, key ed25519.PrivateKey) *keyapi.Conn {
	conn := &keyapi.Conn{Conn: must(w.nodes[to].call(manifest.KeyOf(key), false))}
	w.Cleanup(func() { _ = conn.Close() })
	w.ok(ask(conn, keyapi.Greet, keyapi.Greeting{Version: keyapi.Version, Pool: w.pool.State().Pool}))
	return conn
}

// expectHangUp fails unless the operator closes a connection on which it has nothing more to say.
func (w *world) expectHangUp(conn *keyapi.Conn, why string) {
	w.Helper()
	_ = conn.SetDeadline(time.Now().Add(time.Minute)) // fails only if the connection is closed already
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		w.Errorf("the operator keeps the connection %s", why)
	}
}

func TestARequestOfOverFourMiBIsNotAwaited(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		conn := w.connect(1, w.pool.Folder().HotKey())
		w.ok(binary.Write(conn, binary.BigEndian, uint32(5<<20)))
		w.expectHangUp(conn, "on which 5 MiB were announced")
	})
}

func TestAKeysSeventeenthConnectionEndsItsFirst(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		first := w.connect(1, w.pool.Folder().HotKey())
		for range 16 {
			w.connect(1, w.pool.Folder().HotKey())
		}
		w.expectHangUp(first, "that came before sixteen others")
	})
}

// takesLittleMemory sends operator 1 a request, and measures until await returns. Its callers must not be parallel.
func (w *world) takesLittleMemory(body []byte, await func(io.Reader)) {
	conn := w.connect(1, w.pool.Folder().HotKey())
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	await(conn)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > 50*uint64(len(body)) {
		w.Errorf("%d KiB on the wire took %d MiB (heap grew by %d MiB)",
			len(body)>>10, used>>20, (after.HeapSys-before.HeapSys)>>20)
	}
}

// commitRequest returns a request with one question so many times.
func commitRequest(question codec.Raw, times int) []byte {
	return keyapi.RequestFormat.Encode(&keyapi.Request{Step: keyapi.Commit.Name,
		Questions: slices.Repeat([]codec.Raw{question}, times)})
}

const emptyMap = 0xa0 // in CBOR

func TestAShortRequestTakesLittleMemory(t *testing.T) {
	shape{operators: 4, capacity: 10}.runAlone(t, func(w *world) {
		w.takesLittleMemory(commitRequest(codec.Raw{emptyMap}, 1<<19), func(conn io.Reader) {
			_, _ = io.Copy(io.Discard, conn)
		})
	})
}

func TestAPaddedRequestTakesLittleMemory(t *testing.T) {
	shape{operators: 4, capacity: 10}.runAlone(t, func(w *world) {
		// An operator stops at the first malformed question, so only a request with one question shows what decoding
		// it takes.
		for _, size := range []struct{ handovers, questions int }{{1 << 19, 1}, {1 << 16, 8}, {20_000, 25}, {20_000, 1}} {
			padded := codec.Marshal(struct {
				Sharing   manifest.Sharing     `codec:"1,sharing"`
				Receipts  []manifest.Signature `codec:"2,receipts"`
				Handovers []codec.Raw          `codec:"3,handovers"`
			}{Handovers: slices.Repeat([]codec.Raw{{emptyMap}}, size.handovers)})
			w.takesLittleMemory(commitRequest(padded, size.questions), func(conn io.Reader) {
				_, _ = io.ReadFull(conn, make([]byte, 4))
			})
		}
	})
}

// askAndNeverRead asks a question, and leaves the answer unread. (Over TCP, it would be a Show of 8,192 certificates,
// which fills the socket's buffers.)
func askAndNeverRead(conn *keyapi.Conn) {
	request := keyapi.Request{Step: keyapi.Survey.Name, Questions: []codec.Raw{codec.Marshal(tbls.PublicKey{})}}
	encoded := keyapi.RequestFormat.Encode(&request)
	must(conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)))
	synctest.Wait()
}

// Anybody who knows the pool's id has one connection to each of two members. The auto-replacer is such a reader too.
func TestOneConnectionBlindsNoOtherReader(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		stranger := manifest.ReaderKey(w.pool.State().Pool)
		askAndNeverRead(w.connect(1, stranger))
		askAndNeverRead(w.connect(2, stranger))

		if v := must(w.openReadOnly().Summary(w.Context())).Validators[0]; !v.CanSign() {
			w.Errorf("the status says that the validator cannot sign, and that %v are silent", v.In(report.SeatSilent))
		}
	})
}

// Anybody who knows the pool's id asks for the largest answer on each of 16 connections, and reads none.
func TestUnreadAnswersTakeBoundedMemory(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		c := w.create(seven)[0]
		stranger := manifest.ReaderKey(w.pool.State().Pool)
		question := codec.Marshal(keyapi.SharingName{PublicKey: c.PublicKey, Digest: c.Digest()})
		request := keyapi.RequestFormat.Encode(&keyapi.Request{
			Step: keyapi.Show.Name, Questions: slices.Repeat([]codec.Raw{question}, keyapi.MaxQuestions),
		})
		var conns []*keyapi.Conn
		for range 16 {
			conn := w.connect(1, stranger)
			must(conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(request))), request...)))
			synctest.Wait()
			conns = append(conns, conn)
		}
		var held, size uint32
		for _, conn := range conns {
			if binary.Read(conn, binary.BigEndian, &size) == nil {
				held += uint32(must(io.CopyN(io.Discard, conn, int64(size))))
			}
		}
		if held == 0 || held > 32<<20 {
			w.Errorf("the operator held %d MiB of answers", held>>20)
		}
	})
}
