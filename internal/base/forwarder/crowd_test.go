package forwarder

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// echoes reports whether a line answers a ping within a second.
func echoes(conn *tls.Conn) bool {
	_ = conn.SetDeadline(time.Now().Add(time.Second))
	_, _ = conn.Write(encodeMessage(kindPing))
	_, err := conn.Read(make([]byte, headerSize))
	return err == nil
}

func TestAPoolOfMadeUpKeysGetsFewLinesAndCrowdsOutNoOtherPool(t *testing.T) {
	tier.Slow(t)
	const keys, linesEach, most = 22, 50, 1024
	inWorld(t, 2+keys, func(w *world) {
		forwarder := w.startForwarders(0)[0]
		forwarder.SetPools([]Pool{
			{ID: [32]byte{1}, Operators: w.pool.Operators[:2]},
			{ID: [32]byte{2}, Operators: w.pool.Operators}, // it lists the honest operator too
		})
		var honest []*tls.Conn
		for i := range keys * linesEach {
			w.rawLine(2+i%keys, 0)
			if i%20 == 19 && len(honest) < linesEach+4 { // more than any made-up key keeps
				honest = append(honest, w.rawLine(1, 0))
			}
		}
		if lines := forwarder.Status().Lines - len(honest); lines > most {
			w.Errorf("one pool has %d lines", lines)
		}
		for _, conn := range honest {
			if !echoes(conn) {
				w.Fatal("a line of the other pool has ended")
			}
		}
	})
}

func TestKeysThatDoNotReadHoldLittleMemoryAndTakeNoRoomFromOthers(t *testing.T) {
	all := new(queues)
	newStuck := func() *line {
		l := newLine(nil, all, new(int))
		l.writing = true // so that no writer starts
		return l
	}
	packet := make([]byte, tunnel.MaxPacket)
	fill := func(l *line, bytes int) {
		for range bytes / len(packet) {
			l.send(kindPacket, packet)
		}
	}
	var lines []*line
	for range 100 {
		lines = append(lines, newStuck())
		fill(lines[len(lines)-1], 1<<20)
	}
	held := 0
	for _, l := range lines {
		held += l.bytes
	}
	if latest := lines[len(lines)-1].bytes; held > 32<<20 || latest < 1<<20-len(packet) {
		t.Errorf("the queues hold %d MiB, and the latest has %d bytes of its MiB", held>>20, latest)
	}
}

// A pool's reader key is public. Once a flood with that key has ended, its honest holders must be served again.
func TestLinesThatHaveEndedLeaveNoDebt(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		forwarder := w.startForwarders(0)[0]
		caller := p2p.Caller{Key: w.keys[w.key(1)], Protocol: p2p.ForwarderProtocol}
		header := binary.BigEndian.AppendUint16([]byte{kindNote}, 1<<16-1)
		for range 800 {
			raw := must(w.hosts[1].Dial(w.Context(), w.pool.Operators[0].Addresses[0]))
			must(must(caller.Introduce(w.Context(), raw, forwarder.self.Key[:])).Write(append(header, make([]byte, 1<<16-1)...)))
			time.Sleep(time.Millisecond)
			_ = raw.Close()
		}
		time.Sleep(3 * time.Second)
		if !echoes(w.rawLine(1, 0)) {
			w.Error("the key still pays for lines that have ended")
		}
	})
}

func TestAPoolOfMadeUpKeysTakesNoMoreOfTheBudgetThanAnotherPool(t *testing.T) {
	const keys, packets = 100, 250 // a MiB, which takes a quarter of a second at half the budget
	inWorld(t, 3+keys, func(w *world) {
		forwarder := w.startForwarders(0)[0]
		forwarder.SetPools([]Pool{
			{ID: [32]byte{1}, Operators: w.pool.Operators},
			{ID: [32]byte{2}, Operators: w.pool.Operators[:3]},
		})
		receiver, sender := w.rawLine(1, 0), w.rawLine(2, 0)
		for i := range keys {
			must(w.rawLine(3+i, 0).Write(bytes.Repeat(encodeMessage(kindNote), 1000)))
		}
		time.Sleep(10 * time.Second) // so that the burst is spent

		to := encodeParty(tunnel.Party{Key: w.key(1), Process: 1})
		began := time.Now()
		must(sender.Write(bytes.Repeat(encodeMessage(kindPacket, to, make([]byte, tunnel.MaxPacket)), packets)))
		for range packets {
			if _, _, err := readMessage(w.Context(), receiver); err != nil {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > 500*time.Millisecond {
			w.Errorf("a MiB took %v", took)
		}
	})
}

// The second pool's room is the emptier while the honest lines come, and then fills with keys that have one line each.
func TestAPoolThatListsAnothersOperatorsCannotEndTheirLines(t *testing.T) {
	tier.Slow(t)
	const honestKeys, madeUp = 10, 1024
	inWorld(t, 1+honestKeys+madeUp, func(w *world) {
		forwarder := w.startForwarders(0)[0]
		forwarder.SetPools([]Pool{
			{ID: [32]byte{1}, Operators: w.pool.Operators[:1+honestKeys]},
			{ID: [32]byte{2}, Operators: w.pool.Operators},
		})
		var lines []*tls.Conn
		for i := range honestKeys + madeUp {
			lines = append(lines, w.rawLine(1+i, 0))
		}
		for i, conn := range lines[:honestKeys] {
			if !echoes(conn) {
				w.Errorf("the line of honest operator %d has ended", 1+i)
			}
		}
	})
}
