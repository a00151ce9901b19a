package datagram

import (
	"bytes"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

var victim = netip.MustParseAddrPort("203.0.113.9:53")

func TestAnEavesdropperReadsNothingAndChangesNothing(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		time.Sleep(settle)
		for range 2 * windowSize {
			p.caller.send([]byte("secret"))
			time.Sleep(settle)
		}
		recorded := p.caller.datagrams()
		unseen := p.caller.forge(cutPiece(1000, []byte("secret"), 0).appendTo(header{flags: flagProbe}.appendTo(nil)))
		frames := len(p.callee.received())
		before := p.callee.port.Stats()
		attack := func(name string, datagram []byte) {
			p.callee.inject(datagram, callerAddress)
			synctest.Wait()
			now := p.callee.port.Stats()
			if now.Received != before.Received || now.Sent != before.Sent || len(p.callee.received()) != frames {
				t.Fatalf("a datagram that is %s had an effect", name)
			}
		}
		for _, d := range recorded {
			if bytes.Contains(d.Bytes, []byte("secret")) {
				t.Fatal("a frame is in the clear")
			}
			attack("repeated", d.Bytes)
		}
		for i := range unseen {
			altered := bytes.Clone(unseen)
			altered[i] ^= 1
			attack("altered", altered)
			attack("cut short", unseen[:i])
		}
		// The callee's own datagram, under the id and with a number that the callee expects.
		p.callee.port.mu.Lock()
		mirror := p.callee.flow.out
		mirror.id = p.callee.flow.in.id
		p.callee.port.mu.Unlock()
		attack("reflected", mirror.seal(nil, 5000, header{}.appendTo(nil)))

		p.callee.inject(unseen, callerAddress)
		if len(p.callee.received()) != frames+1 {
			t.Error("the forgeries have spoilt the real datagram")
		}
		frames++
		before = p.callee.port.Stats()
		unseen = p.caller.forge(header{flags: flagProbe}.appendTo(nil))
		p.caller.flow.Close()
		p.callee.flow.Close()
		p.link()
		attack("from an earlier link", unseen)
	})
}

func TestAPeerCannotAimUsAtAThirdParty(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.route(func(_ *end, _ netip.AddrPort, source *netip.AddrPort) time.Duration {
			*source = victim
			return oneWay
		})
		for range 10 {
			time.Sleep(settle)
			p.callee.inject(p.caller.forge(header{flags: flagProbe | flagEcho}.appendTo(nil)), victim)
			p.callee.send(make([]byte, MaxFrame))
		}
		if sent := p.callee.datagrams(); len(sent) > 0 {
			t.Errorf("sent %d datagrams, the first to %v", len(sent), sent[0].Address)
		}
	})
}

func TestAFloodOfProbesIsHeldToItsAllowance(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		time.Sleep(settle)
		for range 2000 {
			p.callee.inject(p.caller.forge(header{flags: flagProbe}.appendTo(nil)), callerAddress)
			time.Sleep(time.Millisecond)
		}
		if answers := len(p.callee.datagrams()); answers > allowanceBurst+3*flowRate {
			t.Errorf("%d answers in 2 s", answers)
		}
	})
}

func TestALinkThatReadsSlowlyHoldsBoundedMemoryAndLosesNothing(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.callee.hold = make(chan struct{})
		time.Sleep(settle)
		const frames = 1000
		for range frames {
			p.caller.send(make([]byte, 1000))
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(settle)
		if held := frames - len(p.callee.received()); held*1000 > inboxRoom {
			t.Errorf("the flow holds %d frames", held)
		}
		close(p.callee.hold)
		if got := len(p.callee.received()); got != frames {
			t.Errorf("%d of %d frames arrived", got, frames)
		}
	})
}

// FuzzDatagrams sends what a stranger can send, and then what a peer can: any bodies under the right key.
func FuzzDatagrams(f *testing.F) {
	long := make([]byte, pieceSize+1)
	plain := header{flags: flagEcho | flagLoss, echo: 1 << 31, frames: window{1, 1}}
	f.Add(cutPiece(0, []byte("vote"), 0).appendTo(plain.appendTo(nil)), plain.appendTo(nil))
	f.Add(cutPiece(7, long, 1).appendTo(plain.appendTo(nil)), cutPiece(7, long, 0).appendTo(plain.appendTo(nil)))
	f.Add(cutPiece(7, long, 1).appendTo(plain.appendTo(nil)),
		cutPiece(7, make([]byte, MaxFrame), 3).appendTo(plain.appendTo(nil)))
	f.Add(bytes.Repeat([]byte{0xff}, 100), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		withPair(t, func(t *testing.T, p *pair) {
			time.Sleep(settle)
			p.callee.inject(first, victim)
			p.callee.send([]byte("vote"))
			for _, body := range [][]byte{first, second, first} {
				p.callee.inject(p.caller.forge(body), callerAddress)
			}
			time.Sleep(time.Minute)
			delivered := 0
			for _, frame := range p.callee.received() {
				delivered += len(frame)
			}
			if delivered > 2*len(first)+len(second) {
				t.Errorf("%d bytes of frames came of fewer", delivered)
			}
			if sent := p.callee.port.Stats().Sent; sent > 20 {
				t.Errorf("sent %d datagrams", sent)
			}
		})
	})
}
