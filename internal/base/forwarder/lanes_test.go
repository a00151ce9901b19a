package forwarder

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// Three keys have us send them more than the forwarder takes from us, as by asking for a pool's log again and again.
func TestWhatOtherKeysHaveUsSendDelaysNoVote(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.startForwarders(0)
		sender, receiver := w.start(1, true), w.rawLine(2, 0)
		time.Sleep(time.Second)
		const pause = 10 * time.Millisecond
		long := make([]byte, tunnel.MaxPacket)
		for round := range 2000 {
			for i := range 15 {
				sender.roster.Send(w.key(0), tunnel.Party{Key: w.key(3 + i%3), Process: 1}, long)
			}
			time.Sleep(pause)
			if round%100 != 0 {
				continue
			}
			sender.roster.Send(w.key(0), tunnel.Party{Key: w.key(2), Process: 1}, make([]byte, 300))
			_ = receiver.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
			if _, _, err := readMessage(w.Context(), receiver); err != nil {
				w.Fatalf("the vote after %v: %v", time.Duration(round)*pause, err)
			}
		}
	})
}

func TestSeveralKeysThatFillAQueueLeaveRoomForAVote(t *testing.T) {
	l := newLine(nil, new(queues), new(int))
	l.writing = true // so that no writer starts
	for i := range 4 * queueRoom / messagePrice {
		l.sendFor(Key{byte(1 + i%3)}, kindPacket)
	}
	vote := []byte("a vote")
	l.sendFor(Key{9}, kindPacket, vote)
	if batch, _ := l.takeBatch(); !bytes.Contains(batch, vote) || l.bytes > queueRoom {
		t.Errorf("the vote is not in the next write, or %d bytes are too many", l.bytes)
	}
}

// One key has twelve operators send it all that they can. The forwarder then reads each at a third of its own budget.
func TestAVoteIsNotHeldUpWhileTheRelaysBudgetIsShort(t *testing.T) {
	const senders = 12
	inWorld(t, 3+senders, func(w *world) {
		w.startForwarders(0)
		receiver := w.rawLine(1, 0)
		var nodes []*Node
		for i := range senders {
			nodes = append(nodes, w.start(3+i, true))
		}
		time.Sleep(time.Second)
		go func() {
			long := make([]byte, tunnel.MaxPacket)
			for ; w.Context().Err() == nil && nodes[0].ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				for i := range 40 * senders {
					nodes[i%senders].roster.Send(w.key(0), tunnel.Party{Key: w.key(2), Process: 1}, long)
				}
			}
		}()
		time.Sleep(12 * time.Second) // so that the burst is spent
		for _, n := range nodes {
			began := time.Now()
			n.roster.Send(w.key(0), tunnel.Party{Key: w.key(1), Process: 1}, make([]byte, 300))
			if _, _, err := readMessage(w.Context(), receiver); err != nil || time.Since(began) > 500*time.Millisecond {
				w.Fatalf("a vote took %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestARelayThatReturnsNoMarksOrLosesThemIsStillWrittenTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, began := newWindow(), time.Now()
		first := w.noteWrite(1)
		w.noteWrite(10 * mostWindow)
		if w.awaitRoom(); time.Since(began) != lostMark {
			t.Errorf("a forwarder that returns no mark cost %v", time.Since(began))
		}
		w.noteEcho(first[headerSize:])
		began = time.Now()
		w.noteWrite(10 * mostWindow)
		w.awaitRoom() // the second mark was lost
		w.noteEcho(w.noteWrite(1)[headerSize:])
		if w.awaitRoom(); time.Since(began) != lostMark {
			t.Errorf("a lost mark cost %v", time.Since(began))
		}
	})
}
