package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// greetAsV030 has some operators answer the pool's greeting as v0.3.0 does, from now on.
func (w *world) greetAsV030(old ...id) {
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
					result.Answer.FirmChecks = false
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

func TestNoFirstImportIsOrderedToMoreThanFMembersOnV030(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, records := wholeKeys(1), w.laneLength()
		w.greetAsV030(3, 4)
		w.refused("run v0.3.0", errorOf(w.importKeys(keys)))
		w.equal("records", w.laneLength(), records)
		w.greetAsV030(4)
		w.done(w.importKeys(keys))

		w.greetAsV030(four...)
		keys[0].History.Target = w.epoch() + 50
		must(w.importKeys(keys))
		imported := w.pool.State().Validator(manifest.ImportID(keys[0].Secret.PublicKey()))
		w.equal("the history after a second import", imported.History().Target, keys[0].History.Target)
	})
}

func TestAnOpenImportIsNotDealtToMoreThanFMembersOnV030(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		w.at(claimWait, 1, w.nodes[4].kill)
		w.equal("done at first", must(w.importKeys(keys)).Done, 0)
		w.nodes[4].start()
		w.greetAsV030(3, 4)
		w.fails("run v0.3.0", must(w.importKeys(keys)))
		w.equal("shares", len(w.nodes[3].shares(keys[0].Secret.PublicKey())), 0)
		w.greetAsV030()
		w.done(w.importKeys(keys))
	})
}
