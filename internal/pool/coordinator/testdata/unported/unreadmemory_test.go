package coordinator_test

import (
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Anybody who knows the pool's id asks for the largest answer on each of 16 connections, and reads none.
func TestUnreadAnswersTakeBoundedMemory(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		c := w.create(seven)[0]
		stranger := w.hotKey()
		stranger.writer.Key = manifest.ReaderKey(w.pool.State().Pool)
		question := codec.Marshal(keyapi.SharingName{PublicKey: c.PublicKey, Digest: c.Digest()})
		request := keyapi.RequestFormat.Encode(&keyapi.Request{
			Step: keyapi.Show.Name, Questions: slices.Repeat([]codec.Raw{question}, keyapi.MaxQuestions),
		})
		var conns []*keyapi.Conn
		for range 16 {
			conn := stranger.connect(1)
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
