package coordinator_test

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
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
	t.Parallel()
	w := newWorld(t, 4, 10)
	conn := w.connect(1, w.pool.Definition().Key, nil)
	w.ok(binary.Write(conn, binary.BigEndian, uint32(5<<20)))
	w.expectHangUp(conn, "on which 5 MiB were announced")
}

func TestAPoolsFifthConnectionEndsItsFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	first := w.connect(1, w.pool.Definition().Key, nil)
	for range 4 {
		w.connect(1, w.pool.Definition().Key, nil)
	}
	w.expectHangUp(first, "that came before four others")
}
