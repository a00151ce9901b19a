package coordinator_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// restartCalling lets a log keeper call the others, as a real one does.
func (n *node) restartCalling() {
	n.kill()
	n.last.running.Wait()
	logs := n.newKeeper()
	logs.Dial = func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
		conn, err := n.w.dial(ctx, to, key)
		if err != nil {
			return nil, err
		}
		return conn.Conn, nil
	}
	n.startWith(logs)
}

// Witnesses 3 and 4 stand for v0.1.0, and so does the command: it shows no witness the others' prepares.
func TestAnEarlierCommandRefreshesWhileHalfOfTheWitnessesAreUpgraded(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool && (asksFor(b, keyapi.PrepareAfter.Name) || of >= 3 && asksFor(b, keyapi.AnswerChallenge.Name)) {
				return errors.New("connection reset")
			}
			return nil
		})
		w.nodes[1].restartCalling()
		w.nodes[2].restartCalling()
		w.pass(1)
		if err := errorOf(w.pool.Refresh(w.Context(), nil)); err != nil {
			w.Errorf("the refresh is refused: %v", err)
		}
	})
}
