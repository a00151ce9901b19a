package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// greetAsV031 has some operators answer the pool's greeting as v0.3.0 and v0.3.1 do, from now on.
func (w *world) greetAsV031(old ...id) {
	w.pool.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (*keyapi.Conn, error) {
		operator, err := w.dial(ctx, to, key)
		if err != nil || !slices.Contains(old, to.ID) {
			return operator, err
		}
		near, far := net.Pipe()
		go func() {
			pool := &keyapi.Conn{Conn: far}
			if request, err := pool.Next(time.Minute); err == nil { // the caller notices each failure
				_ = keyapi.Greet.Serve(pool, request, keyapi.InTurn(func(greeting keyapi.Greeting) (keyapi.Welcome, error) {
					result, err := keyapi.Greet.AskOne(operator, greeting, time.Minute)
					result.Answer.Version = keyapi.Version - 1
					return result.Answer, err
				}))
			}
			go forward(operator.Conn, far)
			forward(far, operator.Conn)
		}()
		return &keyapi.Conn{Conn: near}, nil
	}
}

func forward(to, from net.Conn) {
	_, _ = io.Copy(to, from)
	_ = to.Close()
}

func TestNoImportIsOrderedToMoreThanFOutdatedMembers(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, records := wholeKeys(1), w.laneLength()
		w.greetAsV031(3, 4)
		w.refused("run an earlier release", errorOf(w.importKeys(keys)))
		w.equal("records", w.laneLength(), records)
		w.greetAsV031(4)
		w.done(w.importKeys(keys))

		w.greetAsV031(four...)
		keys[0].History.Target = w.epoch() + 50
		w.refused("splitkey pool stop", errorOf(w.importKeys(keys)))
		w.greetAsV031(4)
		must(w.importKeys(keys))
		imported := w.pool.State().Validator(manifest.ImportID(keys[0].Secret.PublicKey()))
		w.equal("the history after a second import", imported.History().Target, keys[0].History.Target)
	})
}

func TestAnOpenImportIsNotDealtToMoreThanFOutdatedMembers(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		w.at(claimWait, 1, w.nodes[4].kill)
		w.equal("done at first", must(w.importKeys(keys)).Done, 0)
		w.nodes[4].start()
		w.greetAsV031(3, 4)
		w.fails("run an earlier release", must(w.importKeys(keys)))
		w.equal("shares", len(w.nodes[3].shares(keys[0].Secret.PublicKey())), 0)
		w.greetAsV031()
		w.done(w.importKeys(keys))
	})
}

// v0.3.0's pool program, with an earlier copy of the store, would have those members make the first try too.
func TestNoMemberIsExchangedWhileAnOldPoolProgramCouldMakeItsTry(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.strandedBatch()
		w.greetAsV031(1, 2)
		w.fails("op4", must(w.pool.Create(w.Context())))
		w.equal("tries", w.pool.State().Count(), 1)
		w.greetAsV031(1)
		w.createBatch("a", 1)
	})
}

func TestAnOperatorChangesNothingForAnEarlierPoolProgram(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		greeted := func(version int) *keyapi.Conn {
			conn := must(w.dial(w.Context(), w.pool.State().Operators[1], w.pool.Folder().HotKey()))
			w.Cleanup(func() { _ = conn.Close() })
			w.ok(ask(conn, keyapi.Greet, keyapi.Greeting{Version: version, Pool: w.pool.State().Pool}))
			return conn
		}
		for step, question := range map[string]codec.Raw{
			keyapi.Open.Name:        codec.Marshal(keyapi.Opening{}),
			keyapi.SignDeposit.Name: codec.Marshal(keyapi.SwitchRequest{}),
			keyapi.Exit.Name:        codec.Marshal(keyapi.ExitOrder{}),
		} {
			for version, isServed := range map[int]bool{keyapi.Version - 1: false, keyapi.Version: true} {
				conn := greeted(version)
				w.ok(ask(conn, keyapi.Survey, tbls.PublicKey{}))
				_, err := keyapi.Undecoded(step).AskOne(conn, question, time.Minute)
				w.equal(fmt.Sprint("it answers ", step, " in version ", version), err == nil, isServed)
			}
		}
	})
}
