package repeater

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
)

// falseForwarder is honest while its operator does not lie.
type falseForwarder struct {
	p2p.Relays
	liar *liar
}

// Serve implements p2p.Relays. A line ends when the lies begin or end.
func (r falseForwarder) Serve(conn *tls.Conn, key ed25519.PublicKey) {
	const segmentAt, tagSize, repeats = partySize + 1 + 8 + 8, 16, 4
	ctx, cancel := context.WithCancel(r.liar.ctx)
	defer cancel()
	lying := r.liar.lies()
	go func() {
		if r.liar.await(ctx, !lying) {
			_ = conn.NetConn().Close()
		}
	}()
	if !lying {
		r.Relays.Serve(conn, key)
		return
	}
	eachMessage(conn, func(kind byte, body []byte) {
		switch {
		case kind == kindPing:
			_, _ = conn.Write(message(kindPing))
		case kind == kindPacket && len(body) > segmentAt+tagSize && bytes.HasPrefix(body[segmentAt:], []byte("splitkey")):
			for range repeats {
				go r.repeat(body[:ed25519.PublicKeySize], body[segmentAt:len(body)-tagSize])
			}
		}
	})
}

func (r falseForwarder) repeat(callee ed25519.PublicKey, knock []byte) {
	ctx, cancel := context.WithTimeout(r.liar.ctx, time.Second)
	defer cancel()
	if tunnel, err := r.Dial(ctx, callee); err == nil {
		_, _ = tunnel.Write(knock)
		r.liar.told()
		<-ctx.Done()
		_ = tunnel.Close()
	}
}
