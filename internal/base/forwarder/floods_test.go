package forwarder

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// One key has forty operators send it all that they can. The vote comes before their windows have shrunk.
func TestAVoteIsNotHeldUpWhenAFloodBegins(t *testing.T) {
	const senders = 40
	inWorld(t, 3+senders, func(w *world) {
		w.startForwarders(0)
		receiver := w.rawLine(1, 0)
		var nodes []*Node
		for i := range senders {
			nodes = append(nodes, w.start(3+i, true))
		}
		time.Sleep(time.Second)
		long := make([]byte, tunnel.MaxPacket)
		for range 20 {
			for i := range 40 * senders {
				nodes[i%senders].roster.Send(w.key(0), tunnel.Party{Key: w.key(2), Process: 1}, long)
			}
			time.Sleep(100 * time.Millisecond)
		}
		began := time.Now()
		nodes[0].roster.Send(w.key(0), tunnel.Party{Key: w.key(1), Process: 1}, make([]byte, 300))
		if _, _, err := readMessage(w.Context(), receiver); err != nil || time.Since(began) >= time.Second {
			w.Errorf("a vote took %v: %v", time.Since(began), err)
		}
	})
}
