package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// One key has forty operators send it all that they can. The vote comes before their windows have shrunk.
func TestAVoteIsNotHeldUpWhenAFloodBegins(t *testing.T) {
	const senders = 40
	inWorld(t, 3+senders, func(w *world) {
		w.startRelays(0)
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

// A hidden operator's downlink takes 8 Mbit/s. An operator of its pool sends it 1.6 MiB a second, which is within its budget.
func TestAnOperatorCannotHoldUpVotesOnAHiddenOnesDownlink(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.startRelays(0)
		receiver, flooder, voter := w.rawLine(1, 0), w.rawLine(2, 0), w.rawLine(3, 0)
		to := encodeParty(tunnel.Party{Key: w.key(1)})
		arrived := make(chan struct{})
		go func() {
			for {
				_, body, err := readMessage(w.Context(), receiver)
				if err != nil {
					return
				}
				time.Sleep(time.Duration(len(body)) * time.Microsecond)
				if from, _, _ := splitParty(body); from.Key == w.key(3) {
					close(arrived)
				}
			}
		}()
		for range 100 {
			must(flooder.Write(bytes.Repeat(encodeMessage(kindPacket, to, make([]byte, tunnel.MaxPacket)), 40)))
			time.Sleep(100 * time.Millisecond)
		}
		began := time.Now()
		must(voter.Write(encodeMessage(kindPacket, to, make([]byte, 300))))
		if <-arrived; time.Since(began) >= time.Second {
			w.Errorf("a vote took %v", time.Since(began))
		}
	})
}
