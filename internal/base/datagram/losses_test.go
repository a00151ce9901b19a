package datagram

import (
	"testing"
	"time"
)

func TestOnePeersFalseLossesCostNoOtherPeerACopy(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		time.Sleep(settle)
		port := p.caller.port
		claimLosses := func(peer uint32) {
			f := port.Add(Terms{Peer: peer, Secret: [SecretSize]byte{2 * keySize: byte(peer)}, Local: callerAddress}, nil)
			defer f.Close()
			port.mu.Lock()
			defer port.mu.Unlock()
			for range 1000 {
				f.heedHeader(header{flags: flagLoss}, time.Now())
			}
		}
		copies := func() int {
			before := len(p.caller.datagrams())
			p.caller.send([]byte("vote"))
			time.Sleep(settle)
			return len(p.caller.datagrams()) - before
		}
		claimLosses(7)
		claimLosses(7) // on a new link
		if got := copies(); got != 1 {
			t.Errorf("after one peer's losses, another gets %d copies", got)
		}
		claimLosses(8)
		if got := copies(); got != 3 {
			t.Errorf("after two peers' losses, a third gets %d copies", got)
		}
	})
}
