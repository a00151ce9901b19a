package coordinator_test

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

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
		conn := w.hotKey().connect(1)
		w.ok(binary.Write(conn, binary.BigEndian, uint32(5<<20)))
		w.expectHangUp(conn, "on which 5 MiB were announced")
	})
}

func TestAKeysSeventeenthConnectionEndsItsFirst(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		caller := w.hotKey()
		first := caller.connect(1)
		for range 16 {
			caller.connect(1)
		}
		w.expectHangUp(first, "that came before sixteen others")
	})
}

// takesLittleMemory sends operator 1 a request, and measures until await returns. Its callers must not be parallel.
func (w *world) takesLittleMemory(body []byte, await func(io.Reader)) {
	conn := w.hotKey().connect(1)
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
	shape{operators: 4, capacity: 10}.run(t, func(w *world) {
		w.takesLittleMemory(commitRequest(codec.Raw{emptyMap}, 1<<19), func(conn io.Reader) {
			_, _ = io.Copy(io.Discard, conn)
		})
	})
}

func TestAPaddedRequestTakesLittleMemory(t *testing.T) {
	shape{operators: 4, capacity: 10}.run(t, func(w *world) {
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

func TestAnOperatorKeepsToItsOwnConditions(t *testing.T) {
	t.Parallel()
	shape{operators: 5, capacity: 2}.run(t, func(w *world) {
		c := w.create(four)[0]
		session := w.mandated(four)
		conn := w.hotKey().connect(1)
		elsewhere := session
		elsewhere.Credentials = must(deposit.NewCredentials(deposit.Execution, duty.Address{9}))
		w.refused("not what the guardian has mandated", ask(conn, keyapi.Open, keyapi.Opening{Session: elsewhere}))
		order := poollog.Create{Credentials: elsewhere.Credentials, Gwei: elsewhere.Gwei,
			Moves: []poollog.Move{{Members: four}}}
		w.refused("the address in the pool's definition", w.bothKeys().order(poollog.Order{Create: &order}))
		w.refused("not admitted", ask(conn, keyapi.Meet, must(w.nodes[2].record.Sign(newKey()))))

		// An operator does not answer a pool that it does not serve, and tells no pool about another pool's
		// validators.
		other := w.initPool("other", w.records(four...))
		_, err := w.nodes[1].call(other.HotKey)
		w.refused("refused", err)
		w.serve(other)
		time.Sleep(time.Minute)
		stranger := w.callerOf("other")
		theirs := stranger.connect(1)
		w.ok(ask(theirs, keyapi.ShowExits, stranger.mandates(poollog.Order{Exit: []tbls.PublicKey{c.PublicKey}})[0]))
		w.refused("no share", ask(theirs, keyapi.Exit, keyapi.ExitOrder{PublicKey: c.PublicKey}))
		w.refused("no open mandate", ask(theirs, keyapi.Open, keyapi.Opening{Session: session}))
		if h := must(put(theirs, keyapi.Survey, c.PublicKey)); h.Shares != nil || h.Certified != nil {
			w.Errorf("another pool is told %+v", h)
		}

		must(w.pool.Discard(w.Context()))
		w.plan(four, four)
		if o := must(w.pool.Create(w.Context())); o.Done != 1 || !strings.Contains(o.String(), "capacity of 2") {
			w.Errorf("%d done\n%v", o.Done, o)
		}
	})
}

// The capacity counts tickets, and one ticket may be dealt many times. The log lets only one key have it.
func TestOneTicketDoesNotBypassTheCapacity(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 1}.run(t, func(w *world) {
		session := w.mandated(four)
		thief := w.hotKey()
		var dealt []*manifest.Certificate
		for attempt := range byte(5) {
			session.Attempt[0] = attempt
			dealt = append(dealt, must(thief.deal(session, duty.Watermark{})))
		}
		for _, c := range dealt {
			_ = thief.log(c)
			_ = thief.commit(c)
		}
		if got := w.nodes[1].stored().Count().Validators; got != 1 {
			w.Errorf("an operator with a capacity of 1 serves %d validators", got)
		}
	})
}
